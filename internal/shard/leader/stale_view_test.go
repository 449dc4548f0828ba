package leader

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestStaleLeaderExecutesOnlyAfterAConfirmation(t *testing.T) {
	f := newFixture(t)
	f.env.IsViewStale = true
	answers := f.submit("", append(f.newTransfers(1, 2, 1), f.newGroup(4, 6)...)...)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.confirm()
	f.requireStatus(answers, receipt.StatusAccepted)
}
