package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// lateDebitIndex supplies the debits that were ordered on the open block's UTC day and executed on an earlier one. It
// sees the blocks that the store commits during the epoch, and reads the earlier ones once an operation needs them.
type lateDebitIndex struct {
	// ordered is the day of the store's tip. On the day of startTip, it lacks the blocks up to that one until isRead is set.
	ordered           state.OrderedDay
	startTip          block.Entry
	isRead, isReading bool
}

func newLateDebitIndex(tip *block.Entry) lateDebitIndex {
	return lateDebitIndex{ordered: state.OrderedDay{Day: state.ComputeDay(tip.Timestamp)}, startTip: *tip, isRead: tip.Header.Number == 0}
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
	x, day := &b.lateDebits, state.ComputeDay(b.builder.Timestamp())
	switch {
	case x.ordered.Day > day, len(b.blocks) > 0 && state.ComputeDay(b.blocks[0].body.Timestamp) < day:
		return false
	case x.ordered.Day < day:
		return true
	case !x.isRead && state.ComputeDay(x.startTip.Timestamp) == day:
		if !x.isReading {
			x.isReading, b.env.ready.OrderedDayRead = true, new(x.startTip)
		}
		return false
	}
	b.builder.SetLateDebits(x.ordered.LateDebits)
	return true
}
