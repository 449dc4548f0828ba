package block

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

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

	// The remaining fields are the CreditDetails.
	hasRefunder      bool
	targetID         OperationID
	refundableAmount uint64
	fields           encodedFields
}

// encodedFields is the canonical encoding of tagged fields, or empty. It keeps a Credit small and comparable.
type encodedFields string

func encodeFields(fields *Fields) encodedFields {
	var buffer [64]byte
	return encodedFields(fieldTable.appendEncoding(buffer[:0], fields))
}

// decode requires that e is not empty.
func (e encodedFields) decode() (fields Fields) {
	fieldTable.decodeInto(&fields, codec.NewReader(unsafe.Slice(unsafe.StringData(string(e)), len(e))), audienceAudit, aliasText)
	return fields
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
func (c *Credit) HasDetails() bool { return c.hasBaseDetails() || c.hasFields() }

// hasBaseDetails reports whether a detail of Format3 is set.
func (c *Credit) hasBaseDetails() bool {
	return c.hasRefunder || c.refundableAmount != 0 || c.targetID != OperationID{}
}

func (c *Credit) hasFields() bool { return c.fields != "" }

// GetDetails returns the argument of SetDetails.
func (c *Credit) GetDetails() CreditDetails {
	details := CreditDetails{TargetID: c.targetID, RefundableAmount: c.refundableAmount, HasRefunder: c.hasRefunder}
	if c.hasFields() {
		details.Fields = c.fields.decode()
	}
	return details
}

// SetDetails replaces the credit's details.
func (c *Credit) SetDetails(details CreditDetails) {
	c.targetID, c.refundableAmount, c.hasRefunder = details.TargetID, details.RefundableAmount, details.HasRefunder
	c.fields = ""
	if details.Fields != (Fields{}) {
		c.fields = encodeFields(&details.Fields)
	}
}

// IsForced reports whether the credit is exempt from its payee's incoming limits.
func (c *Credit) IsForced() bool { return c.hasFields() && c.fields.decode().IsForced }

// Key returns the identity of the operation that sent the credit.
func (c *Credit) Key() Key { return Key{From: c.From, ID: c.ID} }

// AppendEncoding appends the credit's canonical encoding.
func (c *Credit) AppendEncoding(buffer []byte) []byte {
	kindOffset := len(buffer)
	buffer = appendPayment(append(buffer, byte(c.Kind)), &c.ID, c.From, c.To, c.Amount, c.Reference)
	if c.hasBaseDetails() {
		buffer[kindOffset] |= hasDetailsFlag
		buffer = appendUvarints(append(buffer, c.targetID[:]...), c.refundableAmount, uint64(selectFlag(c.hasRefunder, 1)))
	}
	if c.hasFields() {
		buffer[kindOffset] |= hasFieldsFlag
		buffer = append(buffer, c.fields...)
	}
	return buffer
}

// Decode overwrites the credit with the next one of reader.
func (c *Credit) Decode(reader *codec.Reader) {
	kind := reader.ReadUint8()
	*c = Credit{Kind: Kind(kind &^ (hasDetailsFlag | hasFieldsFlag))}
	if c.Kind >= KindCount {
		reader.Failf("kind %d is unknown", c.Kind)
	}
	c.From, c.To, c.Amount, c.Reference = readPayment(reader, &c.ID)
	if kind&hasDetailsFlag != 0 {
		reader.ReadFixed(c.targetID[:])
		c.refundableAmount, c.hasRefunder = reader.ReadUvarint(), reader.ReadBounded("refunder flag", 1) == 1
		if !c.hasBaseDetails() {
			reader.Failf("the credit's details are empty")
		}
	}
	if kind&hasFieldsFlag != 0 {
		visible := audiencePayee
		if c.Kind.ConcernsEscrow() {
			visible = audienceAudit
		}
		start := reader.Offset()
		fieldTable.decodeInto(new(Fields), reader, visible, aliasText)
		if reader.Err() == nil {
			c.fields = encodedFields(reader.GetBytesSince(start))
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
	count := readCreditCount(reader)
	if count == 0 {
		return nil
	}
	credits := make([]Credit, count)
	for index := range credits {
		credits[index].Decode(reader)
	}
	return credits
}

func readCreditCount(reader *codec.Reader) int {
	return reader.ReadCount("credit count", MaxSegmentCredits)
}

// HashCredits returns the hash of one segment's credits.
func HashCredits(credits []Credit) Hash {
	var scratch [2 * MaxOperationBytes]byte
	digest, buffer := sha256.New(), binary.AppendUvarint(append(scratch[:0], domainSegment), uint64(len(credits)))
	for index := range credits {
		if len(buffer) > MaxOperationBytes {
			digest.Write(buffer)
			buffer = buffer[:0]
		}
		buffer = credits[index].AppendEncoding(buffer)
	}
	digest.Write(buffer)
	return Hash(digest.Sum(scratch[:0]))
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
