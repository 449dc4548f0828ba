package leader

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestHoldThatMayHaveExpiredDuringAStopCausesNoRejection(t *testing.T) {
	f := newFixture(t)
	hold := f.newOperation(block.KindHold, richBalance-10, block.Details{ExpiresAt: f.env.LedgerTime + 60e6})
	f.requireStatus(f.submit("backend", hold), receipt.StatusAccepted)
	f.env.MaxLag = time.Hour
	f.requireCause(f.submitConfirmed(f.newOperation(block.KindTransfer, 11, block.Details{})), CauseClockLead)
	f.requireStatus(f.submitConfirmed(f.newOperation(block.KindTransfer, 10, block.Details{})), receipt.StatusAccepted)
}
