package leader

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func (f *fixture) newSweep(payer block.AccountID, amount uint64) block.Operation {
	sweep := f.newPayments(payer, amount)[0]
	sweep.Details = &block.Details{RequestFields: block.RequestFields{UpTo: true}}
	return sweep
}

func (f *fixture) requireSweep(answer receipt.Receipt, amount uint64, asOfHeight block.OptionalHeight) {
	f.t.Helper()
	if answer.Status != receipt.StatusAccepted || !answer.HasAmount || answer.Amount != amount || answer.AsOfHeight != asOfHeight {
		f.t.Fatalf("the answer is %+v, expected the amount %d as of height %v", answer, amount, asOfHeight)
	}
}

func TestSweepWithinTheFundsNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t)
	f.requireSweep(f.submit("", f.newSweep(2, richBalance))[0], richBalance, 0)
}

func TestSweepTakesACreditThatWasFinalBeforeItsRequest(t *testing.T) {
	f := newFixture(t)
	f.setBalance(2, 10)
	answers := f.submit("", f.newSweep(2, block.MaxAmount))
	f.requireStatus(answers, receipt.StatusUnknown)
	f.orderCredit(2, 5) // The leader learns of it late.
	f.confirm()
	f.requireSweep(answers[0], 15, block.NewOptionalHeight(2))
}

// No height shows the 20 that the tentative state has: the reads give 100, 150 and 70.
func TestSweepCountsACreditThatIsOrderedBeforeAnEarlierDebit(t *testing.T) {
	f := newFixture(t)
	f.setBalance(2, 100)
	f.requireResult(f.submit("other", f.newPayments(2, 80)...), block.ResultOK)
	sweep := f.newSweep(2, block.MaxAmount)
	answers := f.submitConfirmed(sweep)
	later := f.submit("other", f.newPayments(2, 1)...)
	f.requireStatus(slices.Concat(answers, later), receipt.StatusUnknown)
	f.orderCredit(2, 50)
	f.orderBacklog()
	f.requireSweep(answers[0], 70, block.NewOptionalHeight(3))
	if resent := f.submit("", sweep); resent[0] != answers[0] {
		t.Errorf("a resend has the answer %+v, expected %+v", resent[0], answers[0])
	}
}

func TestSweepOfAnEmptyAccountPaysNothing(t *testing.T) {
	f := newFixture(t)
	f.setBalance(2, 0)
	for _, answer := range f.submitConfirmed(f.newSweep(2, 5), f.newSweep(2, 5)) {
		f.requireSweep(answer, 0, block.NewOptionalHeight(1))
	}
}

func TestIncreaseOfAHoldCountsACreditThatIsOrderedBeforeAnEarlierDebit(t *testing.T) {
	f := newFixture(t)
	f.setBalance(2, 100)
	operations := f.newPayments(2, 60, 40, 70, 71)
	operations[0].Kind = block.KindHold
	for index := 2; index < len(operations); index++ {
		operations[index].Kind, operations[index].To, operations[index].Details = block.KindAdjustHold, 0, &block.Details{Target: operations[0].Key()}
	}
	answers := f.submitConfirmed(operations...)
	f.orderCredit(2, 10)
	f.orderBacklog()
	f.requireResult(answers[:3], block.ResultOK)
	f.requireAsOfHeight(answers[3:], 3)
}
