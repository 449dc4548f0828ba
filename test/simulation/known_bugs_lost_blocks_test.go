package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// runWithStalledUpload runs script on an idle cluster whose location gets no further block until resumeUpload is called.
func runWithStalledUpload(t *testing.T, shardCount int, script func(s *simulation, resumeUpload func())) {
	t.Helper()
	s := newSimulation(1, getLogOutput(), func(p *parameters) {
		p.nodeCount, p.replicaCount, p.shardCount, p.hasLocation, p.areProversPinned = 3*shardCount, 3, shardCount, true, false
	})
	err := s.run(func() {
		s.areClientsStopped = true
		s.requireRecovery()
		s.waitForFirstUpload()
		script(s, s.stallUpload())
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (s *simulation) submitUntilFinal(operations ...*block.Operation) {
	s.requireLastStatus(s.submitBatch(s.nodes[0], operations, receipt.Options{Timeout: progressTimeout}), receipt.StatusFinal)
}

// lookUpUnchecked returns an answer that the model does not see.
func (s *simulation) lookUpUnchecked(target *machine, key block.Key) (answer receipt.Receipt) {
	const timeout = 2 * time.Second
	target.reader.LookUpReceipts([]receipt.Lookup{{Key: key}}, query.Options{Timeout: timeout}, func(answers []receipt.Receipt) { answer = answers[0] })
	s.runFor(2 * timeout)
	return answer
}

// The replicas of shard 0 are only partitioned when the operator names them as lost.
func TestKnownBugLostNodeReportsNoDiscardedPaymentAsFinal(t *testing.T) {
	t.Parallel()
	var mismatch error
	runWithStalledUpload(t, 2, func(s *simulation, resumeUpload func()) {
		payment := &block.Operation{ID: s.generator.drawID(), From: block.NewAccountID(0, 2, s.shardCount), To: block.NewAccountID(0, 3, s.shardCount), Amount: 1}
		s.submitUntilFinal(payment)
		s.runFor(time.Second)
		lost, recentCount := s.listReplicas(0), len(s.attempts)
		heal := s.isolate(lost...)
		resumeUpload()
		s.setLocationFaults(locationFaults{isFull: true}, lost...)
		losses, refusal := s.discardLostBlocks(&lost)
		if refusal != nil || len(losses) != 1 {
			s.failf("the recovery returns %v and %v, expected one loss", losses, refusal)
			return
		}
		if answer := s.lookUpUnchecked(lost[0], payment.Key()); answer.Status == receipt.StatusFinal {
			mismatch = fmt.Errorf("%s reports the discarded payment as final, expected no outcome", lost[0].name)
		}
		s.crash(lost...)
		heal()
		s.setLocationFaults(locationFaults{}, lost...)
		s.resumeShards(losses, lost, recentCount)
	})
	knownbug.ExpectFailure(t, "reports the discarded payment as final", mismatch)
}

// The first member's credit to shard 1 is kept. The second member's payout is lost, so the deadline returns its escrow.
func TestKnownBugLookupOfAPartlyKeptGroupReportsNoRejection(t *testing.T) {
	t.Parallel()
	var mismatch error
	runWithStalledUpload(t, 2, func(s *simulation, resumeUpload func()) {
		group := s.generator.linkMembers(
			&block.Operation{ID: s.generator.drawID(), From: block.NewAccountID(0, 2, s.shardCount), To: block.NewAccountID(1, 3, s.shardCount), Amount: 1},
			&block.Operation{ID: s.generator.drawID(), From: block.NewAccountID(1, 2, s.shardCount), To: block.NewAccountID(0, 3, s.shardCount), Amount: 3},
		)
		s.submitUntilFinal(group...)
		lost := s.listReplicas(0)
		restart := s.crash(lost...)
		resumeUpload()
		s.continueWithoutBlocks(&lost, restart)
		s.runFor(block.EscrowTimeout + time.Second)
		if kept := s.lookUpUnchecked(s.nodes[0], group[0].Key()); kept.Status != receipt.StatusFinal {
			s.failf("the first member has the receipt %+v, expected a final one", kept)
		}
		if returned := s.lookUpUnchecked(s.nodes[0], group[1].Key()); returned.Status == receipt.StatusRejected {
			mismatch = fmt.Errorf("the second member is rejected as %s beside a final one, expected partly_lost", returned.Result)
		}
	})
	knownbug.ExpectFailure(t, "the second member is rejected as expired", mismatch)
}

// Shard 0 coordinates, shard 1 has the merchant, and only the payer's shard 2 survives, with the refund's credit.
func TestKnownBugRefundOnASecondLostShardIsNotReturnedAgain(t *testing.T) {
	t.Parallel()
	var mismatch error
	runWithStalledUpload(t, 3, func(s *simulation, resumeUpload func()) {
		payer, merchant := block.NewAccountID(2, 2, s.shardCount), block.NewAccountID(1, 3, s.shardCount)
		readFunds := func() (funds int64) {
			isRead := false
			s.waitUntilResolved(func() string {
				if isRead {
					return ""
				}
				s.readLatest(s.listReplicas(2)[0], []block.AccountID{payer}, func(accounts []modelAccount) {
					funds, isRead = accounts[0].getSpendable()+int64(accounts[0].incoming), true
				})
				return "the payer's balance is unreadable"
			})
			return funds
		}
		expected := readFunds()
		group := s.generator.linkMembers(
			&block.Operation{ID: s.generator.drawID(), From: block.NewAccountID(0, 2, s.shardCount), To: merchant, Amount: 1},
			&block.Operation{ID: s.generator.drawID(), From: payer, To: merchant, Amount: 3},
		)
		s.submitUntilFinal(group...)
		s.submitUntilFinal(&block.Operation{Kind: block.KindRefund, ID: s.generator.drawID(), From: merchant, To: payer, Amount: 3, Details: &block.Details{Target: group[1].Key()}})
		lost := slices.Concat(s.listReplicas(0), s.listReplicas(1))
		restart := s.crash(lost...)
		resumeUpload()
		losses, refusal := s.discardLostBlocks(&lost)
		if refusal != nil {
			restart()
			return
		}
		s.observeNodes()
		s.resumeShards(losses, lost, 0) // No operation is resent.
		s.runFor(block.EscrowTimeout + time.Second)
		if actual := readFunds(); actual != expected {
			mismatch = fmt.Errorf("the refunded payer has gained %d, expected 0", actual-expected)
		}
	})
	knownbug.ExpectFailure(t, "the refunded payer has gained 3,", mismatch)
}
