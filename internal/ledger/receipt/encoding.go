package receipt

import (
	"encoding/binary"
	"fmt"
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
	for index := range updates {
		update := &updates[index]
		status := uint64(update.Status)
		if update.AsOfHeight != update.deriveAsOfHeight() {
			status |= hasAsOfHeightFlag
		}
		if update.IsEscrow {
			status |= isEscrowFlag
		}
		if update.HasAmount {
			status |= hasAmountFlag
		}
		for _, value := range [...]uint64{
			uint64(update.Index), status, uint64(update.Result), uint64(update.Refusal),
			uint64(update.HoldEnding), uint64(update.Shard), uint64(update.Epoch), uint64(update.Number),
			uint64(update.Height), uint64(update.Account), uint64(update.RetryAfter),
		} {
			buffer = binary.AppendUvarint(buffer, value)
		}
		if status&hasAsOfHeightFlag != 0 {
			buffer = binary.AppendUvarint(buffer, uint64(update.AsOfHeight))
		}
		if update.HasAmount {
			buffer = binary.AppendUvarint(buffer, update.Amount)
		}
	}
	return buffer
}

// DecodeUpdates is the inverse of EncodeUpdates.
func DecodeUpdates(data []byte) ([]Update, error) {
	reader := codec.NewReader(data)
	updates := make([]Update, reader.ReadCount("update count", MaxEncodedCount))
	for index := range updates {
		update, position := &updates[index], reader.ReadBounded("index", MaxEncodedCount-1)
		status := reader.ReadBounded("status", statusFlags|int(statusCount-1))
		*update = Update{Index: position, Receipt: Receipt{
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
		}}
		updates[index].replaceArchived()
		update.AsOfHeight = update.deriveAsOfHeight()
		if status&hasAsOfHeightFlag != 0 {
			update.AsOfHeight = block.OptionalHeight(reader.ReadUvarint())
		}
		if update.HasAmount {
			update.Amount = reader.ReadUvarint()
		}
		if update.Status >= statusCount || status&hasAsOfHeightFlag != 0 && update.AsOfHeight == update.deriveAsOfHeight() {
			reader.Failf("status %#x with the encoded asOfHeight %d is not canonical", status, update.AsOfHeight)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode receipts: %w", err)
	}
	return updates, nil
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
