package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/pollard-pay/pollard/internal/codec"
)

// minCreditBytes is the shortest encoding of a credit: its kind, its ID and four varints.
const minCreditBytes = 1 + len(OperationID{}) + 4

// Credit is a cross-shard message: the payee's side of the operation (From, ID). It cannot fail.
type Credit struct {
	ID        OperationID
	From      AccountID
	To        AccountID
	Amount    uint64
	Reference string
	Kind      Kind
}

// Key returns the identity of the operation that sent the credit.
func (c *Credit) Key() Key { return Key{From: c.From, ID: c.ID} }

// AppendEncoding appends the credit's canonical encoding.
func (c *Credit) AppendEncoding(buffer []byte) []byte {
	return appendPayment(append(buffer, byte(c.Kind)), &c.ID, c.From, c.To, c.Amount, c.Reference)
}

// Decode overwrites the credit with the next one of reader.
func (c *Credit) Decode(reader *codec.Reader) {
	if c.Kind = Kind(reader.ReadUint8()); c.Kind >= kindCount {
		reader.Failf("kind %d is unknown", c.Kind)
	}
	c.From, c.To, c.Amount, c.Reference = readPayment(reader, &c.ID)
}

// AppendCredits appends the encoding of one segment's credits.
func AppendCredits(buffer []byte, credits []Credit) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(credits)))
	for index := range credits {
		buffer = credits[index].AppendEncoding(buffer)
	}
	return buffer
}

// ReadCredits is the inverse of AppendCredits. It returns nil for no credits.
func ReadCredits(reader *codec.Reader) []Credit {
	return slices.Clip(appendDecodedCredits(nil, reader))
}

func appendDecodedCredits(credits []Credit, reader *codec.Reader) []Credit {
	start, count := len(credits), reader.ReadCount("credit count", MaxSegmentCredits)
	credits = slices.Grow(credits, count)[:start+count]
	for index := start; index < len(credits); index++ {
		credits[index].Decode(reader)
	}
	return credits
}

// HashCredits returns the hash of one segment's credits.
func HashCredits(credits []Credit) Hash {
	var scratch [1024]byte
	return sha256.Sum256(AppendCredits(append(scratch[:0], domainSegment), credits))
}

// InboxSegment holds the credits that the block ordered at Height sent to one shard.
type InboxSegment struct {
	Height  Height
	Credits []Credit
}

// ExtendInboxHash returns a shard's running inbox hash after the segment that was ordered at height
// and whose HashCredits is segmentHash. The hash of an empty inbox is zero.
func ExtendInboxHash(previous Hash, height Height, segmentHash Hash) Hash {
	return extendHash(domainInbox, previous, segmentHash, uint64(height))
}

func extendHash(domain byte, previous, next Hash, values ...uint64) Hash {
	var scratch [96]byte
	buffer := append(append(append(scratch[:0], domain), previous[:]...), next[:]...)
	return sha256.Sum256(appendUvarints(buffer, values...))
}
