package leader

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func (f *fixture) newHolds(count int, payer block.AccountID, amount uint64, expiresAt block.Timestamp) []block.Operation {
	holds := f.newTransfers(count, payer, 1)
	for index := range holds {
		holds[index].Kind, holds[index].Amount, holds[index].Details = block.KindHold, amount, &block.Details{ExpiresAt: expiresAt}
	}
	return holds
}

func linkOperations(members ...block.Operation) []block.Operation {
	for index := range members {
		members[index].Details.Link = block.Link{Index: uint8(index), Count: uint8(len(members))}
	}
	return members
}

func (f *fixture) requireResult(answers []receipt.Receipt, expected block.Result) {
	f.t.Helper()
	for index, answer := range answers {
		if !answer.Status.IsPending() || answer.Result != expected {
			f.t.Fatalf("answer %d is %+v, expected the result %s", index, answer, expected)
		}
	}
}

func TestExpiredHoldsCauseNoRejection(t *testing.T) {
	for name, build := range map[string]func(f *fixture) []block.Operation{
		"transfer": func(f *fixture) []block.Operation {
			return []block.Operation{f.newOperation(block.KindTransfer, richBalance, block.Details{})}
		},
		"hold": func(f *fixture) []block.Operation { return f.newHolds(1, 2, richBalance, 0) },
		"linked group": func(f *fixture) []block.Operation {
			return linkOperations(f.newOperation(block.KindTransfer, 1, block.Details{}), f.newOperation(block.KindTransfer, richBalance-1, block.Details{}))
		},
		"closure": func(f *fixture) []block.Operation {
			return []block.Operation{{Kind: block.KindCloseAccount, ID: f.newTransfers(1, 2, 4)[0].ID, From: 2}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			// The larger count needs several budgets, and more than one block.
			for _, holdCount := range []int{1, block.MaxWeight} {
				f := newOverdraftFixture(t, richBalance)
				expiresAt := f.env.LedgerTime + 1e6
				f.requireResult(f.submit("", f.newHolds(2*expiriesPerStep, 6, 1, expiresAt)...), block.ResultOK)
				f.requireResult(f.submit("", f.newHolds(holdCount, 2, richBalance/uint64(holdCount), expiresAt)...), block.ResultOK)
				f.advance(2 * BlockInterval)
				f.commitBlocks()
				f.env.LedgerTime = expiresAt
				f.requireResult(f.submitConfirmed(build(f)...), block.ResultOK)
			}
		})
	}
}

func (f *fixture) setLimits(change block.LimitChange) {
	f.t.Helper()
	operation := f.newOperation(block.KindSetLimits, 0, block.Details{Extension: block.Extension{Limits: change}})
	operation.To = 0
	f.requireResult(f.submit("", operation), block.ResultOK)
}

// newOverdraftFixture returns a leader whose account 2 has no balance, and an overdraft limit of richBalance.
func newOverdraftFixture(t *testing.T, debtLimit uint64) *fixture {
	f := newFixture(t)
	f.env.DebtLimit = debtLimit
	f.setLimits(block.LimitChange{SetsOverdraft: true, Overdraft: richBalance})
	f.requireResult(f.submit("", f.newOperation(block.KindTransfer, richBalance, block.Details{})), block.ResultOK)
	return f
}

func TestHoldThatExpiresDuringTheOpenBlockCausesNoRejection(t *testing.T) {
	f := newFixture(t)
	f.requireResult(f.submit("", f.newHolds(1, 2, richBalance, f.env.LedgerTime+1)...), block.ResultOK)
	f.advance(10 * time.Millisecond)
	answers := f.submitConfirmed(f.newTransfers(1, 2, 4)...)
	f.advance(BlockInterval)
	f.requireResult(answers, block.ResultOK)
}

func TestDayThatEndsDuringTheOpenBlockCausesNoRejection(t *testing.T) {
	f := newFixture(t)
	f.env.LedgerTime = block.Timestamp((24*time.Hour - 10*time.Second).Microseconds())
	f.setLimits(block.LimitChange{SetsDailyDebit: true, DailyDebit: 1})
	f.requireResult(f.submit("", f.newTransfers(1, 2, 4)...), block.ResultOK)
	f.env.LedgerTime += 10_000_000
	answers := f.submit("", f.newTransfers(1, 2, 4)...)
	f.advance(BlockInterval)
	f.commitBlocksAt(f.backlog.blocks[0].Header.Timestamp)
	f.advance(BlockInterval)
	f.requireResult(answers, block.ResultOK)
}

func TestJustExpiredTransfersSealNoBlockEarly(t *testing.T) {
	f := newFixture(t)
	var expired [][]receipt.Receipt
	for range 100 {
		f.requireResult(f.submit("other", f.newTransfers(1, 6, 8)...), block.ResultOK)
		f.advance(10 * time.Millisecond)
		expired = append(expired, f.submit("late", f.newOperation(block.KindTransfer, 1, block.Details{ExpiresAt: f.env.LedgerTime})))
	}
	if expected := int(time.Second / BlockInterval); len(f.sealed) != expected {
		t.Errorf("%d blocks were sealed in one second, expected %d", len(f.sealed), expected)
	}
	f.advance(BlockInterval)
	for _, answers := range expired {
		f.requireResult(answers, block.ResultExpired)
	}
}

func TestDebtLimitCountsTheCreditsBeforeTheRequest(t *testing.T) {
	const debtLimit = 100
	newTransfer := func(f *fixture, amount uint64) block.Operation {
		return f.newOperation(block.KindTransfer, amount, block.Details{})
	}
	for name, test := range map[string]struct {
		build    func(f *fixture) []block.Operation
		credited block.AccountID
	}{
		"transfer": {func(f *fixture) []block.Operation { return []block.Operation{newTransfer(f, debtLimit+1)} }, 2},
		"linked group": {func(f *fixture) []block.Operation {
			return linkOperations(newTransfer(f, debtLimit), newTransfer(f, 1))
		}, 2},
		"capture": {func(f *fixture) []block.Operation {
			holds := f.newHolds(1, 2, debtLimit+1, 0)
			f.requireResult(f.submit("", holds...), block.ResultOK)
			return []block.Operation{f.newOperation(block.KindCapture, 0, block.Details{Target: holds[0].Key()})}
		}, 2},
		"credit to another debtor": {func(f *fixture) []block.Operation {
			forced := newTransfer(f, richBalance+debtLimit)
			forced.From, forced.Details.Force = 6, true
			f.requireResult(f.submitConfirmed(forced), block.ResultOK)
			return []block.Operation{newTransfer(f, 1)}
		}, 6},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOverdraftFixture(t, debtLimit)
			operations := test.build(f)
			f.env.View.Height, f.env.Inbox = 1, []block.InboxSegment{{Height: 1, Credits: []block.Credit{{From: 3, To: test.credited, Amount: 1}}}}
			f.requireResult(f.submitConfirmed(operations...), block.ResultOK)
			f.orderBacklog()
			f.requireResult(f.submitConfirmed(newTransfer(f, 1)), block.ResultExceedsDebtLimit)
		})
	}
}
