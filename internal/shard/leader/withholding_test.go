package leader

import (
	"errors"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/test/knownbug"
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

func TestConflictDoesNotHideAnotherRefusalOfItsGroup(t *testing.T) {
	f := newFixture(t)
	group := f.newGroup(2, 6, 8)
	group[1].To = 1000 * testAccountCount
	conflicting := f.newTransfers(1, 2, 4)[0]
	conflicting.ID = group[0].ID
	f.requireStatus(f.submit("", conflicting), receipt.StatusAccepted)
	answers := f.submit("", slices.Concat(group, f.newTransfers(1, 6, 4), f.newTransfers(1, 8, 4), f.newTransfers(1, 2, 4))...)
	f.confirm()
	f.requireStatus(answers[:3], receipt.StatusRefused)
	f.requireStatus(answers[3:5], receipt.StatusUnknown)
	f.requireStatus(answers[5:], receipt.StatusAccepted)
}

func TestSecondCallDoesNotRunARefusedOperationAfterItsPayersLaterOnes(t *testing.T) {
	f := newFixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, 2*testAccountCount+1), f.newTransfers(1, 2, 4))
	first := f.submit("", operations...)
	f.confirm()
	f.requireStatus(first[:1], receipt.StatusRefused)
	f.requireStatus(f.submit("", operations[1]), receipt.StatusAccepted)
	// The response to the client is lost, and the payee is created before it resends the batch.
	f.env.View.Shards[1].AccountCount++
	var err error
	if f.submit("", operations...)[0].Status == receipt.StatusAccepted {
		err = errors.New("the first transfer ran after the second")
	}
	knownbug.ExpectFailure(t, "ran after the second", err)
}

func TestNewOperationRunsAheadOfAResentOneOfItsPayer(t *testing.T) {
	f := newFixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, 1000*testAccountCount), f.newTransfers(1, 2, 4))
	first := f.submit("", operations...)
	f.confirm()
	f.requireStatus(first[:1], receipt.StatusRefused)
	f.requireStatus(f.submit("", operations[1]), receipt.StatusAccepted)
	// The client corrects the payee, and submits the whole batch again.
	operations[0].To = 6
	f.requireStatus(f.submit("", operations...), receipt.StatusAccepted)
}
