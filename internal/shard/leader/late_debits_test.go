package leader

import (
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

const stallDuration = 10 * time.Second

// newMidnightFixture returns a leader in version 4, stallDuration before midnight, whose account 2 has a daily limit of 100.
func newMidnightFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.env.View.Config.ActiveVersion, f.env.LedgerTime = version.V4, block.Timestamp((24*time.Hour - stallDuration).Microseconds())
	f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: 100})
	return f
}

func (f *fixture) submitDebit(amount uint64) []receipt.Receipt {
	return f.submit("", f.newOperation(block.KindTransfer, amount, block.Details{}))
}

// requireDailyRemainder requires that account 2 may pay exactly amount more, and that a prover accepts every block.
func (f *fixture) requireDailyRemainder(amount uint64) {
	f.t.Helper()
	f.requireResult(f.submitDebit(amount+1), block.ResultExceedsDebitLimit)
	f.advance(BlockInterval)
	if amount > 0 {
		f.requireResult(f.submitDebit(amount), block.ResultOK)
	}
	f.requireResult(f.submitDebit(1), block.ResultExceedsDebitLimit)
	f.advance(2 * BlockInterval)
	for _, sealed := range f.sealed {
		if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness); err != nil {
			f.t.Fatal(err)
		}
	}
}

func TestDailyLimitCountsADebitWhoseOrderingStallsPastMidnight(t *testing.T) {
	for name, test := range map[string]struct {
		submitLate        func(f *fixture)
		expectedRemainder uint64
	}{
		"no debit":       {func(*fixture) {}, 100},
		"transfer":       {func(f *fixture) { f.submitDebit(70) }, 30},
		"hold":           {func(f *fixture) { f.submit("", f.newHolds(2, 2, 5, 0)...) }, 90},
		"rejected debit": {func(f *fixture) { f.submitDebit(71) }, 100},
		"forced debit": {func(f *fixture) {
			f.submit("", f.newOperation(block.KindTransfer, 5, block.Details{Extension: block.Extension{Force: true}}))
		}, 100},
		"whole limit": {func(f *fixture) {
			f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: block.NoLimit})
			f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: 100})
			f.submitDebit(100)
		}, 0},
		"debit before a new limit": {func(f *fixture) {
			f.submitDebit(20)
			f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: block.NoLimit})
			f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: 100})
			f.submitDebit(5)
		}, 95},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMidnightFixture(t)
			f.requireResult(f.submitDebit(30), block.ResultOK)
			f.advance(2 * BlockInterval)
			f.commitBlocks()
			test.submitLate(f)
			f.advance(stallDuration)
			f.commitBlocks()
			f.requireDailyRemainder(test.expectedRemainder)
			f.commitBlocks()
			f.env.LedgerTime += block.Timestamp((24 * time.Hour).Microseconds())
			f.requireDailyRemainder(100)
		})
	}
}

func TestFirstDebitOfADayWaitsForTheEarlierDaysBlocks(t *testing.T) {
	for _, orderingDelay := range []time.Duration{-time.Millisecond, time.Millisecond} {
		f := newMidnightFixture(t)
		f.advance(stallDuration - time.Second)
		f.commitBlocks()
		f.requireResult(f.submitDebit(100), block.ResultOK)
		f.advance(time.Second)
		group := f.submit("", linkOperations(f.newOperation(block.KindTransfer, 1, block.Details{}), f.newOperation(block.KindTransfer, 99, block.Details{}))...)
		f.requireStatus(f.submit("", f.newTransfers(1, 4, 2)...), receipt.StatusAccepted)
		f.requireStatus(group, receipt.StatusUnknown)
		f.commitBlocksAt(f.env.LedgerTime + block.Timestamp(orderingDelay.Microseconds()))
		if f.advance(2 * BlockInterval); orderingDelay < 0 {
			f.requireResult(group, block.ResultOK)
		} else {
			f.requireResult(group[:1], block.ResultExceedsDebitLimit)
		}
	}
}

func TestFirstDebitOfADayWaitsIfTheChainHasReachedTheNextDay(t *testing.T) {
	f := newMidnightFixture(t)
	f.requireResult(f.submitDebit(70), block.ResultOK)
	f.advance(2 * BlockInterval)
	// That debit is late on day 1. The index forgets it once a block is ordered on day 2.
	f.env.LedgerTime = block.Timestamp((48*time.Hour - 3*BlockInterval).Microseconds())
	f.commitBlocks()
	f.requireStatus(f.submit("", f.newTransfers(1, 4, 2)...), receipt.StatusAccepted)
	f.advance(2 * BlockInterval)
	f.commitBlocksAt(block.Timestamp((48 * time.Hour).Microseconds()))
	answers := f.submitDebit(100)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.advance(3 * BlockInterval)
	f.requireResult(answers, block.ResultOK)
	f.requireDailyRemainder(0)
}

func TestNewLeaderReadsTheLateDebitsThatItHasNotCommitted(t *testing.T) {
	previous := newMidnightFixture(t)
	for _, amount := range []uint64{30, 20} {
		previous.requireResult(previous.submitDebit(amount), block.ResultOK)
		previous.advance(BlockInterval)
	}
	f := newFixture(t, previous.sealed...)
	f.lastID, f.env.View.Config.ActiveVersion = previous.lastID, version.V4
	f.env.LedgerTime = previous.env.LedgerTime + block.Timestamp(stallDuration.Microseconds())
	f.env.getStatus().Number = 1
	f.step(func() { f.Start(&block.Entry{Header: previous.sealed[0].Header, Timestamp: f.env.LedgerTime}) })
	f.commitBlocks()

	answers := f.submitDebit(51)
	f.advance(2 * BlockInterval)
	f.step(func() { f.HandleOrderedDay(state.OrderedDay{}, errors.New("the location is down")) })
	f.advance(2 * BlockInterval)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.step(func() {
		f.HandleOrderedDay(state.OrderedDay{Day: block.Period{LastDay: 1}, LateDebits: block.LateDebits{2: 30}}, nil)
	})
	f.requireResult(answers, block.ResultExceedsDebitLimit)
	if f.requireDailyRemainder(50); f.orderedDayReadCount != 2 {
		t.Errorf("the leader started %d reads, expected 2", f.orderedDayReadCount)
	}
}
