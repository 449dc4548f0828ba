package block

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"unique"

	"github.com/pollard-pay/pollard/internal/platform/codec"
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
	// details is zero for most credits. A handle keeps a Credit small and comparable.
	details unique.Handle[CreditDetails]
}

// CreditDetails holds the fields of a credit that Format3 added.
type CreditDetails struct {
	// TargetID is the ID of the hold that a capture ended, or of the payment that a refund returned.
	TargetID OperationID
	// If the payment has a refunder, the payee may refund RefundableAmount instead of the credit's amount.
	RefundableAmount uint64
	HasRefunder      bool
}

// HasDetails reports whether GetDetails is not zero.
func (c *Credit) HasDetails() bool { return c.details != unique.Handle[CreditDetails]{} }

// GetDetails returns the argument of SetDetails.
func (c *Credit) GetDetails() CreditDetails {
	if !c.HasDetails() {
		return CreditDetails{}
	}
	return c.details.Value()
}

// SetDetails replaces the credit's details.
func (c *Credit) SetDetails(details CreditDetails) {
	if c.details = (unique.Handle[CreditDetails]{}); details != (CreditDetails{}) {
		c.details = unique.Make(details)
	}
}

// Key returns the identity of the operation that sent the credit.
func (c *Credit) Key() Key { return Key{From: c.From, ID: c.ID} }

// AppendEncoding appends the credit's canonical encoding.
func (c *Credit) AppendEncoding(buffer []byte) []byte {
	buffer = append(buffer, byte(c.Kind)|selectFlag(c.HasDetails(), hasDetailsFlag))
	buffer = appendPayment(buffer, &c.ID, c.From, c.To, c.Amount, c.Reference)
	if c.HasDetails() {
		details := c.GetDetails()
		buffer = appendUvarints(append(buffer, details.TargetID[:]...), details.RefundableAmount, uint64(selectFlag(details.HasRefunder, 1)))
	}
	return buffer
}

// Decode overwrites the credit with the next one of reader.
func (c *Credit) Decode(reader *codec.Reader) {
	kind := reader.ReadUint8()
	if c.Kind, c.details = Kind(kind&^hasDetailsFlag), (unique.Handle[CreditDetails]{}); c.Kind >= KindCount {
		reader.Failf("kind %d is unknown", c.Kind)
	}
	c.From, c.To, c.Amount, c.Reference = readPayment(reader, &c.ID)
	if kind&hasDetailsFlag != 0 {
		var details CreditDetails
		reader.ReadFixed(details.TargetID[:])
		details.RefundableAmount, details.HasRefunder = reader.ReadUvarint(), reader.ReadBounded("refunder flag", 1) == 1
		if c.SetDetails(details); !c.HasDetails() {
			reader.Failf("the credit's details are empty")
		}
	}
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
