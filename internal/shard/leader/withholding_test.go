package leader

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestPayerRunsNothingBehindARefusalThatMayBeLost(t *testing.T) {
	f := newFixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, 1000*testAccountCount), f.newGroup(2, 6), f.newTransfers(1, 6, 4), f.newTransfers(1, 8, 4))
	answers := f.submit("", operations...)
	f.confirm()
	f.requireStatus(answers[:1], receipt.StatusRefused)
	f.requireStatus(answers[1:4], receipt.StatusUnknown)
	f.requireStatus(answers[4:], receipt.StatusAccepted)
	f.requireStatus(f.submit("", operations[1:4]...), receipt.StatusAccepted)
}
