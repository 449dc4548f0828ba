package leader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// checkForwardCount submits ten results of buildRefused, each followed by a valid group of payer 2, and resends the unanswered
// operations as a router does. It returns an error unless that takes expectedCount forwards.
func (f *fixture) checkForwardCount(expectedCount int, buildRefused func() []block.Operation) error {
	var operations []block.Operation
	for range 10 {
		operations = slices.Concat(operations, buildRefused(), f.newGroup(2, 2))
	}
	forwardCount := 0
	for ; len(operations) > 0 && forwardCount < 100; forwardCount++ {
		answers := f.submit("", operations...)
		f.confirm()
		var unanswered []block.Operation
		for index := range answers {
			if answers[index].Status == receipt.StatusUnknown {
				unanswered = append(unanswered, operations[index])
			}
		}
		operations = unanswered
	}
	if forwardCount != expectedCount {
		return fmt.Errorf("the batch took %d forwards, expected %d", forwardCount, expectedCount)
	}
	return nil
}

func TestManyUnknownPayeesNeedAtMostOneResend(t *testing.T) {
	for expectedCount, f := range map[int]*fixture{2: newVersion4Fixture(t), 1: newFixture(t)} {
		if err := f.checkForwardCount(expectedCount, func() []block.Operation { return f.newTransfers(1, 2, unknownAccount) }); err != nil {
			t.Error(err)
		}
	}
}

func TestManyPartlyConflictingGroupsNeedNoResend(t *testing.T) {
	for _, f := range []*fixture{newVersion4Fixture(t), newFixture(t)} {
		err := f.checkForwardCount(1, func() []block.Operation {
			group := f.newGroup(2, 2)
			f.submit("", block.Operation{ID: group[1].ID, From: 2, To: 4, Amount: 2})
			return group
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestManyExcessRepaymentsNeedNoResend(t *testing.T) {
	for activeVersion, expectedCount := range map[uint32]int{version.V4: 10, version.Max: 1} {
		f := newDebtorFixture(t, activeVersion)
		remainingDebt := uint64(testDebt)
		err := f.checkForwardCount(expectedCount, func() []block.Operation {
			// The second repayment exceeds the debt only once the first has run.
			remainingDebt--
			return []block.Operation{f.newForcedTransfer(4, 2, 1), f.newForcedTransfer(4, 2, remainingDebt+1)}
		})
		if err != nil || f.resendRequestCount != expectedCount-1 {
			t.Errorf("version %d: %v; %d replies had NeedsResend, expected one for each forward but the last", activeVersion, err, f.resendRequestCount)
		}
	}
}
