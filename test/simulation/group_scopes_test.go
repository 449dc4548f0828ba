package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestGroupThatIsDeniedToItsCallerHasNoEffect(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.proofTime = time.Second })
	s.areClientsStopped = true // They would resend groups at random.
	denied, permitted := receipt.Options{Timeout: 10 * time.Second}, receipt.Options{Timeout: 10 * time.Second, Admin: true}
	for _, payers := range [][]block.AccountID{{treasuryAccount, 2}, {2, treasuryAccount, 3}} {
		var group []*block.Operation
		for _, payer := range payers {
			group = append(group, &block.Operation{ID: s.generator.drawID(), From: payer, To: 4, Amount: 1})
		}
		s.generator.linkMembers(group...)
		s.runFor(3 * time.Second) // The shards consume the earlier credits.
		height := s.observeNodes()
		s.requireLastStatus(s.submitBatch(s.nodes[0], group, denied), receipt.StatusRefused)
		s.runFor(3 * time.Second)
		if later := s.observeNodes(); later != height {
			t.Errorf("the refused group of %v has raised the height from %d to %d", payers, height, later)
		}
		// This call ends before the proof of its escrows.
		s.submitBatch(s.nodes[1], group, receipt.Options{Timeout: 500 * time.Millisecond, Admin: true})
		s.runFor(3 * time.Second)
		// The second call has no time to read the payers.
		for _, options := range []receipt.Options{denied, {Timeout: 90 * time.Millisecond}} {
			s.submitBatch(s.nodes[0], group, options)
			s.runFor(3 * time.Second)
		}
		s.requireLastStatus(s.submitBatch(s.nodes[1], group, permitted), receipt.StatusFinal)
		s.requireLastStatus(s.submitBatch(s.nodes[0], group, denied), receipt.StatusFinal)
	}
	if err := s.checkHistory(); err != nil {
		t.Error(err)
	}
}
