package block

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// These flags in the kind byte of an encoded operation or credit say which optional parts follow.
const (
	hasDetailsFlag   = 0x80
	hasCallerFlag    = 0x40
	hasExtensionFlag = 0x20
	kindMask         = 0x1f
	// hasFieldsFlag says that tagged fields end the encoding. It is in an operation's result byte and a credit's kind byte.
	hasFieldsFlag = 0x40
)

// MaxOperationBytes bounds the encoding of a valid operation or credit.
const MaxOperationBytes = 3072

// typicalOperationBytes sizes buffers: a plain transfer among 40 million accounts takes about 30.
const typicalOperationBytes = 36

// AppendEncoding appends the operation's canonical encoding.
func (o *Operation) AppendEncoding(buffer []byte) []byte {
	d := o.Details
	var hasDetails, hasExtension, hasFields bool
	kind := byte(o.Kind)
	if d != nil {
		hasExtension, hasFields = d.hasExtension(), d.HasFields()
		hasDetails = hasExtension || d.hasBaseFields()
		kind |= selectFlag(hasDetails, hasDetailsFlag) | selectFlag(hasExtension, hasExtensionFlag)
	}
	buffer = append(buffer, kind|selectFlag(o.Caller != 0, hasCallerFlag), byte(o.Result)|selectFlag(hasFields, hasFieldsFlag))
	buffer = appendPayment(buffer, &o.ID, o.From, o.To, o.Amount, o.Reference)
	if o.Caller != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(o.Caller))
	}
	if hasDetails {
		buffer = d.appendBaseFields(buffer)
	}
	if hasExtension {
		buffer = d.appendExtension(buffer)
	}
	if hasFields {
		buffer = d.getFields().appendEncoding(buffer)
	}
	return buffer
}

// hasBaseFields reports whether a field of Format1 is set.
func (d *Details) hasBaseFields() bool {
	resolved := &d.Resolved
	return uint64(resolved.Account)|resolved.HoldSlot|resolved.HoldAmount|resolved.PaidAmount|resolved.RefundedAmount != 0 ||
		!d.hasSameBaseFields(&zeroDetails)
}

