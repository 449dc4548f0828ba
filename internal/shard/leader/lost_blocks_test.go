package leader

import (
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func (f *fixture) countConsumedSegments() (count int) {
	for _, sealed := range f.sealed {
		count += len(sealed.Body.Segments)
	}
	return count
}

func TestSuspendedShardConsumesNoCredit(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.SuspendedShards = []uint32{0}
	f.orderCredit(4, 77)
	f.env.IsViewStale = true // The freeze needs a confirmation, which must not wait for the credit.
	answers := f.submit("a", block.Operation{Kind: block.KindFreeze, ID: block.OperationID{1}, From: 4})
	f.confirm()
	f.advance(time.Second)
	requireResults(t, answers, block.ResultOK)
	if count := f.countConsumedSegments(); count != 0 {
		t.Fatalf("the suspended shard has consumed %d segments, expected none", count)
	}
	f.env.View.Config.SuspendedShards = nil
	f.advance(time.Second)
	if count := f.countConsumedSegments(); count != 1 {
		t.Errorf("the reopened shard has consumed %d segments, expected 1", count)
	}
}

func TestConfirmationOfASuspendedShardEndsWithTheReopening(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.SuspendedShards = []uint32{0}
	f.orderCredit(4, 77)
	f.env.IsViewStale = true
	f.submit("a", block.Operation{Kind: block.KindFreeze, ID: block.OperationID{1}, From: 4})
	f.confirm()
	f.env.View.Config.SuspendedShards = nil
	f.step(f.runOperations)
	if f.sealer.hasUnconsumedSegment(f.executor.confirmer.confirmedHeight) && f.executor.confirmer.confirmed > 0 {
		t.Errorf("%d forwards are confirmed without the credit that was ordered before them", f.executor.confirmer.confirmed)
	}
}

func TestNoEscrowIsFundedForASuspendedCoordinator(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.SuspendedShards = []uint32{1}
	group := stageGroup(slices.Concat(f.newTransfers(1, 3, 5), f.newTransfers(1, 2, 5)), block.StageEscrow)
	f.requireCause(f.submit("a", group[1]), CauseSuspended)
	requireResults(t, f.submit("a", f.newTransfers(1, 2, 5)...), block.ResultOK)
}

func TestGroupWithARecoveredMemberReportsNoFailure(t *testing.T) {
	for name, test := range map[string]struct {
		payer    block.AccountID
		lifetime time.Duration
	}{"local member": {2, 0}, "open escrow": {3, time.Minute}, "returned escrow": {3, 100 * time.Millisecond}} {
		f := newFixture(t)
		requests := slices.Concat(f.newTransfers(1, 2, 1), f.newTransfers(1, test.payer, 4))
		if test.lifetime > 0 {
			f.orderEscrows(test.lifetime, requests)
			f.advance(time.Second)
		}
		group := stageGroup(requests, block.StagePayout)
		recovered := block.AppendRecovered(nil, new(group[0].NewCredit(1, 1)))[0]
		f.committed[recovered.Key()] = 1
		answers := f.submit("a", group...)
		f.completeReads(Input{Recorded: &recovered, Outcome: receipt.Receipt{Status: receipt.StatusFinal}})
		f.confirmIfRequested()
		if answers[0].Status != receipt.StatusFinal || answers[1].Refusal != receipt.RefusalPartlyLost {
			t.Errorf("%s: the answers are %+v, expected a final one and partly_lost", name, answers)
		}
		f.advance(time.Second)
		if recorded, _ := f.backlog.findPending(group[1].Key()); name != "returned escrow" && recorded != nil {
			t.Errorf("%s: the lost member has a record with the result %s, expected an unused ID", name, recorded.Result)
		}
	}
}
