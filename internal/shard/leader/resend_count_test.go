package leader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/knownbug"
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

func TestManyUnknownPayeesNeedOneResend(t *testing.T) {
	f := newFixture(t)
	if err := f.checkForwardCount(2, func() []block.Operation { return f.newTransfers(1, 2, 1000*testAccountCount) }); err != nil {
		t.Error(err)
	}
}

func TestManyPartlyConflictingGroupsNeedNoResend(t *testing.T) {
	f := newFixture(t)
	err := f.checkForwardCount(1, func() []block.Operation {
		group := f.newGroup(2, 2)
		f.submit("", block.Operation{ID: group[1].ID, From: 2, To: 4, Amount: 2})
		return group
	})
	if err != nil {
		t.Error(err)
	}
}

func TestManyExcessRepaymentsNeedOneResend(t *testing.T) {
	f := newDebtorFixture(t)
	remainingDebt := uint64(testDebt)
	err := f.checkForwardCount(2, func() []block.Operation {
		// The second repayment exceeds the debt only once the first has run.
		remainingDebt--
		return []block.Operation{f.newForcedTransfer(4, 2, 1), f.newForcedTransfer(4, 2, remainingDebt+1)}
	})
	if f.resendRequestCount != 9 {
		t.Errorf("%d replies had NeedsResend, expected one for each forward but the last", f.resendRequestCount)
	}
	knownbug.ExpectFailure(t, "took 10 forwards", err)
}

func TestResendIsRequestedAfterTheLastDecisionFromVersion4(t *testing.T) {
	for activeVersion, expectedCount := range map[uint32]int{version.V4 - 1: 0, version.V4: 1} {
		f := newFixture(t)
		f.env.View.Config.ActiveVersion = activeVersion
		operations := slices.Concat(f.newTransfers(1, 2, 1000*testAccountCount), f.newTransfers(2, 2, 4))
		// The last operation waits for a read, so the last reply has no updates.
		f.committed[operations[2].Key()] = 1
		answers := f.submit("", operations...)
		f.confirm()
		if f.requireStatus(answers[:1], receipt.StatusRefused); f.resendRequestCount != 0 {
			t.Fatal("a reply had NeedsResend while an operation was undecided")
		}
		delete(f.committed, operations[2].Key())
		f.completeReads(Input{})
		if f.requireStatus(answers[1:], receipt.StatusUnknown); f.resendRequestCount != expectedCount {
			t.Errorf("version %d: %d replies had NeedsResend, expected %d", activeVersion, f.resendRequestCount, expectedCount)
		}
	}
}
