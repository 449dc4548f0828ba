package block

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// Segment holds the credits from one block to one destination shard, in execution order. A pruned
// segment has nil Credits and keeps the digest. Invariant: in a full segment, Count and Hash describe
// Credits; NewSegment and ReadOutbox establish it.
type Segment struct {
	Destination ShardID
	Count       int
	Hash        Hash
	Credits     []Credit
	// Encoded, if set, is what AppendCredits makes of the credits. It stands in for them in AppendEncoding, so an
	// orderer neither retains the decoded credits nor encodes them again. ReadOutbox sets it to a part of its input.
	Encoded []byte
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
func ReadOutbox(reader *codec.Reader) Outbox {
	outbox := make(Outbox, reader.ReadCount("segment count", MaxShardCount))
	hashInput := append(make([]byte, 0, 2048), domainSegment)
	for index := range outbox {
		destination := readShard(reader)
		if index > 0 && destination <= outbox[index-1].Destination {
			reader.Failf("segment for shard %d follows the one for shard %d", destination, outbox[index-1].Destination)
		}
		start := reader.Offset()
		if credits := ReadCredits(reader); credits != nil {
			// The encoding is canonical, so its hash is that of the credits.
			encoded := reader.GetBytesSince(start)
			hashInput = append(hashInput[:1], encoded...)
			outbox[index] = Segment{Destination: destination, Count: len(credits), Hash: sha256.Sum256(hashInput), Credits: credits, Encoded: encoded}
			continue
		}
		outbox[index] = Segment{Destination: destination, Count: reader.ReadBounded("credit count", MaxSegmentCredits)}
		reader.ReadFixed(outbox[index].Hash[:])
	}
	return outbox
}
