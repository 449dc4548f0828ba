package leader

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

const testDebt = 50

func (f *fixture) newForcedTransfer(from, to block.AccountID, amount uint64) block.Operation {
	operation := f.newOperation(block.KindTransfer, amount, block.Details{Extension: block.Extension{Force: true}})
	operation.From, operation.To = from, to
	return operation
}

// closeWithDebt empties and closes an account with richBalance, and then takes testDebt from it.
func (f *fixture) closeWithDebt(id block.AccountID) {
	closure := block.Operation{Kind: block.KindCloseAccount, ID: block.OperationID{0xcc}, From: id}
	f.requireResult(f.submitConfirmed(f.newForcedTransfer(id, 4, richBalance), closure, f.newForcedTransfer(id, 4, testDebt)), block.ResultOK)
}

// runInEachVersion runs test in version 4, which refuses an excess repayment, and in the newest, which rejects it.
func runInEachVersion(t *testing.T, test func(t *testing.T, activeVersion uint32)) {
	for _, activeVersion := range []uint32{version.V4, version.Max} {
		t.Run(fmt.Sprint("version ", activeVersion), func(t *testing.T) { test(t, activeVersion) })
	}
}

// requireExcess requires that no answer is accepted, and that the last one is that of an excess repayment.
func (f *fixture) requireExcess(answers []receipt.Receipt) {
	f.t.Helper()
	last, expected := answers[len(answers)-1], receipt.Receipt{Status: receipt.StatusRefused, Refusal: receipt.RefusalAccountClosed}
	if f.env.recordsFailures() {
		expected = receipt.Receipt{Status: receipt.StatusRejectionPending, Result: block.ResultExcessRepayment}
	}
	f.requireStatus(answers, expected.Status)
	if last.Refusal != expected.Refusal || last.Result != expected.Result || !f.env.NodeView.IsClosed(last.Account) {
		f.t.Fatalf("the last answer is %+v, expected %+v for a closed account", last, expected)
	}
}

// newDebtorFixture returns a leader whose node sees the accounts 1, 2, 7 and 8 closed. Account 2 owes testDebt.
func newDebtorFixture(t *testing.T, activeVersion uint32) *fixture {
	return newDebtorFixtureAfter(t, activeVersion, func(*fixture) {})
}

// newDebtorFixtureAfter calls prepare while the accounts are still open.
func newDebtorFixtureAfter(t *testing.T, activeVersion uint32, prepare func(*fixture)) *fixture {
	f := newFixture(t)
	f.env.View.Config.ActiveVersion, f.env.DebtLimit = activeVersion, 2*testDebt
	prepare(f)
	f.closeWithDebt(2)
	f.env.NodeView = f.env.View.Clone()
	for shard := range f.env.NodeView.Shards {
		view := f.env.NodeView
		view.Shards[shard].Epoch = 1
		entry := block.Entry{Height: view.Height + 1, Header: block.Header{
			Shard: block.ShardID(shard), Epoch: 1, Number: 1, OutboxRoot: block.Outbox{}.ComputeRoot(), Closures: "\x00\x03",
		}}
		entry.ChainHash = block.ExtendChainHash(view.ChainHash, entry.Height, entry.Timestamp, entry.Header.Hash())
		if err := view.ApplyEvent(chain.Event{Block: &chain.OrderedBlock{Entry: entry}}); err != nil {
			t.Fatal(err)
		}
	}
	return f
}

func TestConcurrentRepaymentsStayWithinTheDebt(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		f := newDebtorFixture(t, activeVersion)
		first, second := f.submit("first", f.newForcedTransfer(4, 2, testDebt)), f.submit("second", f.newForcedTransfer(6, 2, testDebt))
		f.confirm()
		f.confirm()
		f.requireResult(first, block.ResultOK)
		f.requireExcess(second)
	})
}

func TestLinkedRepaymentsStayWithinTheDebt(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		f := newDebtorFixture(t, activeVersion)
		f.requireExcess(f.submitConfirmed(linkOperations(f.newForcedTransfer(4, 2, 30), f.newForcedTransfer(6, 2, 21))...))
		f.requireResult(f.submitConfirmed(linkOperations(f.newForcedTransfer(4, 2, 30), f.newForcedTransfer(6, 2, 20))...), block.ResultOK)
	})
}

