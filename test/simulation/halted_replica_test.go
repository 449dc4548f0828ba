package simulation

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestHaltedShardResumesOnceItsProverIsRepaired(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.restartProver(block.Hash{})
	s.startSubmission(receipt.WaitFinal, s.newTransfer(2, 4))
	s.runFor(30 * time.Second)
	s.requireProblem("halted")
	s.restartProver(s.chainID)
	s.runFor(3 * time.Minute)
	s.requireTransfer(2, 4, receipt.StatusFinal, receipt.RefusalNone)
}
