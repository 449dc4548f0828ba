package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Segment holds the credits from one block to one destination shard, in execution order. A pruned
// segment has only the digest. Invariant: in a full segment, Count and Hash describe
// its credits; NewSegment and ReadOutbox establish it.
type Segment struct {
	Destination ShardID
	Count       int
	Hash        Hash
	Credits     []Credit
	// Encoded, if set, is what AppendCredits makes of the credits. It stands in for them in AppendEncoding, so an
	// orderer neither retains the decoded credits nor encodes them again. ReadOutbox sets it to a part of its input.
	Encoded []byte
	// Summaries replace Credits in a result of DecodeRun.
	Summaries []CreditSummary
}

// CreditSummary has the fields of a credit that the orderers check. It takes a third of the memory, without pointers.
type CreditSummary struct {
	// From is the account that the credit's operation has debited.
	From, To AccountID
	Amount   uint64
	Kind     Kind
}

func (c *Credit) summarize() CreditSummary {
	return CreditSummary{From: c.GetDebitedAccount(), To: c.To, Amount: c.Amount, Kind: c.Kind}
}

// ListSummaries returns Summaries, or else those of Credits.
func (s *Segment) ListSummaries() []CreditSummary {
	if s.Summaries != nil {
		return s.Summaries
	}
	summaries := make([]CreditSummary, len(s.Credits))
	for index := range s.Credits {
		summaries[index] = s.Credits[index].summarize()
	}
	return summaries
}

// NewSegment returns a full segment. credits must not be empty.
func NewSegment(destination ShardID, credits []Credit) Segment {
	return Segment{Destination: destination, Count: len(credits), Hash: HashCredits(credits), Credits: credits}
}

// Outbox is a block's segments, in ascending order of destination.
type Outbox []Segment

// ComputeRoot returns the value of Header.OutboxRoot. Pruning does not change it.
func (o Outbox) ComputeRoot() Hash {
	buffer := append(make([]byte, 0, 1+len(o)*(len(Hash{})+4)), domainOutbox)
	for index := range o {
		segment := &o[index]
		buffer = appendUvarints(buffer, uint64(segment.Destination), uint64(segment.Count))
		buffer = append(buffer, segment.Hash[:]...)
	}
	return sha256.Sum256(buffer)
}

// AppendEncoding appends the outbox, with the segments pruned for which keep returns false. A nil
// keep prunes none.
func (o Outbox) AppendEncoding(buffer []byte, keep func(destination ShardID) bool) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(o)))
	for index := range o {
		segment := &o[index]
		buffer = binary.AppendUvarint(buffer, uint64(segment.Destination))
		if (segment.Credits != nil || segment.Encoded != nil) && (keep == nil || keep(segment.Destination)) {
			buffer = segment.AppendCredits(buffer)
			continue
		}
		buffer = binary.AppendUvarint(AppendCredits(buffer, nil), uint64(segment.Count))
		buffer = append(buffer, segment.Hash[:]...)
	}
	return buffer
}

// AppendCredits appends the encoding of a full segment's credits.
func (s *Segment) AppendCredits(buffer []byte) []byte {
	if s.Encoded != nil {
		return append(buffer, s.Encoded...)
	}
	return AppendCredits(buffer, s.Credits)
}

// ReadOutbox is the inverse of Outbox.AppendEncoding. It computes the digest of each full segment.
func ReadOutbox(reader *codec.Reader) Outbox { return readOutbox(reader, (*Segment).readCredits) }

func (s *Segment) readCredits(reader *codec.Reader) {
	s.Credits = ReadCredits(reader)
	s.Count = len(s.Credits)
}

// readSummaries makes the same checks as readCredits.
func (s *Segment) readSummaries(reader *codec.Reader) {
	s.Count = readCreditCount(reader)
	s.Summaries = slices.Grow(s.Summaries, s.Count)
	var credit Credit
	for range s.Count {
		credit.Decode(reader)
		s.Summaries = append(s.Summaries, credit.summarize())
	}
}

// readOutbox calls readCredits to consume a result of AppendCredits and to set the segment's Count.
func readOutbox(reader *codec.Reader, readCredits func(*Segment, *codec.Reader)) Outbox {
	outbox := make(Outbox, reader.ReadCount("segment count", MaxShardCount))
	digest, domain := sha256.New(), []byte{domainSegment}
	for index := range outbox {
		destination := readShard(reader)
		if index > 0 && destination <= outbox[index-1].Destination {
			reader.Failf("segment for shard %d follows the one for shard %d", destination, outbox[index-1].Destination)
		}
		segment, start := &outbox[index], reader.Offset()
		segment.Destination = destination
		readCredits(segment, reader)
		if segment.Count == 0 {
			segment.Count = reader.ReadBounded("credit count", MaxSegmentCredits)
			reader.ReadFixed(segment.Hash[:])
			continue
		}
		// The encoding is canonical, so its hash is that of the credits.
		segment.Encoded = reader.GetBytesSince(start)
		digest.Reset()
		digest.Write(domain)
		digest.Write(segment.Encoded)
		digest.Sum(segment.Hash[:0])
	}
	return outbox
}