func TestRepaymentCountsACaptureOfItsGroup(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		for name, test := range map[string]struct {
			amount, remainingDebt uint64
			legs                  []block.Leg
		}{
			"whole hold": {0, testDebt - 30, nil},
			"partial":    {10, testDebt - 10, nil},
			"credits":    {25, testDebt - 20, []block.Leg{{To: 6, Amount: 5}, {To: 2, Amount: 20}}},
		} {
			t.Run(name, func(t *testing.T) {
				var hold block.Operation
				f := newDebtorFixtureAfter(t, activeVersion, func(f *fixture) {
					hold = f.newHolds(1, 4, 30, 0)[0]
					hold.To = 2
					f.requireResult(f.submitConfirmed(hold), block.ResultOK)
				})
				submitGroup := func(amount uint64) []receipt.Receipt {
					capture := f.newOperation(block.KindCapture, test.amount, block.Details{Target: hold.Key(), Legs: test.legs})
					capture.From, capture.To = 4, 0
					return f.submitConfirmed(linkOperations(capture, f.newForcedTransfer(4, 2, amount))...)
				}
				f.requireExcess(submitGroup(test.remainingDebt + 1))
				f.requireResult(submitGroup(test.remainingDebt), block.ResultOK)
			})
		}
	})
}

func TestRepaymentCountsAForcedDebitOfItsGroup(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		f := newDebtorFixture(t, activeVersion)
		f.requireExcess(f.submitConfirmed(linkOperations(f.newForcedTransfer(2, 6, 10), f.newForcedTransfer(4, 2, testDebt+11))...))
		f.requireResult(f.submitConfirmed(linkOperations(f.newForcedTransfer(2, 6, 10), f.newForcedTransfer(4, 2, testDebt+10))...), block.ResultOK)
	})
}

func TestRepeatedKeyRepaysOnlyWithinTheDebt(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		f := newDebtorFixture(t, activeVersion)
		repayment := f.newForcedTransfer(4, 2, 30)
		f.requireResult(f.submitConfirmed(repayment, repayment, f.newForcedTransfer(4, 2, 10)), block.ResultOK)
		f.requireExcess(f.submitConfirmed(f.newForcedTransfer(4, 2, 11)))
		f.requireResult(f.submitConfirmed(f.newForcedTransfer(4, 2, 10)), block.ResultOK)
	})
}

func TestKeyOfARefusedGroupRepaysOnlyWithinTheDebt(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		type repayment struct {
			payee                  block.AccountID
			amount                 uint64
			repeatsKey, isAccepted bool
		}
		for name, test := range map[string]struct {
			repayments    []repayment
			expectedDebts [2]uint64
		}{
			"same payment":                 {[]repayment{{2, 30, true, true}, {2, 20, false, true}}, [2]uint64{0, testDebt}},
			"same payment, then an excess": {[]repayment{{2, 30, true, true}, {2, 21, false, false}}, [2]uint64{20, testDebt}},
			"other amount":                 {[]repayment{{2, testDebt + 1, true, false}}, [2]uint64{testDebt, testDebt}},
			"other payee":                  {[]repayment{{8, testDebt, false, true}, {8, 30, true, false}}, [2]uint64{testDebt, 0}},
		} {
			t.Run(name, func(t *testing.T) {
				f := newDebtorFixtureAfter(t, activeVersion, func(f *fixture) {
					f.closeWithDebt(8)
				})
				// The group's second member is invalid, so the key of the first stays free.
				operations := linkOperations(f.newForcedTransfer(4, 2, 30), f.newForcedTransfer(4, 4, 1))
				for _, current := range test.repayments {
					operation := f.newForcedTransfer(4, current.payee, current.amount)
					if current.repeatsKey {
						operation.ID = operations[0].ID
					}
					operations = append(operations, operation)
				}
				answers := f.submitConfirmed(operations...)
				f.requireStatus(answers[:2], receipt.StatusRefused)
				for index, current := range test.repayments {
					if answer := answers[2+index]; current.isAccepted {
						f.requireResult([]receipt.Receipt{answer}, block.ResultOK)
					} else {
						f.requireExcess([]receipt.Receipt{answer})
					}
				}
				if debts := [2]uint64{f.backlog.builder.ComputeDebtAfter(nil, 2), f.backlog.builder.ComputeDebtAfter(nil, 8)}; debts != test.expectedDebts {
					t.Errorf("the accounts 2 and 8 owe %v, expected %v", debts, test.expectedDebts)
				}
			})
		}
	})
}

func TestRepaymentCountsTheCreditsBeforeTheRequest(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		f := newDebtorFixture(t, activeVersion)
		f.env.View.Height, f.env.Inbox = 1, []block.InboxSegment{{Height: 1, Credits: []block.Credit{{From: 3, To: 2, Amount: 1}}}}
		f.requireExcess(f.submitConfirmed(f.newForcedTransfer(4, 2, testDebt)))
		f.requireResult(f.submitConfirmed(f.newForcedTransfer(4, 2, testDebt-1)), block.ResultOK)
	})
}

func TestRepaymentNeedsForceAndOneShard(t *testing.T) {
	runInEachVersion(t, func(t *testing.T, activeVersion uint32) {
		f := newDebtorFixture(t, activeVersion)
		f.requireCause(f.submitConfirmed(f.newTransfers(1, 4, 2)...), CausePayeeClosed)
		f.requireCause(f.submitConfirmed(f.newForcedTransfer(4, 1, 1)), CausePayeeClosed)
	})
}
