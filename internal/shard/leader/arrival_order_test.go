package leader

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

const bankAccount, merchantAccount, supplierAccount block.AccountID = 4, 6, 8

// newCappedFixture gives limitedAccount, which has richBalance, a maximum balance that is room above it.
func newCappedFixture(t *testing.T, room uint64) *fixture {
	f := newFixture(t)
	f.submitConfirmed(f.newLimitChange(block.MaxBalanceLimit, block.NewLimit(richBalance+room)))
	f.orderBacklog()
	return f
}

func (f *fixture) newPaymentTo(from, to block.AccountID, amount uint64) []block.Operation {
	operations := f.newTransfers(1, from, to)
	operations[0].Amount = amount
	return operations
}

func (f *fixture) newTopUpBatch() []block.Operation {
	return slices.Concat(
		f.newPaymentTo(limitedAccount, merchantAccount, 50),
		f.newPaymentTo(bankAccount, limitedAccount, 100),
		f.newPaymentTo(limitedAccount, merchantAccount, richBalance+20))
}

func TestConfirmedRequestsRunInArrivalOrder(t *testing.T) {
	for name, buildBatch := range map[string]func(*fixture) []block.Operation{
		"payment after a top-up": (*fixture).newTopUpBatch,
		"top-up after a payment": func(f *fixture) []block.Operation {
			return slices.Concat(
				f.newPaymentTo(bankAccount, limitedAccount, 100),
				f.newPaymentTo(limitedAccount, merchantAccount, 100),
				f.newPaymentTo(bankAccount, limitedAccount, 100))
		},
		"top-up behind a group": func(f *fixture) []block.Operation {
			group := slices.Concat(f.newPaymentTo(limitedAccount, merchantAccount, 10), f.newPaymentTo(bankAccount, merchantAccount, 1))
			return slices.Concat(stageGroup(group, block.StageNone), f.newTopUpBatch())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCappedFixture(t, 100)
			batch := buildBatch(f)
			f.requireResult(f.submitConfirmed(batch...), block.ResultOK)
			if diverted := f.sumDiversions(bankAccount); diverted != 0 {
				t.Errorf("%d of the top-ups are diverted, expected 0", diverted)
			}
		})
	}
}

func TestConfirmedRequestsPrecedeTheLaterSlicesOfTheirCall(t *testing.T) {
	f := newCappedFixture(t, 0)
	batch := slices.Concat(
		f.newPaymentTo(limitedAccount, supplierAccount, 100),
		f.newTransfers(block.MaxWeight-2, bankAccount, merchantAccount),
		f.newPaymentTo(supplierAccount, merchantAccount, richBalance+100))
	f.isBusy = true
	answers := f.submit("", batch...)
	if f.executor.queue.IsEmpty() {
		t.Fatal("every slice has run before the confirmation")
	}
	f.isBusy = false
	f.confirm()
	f.requireResult(answers, block.ResultOK)
}

func TestRequestsOfAReadAfterTheirConfirmationRunInArrivalOrder(t *testing.T) {
	f := newCappedFixture(t, 100)
	topUpBatch := f.newTopUpBatch()
	f.env.MarkCandidates = func(keys []block.Key, _ block.Number, isCandidate []bool) {
		for index, key := range keys {
			isCandidate[index] = slices.ContainsFunc(topUpBatch, func(operation block.Operation) bool { return operation.Key() == key })
		}
	}
	answers := f.submitConfirmed(slices.Concat(f.newPaymentTo(supplierAccount, limitedAccount, 1), topUpBatch)...)
	f.requireStatus(answers[1:], receipt.StatusUnknown)
	f.completeReads(Input{})
	f.requireResult(answers, block.ResultOK)
}
