package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestDailyLimitCountsADebitThatProversDelayPastMidnight(t *testing.T) {
	t.Parallel()
	checkLateDebit(t, block.DailyDebitLimit, day)
}

func TestMonthlyLimitCountsADebitThatProversDelayPastTheMonthsEnd(t *testing.T) {
	t.Parallel()
	checkLateDebit(t, block.MonthlyDebitLimit, 31*day)
}

// checkLateDebit delays a debit past the end of the simulation's first period.
func checkLateDebit(t *testing.T, kind block.LimitKind, periodLength time.Duration) {
	const timeToMidnight = 30 * time.Second
	for _, shouldRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", shouldRestart), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(*firstSeed, getLogOutput())
			if err := s.run(func() {
				s.allowedLead = periodLength - timeToMidnight
				stepClocks(s.allowedLead, s.listMachines()...)
				s.requireRecovery()
				newDebit := func(amount uint64) *block.Operation { return s.newExpiring(block.KindTransfer, amount, 2*periodLength) }
				var changes block.Limits
				changes[kind] = block.NewLimit(30)
				limit := new(block.Details)
				limit.SetLimitChanges(changes)
				s.requireResult(&block.Operation{Kind: block.KindSetLimits, ID: s.generator.drawID(), From: newDebit(1).From, Details: limit}, block.ResultOK)
				s.requireResult(newDebit(10), block.ResultOK)

				s.runFor(timeToMidnight - 8*time.Second - s.Now())
				resume, late := s.pause(s.provers...), newDebit(20)
				s.submitBatch(s.nodes[0], []*block.Operation{late}, receipt.Options{Timeout: progressTimeout, Admin: true})
				s.runFor(10 * time.Second)
				resume()
				s.requireRecovery()
				s.requireResult(late, block.ResultOK)
				if shouldRestart {
					s.crash(s.nodes...)()
					s.requireRecovery()
				}
				s.requireResult(newDebit(11), block.ResultExceedsDebitLimit)
				s.requireResult(newDebit(10), block.ResultOK)
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}
