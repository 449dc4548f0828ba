package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// The model requires the inferred payouts, and that the deadline returns only the rest of the escrow.
func TestLostPayoutPaysForItsKeptRefunds(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, getLogOutput(), func(p *parameters) { p.nodeCount, p.replicaCount, p.shardCount, p.hasLocation = 6, 3, 2, true })
	err := s.run(func() {
		s.areClientsStopped = true
		s.requireRecovery()
		undo, options := s.stallUpload(), receipt.Options{Timeout: progressTimeout}
		payer, merchant := block.NewAccountID(1, 2, s.shardCount), block.NewAccountID(0, 3, s.shardCount)
		group := s.generator.linkMembers(
			&block.Operation{ID: s.generator.drawID(), From: block.NewAccountID(0, 2, s.shardCount), To: merchant, Amount: 1},
			&block.Operation{ID: s.generator.drawID(), From: payer, To: merchant, Amount: 3},
		)
		s.requireLastStatus(s.submitBatch(s.nodes[0], group, options), receipt.StatusFinal)
		for range 2 {
			refund := &block.Operation{Kind: block.KindRefund, ID: s.generator.drawID(), From: merchant, To: payer, Amount: 1, Details: &block.Details{Target: group[1].Key()}}
			s.requireLastStatus(s.submitBatch(s.nodes[0], []*block.Operation{refund}, options), receipt.StatusFinal)
		}
		lost := s.listReplicas(0)
		restart := s.crash(lost...)
		undo()
		s.continueWithoutBlocks(&lost, restart)
		s.runFor(block.EscrowTimeout + time.Second)
		s.requireLastStatus(s.submitBatch(s.nodes[0], group, options), receipt.StatusRefused)
	})
	if payouts, returns := s.coverage["a refund proves a lost payout"], s.coverage["ordered: return_escrow ok"]; err != nil || payouts != 2 || returns != 1 {
		t.Errorf("the scenario ends with %v after %d inferred payouts and %d returns, expected 2 and 1", err, payouts, returns)
	}
}
