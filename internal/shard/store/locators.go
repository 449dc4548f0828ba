package store

import (
	"math/bits"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/prefetch"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// A locator lets a statement read an account's record without the rest of its block. It is the local value of the account's
// entry in the history tree (accounts.go): the record's offset in the body, two flags and the record's checksum. The
// blocks before block.Format5 and the cold ones have none. See journal/statement-pages.md.
type locator uint64

const (
	// wholeBlock means that the account has more than maxLocatedRecords payment records in the block, or that they are unknown.
	wholeBlock locator = 0
	// noPayment means that the block wrote the account without paying it or from it. No record has the offset 0.
	noPayment locator = 1

	locatorCreditFlag = 1 << 32
	// locatorMoreFlag means that the account's further records in the block have entries under firstLocatorKey plus its index.
	locatorMoreFlag    = 1 << 33
	locatorOffsetShift = 34
	// maxLocatedRecords are read about as fast as a small block is decoded. More would add entries for every busy merchant.
	maxLocatedRecords = 12

	// Under firstSegmentKey plus a block's number, the history tree has a local entry for each segment that the block
	// consumed: the offset of its first credit, its height and, as the local value, its ordering time or 0.
	firstSegmentKey = firstBlockKey | 1<<61
	firstLocatorKey = firstSegmentKey | 1<<60
)

// newLocator takes the values of the record's entry in the ID tree.
func newLocator(values [2]uint64) locator {
	return locator(values[0]>>offsetShift<<locatorOffsetShift | values[0]&creditFlag*(locatorCreditFlag/creditFlag) | values[1])
}

func (l locator) getOffset() int { return int(l >> locatorOffsetShift) }

// locatorTable is a hash table with open addressing that maps the accounts of one block to their locators.
type locatorTable struct {
	slots []locatorSlot
	shift uint
	// defaultLocator is that of an account without a payment record.
	defaultLocator locator
}

type locatorSlot struct {
	// key is the account's index, which is below 2^31, plus 1, or 0 in a free slot.
	key uint32
	// recordCount counts the account's records, up to maxLocatedRecords. lastPosition is that of the newest, and locator that of the first.
	lastPosition uint16
	recordCount  uint8
	isWritten    bool
	locator      locator
}

func (t *locatorTable) getHomePosition(accountIndex uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return accountIndex * multiplier >> t.shift
}

// findSlot returns the account's slot, or the free one that it would take.
func (t *locatorTable) findSlot(accountIndex uint64) *locatorSlot {
	for position := t.getHomePosition(accountIndex); ; position = (position + 1) & uint64(len(t.slots)-1) {
		if slot := &t.slots[position]; slot.key == 0 || slot.key == uint32(accountIndex+1) {
			return slot
		}
	}
}

// setRecords replaces the content with the locators of body, whose records have recordValues in the ID tree. It appends the
// entries of each account's further records.
func (t *locatorTable) setRecords(entries []index.Entry, body *block.Body, recordValues [][2]uint64, shardCount int) []index.Entry {
	// A unit of weight names at most two accounts in a payment, and writes at most two, which are nearly always the same.
	size := bits.Len(uint(4*max(body.Weight(), 1) + 2*body.Substitute.GetMaxClosedCount() - 1))
	t.slots, t.shift = slices.Grow(t.slots[:0], 1<<size)[:1<<size], uint(64-size)
	clear(t.slots)
	if body.Format < block.Format5 {
		t.defaultLocator = wholeBlock
		return entries
	}
	t.defaultLocator = noPayment
	start, position := len(entries), 0
	addAccount := func(account block.AccountID) {
		if account.Shard(shardCount) != body.Shard {
			return
		}
		accountIndex, record := account.Index(shardCount), newLocator(recordValues[position])
		slot := t.findSlot(accountIndex)
		switch {
		case slot.key == 0:
			slot.key, slot.locator = uint32(accountIndex+1), record
		case int(slot.lastPosition) == position:
			return
		case slot.recordCount >= maxLocatedRecords:
			slot.locator = wholeBlock
		default:
			slot.locator |= locatorMoreFlag
			entries = append(entries, index.Entry{Key: firstLocatorKey + accountIndex, Number: uint64(body.Number), LocalValue: uint64(record)})
		}
		slot.recordCount, slot.lastPosition = min(slot.recordCount+1, maxLocatedRecords), uint16(position)
	}
	for ; position < len(body.Operations); position++ {
		operation := &body.Operations[position]
		operation.VisitPayments(func(to block.AccountID, _ uint64) {
			addAccount(operation.GetDebitedAccount())
			addAccount(to)
		})
	}
	for _, segment := range body.Segments {
		for credit := range segment.Credits {
			addAccount(segment.Credits[credit].To)
			position++
		}
	}
	needed := slices.DeleteFunc(entries[start:], func(entry index.Entry) bool { return t.findSlot(entry.Key-firstLocatorKey).locator == wholeBlock })
	return entries[:start+len(needed)]
}

// recordWrite returns the locator of an account that the block writes, and whether this is its first write.
func (t *locatorTable) recordWrite(accountIndex uint64) (_ locator, isFirst bool) {
	slot := t.findSlot(accountIndex)
	if slot.key == 0 {
		slot.key, slot.locator = uint32(accountIndex+1), t.defaultLocator
	}
	isFirst, slot.isWritten = !slot.isWritten, true
	return slot.locator, isFirst
}

// keepFirstWrites calls recordWrite for the account of each entry from start on. It keeps those of first writes, and sets their
// locators. The cache misses of the slots overlap here, which they would not between the writes.
func (t *locatorTable) keepFirstWrites(entries []index.Entry, start int) []index.Entry {
	var positions [64]uint32
	kept := entries[:start]
	for batch := range slices.Chunk(entries[start:], len(positions)) {
		for offset := range batch {
			positions[offset] = uint32(t.getHomePosition(batch[offset].Key))
		}
		prefetch.Items(t.slots, positions[:len(batch)])
		for _, entry := range batch {
			record, isFirst := t.recordWrite(entry.Key)
			if isFirst {
				entry.LocalValue = uint64(record)
				kept = append(kept, entry)
			}
		}
	}
	return kept
}

// appendSegmentEntries appends the entries of the segments that body consumed.
func (s *Store) appendSegmentEntries(entries []index.Entry, body *block.Body, recordValues [][2]uint64) []index.Entry {
	if body.Format < block.Format5 {
		return entries
	}
	position := len(body.Operations)
	for _, segment := range body.Segments {
		entries = append(entries, index.Entry{
			Key: firstSegmentKey + uint64(body.Number), Number: uint64(body.Number),
			Values: [2]uint64{recordValues[position][0] >> offsetShift, uint64(segment.Height)}, LocalValue: uint64(s.GetOrderingTime(segment.Height)),
		})
		position += len(segment.Credits)
	}
	return entries
}

// GetOrderingTime is Options.GetOrderingTime.
func (s *Store) GetOrderingTime(height block.Height) block.Timestamp {
	if s.options.GetOrderingTime == nil {
		return 0
	}
	return s.options.GetOrderingTime(height)
}
