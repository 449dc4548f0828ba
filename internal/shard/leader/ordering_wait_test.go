package leader

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// newPayments returns a transfer of each amount from payer to another shard.
func (f *fixture) newPayments(payer block.AccountID, amounts ...uint64) []block.Operation {
	payments := f.newTransfers(len(amounts), payer, 1)
	for index, amount := range amounts {
		payments[index].Amount = amount
	}
	return payments
}

// orderBacklog seals the open block, and orders and commits all blocks.
func (f *fixture) orderBacklog() {
	f.advance(BlockInterval + 10*time.Millisecond)
	f.commitBlocks()
}

// setBalance orders a payment that leaves payer, which has richBalance, with balance.
func (f *fixture) setBalance(payer block.AccountID, balance uint64) {
	answers := f.submit("", f.newPayments(payer, richBalance-balance)...)
	f.confirmIfRequested()
	f.requireResult(answers, block.ResultOK)
	f.orderBacklog()
}

func (f *fixture) requireAsOfHeight(answers []receipt.Receipt, expected block.Height) {
	f.t.Helper()
	for index, answer := range answers {
		if answer.Status != receipt.StatusRejectionPending || answer.AsOfHeight != block.NewOptionalHeight(expected) {
			f.t.Fatalf("answer %d is %+v, expected a rejection as of height %d", index, answer, expected)
		}
	}
}

func TestRejectionCountsACreditThatIsOrderedBeforeAnEarlierDebit(t *testing.T) {
	f := newFixture(t)
	answers := f.submitConfirmed(f.newPayments(2, richBalance, 1)...)
	f.orderCredit(2, 1)
	f.orderBacklog()
	f.requireResult(answers, block.ResultOK)
}

func TestRejectionWaitsOnlyIfItDependsOnUnorderedDebits(t *testing.T) {
	f := newFixture(t)
	operations := f.newPayments(2, richBalance, richBalance+1, 1, richBalance)
	answers := f.submitConfirmed(operations...)
	f.requireAsOfHeight(answers[1:2], 0)
	f.requireStatus(answers[2:], receipt.StatusUnknown)
	f.orderBacklog()
	f.requireAsOfHeight(answers[2:], 1)
	if resent := f.submit("", operations[2:]...); !slices.Equal(resent, answers[2:]) {
		t.Errorf("a resend has the answers %+v, expected %+v", resent, answers[2:])
	}
}

func TestRejectionInVersion4DoesNotWait(t *testing.T) {
	f := newVersion4Fixture(t)
	answer := f.submitConfirmed(f.newPayments(2, richBalance, 1)...)[1]
	answer.MarkOrdered(1)
	if answer.Result != block.ResultInsufficientFunds || answer.AsOfHeight != 0 {
		t.Errorf("the answer is %+v, expected insufficient_funds without AsOfHeight", answer)
	}
}

// Each seed interleaves two callers' batches of one payer with credits, confirmations and the ordering of single blocks.
func TestEveryRejectionShowsAtItsHeight(t *testing.T) {
	rejectionCount := 0
	for seed := range uint64(300) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.setBalance(2, random.Uint64N(7))
		var balances []uint64 // What a read shows at each height from 1 on.
		recordBalance := func() {
			balance := f.ordered.GetAccount(0).Balance
			for _, segment := range f.env.Inbox {
				balance += segment.Credits[0].Amount
			}
			balances = append(balances, balance)
		}
		recordBalance()
		requestHeights := map[*Forward]block.Height{}
		for step := 0; step < 40 || len(f.executor.callers) > 0; step++ {
			switch choice := random.IntN(6); {
			case choice == 0 && step < 40:
				forward := &Forward{Caller: []string{"a", "b"}[random.IntN(2)], Operations: f.newPayments(2, 1+random.Uint64N(5), 1+random.Uint64N(5), 1+random.Uint64N(5))}
				requestHeights[forward] = f.env.View.Height
				f.submitForward(forward)
			case choice == 1 && step < 40:
				f.orderCredit(2, 1+random.Uint64N(8))
				recordBalance()
			case choice == 2 && len(f.backlog.blocks) > 0:
				f.commitOldestBlock(f.env.LedgerTime)
				recordBalance()
				f.reportCaughtUp()
			case choice == 3:
				f.confirmIfRequested()
			case len(f.backlog.blocks) < 3:
				f.advance(50 * time.Millisecond)
			}
		}
		for forward, requestHeight := range requestHeights {
			for index, answer := range f.answers[forward] {
				if answer.Status == receipt.StatusAccepted {
					continue
				}
				rejectionCount++
				if height, exists := answer.AsOfHeight.Get(); !exists || height < requestHeight || balances[height-1] >= forward.Operations[index].Amount {
					t.Fatalf("seed %d: a payment of %d at height %d has the answer %+v, with the balances %v", seed, forward.Operations[index].Amount, requestHeight, answer, balances)
				}
			}
		}
	}
	if rejectionCount < 1000 {
		t.Errorf("only %d payments were rejected", rejectionCount)
	}
}

