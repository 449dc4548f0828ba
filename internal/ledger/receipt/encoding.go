package receipt

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// MaxEncodedCount limits the elements of one encoded list.
const MaxEncodedCount = block.MaxWeight

// hasAsOfHeightFlag in an encoded status means that AsOfHeight follows the other fields. Only a block of block.Format5 records
// such a height, so a peer in cluster version 4 never gets the flag.
const hasAsOfHeightFlag = 0x40

// isEscrowFlag in an encoded status is Receipt.IsEscrow, which needs block.Format5 too.
const isEscrowFlag = 0x20

// hasAmountFlag is Receipt.HasAmount, which needs block.Format5 too. Amount then comes last.
const hasAmountFlag = 0x10

const statusFlags = hasAsOfHeightFlag | isEscrowFlag | hasAmountFlag

// EncodeUpdates encodes one shard's updates for a peer. It leaves out Last.
func EncodeUpdates(updates []Update) []byte {
	buffer := binary.AppendUvarint(make([]byte, 0, 2+len(updates)*16), uint64(len(updates)))
	// The successful operations of one block have equal receipts, which are encoded and decoded once.
	var previous []byte
	for index := range updates {
		buffer = binary.AppendUvarint(buffer, uint64(updates[index].Index))
		if index > 0 && updates[index].Receipt == updates[index-1].Receipt {
			buffer = append(buffer, previous...)
			continue
		}
		start := len(buffer)
		buffer = updates[index].appendEncoding(buffer)
		previous = buffer[start:]
	}
	return buffer
}

func (r *Receipt) appendEncoding(buffer []byte) []byte {
	status := uint64(r.Status)
	if r.AsOfHeight != r.deriveAsOfHeight() {
		status |= hasAsOfHeightFlag
	}
	if r.IsEscrow {
		status |= isEscrowFlag
	}
	if r.HasAmount {
		status |= hasAmountFlag
	}
	for _, value := range [...]uint64{
		status, uint64(r.Result), uint64(r.Refusal), uint64(r.HoldEnding), uint64(r.Shard), uint64(r.Epoch), uint64(r.Number),
		uint64(r.Height), uint64(r.Account), uint64(r.RetryAfter),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if status&hasAsOfHeightFlag != 0 {
		buffer = binary.AppendUvarint(buffer, uint64(r.AsOfHeight))
	}
	if r.HasAmount {
		buffer = binary.AppendUvarint(buffer, r.Amount)
	}
	return buffer
}

// DecodeUpdates is the inverse of EncodeUpdates.
func DecodeUpdates(data []byte) ([]Update, error) { return DecodeUpdatesInto(nil, data) }

// DecodeUpdatesInto is DecodeUpdates with the result in the memory of buffer, if it fits.
func DecodeUpdatesInto(buffer []Update, data []byte) ([]Update, error) {
	reader := codec.NewReader(data)
	count := reader.ReadCount("update count", MaxEncodedCount)
	updates := slices.Grow(buffer[:0], count)[:count]
	var previous []byte
	for index := range updates {
		update := &updates[index]
		update.Index, update.Last = reader.ReadBounded("index", MaxEncodedCount-1), false
		if index > 0 && reader.SkipPrefix(previous) {
			update.Receipt = updates[index-1].Receipt
			continue
		}
		start := reader.Offset()
		update.decode(reader)
		previous = reader.GetBytesSince(start)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode receipts: %w", err)
	}
	return updates, nil
}

func (r *Receipt) decode(reader *codec.Reader) {
	status := reader.ReadBounded("status", statusFlags|int(statusCount-1))
	*r = Receipt{
		Status:     Status(status &^ statusFlags),
		IsEscrow:   status&isEscrowFlag != 0,
		HasAmount:  status&hasAmountFlag != 0,
		Result:     block.Result(reader.ReadBounded("result", int(block.ResultCount)-1)),
		Refusal:    Refusal(reader.ReadBounded("refusal", int(RefusalCount)-1)),
		HoldEnding: block.Kind(reader.ReadBounded("hold ending", int(block.KindExpireHold))),
		Shard:      block.ShardID(reader.ReadBounded("shard", block.MaxShardCount-1)),
		Epoch:      block.Epoch(reader.ReadUvarint()),
		Number:     block.Number(reader.ReadUvarint()),
		Height:     block.Height(reader.ReadUvarint()),
		Account:    block.AccountID(reader.ReadUvarint()),
		RetryAfter: time.Duration(reader.ReadUvarint()),
	}
	r.replaceArchived()
	r.AsOfHeight = r.deriveAsOfHeight()
	if status&hasAsOfHeightFlag != 0 {
		r.AsOfHeight = block.OptionalHeight(reader.ReadUvarint())
	}
	if r.HasAmount {
		r.Amount = reader.ReadUvarint()
	}
	if r.Status >= statusCount || status&hasAsOfHeightFlag != 0 && r.AsOfHeight == r.deriveAsOfHeight() {
		reader.Failf("status %#x with the encoded asOfHeight %d is not canonical", status, r.AsOfHeight)
	}
}

// replaceArchived gives the answers of this release to a failed read.
func (r *Receipt) replaceArchived() {
	switch {
	case r.Refusal != refusalArchived:
	case r.Status == StatusRefused:
		*r = NewRefused(r.Shard, RefusalUnavailable)
	default:
		r.Refusal = RefusalNone
	}
}

// EncodeLookups encodes lookups for a peer.
func EncodeLookups(lookups []Lookup) []byte {
	buffer := binary.AppendUvarint(make([]byte, 0, 2+len(lookups)*24), uint64(len(lookups)))
	for index := range lookups {
		lookup := &lookups[index]
		buffer = binary.AppendUvarint(append(buffer, lookup.Key.ID[:]...), uint64(lookup.Key.From))
		buffer = binary.AppendUvarint(buffer, uint64(lookup.Epoch))
	}
	return buffer
}

// DecodeLookups is the inverse of EncodeLookups.
func DecodeLookups(data []byte) ([]Lookup, error) {
	reader := codec.NewReader(data)
	lookups := make([]Lookup, reader.ReadCount("lookup count", MaxEncodedCount))
	for index := range lookups {
		lookup := &lookups[index]
		reader.ReadFixed(lookup.Key.ID[:])
		lookup.Key.From, lookup.Epoch = block.AccountID(reader.ReadUvarint()), block.Epoch(reader.ReadUvarint())
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode lookups: %w", err)
	}
	return lookups, nil
}
