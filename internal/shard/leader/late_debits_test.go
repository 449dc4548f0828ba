package leader

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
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

// requireRemainder requires that account 2 may pay exactly amount more, and that a prover accepts every block.
func (f *fixture) requireRemainder(amount uint64) {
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
			f.requireRemainder(test.expectedRemainder)
			f.commitBlocks()
			f.env.LedgerTime += block.Timestamp((24 * time.Hour).Microseconds())
			f.requireRemainder(100)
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
		f.advance(2 * BlockInterval)
		if orderingDelay < 0 {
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
	f.requireRemainder(0)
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
	f.step(func() {
		f.HandleOrderedPeriod(f.orderedPeriodReads[0], state.OrderedPeriod{}, errors.New("the location is down"))
	})
	f.advance(2 * BlockInterval)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.step(func() {
		stored := state.NewOrderedPeriod(block.Cycle{}, f.env.LedgerTime)
		stored.AddLateDebit(2, 30)
		f.HandleOrderedPeriod(f.orderedPeriodReads[1], stored, nil)
	})
	f.requireResult(answers, block.ResultExceedsDebitLimit)
	f.requireRemainder(50)
	if len(f.orderedPeriodReads) != 2 {
		t.Errorf("the leader started %d reads, expected 2", len(f.orderedPeriodReads))
	}
}

// completeOrderedPeriodReads answers the pending reads as the store would. The fixture must have no adopted block.
func (f *fixture) completeOrderedPeriodReads() {
	requests := f.orderedPeriodReads
	f.orderedPeriodReads = nil
	for _, request := range requests {
		stored := state.NewOrderedPeriod(request.Cycle, 0)
		for index := range request.Last.Header.Number {
			stored.AddBlock(f.orderingTimes[index], f.sealed[index].Body)
		}
		f.step(func() { f.HandleOrderedPeriod(request, stored, nil) })
	}
}

func (f *fixture) orderOffset(offset block.UTCOffset) {
	f.orderRules(chain.GetLimitRules(f.env.View.Config).WithOffset(offset))
	f.advance(2 * BlockInterval)
	f.orderBacklog()
}

// newMonthEndFixture returns a leader whose accounts have a limit of 100 of each of kinds, stallDuration before a month ends under offset.
// Account 2 has paid 5.
func newMonthEndFixture(t *testing.T, offset block.UTCOffset, kinds ...block.LimitKind) *fixture {
	f := newFixture(t)
	f.env.LedgerTime = block.NewTimestamp(time.Date(2030, time.March, 1, 0, 0, 0, 0, offset.GetLocation()).Add(-stallDuration))
	var profile block.Profile
	for _, kind := range kinds {
		profile.Limits[kind] = block.NewLimit(100)
	}
	rules, err := chain.GetLimitRules(f.env.View.Config).WithProfile(profile)
	if err != nil {
		t.Fatal(err)
	}
	f.orderRules(rules.WithOffset(offset))
	f.requireResult(f.submitDebit(5), block.ResultOK)
	f.orderBacklog()
	return f
}

// orderLateDebit executes a debit of amount, and orders it stallDuration later.
func (f *fixture) orderLateDebit(amount uint64) {
	f.requireResult(f.submitDebit(amount), block.ResultOK)
	f.advance(stallDuration)
	f.commitBlocks()
}

// orderOtherPayment orders a block without account 2, after duration.
func (f *fixture) orderOtherPayment(duration time.Duration) {
	f.env.LedgerTime += block.Timestamp(duration.Microseconds())
	f.requireResult(f.submit("", f.newPayments(4, 1)...), block.ResultOK)
	f.orderBacklog()
}

// requireRemainderAfterReads is requireRemainder for a leader that may have to read the store.
func (f *fixture) requireRemainderAfterReads(amount uint64) {
	f.t.Helper()
	answers := f.submitDebit(amount + 1)
	f.completeOrderedPeriodReads()
	f.advance(BlockInterval)
	f.requireResult(answers, block.ResultExceedsDebitLimit)
	f.requireRemainder(amount)
}

func TestMonthlyLimitCountsADebitWhoseOrderingStallsPastTheMonthsEnd(t *testing.T) {
	for _, offset := range []block.UTCOffset{0, 8 * 60, -210} {
		for _, idleTime := range []time.Duration{0, 24 * time.Hour, 29 * 24 * time.Hour} {
			for _, kinds := range [][]block.LimitKind{{block.MonthlyDebitLimit}, {block.DailyDebitLimit, block.MonthlyDebitLimit}} {
				t.Run(fmt.Sprintf("%s,%s,%s", offset, idleTime, kinds), func(t *testing.T) {
					f := newMonthEndFixture(t, offset, kinds...)
					f.orderLateDebit(70)
					f.orderOtherPayment(idleTime)
					f.requireRemainderAfterReads(30)
					f.commitBlocks()
					f.env.LedgerTime += block.Timestamp((31 * 24 * time.Hour).Microseconds())
					f.requireRemainder(100)
				})
			}
		}
	}
}

func TestDebitThatIsLateWithinAMonthCountsOnceAgainstIt(t *testing.T) {
	f := newMonthEndFixture(t, 0, block.MonthlyDebitLimit)
	f.env.LedgerTime += block.Timestamp((24 * time.Hour).Microseconds())
	f.orderLateDebit(70)
	f.requireRemainder(30)
}

func TestFirstDebitOfAMonthWaitsForTheEarlierMonthsBlocks(t *testing.T) {
	for orderingDelay, expected := range map[time.Duration]block.Result{-time.Millisecond: block.ResultOK, 0: block.ResultExceedsDebitLimit} {
		f := newMonthEndFixture(t, 0, block.MonthlyDebitLimit)
		monthEnd := block.UTCOffset(0).GetMonth(f.env.LedgerTime).GetEnd()
		f.advance(stallDuration - time.Second)
		f.requireResult(f.submitDebit(95), block.ResultOK)
		f.advance(time.Second)
		answers := f.submitDebit(6)
		f.requireStatus(answers, receipt.StatusUnknown)
		f.commitBlocksAt(monthEnd + block.Timestamp(orderingDelay.Microseconds()))
		f.advance(2 * BlockInterval)
		f.requireResult(answers, expected)
	}
}

// The offset changes after a late debit, so that the debit is executed and ordered in one period of the new offset.
func TestChangeOfTheOffsetKeepsALateDebit(t *testing.T) {
	for kind := range block.DebitLimitKindCount {
		for _, offset := range []block.UTCOffset{8 * 60, -5 * 60} {
			t.Run(fmt.Sprint(kind, offset), func(t *testing.T) {
				f := newMonthEndFixture(t, 0, kind)
				f.orderLateDebit(70)
				f.orderOffset(offset)
				f.requireRemainderAfterReads(30)
			})
		}
	}
}

// The counter keeps the former offset, whose period ends an hour after the one in which the debit is late.
func TestDebitIsLateUnderANewOffsetThatEndsThePeriodEarlier(t *testing.T) {
	for kind := range block.DebitLimitKindCount {
		t.Run(kind.String(), func(t *testing.T) {
			f := newMonthEndFixture(t, 60, kind)
			f.orderOffset(0)
			f.requireResult(f.submitDebit(5), block.ResultOK)
			f.orderOffset(60)
			f.orderLateDebit(70)
			f.orderOtherPayment(time.Hour)
			f.requireRemainderAfterReads(30)
		})
	}
}

// removeProfile leaves account 2 without a limit, and with its sums.
func (f *fixture) removeProfile() {
	rules, err := chain.GetLimitRules(f.env.View.Config).WithProfile(block.Profile{})
	if err != nil {
		f.t.Fatal(err)
	}
	f.orderRules(rules)
}

// With the offset +08:00, the debit is late only under the offset with which the earlier sum of 5 ends.
func TestLateDebitWithoutALimitDoesNotCount(t *testing.T) {
	for kind := range block.DebitLimitKindCount {
		for _, offset := range []block.UTCOffset{0, 8 * 60} {
			for _, amount := range []uint64{3, 70} {
				t.Run(fmt.Sprintf("%s,%s,%d", kind, offset, amount), func(t *testing.T) {
					f := newMonthEndFixture(t, 0, kind)
					f.removeProfile()
					f.orderOffset(offset)
					f.orderLateDebit(amount)
					f.orderProfile(kind, 100)
					f.advance(2 * BlockInterval)
					f.orderBacklog()
					f.requireRemainderAfterReads(100)
				})
			}
		}
	}
}

func TestLateDebitCountsOnlyAgainstTheLimitThatApplied(t *testing.T) {
	for applied := range block.DebitLimitKindCount {
		for later := range block.DebitLimitKindCount {
			t.Run(fmt.Sprintf("%s,%s", applied, later), func(t *testing.T) {
				f := newMonthEndFixture(t, 0, block.DailyDebitLimit, block.MonthlyDebitLimit)
				f.removeProfile()
				f.orderProfile(applied, 100)
				f.advance(2 * BlockInterval)
				f.orderBacklog()
				f.orderLateDebit(70)
				f.removeProfile()
				f.orderProfile(later, 100)
				f.advance(2 * BlockInterval)
				f.orderBacklog()
				if later == applied {
					f.requireRemainderAfterReads(30)
				} else {
					f.requireRemainderAfterReads(100)
				}
			})
		}
	}
}
