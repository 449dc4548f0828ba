package leader

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func newVersion4Fixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.env.View.Config.ActiveVersion = version.V4
	return f
}

func TestPayerRunsNothingBehindARefusalThatMayBeLost(t *testing.T) {
	f := newVersion4Fixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, unknownAccount), f.newGroup(2, 6), f.newTransfers(1, 6, 4), f.newTransfers(1, 8, 4))
	answers := f.submit("", operations...)
	f.confirm()
	f.requireStatus(answers[:1], receipt.StatusRefused)
	f.requireStatus(answers[1:4], receipt.StatusUnknown)
	f.requireStatus(answers[4:], receipt.StatusAccepted)
	f.requireStatus(f.submit("", operations[1:4]...), receipt.StatusAccepted)
}

func TestConflictDoesNotHideAnotherRefusalOfItsGroup(t *testing.T) {
	f := newVersion4Fixture(t)
	group := f.newGroup(2, 6, 8)
	group[1].To = unknownAccount
	conflicting := f.newTransfers(1, 2, 4)[0]
	conflicting.ID = group[0].ID
	f.requireStatus(f.submit("", conflicting), receipt.StatusAccepted)
	answers := f.submit("", slices.Concat(group, f.newTransfers(1, 6, 4), f.newTransfers(1, 8, 4), f.newTransfers(1, 2, 4))...)
	f.confirm()
	f.requireStatus(answers[:3], receipt.StatusRefused)
	f.requireStatus(answers[3:5], receipt.StatusUnknown)
	f.requireStatus(answers[5:], receipt.StatusAccepted)
}

func TestPayerRunsNothingBehindARefusedRepayment(t *testing.T) {
	f := newDebtorFixture(t, version.V4)
	answers := f.submitConfirmed(f.newForcedTransfer(4, 2, testDebt+1), f.newForcedTransfer(4, 6, 1))
	f.requireStatus(answers[:1], receipt.StatusRefused)
	f.requireStatus(answers[1:], receipt.StatusUnknown)
}

func TestResendIsRequestedAfterTheLastDecision(t *testing.T) {
	f := newVersion4Fixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, unknownAccount), f.newTransfers(2, 2, 4))
	// The last operation waits for a read, so the last reply has no updates.
	f.committed[operations[2].Key()] = 1
	answers := f.submitConfirmed(operations...)
	f.requireStatus(answers[:1], receipt.StatusRefused)
	if f.resendRequestCount != 0 {
		t.Fatal("a reply had NeedsResend while an operation was undecided")
	}
	delete(f.committed, operations[2].Key())
	f.completeReads(Input{})
	f.requireStatus(answers[1:], receipt.StatusUnknown)
	if f.resendRequestCount != 1 {
		t.Errorf("%d replies had NeedsResend, expected 1", f.resendRequestCount)
	}
}

func TestWithheldOperationsStayBehindARefusalAcrossTheActivation(t *testing.T) {
	f := newVersion4Fixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, unknownAccount), f.newTransfers(1, 2, 4))
	f.committed[operations[1].Key()] = 1
	answers := f.submitConfirmed(operations...)
	f.env.View.Config.ActiveVersion = version.V5
	delete(f.committed, operations[1].Key())
	f.completeReads(Input{})
	f.requireStatus(answers[:1], receipt.StatusRefused)
	f.requireStatus(answers[1:], receipt.StatusUnknown)
	resent := f.submitConfirmed(operations...)
	f.requireResult(resent[:1], block.ResultUnknownPayee)
	f.requireResult(resent[1:], block.ResultOK)
}