func TestQueuedDebitIsRejectedAsOfAnEarlierHeightSinceItsRequest(t *testing.T) {
	f := newFixture(t)
	f.setBalance(2, 10)
	f.submitConfirmed(f.newPayments(2, 9, 2, 1, 1)...)
	early := f.submit("backend", f.newPayments(2, 5, 2)...)
	f.advance(TickInterval)
	f.confirm()
	f.orderBacklog() // The payer has 1 at height 2.
	late := f.submit("backend", f.newPayments(2, 1)...)
	f.orderCredit(2, 7)
	f.orderBacklog()
	f.confirmIfRequested()
	f.requireResult(early[:1], block.ResultOK)
	f.requireAsOfHeight(early[1:], 2)
	f.requireStatus(late, receipt.StatusAccepted)
}

func TestEveryKindOfRejectionThatACreditRemovesWaits(t *testing.T) {
	for name, test := range map[string]struct {
		build    func(f *fixture) []block.Operation
		expected block.Result
	}{
		"hold": {func(f *fixture) []block.Operation {
			return slices.Concat(f.newHolds(1, 2, richBalance, 0), f.newHolds(1, 2, 1, 0))
		}, block.ResultInsufficientFunds},
		"linked group": {func(f *fixture) []block.Operation {
			group := f.newGroup(6, 2)
			group[0].To, group[1].Amount = 2, 2
			return slices.Concat(f.newPayments(2, richBalance), group)
		}, block.ResultInsufficientFunds},
		"debt limit": {func(f *fixture) []block.Operation {
			return []block.Operation{f.newForcedTransfer(2, 1, richBalance+testDebt), f.newForcedTransfer(6, 1, richBalance+1)}
		}, block.ResultExceedsDebtLimit},
		"closure": {func(f *fixture) []block.Operation {
			f.setBalance(2, 0)
			return []block.Operation{f.newForcedTransfer(2, 1, 1), {Kind: block.KindCloseAccount, ID: block.OperationID{1}, From: 2}}
		}, block.ResultAccountNotEmpty},
	} {
		for _, hasCredit := range []bool{false, true} {
			f := newFixture(t)
			f.env.DebtLimit = testDebt
			answers := f.submitConfirmed(test.build(f)...)
			f.requireStatus(answers[1:], receipt.StatusUnknown)
			expected := test.expected
			if hasCredit {
				expected = block.ResultOK
				f.orderCredit(2, 1)
			}
			f.orderBacklog()
			if last := answers[len(answers)-1]; !last.Status.IsPending() || last.Result != expected {
				t.Fatalf("%s: with hasCredit %t, the answer is %+v, expected %s", name, hasCredit, last, expected)
			}
			if !hasCredit {
				f.requireAsOfHeight(answers[1:], f.env.View.Height)
			}
		}
	}
}

func TestGroupThatFundsItsOwnMemberDoesNotWait(t *testing.T) {
	f := newFixture(t)
	group := f.newGroup(6, 2)
	group[0].To = 2
	f.requireResult(f.submitConfirmed(slices.Concat(f.newPayments(2, richBalance), group)...), block.ResultOK)
}

func TestRefundOfAnUnknownPaymentIsRejectedAsOfTheConfirmedHeight(t *testing.T) {
	f := newFixture(t)
	f.orderCredit(4, 1)
	refund := f.newOperation(block.KindRefund, 1, block.Details{Target: block.Key{From: 3, ID: block.OperationID{1}}})
	refund.To = 3
	answers := f.submit("", refund)
	f.completeReads(Input{})
	f.orderCredit(4, 1) // This block could have the payment.
	f.step(func() { f.HandleConfirmation(f.confirmations[0], 1, nil) })
	f.requireAsOfHeight(answers, 1)
}

func TestRejectionWaitsForAStoreThatIsBehindTheChain(t *testing.T) {
	f := newFixture(t)
	f.isStoreBehind = true
	answers := f.submitConfirmed(f.newPayments(2, richBalance+1)...)
	f.requireStatus(answers, receipt.StatusUnknown)
	f.isStoreBehind = false
	f.reportCaughtUp()
	f.requireAsOfHeight(answers, 0)
}

func TestOtherCallersDebitsDoNotStarveARejection(t *testing.T) {
	f := newFixture(t)
	answers := f.submitConfirmed(f.newPayments(2, 1, richBalance)...)
	f.advance(BlockInterval)
	later := f.submit("other", f.newPayments(2, 1)...)
	f.requireStatus(later, receipt.StatusUnknown)
	f.requireStatus(f.submit("other", f.newPayments(4, 1)...), receipt.StatusAccepted)
	f.commitBlocks()
	f.requireAsOfHeight(answers[1:], 1)
	f.requireStatus(later, receipt.StatusAccepted)
}

