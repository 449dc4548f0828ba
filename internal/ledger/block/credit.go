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

// CreditDetails holds the fields that most credits do not need.
type CreditDetails struct {
	// Fields has those tagged fields of the operation that a payee may see.
	Fields Fields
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
	c.details = unique.Handle[CreditDetails]{}
	if details != (CreditDetails{}) {
		c.details = unique.Make(details)
	}
}

// Key returns the identity of the operation that sent the credit.
func (c *Credit) Key() Key { return Key{From: c.From, ID: c.ID} }

// AppendEncoding appends the credit's canonical encoding.
func (c *Credit) AppendEncoding(buffer []byte) []byte {
	kindOffset := len(buffer)
	buffer = appendPayment(append(buffer, byte(c.Kind)), &c.ID, c.From, c.To, c.Amount, c.Reference)
	if !c.HasDetails() {
		return buffer
	}
	details := c.GetDetails()
	if details != (CreditDetails{Fields: details.Fields}) {
		buffer[kindOffset] |= hasDetailsFlag
		buffer = appendUvarints(append(buffer, details.TargetID[:]...), details.RefundableAmount, uint64(selectFlag(details.HasRefunder, 1)))
	}
	if details.Fields != (Fields{}) {
		buffer[kindOffset] |= hasFieldsFlag
		buffer = fieldTable.appendEncoding(buffer, details.Fields)
	}
	return buffer
}

// Decode overwrites the credit with the next one of reader.
func (c *Credit) Decode(reader *codec.Reader) {
	kind := reader.ReadUint8()
	c.Kind, c.details = Kind(kind&^(hasDetailsFlag|hasFieldsFlag)), unique.Handle[CreditDetails]{}
	if c.Kind >= KindCount {
		reader.Failf("kind %d is unknown", c.Kind)
	}
	c.From, c.To, c.Amount, c.Reference = readPayment(reader, &c.ID)
	if kind == byte(c.Kind) {
		return
	}
	var details CreditDetails
	if kind&hasDetailsFlag != 0 {
		reader.ReadFixed(details.TargetID[:])
		details.RefundableAmount, details.HasRefunder = reader.ReadUvarint(), reader.ReadBounded("refunder flag", 1) == 1
		if details == (CreditDetails{}) {
			reader.Failf("the credit's details are empty")
		}
	}
	if kind&hasFieldsFlag != 0 {
		details.Fields = fieldTable.decode(reader, audiencePayee)
	}
	c.SetDetails(details)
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
