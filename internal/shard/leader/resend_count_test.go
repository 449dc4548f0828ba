package leader

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkOneResend submits ten results of buildRefused, each followed by a valid group of payer 2, and resends the unanswered
// operations as a router does. It returns an error unless that takes two forwards.
func (f *fixture) checkOneResend(buildRefused func() []block.Operation) error {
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
	if forwardCount != 2 {
		return fmt.Errorf("the batch took %d forwards, expected 2", forwardCount)
	}
	return nil
}

func TestManyUnknownPayeesNeedOneResend(t *testing.T) {
	f := newFixture(t)
	if err := f.checkOneResend(func() []block.Operation { return f.newTransfers(1, 2, 1000*testAccountCount) }); err != nil {
		t.Error(err)
	}
}

func TestManyPartlyConflictingGroupsNeedOneResend(t *testing.T) {
	f := newFixture(t)
	knownbug.ExpectFailure(t, "took 11 forwards", f.checkOneResend(func() []block.Operation {
		group := f.newGroup(2, 2)
		f.submit("", block.Operation{ID: group[1].ID, From: 2, To: 4, Amount: 2})
		return group
	}))
}
