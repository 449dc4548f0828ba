package leader

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func checkDebitSucceeded(answer receipt.Receipt) error {
	if answer.Status != receipt.StatusAccepted || answer.Result != block.ResultOK {
		return fmt.Errorf("the debit within the limit has status %s and result %s", answer.Status, answer.Result)
	}
	return nil
}

func TestKnownBugVoidOfALateHoldGivesItsAmountBack(t *testing.T) {
	for kind := range block.DebitLimitKindCount {
		t.Run(kind.String(), func(t *testing.T) {
			f := newMonthEndFixture(t, 0, kind)
			hold := f.newHolds(1, 2, 90, 0)[0]
			f.requireResult(f.submit("", hold), block.ResultOK)
			f.advance(stallDuration)
			f.commitBlocks()
			f.requireResult(f.submitDebit(1), block.ResultOK)
			void := f.submit("", f.newOperation(block.KindVoid, 0, block.Details{Target: hold.Key()}))
			f.orderBacklog()
			f.requireResult(void, block.ResultOK)
			answers := f.submitDebit(50)
			f.advance(BlockInterval)
			knownbug.ExpectFailure(t, "result exceeds_debit_limit", checkDebitSucceeded(answers[0]))
		})
	}
}

// A new leader starts on the month's 20th day, when the month's first blocks are only in the history location.
func TestKnownBugFirstDebitOfAMonthNeedsNoHistoryLocation(t *testing.T) {
	f := newMonthEndFixture(t, 0, block.MonthlyDebitLimit)
	f.orderOtherPayment(20 * 24 * time.Hour)
	f.backlog.lateDebits = newLateDebitIndexes(&f.backlog.lateDebits.tip, 0)
	answers := f.submitDebit(1)
	for range 3 {
		requests := f.orderedPeriodReads
		f.orderedPeriodReads = nil
		for _, request := range requests {
			f.step(func() { f.HandleOrderedPeriod(request, state.OrderedPeriod{}, errors.New("the location is down")) })
		}
		f.advance(2 * BlockInterval)
	}
	knownbug.ExpectFailure(t, "status unknown", checkDebitSucceeded(answers[0]))
}
