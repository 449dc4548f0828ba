package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
)

const (
	day = 24 * time.Hour
	// maxClockDrift is the largest error of a machine's clockRate.
	maxClockDrift = 0.02
)

// stepRandomClocks avoids the steps that ledger time adopts at once: any before the chain's first block, and one of up to an
// hour forward if every process restarts.
func (s *simulation) stepRandomClocks() func() {
	if len(s.entries) == 0 {
		return func() {}
	}
	offset := drawElement(s.Scheduler, -10_000*day, -day, -3*time.Second, -time.Second, time.Second, 2*time.Hour, day, 10_000*day)
	return stepClocks(offset, drawElement(s.Scheduler, s.listMachines(), s.drawGroup())...)
}

func stepClocks(offset time.Duration, machines ...*machine) func() {
	for _, m := range machines {
		m.wallOffset = offset
		m.applyConditions()
	}
	return func() { stepClocks(0, machines...) }
}

func (s *simulation) suspendMachines(machines ...*machine) func() {
	for _, m := range machines {
		m.process.Suspend()
		m.hasLostTime = true
	}
	return s.pause(machines...)
}

// checkTimestamps requires that no block is dated in the future.
func (s *simulation) checkTimestamps(entry *block.Entry) {
	latest := simulator.StartTime.Add(s.Now() + s.getClockTolerance() + s.allowedLead)
	if timestamp := max(entry.Timestamp, entry.Header.Timestamp).Time(); timestamp.After(latest) && !s.budget.exceedsFaultModel {
		s.failf("height %d has the time %v, expected at most %v", entry.Height, timestamp, latest)
	}
}

// checkLedgerTime requires that the time which an orderer sends lags only if it, or a majority, has been stopped or suspended.
func (s *simulation) checkLedgerTime(sender string, now block.Timestamp) {
	lostCount := 0
	for _, m := range s.orderers {
		if m.hasLostTime {
			lostCount++
			if m.name == sender || lostCount > ordererCount/2 {
				return
			}
		}
	}
	if earliest := simulator.StartTime.Add(s.Now() - s.getClockTolerance()); now != 0 && now.Time().Before(earliest) {
		s.failf("%s has the ledger time %v, expected at least %v", sender, now.Time(), earliest)
	}
}

func (s *simulation) getClockTolerance() time.Duration {
	return ledgertime.MaxOffset + time.Duration(maxClockDrift*float64(s.Now()))
}

// newExpiring returns an operation of shard 0 that expires after lifetime, by the true time.
func (s *simulation) newExpiring(kind block.Kind, amount uint64, lifetime time.Duration) *block.Operation {
	operation := s.newTransfer(0, amount)[0]
	operation.Kind, operation.ID = kind, s.generator.drawID()
	operation.Details = &block.Details{ExpiresAt: block.NewTimestamp(simulator.StartTime.Add(s.Now() + lifetime))}
	return operation
}

func (s *simulation) newCapture(hold *block.Operation) *block.Operation {
	return &block.Operation{Kind: block.KindCapture, ID: s.generator.drawID(), From: hold.From, Details: &block.Details{Target: hold.Key()}}
}

func (s *simulation) submitAndWait(operation *block.Operation) (answer receipt.Receipt) {
	submitted := s.submitBatch(s.nodes[0], []*block.Operation{operation}, receipt.Options{Timeout: progressTimeout, Admin: true})[0]
	s.runUntil(progressTimeout, func() bool { return submitted.isFinished })
	if submitted.isFinished {
		answer = submitted.receipts[0].Receipt
	}
	return answer
}

func (s *simulation) requireResult(operation *block.Operation, expected block.Result) {
	if answer := s.submitAndWait(operation); !answer.Status.IsOrdered() || answer.Result != expected {
		s.failf("%s has the receipt %+v, expected the result %s", describeOperation(operation), answer, expected)
	}
}

func (s *simulation) requireUnavailable(operation *block.Operation) {
	if answer := s.submitAndWait(operation); answer.Refusal != receipt.RefusalUnavailable {
		s.failf("%s has the receipt %+v, expected a refusal as unavailable", describeOperation(operation), answer)
	}
}