// newOverspendingBatch returns pairCount payments of 1 from account 2, each followed by one that fails only because of it.
func (f *fixture) newOverspendingBatch(pairCount int) (operations []block.Operation) {
	for index := range uint64(pairCount) {
		operations = append(operations, f.newPayments(2, 1, richBalance-index)...)
	}
	return operations
}

func TestWaitsOfOneCallerDelayAnotherByOneRound(t *testing.T) {
	f := newFixture(t)
	f.submitConfirmed(slices.Concat(f.newPayments(2, 1, richBalance), f.newPayments(2, 10, richBalance-1))...)
	other := f.submit("other", f.newPayments(2, 1, 1, 1)...)
	f.orderBacklog()
	f.requireStatus(other, receipt.StatusAccepted)
}

func TestBatchMayWaitLongerThanTheLimitForReads(t *testing.T) {
	const pairCount = 20
	f := newFixture(t)
	answers := f.submitConfirmed(f.newOverspendingBatch(pairCount)...)
	for range pairCount {
		f.advance(3 * time.Second)
		f.commitBlocks()
	}
	for index := range pairCount {
		f.requireResult(answers[2*index:][:1], block.ResultOK)
		f.requireAsOfHeight(answers[2*index+1:][:1], block.Height(index+1))
	}
}

func TestWaitEndsAtTheDeadlineOfEachCall(t *testing.T) {
	f := newFixture(t)
	long := f.submitForward(&Forward{Timeout: 10 * time.Second, Operations: f.newOverspendingBatch(2)})
	f.confirm()
	short := f.submitForward(&Forward{Timeout: 2 * time.Second, Operations: slices.Concat(f.newPayments(2, 1), f.newGroup(2, 6))})
	f.advance(2*time.Second - TickInterval)
	f.requireStatus(short, receipt.StatusRefused)
	f.advance(7 * time.Second)
	f.requireStatus(long[1:], receipt.StatusUnknown)
	f.advance(time.Second)
	f.requireStatus(long[1:], receipt.StatusRefused)
	f.requireCause(long, CauseWaitTimeout)
	if e := f.executor; len(e.callers)+len(e.ordering.locks)+len(e.renewableCalls) > 0 {
		t.Errorf("the queues %v, the locks %v and the calls %v remain", e.callers, e.ordering.locks, e.renewableCalls)
	}
}

func TestWaitEndsWithoutRenewals(t *testing.T) {
	f := newFixture(t)
	f.ignoresRenewalRequests = true
	answers := f.submitConfirmed(f.newOverspendingBatch(1)...)
	f.advance((waitTicks + 2) * TickInterval)
	f.requireCause(answers, CauseWaitTimeout)
	if expected := waitTicks / renewalTicks; f.renewalRequestCount != expected {
		t.Errorf("%d renewals were requested, expected %d", f.renewalRequestCount, expected)
	}
}

func TestFreezeAndCancellationOvertakeWaitingPayments(t *testing.T) {
	f := newFixture(t)
	operations := f.newOverspendingBatch(2)
	answers := f.submitConfirmed(operations...)
	cancellation := block.Operation{Kind: block.KindCancel, ID: operations[1].ID, From: 2}
	cancelled := f.submit("backend", cancellation)
	f.requireResult(cancelled, block.ResultCancelled)
	f.requireResult(f.submit("backend", block.Operation{Kind: block.KindFreeze, ID: block.OperationID{1}, From: 2}), block.ResultOK)
	f.orderBacklog()
	f.completeReads(Input{Recorded: &cancellation, Outcome: cancelled[0]})
	f.requireResult(answers[1:2], block.ResultCancelled)
	f.requireResult(answers[2:], block.ResultFrozen)
}

func TestOverspendingPayerLeavesCapacityForOtherPayers(t *testing.T) {
	f := newFixture(t)
	f.submitConfirmed(f.newOverspendingBatch(1)...)
	var last []receipt.Receipt
	for range maxHeldOperations/block.MaxWeight + 1 {
		last = f.submit("backend", f.newTransfers(block.MaxWeight, 2, 1)...)
	}
	f.requireCause(last, CauseOrderingQueue)
	f.isRandom = true
	others := f.submit("backend", slices.Concat(f.newTransfers(block.MaxWeight/2, 4, 1), f.newPayments(6, richBalance, 1))...)
	f.completeReads(Input{})
	f.confirm()
	f.requireStatus(others[:len(others)-1], receipt.StatusAccepted)
	f.isRandom = false
	f.orderBacklog()
	f.requireResult(others[len(others)-1:], block.ResultInsufficientFunds)
}
