package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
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
	t.Parallel()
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
		if !answers[0].IsHoldWithUnknownEnding() || answers[0].Height != answer.Height {
			s.failf("the lookup returned %+v, expected a hold of height %d with an unknown ending", answers[0], answer.Height)
		}
	})
}

func TestNodeWithoutALinkToTheLeaderFindsAPendingTransfer(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.proofTime = 10 * time.Second })
	leader, connected, disconnected := s.nodes[0], s.nodes[2], s.nodes[1]
	s.blockLinks([]*machine{disconnected}, []*machine{leader}, 1, 1)
	transfer := s.newTransfer(2, 4)
	s.startSubmission(receipt.WaitFinal, transfer)
	s.runFor(time.Second)
	checkPending := func(target *machine) error {
		var answers []receipt.Receipt
		target.node.Lookup([]receipt.Lookup{{Key: transfer.Key()}}, query.Options{Timeout: 6 * time.Second}, func(found []receipt.Receipt) { answers = found })
		s.runUntil(time.Minute, func() bool { return answers != nil })
		if !answers[0].Status.IsPending() {
			return fmt.Errorf("the status is %s on %s, expected a pending one", answers[0].Status, target.name)
		}
		return nil
	}
	if err := errors.Join(checkPending(disconnected), checkPending(connected)); err != nil {
		t.Error(err)
	}
}