func (d *Details) appendBaseFields(buffer []byte) []byte {
	buffer = append(buffer, d.Target.ID[:]...)
	buffer = appendUvarints(buffer, uint64(d.Target.From), uint64(d.ExpiresAt), uint64(d.Shard), uint64(selectFlag(d.Treasury, 1)),
		uint64(d.Resolved.Account), d.Resolved.HoldSlot, d.Resolved.HoldAmount, d.Resolved.PaidAmount,
		d.Resolved.RefundedAmount, uint64(len(d.Legs)))
	for _, leg := range d.Legs {
		buffer = appendUvarints(buffer, uint64(leg.To), leg.Amount)
	}
	return buffer
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// hasExtension reports whether a field that Format3 added is set.
func (d *Details) hasExtension() bool {
	return d.Extension != Extension{} || d.Resolved.HoldReference != "" || d.Resolved.SendsTarget
}

func (d *Details) listExtensionFlags() [5]*bool {
	return [...]*bool{&d.Force, &d.Resolved.SendsTarget, &d.Limits.SetsOverdraft, &d.Limits.SetsDailyDebit, &d.UsesUniqueID}
}

func (d *Details) appendExtension(buffer []byte) []byte {
	var flags byte
	for bit, isSet := range d.listExtensionFlags() {
		flags |= selectFlag(*isSet, 1<<bit)
	}
	buffer = append(buffer, flags, d.Link.Index, d.Link.Count)
	buffer = appendUvarints(buffer, uint64(d.Refunder), d.Limits.Overdraft, d.Limits.DailyDebit, uint64(d.ReservedShard))
	return codec.AppendString(buffer, d.Resolved.HoldReference)
}

func (d *Details) decodeExtension(reader *codec.Reader) {
	fields := d.listExtensionFlags()
	flags := reader.ReadBounded("extension flags", 1<<len(fields)-1)
	for bit, isSet := range fields {
		*isSet = flags&(1<<bit) != 0
	}
	d.Link = Link{Index: reader.ReadUint8(), Count: reader.ReadUint8()}
	d.Refunder, d.Limits.Overdraft, d.Limits.DailyDebit = AccountID(reader.ReadUvarint()), reader.ReadUvarint(), reader.ReadUvarint()
	d.ReservedShard = readShard(reader)
	d.Resolved.HoldReference = string(reader.ReadBytes("hold reference length", MaxReferenceBytes))
	if !d.hasExtension() {
		reader.Failf("the extension is empty")
	}
}

// Decode overwrites the operation with the next one of reader. It keeps no reference to the buffer.
func (o *Operation) Decode(reader *codec.Reader) { o.decode(reader, new(detailsArena), 1) }

// decode takes the operation's details from arena. At most maxCount operations, including this one, will do so.
func (o *Operation) decode(reader *codec.Reader, arena *detailsArena, maxCount int) {
	kind, result := reader.ReadUint8(), reader.ReadUint8()
	o.Kind, o.Result, o.Caller, o.Details = Kind(kind&kindMask), Result(result&^hasFieldsFlag), 0, nil
	if o.Kind >= KindCount || o.Result >= ResultCount || kind&(hasDetailsFlag|hasExtensionFlag) == hasExtensionFlag {
		reader.Failf("kind byte %#x or result %d is unknown", kind, o.Result)
	}
	o.From, o.To, o.Amount, o.Reference = readPayment(reader, &o.ID)
	if kind&hasCallerFlag != 0 {
		o.Caller = CallerID(reader.ReadBounded("caller", math.MaxInt32))
		if o.Caller == 0 {
			reader.Failf("caller is 0")
		}
	}
	if kind&hasDetailsFlag == 0 && result&hasFieldsFlag == 0 {
		return
	}
	d := arena.allocateDetails(maxCount)
	o.Details = d
	if kind&hasDetailsFlag != 0 {
		d.decodeBaseFields(reader, arena, maxCount)
	}
	if kind&hasExtensionFlag != 0 {
		d.decodeExtension(reader)
	} else if kind&hasDetailsFlag != 0 && !d.hasBaseFields() {
		reader.Failf("the operation's details are empty")
	}
	if result&hasFieldsFlag != 0 {
		d.setFields(fieldTable.decode(reader, audienceAudit))
	}
}

func (d *Details) decodeBaseFields(reader *codec.Reader, arena *detailsArena, maxCount int) {
	reader.ReadFixed(d.Target.ID[:])
	d.Target.From = AccountID(reader.ReadUvarint())
	d.ExpiresAt = Timestamp(reader.ReadUvarint())
	d.Shard = readShard(reader)
	d.Treasury = reader.ReadBounded("treasury flag", 1) == 1
	d.Resolved = Resolved{
		Account:        AccountID(reader.ReadUvarint()),
		HoldSlot:       reader.ReadUvarint(),
		HoldAmount:     reader.ReadUvarint(),
		PaidAmount:     reader.ReadUvarint(),
		RefundedAmount: reader.ReadUvarint(),
	}
	if count := reader.ReadCount("leg count", MaxLegs); count > 0 {
		d.Legs = arena.allocateLegs(count, maxCount)
	}
	for index := range d.Legs {
		d.Legs[index] = Leg{To: AccountID(reader.ReadUvarint()), Amount: reader.ReadUvarint()}
	}
}

// EncodeOperations encodes a list of at most MaxWeight operations for a peer.
func EncodeOperations(operations []Operation) []byte {
	buffer := make([]byte, 0, 4+len(operations)*typicalOperationBytes)
	return appendOperations(append(buffer, FormatVersion), operations)
}

// DecodeOperations is the inverse of EncodeOperations.
func DecodeOperations(data []byte) ([]Operation, error) {
	reader := codec.NewReader(data)
	reader.ReadVersion(FormatVersion)
	operations := readOperations(reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode operations: %w", err)
	}
	return operations, nil
}

func appendOperations(buffer []byte, operations []Operation) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(operations)))
	for index := range operations {
		buffer = operations[index].AppendEncoding(buffer)
	}
	return buffer
}

func readOperationCount(reader *codec.Reader) int {
	return reader.ReadCount("operation count", MaxWeight)
}

func readOperations(reader *codec.Reader) []Operation {
	operations, arena := make([]Operation, readOperationCount(reader)), new(detailsArena)
	for index := range operations {
		operations[index].decode(reader, arena, len(operations)-index)
	}
	return operations
}

// appendPayment encodes the fields that an operation and a credit share.
func appendPayment(buffer []byte, id *OperationID, from, to AccountID, amount uint64, reference string) []byte {
	buffer = append(buffer, id[:]...)
	buffer = binary.AppendUvarint(buffer, uint64(from))
	buffer = binary.AppendUvarint(buffer, uint64(to))
	buffer = binary.AppendUvarint(buffer, amount)
	return codec.AppendString(buffer, reference)
}

func readPayment(reader *codec.Reader, id *OperationID) (from, to AccountID, amount uint64, reference string) {
	reader.ReadFixed(id[:])
	return AccountID(reader.ReadUvarint()), AccountID(reader.ReadUvarint()), reader.ReadUvarint(),
		string(reader.ReadBytes("reference length", MaxReferenceBytes))
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readShard(reader *codec.Reader) ShardID {
	return ShardID(reader.ReadBounded("shard", MaxShardCount-1))
}
