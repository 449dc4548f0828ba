package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func checkFinal(answer receipt.Receipt) error {
	if answer.Status != receipt.StatusFinal {
		return fmt.Errorf("the status is %s, expected final", answer.Status)
	}
	return nil
}

// waitForReceipt submits one operation, and returns its attempt and its last receipt.
func (s *simulation) waitForReceipt(target *machine, operations []*block.Operation) (*attempt, receipt.Receipt) {
	current := s.submitBatch(target, operations, receipt.Options{Timeout: 10 * time.Second})[0]
	s.runUntil(time.Minute, func() bool { return current.isFinished })
	return current, current.receipts[0].Receipt
}

func TestOpenHoldIsFoundWithoutAnOrderingMajority(t *testing.T) {
	runScenario(t, func(s *simulation, leader, _ *machine) {
		operations := s.newTransfer(1, 5)
		operations[0].Kind, operations[0].Details = block.KindHold, new(block.Details)
		hold, answer := s.waitForReceipt(leader, operations)
		if err := checkFinal(answer); err != nil {
			s.failf("hold: %v", err)
		}
		defer s.isolate(s.orderers...)()
		var answers []receipt.Receipt
		s.lookUp(leader, []*attempt{hold}, func(found []receipt.Receipt) { answers = found })
		s.runUntil(time.Minute, func() bool { return answers != nil })
		knownbug.ExpectFailure(t, "the status is unknown", checkFinal(answers[0]))
	})
}
