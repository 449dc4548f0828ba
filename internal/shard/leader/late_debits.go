package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// lateDebitIndex has the debits that were ordered in the current period of one cycle and executed in an earlier one. It sees the
// blocks that the store commits after startTip, and reads the earlier ones once an operation needs them.
type lateDebitIndex struct {
	// ordered is the period of the store's tip. In the period of startTip, it lacks the blocks up to that one until isRead is set.
	ordered           state.OrderedPeriod
	startTip          block.Entry
	isRead, isReading bool
}

// lateDebitIndexes has an index for the days and one for the months of the offset at the epoch's start, and for each other
// cycle that an operation has needed since.
type lateDebitIndexes struct {
	// tip is the store's.
	tip     block.Entry
	byCycle map[block.Cycle]*lateDebitIndex
}

// OrderedPeriodRead has the arguments of store.Store.ReadOrderedPeriod.
type OrderedPeriodRead struct {
	Last  block.Entry
	Cycle block.Cycle
}

func newLateDebitIndexes(tip *block.Entry, offset block.UTCOffset) lateDebitIndexes {
	indexes := lateDebitIndexes{tip: *tip, byCycle: map[block.Cycle]*lateDebitIndex{}}
	indexes.ensureIndex(block.Cycle{Offset: offset})
	indexes.ensureIndex(block.Cycle{IsMonthly: true, Offset: offset})
	return indexes
}

func (x *lateDebitIndexes) ensureIndex(cycle block.Cycle) *lateDebitIndex {
	index := x.byCycle[cycle]
	if index == nil {
		index = &lateDebitIndex{ordered: state.NewOrderedPeriod(cycle, x.tip.Timestamp), startTip: x.tip, isRead: x.tip.Header.Number == 0}
		x.byCycle[cycle] = index
	}
	return index
}

func (x *lateDebitIndexes) addBlock(entry *block.Entry, body *block.Body) {
	x.tip = *entry
	for _, index := range x.byCycle {
		index.ordered.AddBlock(entry.Timestamp, body)
	}
}

// completeRead takes the result of an element of Ready.OrderedPeriodReads. After an error, the next operation that needs it repeats the read.
func (x *lateDebitIndexes) completeRead(cycle block.Cycle, stored state.OrderedPeriod, err error) {
	index := x.byCycle[cycle]
	index.isReading, index.isRead = false, err == nil
	if index.isRead && stored.Start == index.ordered.Start {
		for payer, sum := range stored.LateDebits {
			index.ordered.AddLateDebit(payer, sum)
		}
	}
}

// FindLateDebits implements state.LateDebitSource. It starts the read that the answer needs, if any.
func (b *backlog) FindLateDebits(cycle block.Cycle, now block.Timestamp) (debits block.LateDebits, isKnown bool) {
	index, start := b.lateDebits.ensureIndex(cycle), cycle.GetPeriodStart(now)
	switch {
	case index.ordered.Start > start, len(b.blocks) > 0 && b.blocks[0].body.Timestamp < start:
		return nil, false
	case index.ordered.Start < start:
		return nil, true
	case !index.isRead && index.startTip.Timestamp >= start:
		if !index.isReading {
			index.isReading = true
			b.env.ready.OrderedPeriodReads = append(b.env.ready.OrderedPeriodReads, &OrderedPeriodRead{Last: index.startTip, Cycle: cycle})
		}
		return nil, false
	}
	return index.ordered.LateDebits, true
}
