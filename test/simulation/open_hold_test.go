package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// A lookup does not tell the replica whether the caller needs the hold's state, which only a confirmed leader knows.
func TestFinalOpenHoldIsFoundWithoutTheOrderers(t *testing.T) {
	s := startScenario(t)
	hold := s.newTransfer(2, 4)
	hold.Kind = block.KindHold
	s.requireLastReceipts(s.startSubmission(receipt.WaitFinal, hold), receipt.StatusFinal, receipt.RefusalNone)
	s.runFor(time.Second)
	s.crash(s.orderers[:3]...)
	var answers []receipt.Receipt
	s.nodes[2].node.Lookup([]receipt.Lookup{{Key: hold.Key()}}, query.Options{Timeout: time.Second}, func(received []receipt.Receipt) { answers = received })
	var err error
	if s.runFor(2 * time.Second); answers[0].Status != receipt.StatusFinal {
		err = fmt.Errorf("the status is %s, expected final", answers[0].Status)
	}
	knownbug.ExpectFailure(t, "status is unknown", err)
}
