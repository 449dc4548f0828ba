package block

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/codec"
)

// hasDetailsFlag is set in an encoded operation's kind byte if Details follow.
const hasDetailsFlag = 0x80

// typicalOperationBytes sizes buffers: a plain transfer among 40 million accounts takes about 30.
const typicalOperationBytes = 36

// AppendEncoding appends the operation's canonical encoding.
func (o *Operation) AppendEncoding(buffer []byte) []byte {
	d := o.Details
	hasDetails := d != nil && (d.Resolved != Resolved{} || !d.isSameRequest(&zeroDetails))
	kind := byte(o.Kind)
	if hasDetails {
		kind |= hasDetailsFlag
	}
	buffer = append(buffer, kind, byte(o.Result))
	buffer = appendPayment(buffer, &o.ID, o.From, o.To, o.Amount, o.Reference)
	if !hasDetails {
		return buffer
	}
	var treasury uint64
	if d.Treasury {
		treasury = 1
	}
	buffer = append(buffer, d.Target.ID[:]...)
	buffer = appendUvarints(buffer, uint64(d.Target.From), uint64(d.ExpiresAt), uint64(d.Shard), treasury,
		uint64(d.Resolved.Account), d.Resolved.HoldSlot, d.Resolved.HoldAmount, d.Resolved.PaidAmount,
		d.Resolved.RefundedAmount, uint64(len(d.Legs)))
	for _, leg := range d.Legs {
		buffer = appendUvarints(buffer, uint64(leg.To), leg.Amount)
	}
	return buffer
}

// Decode overwrites the operation with the next one of reader. It keeps no reference to the buffer.
func (o *Operation) Decode(reader *codec.Reader) {
	kind := reader.ReadUint8()
	o.Kind, o.Result, o.Details = Kind(kind&^hasDetailsFlag), Result(reader.ReadUint8()), nil
	if o.Kind >= kindCount || o.Result >= resultCount {
		reader.Failf("kind %d or result %d is unknown", o.Kind, o.Result)
	}
	o.From, o.To, o.Amount, o.Reference = readPayment(reader, &o.ID)
	if kind&hasDetailsFlag == 0 {
		return
	}
	d := new(Details)
	o.Details = d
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
		d.Legs = make([]Leg, count)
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
	operations := readOperations(reader, nil)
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

func readOperations(reader *codec.Reader, buffer []Operation) []Operation {
	operations := resizeSlice(buffer, reader.ReadCount("operation count", MaxWeight))
	for index := range operations {
		operations[index].Decode(reader)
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
