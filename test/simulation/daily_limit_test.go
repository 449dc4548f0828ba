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
	const timeToMidnight = 30 * time.Second
	for _, shouldRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", shouldRestart), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(*firstSeed, getLogOutput())
			if err := s.run(func() {
				s.allowedLead = day - timeToMidnight
				stepClocks(s.allowedLead, s.listMachines()...)
				s.requireRecovery()
				newDebit := func(amount uint64) *block.Operation { return s.newExpiring(block.KindTransfer, amount, 2*day) }
				limit := &block.Details{Extension: block.Extension{Limits: block.LimitChange{SetsDailyDebit: true, DailyDebit: 30}}}
				s.requireResult(&block.Operation{Kind: block.KindSetLimits, ID: s.generator.drawID(), From: newDebit(1).From, Details: limit}, block.ResultOK)
				s.requireResult(newDebit(10), block.ResultOK)

				s.runFor(timeToMidnight - 8*time.Second - s.Now())
				resume, late := s.pause(s.provers...), newDebit(20)
				s.submitBatch(s.nodes[0], []*block.Operation{late}, receipt.Options{Timeout: progressTimeout, Admin: true})
				s.runFor(10 * time.Second)
				resume()
				s.requireRecovery()
				if s.requireResult(late, block.ResultOK); shouldRestart {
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
