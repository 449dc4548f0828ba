package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// lateDebitIndex supplies the debits that were ordered on the open block's day and executed on an earlier one. It sees the
// blocks that the store commits during the epoch, and reads the earlier ones once an operation needs them. After a change of the
// UTC offset it starts again.
type lateDebitIndex struct {
	// ordered is the day of tip, the store's. On the day of startTip, it lacks the blocks up to that one until isRead is set.
	ordered           state.OrderedDay
	tip, startTip     block.Entry
	isRead, isReading bool
}

// OrderedDayRead has the arguments of store.Store.ReadOrderedDay.
type OrderedDayRead struct {
	Last   block.Entry
	Offset block.UTCOffset
}

func newLateDebitIndex(tip *block.Entry, offset block.UTCOffset) lateDebitIndex {
	return lateDebitIndex{ordered: state.OrderedDay{Day: offset.GetDay(tip.Timestamp)}, tip: *tip, startTip: *tip, isRead: tip.Header.Number == 0}
}

func (x *lateDebitIndex) addBlock(entry *block.Entry, body *block.Body) {
	x.tip = *entry
	x.ordered.AddBlock(entry.Timestamp, body)
}

// completeRead takes the result of Ready.OrderedDayRead. After an error, the next operation that needs it repeats the read.
func (x *lateDebitIndex) completeRead(stored state.OrderedDay, err error) {
	if x.isReading, x.isRead = false, err == nil; x.isRead && stored.Day == x.ordered.Day {
		for payer, sum := range stored.LateDebits {
			x.ordered.AddLateDebit(payer, sum)
		}
	}
}

// supplyLateDebits gives the open block its day's late debits. It returns false if they are not known yet.
func (b *backlog) supplyLateDebits() bool {
	x, offset := &b.lateDebits, b.builder.State().GetUTCOffset()
	if x.ordered.Day.Offset != offset {
		if x.isReading {
			return false
		}
		*x = newLateDebitIndex(&x.tip, offset)
	}
	switch day := offset.GetDay(b.builder.Timestamp()); {
	case x.ordered.Day.LastDay > day.LastDay, len(b.blocks) > 0 && day.StartsAfter(b.blocks[0].body.Timestamp):
		return false
	case x.ordered.Day != day:
		return true
	case !x.isRead && offset.GetDay(x.startTip.Timestamp) == day:
		if !x.isReading {
			x.isReading, b.env.ready.OrderedDayRead = true, &OrderedDayRead{Last: x.startTip, Offset: offset}
		}
		return false
	}
	b.builder.SetLateDebits(x.ordered.LateDebits)
	return true
}
