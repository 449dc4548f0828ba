package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// The model requires one inferred payout for both refunds, and that the deadline returns only the rest of the escrow.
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
	if payouts, returns := s.coverage["a refund proves a lost payout"], s.coverage["ordered: return_escrow ok"]; err != nil || payouts != 1 || returns != 1 {
		t.Errorf("the scenario ends with %v after %d inferred payouts and %d returns, expected 1 and 1", err, payouts, returns)
	}
}

func TestModelAllowsPartlyLostOnlyForWhatIsLost(t *testing.T) {
	// Shard 0 has the even accounts, and has lost the block.
	newMember := func(index uint8, to block.AccountID) *block.Operation {
		return &block.Operation{ID: block.OperationID{1, index}, From: 2, To: to, Details: &block.Details{Extension: block.Extension{Link: block.Link{Index: index, Count: 2}}}}
	}
	group, split := []*block.Operation{newMember(0, 1), newMember(1, 4)}, &block.Operation{Kind: block.KindSplit, ID: block.OperationID{2}, From: 2}
	newRefund := func(payee block.AccountID) *block.Operation {
		return &block.Operation{Kind: block.KindRefund, ID: block.OperationID{3}, From: payee, Details: &block.Details{Target: split.Key()}}
	}
	reference := newModel(2, map[block.AccountID]modelAccount{})
	reference.groups, reference.partlyLostKeys[split.Key()] = map[block.Key][]*block.Operation{group[0].Key(): group, group[1].Key(): group}, true
	for _, kept := range []*block.Operation{group[0], split} {
		reference.records[kept.Key()] = &record{operation: kept, entry: new(block.Entry), isRecovered: true}
	}
	for request, isAllowed := range map[*block.Operation]bool{group[0]: false, group[1]: true, split: true, newRefund(1): false, newRefund(4): true} {
		if _, err := reference.checkPartlyLostRequest(request, receipt.NewRefused(0, receipt.RefusalPartlyLost)); (err == nil) != isAllowed {
			t.Errorf("partly_lost for %s has the error %v, expected that it is allowed: %t", describeOperation(request), err, isAllowed)
		}
	}
}
