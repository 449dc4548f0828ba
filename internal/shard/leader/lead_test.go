package leader

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (f *fixture) newOperation(kind block.Kind, amount uint64, details block.Details) block.Operation {
	operation := f.newTransfers(1, 2, 4)[0]
	operation.Kind, operation.Amount, operation.Details = kind, amount, &details
	if details.Target.From != 0 {
		operation.To = 0
	}
	return operation
}

// newLeadFixture returns a leader with a lead of 10 s, and a hold of account 2's balance that has expired by that alone.
func newLeadFixture(t *testing.T) (*fixture, block.Operation) {
	f := newFixture(t)
	f.env.LedgerTime = 100e6
	hold := f.newOperation(block.KindHold, richBalance-10, block.Details{ExpiresAt: f.env.LedgerTime + 1e6})
	f.requireStatus(f.submit("backend", hold), receipt.StatusAccepted)
	f.env.View.Clock = &wire.ClockRecord{Lead: 10e6}
	f.advance(2 * time.Second)
	f.commitBlocks()
	return f, hold
}

func (f *fixture) submitConfirmed(operations ...block.Operation) []receipt.Receipt {
	answers := f.submit("backend", operations...)
	f.confirmIfRequested()
	return answers
}

func TestOperationThatWouldFailOnlyByTheLeadIsRefusedUntilItEnds(t *testing.T) {
	for name, test := range map[string]struct {
		build    func(f *fixture, hold block.Operation) []block.Operation
		expected block.Result
	}{
		"transfer": {func(f *fixture, hold block.Operation) []block.Operation {
			return []block.Operation{f.newOperation(block.KindTransfer, 1, *hold.Details)}
		}, block.ResultExpired},
		"capture": {func(f *fixture, hold block.Operation) []block.Operation {
			return []block.Operation{f.newOperation(block.KindCapture, 0, block.Details{Target: hold.Key()})}
		}, block.ResultHoldNotOpen},
		"void": {func(f *fixture, hold block.Operation) []block.Operation {
			return []block.Operation{f.newOperation(block.KindVoid, 0, block.Details{Target: hold.Key()})}
		}, block.ResultHoldNotOpen},
		"transfer of the held money": {func(f *fixture, _ block.Operation) []block.Operation {
			return []block.Operation{f.newOperation(block.KindTransfer, 11, block.Details{})}
		}, block.ResultOK},
		"linked group": {func(f *fixture, hold block.Operation) []block.Operation {
			group := []block.Operation{f.newOperation(block.KindTransfer, 1, block.Details{}), f.newOperation(block.KindTransfer, 1, *hold.Details)}
			group[0].Details.Link, group[1].Details.Link = block.Link{Count: 2}, block.Link{Index: 1, Count: 2}
			return group
		}, block.ResultExpired},
	} {
		t.Run(name, func(t *testing.T) {
			f, hold := newLeadFixture(t)
			operations := test.build(f, hold)
			answers := f.submitConfirmed(operations...)
			f.requireStatus(answers, receipt.StatusRefused)
			f.requireCause(answers[:1], CauseClockLead)

			f.env.View.Clock = nil
			f.advance(time.Second)
			if last := f.submitConfirmed(operations...)[len(operations)-1]; !last.Status.IsPending() || last.Result != test.expected {
				t.Errorf("without a lead the answer is %+v, expected the result %s", last, test.expected)
			}
		})
	}
}

func TestLeadChangesNoOtherOutcome(t *testing.T) {
	f, _ := newLeadFixture(t)
	for expected, operation := range map[block.Result]block.Operation{
		block.ResultOK:                f.newOperation(block.KindTransfer, 10, block.Details{ExpiresAt: f.env.LedgerTime + 1}),
		block.ResultExpired:           f.newOperation(block.KindTransfer, 11, block.Details{ExpiresAt: f.env.LedgerTime - 10e6}),
		block.ResultInsufficientFunds: f.newOperation(block.KindTransfer, richBalance+1, block.Details{}),
	} {
		if answer := f.submitConfirmed(operation)[0]; !answer.Status.IsPending() || answer.Result != expected {
			t.Errorf("the answer is %+v, expected the result %s", answer, expected)
		}
	}
}

func TestHoldExpiresOnlyOnceTheWallClocksReachItsExpiry(t *testing.T) {
	f, hold := newLeadFixture(t)
	f.advance(8 * time.Second)
	f.requireStatus(f.submit("backend", f.newTransfers(1, 6, 8)...), receipt.StatusAccepted)
	if f.sealer.builder.GetHoldPayee(hold.Key()) == 0 {
		t.Fatal("the hold has ended 9 s after its expiry, with a lead of 10 s")
	}
	f.advance(2 * time.Second)
	if f.sealer.builder.GetHoldPayee(hold.Key()) != 0 {
		t.Error("the hold is open 11 s after its expiry, with a lead of 10 s")
	}
}