func TestStepOfEveryClockChangesNoOutcome(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{day, -day} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runScenario(t, func(s *simulation, leader, _ *machine) {
				hold, briefHold := s.newExpiring(block.KindHold, 10, time.Hour), s.newExpiring(block.KindHold, 10, 8*time.Second)
				limit := &block.Details{Extension: block.Extension{Limits: block.LimitChange{SetsDailyDebit: true, DailyDebit: 20}}}
				s.requireResult(briefHold, block.ResultOK) // It precedes the limit, so its expiry releases nothing.
				s.requireResult(&block.Operation{Kind: block.KindSetLimits, ID: s.generator.drawID(), From: hold.From, Details: limit}, block.ResultOK)
				s.requireResult(hold, block.ResultOK)

				correctClocks := stepClocks(offset, s.listMachines()...)
				s.runFor(4 * time.Second)
				restart := s.crash(s.findOrderingLeader(), leader)
				s.runFor(4 * time.Second)
				restart()
				s.requireRecovery()
				withinLimit, aboveLimit := s.newExpiring(block.KindTransfer, 5, time.Minute), s.newExpiring(block.KindTransfer, 6, time.Minute)
				if offset > 0 { // Every machine may instead have been frozen for a day.
					s.requireUnavailable(withinLimit)
					s.requireUnavailable(aboveLimit)
					correctClocks()
					s.runFor(time.Second)
				}
				s.requireResult(withinLimit, block.ResultOK)
				s.requireResult(aboveLimit, block.ResultExceedsDebitLimit)
				correctClocks()
				s.runFor(time.Second)

				s.requireResult(s.newCapture(hold), block.ResultOK)
				s.requireResult(s.newCapture(briefHold), block.ResultHoldNotOpen)
				s.requireResult(s.newExpiring(block.KindTransfer, 5, time.Minute), block.ResultOK)
				s.requireResult(s.newExpiring(block.KindTransfer, 5, -time.Minute), block.ResultExpired)
			})
		})
	}
}

// A restart of every process under clocks that are a minute ahead looks like a stop of a minute, so ledger time follows them.
func TestLeadOfLedgerTimeExpiresNothing(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, _, _ *machine) {
		hold := s.newExpiring(block.KindHold, 10, 80*time.Second)
		s.requireResult(hold, block.ResultOK)
		s.allowedLead = time.Minute
		correctClocks := stepClocks(s.allowedLead, s.listMachines()...)
		s.crash(s.listMachines()...)()
		s.requireRecovery()
		correctClocks()
		s.runFor(25 * time.Second)

		s.requireUnavailable(s.newCapture(hold))
		s.requireUnavailable(s.newExpiring(block.KindTransfer, 1, 30*time.Second))
		s.requireResult(s.newExpiring(block.KindTransfer, 1, 2*time.Minute), block.ResultOK)
		s.requireResult(s.newExpiring(block.KindTransfer, 1, -5*time.Second), block.ResultExpired)
		s.deferCheck(func(reference *model) error {
			if !reference.records[hold.Key()].isOpenHold() {
				return fmt.Errorf("%s has ended by the lead alone", describeOperation(hold))
			}
			return nil
		})
	})
}

func TestSuspendedMajorityTakesTheTimeFromTheOtherOrderers(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, _, _ *machine) {
		resume := s.suspendMachines(s.listMachines()[1:]...)
		s.runFor(time.Minute)
		resume()
		s.requireRecovery()
		s.requireResult(s.newExpiring(block.KindTransfer, 1, -5*time.Second), block.ResultExpired)
	})
}

func TestNothingThatExpiredDuringALongStopPays(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, _, _ *machine) {
		hold, lastingHold := s.newExpiring(block.KindHold, 10, time.Hour), s.newExpiring(block.KindHold, 10, 2*day)
		limit := &block.Details{Extension: block.Extension{Limits: block.LimitChange{SetsDailyDebit: true, DailyDebit: 30}}}
		s.requireResult(&block.Operation{Kind: block.KindSetLimits, ID: s.generator.drawID(), From: hold.From, Details: limit}, block.ResultOK)
		s.requireResult(hold, block.ResultOK)
		s.requireResult(lastingHold, block.ResultOK)
		// To the cluster, this is a stop of a day.
		restart := s.crash(s.listMachines()...)
		correctClocks := stepClocks(day, s.listMachines()...)
		restart()
		s.requireRecovery()

		s.requireUnavailable(s.newCapture(hold))
		s.requireUnavailable(s.newExpiring(block.KindTransfer, 1, time.Hour))
		s.requireUnavailable(s.newExpiring(block.KindTransfer, 11, 2*day))
		s.requireResult(s.newExpiring(block.KindTransfer, 31, 2*day), block.ResultExceedsDebitLimit)
		s.requireResult(s.newExpiring(block.KindTransfer, 1, 2*day), block.ResultOK)
		s.requireResult(s.newExpiring(block.KindTransfer, 1, -time.Hour), block.ResultExpired)
		s.requireResult(s.newCapture(lastingHold), block.ResultOK)

		s.crash(s.orderers...)()
		s.requireRecovery()
		s.requireUnavailable(s.newCapture(hold))
		correctClocks()
		s.runFor(time.Second)
		s.requireResult(s.newCapture(hold), block.ResultOK)
	})
}
