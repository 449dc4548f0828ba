package leader

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/payerorder"
)

const unknownAccount = 1000 * testAccountCount

func TestLeaderKeepsEachPayersOrder(t *testing.T) {
	for _, test := range payerorder.ListCases() {
		t.Run(test.Name, func(t *testing.T) {
			f, first := newDebtorFixture(t, version.Max), &test.Operations[0]
			var firstInput Input
			switch test.Outcome {
			case payerorder.Paid:
			case payerorder.InsufficientFunds:
				first.Amount = 2 * richBalance
			case payerorder.UnknownPayee:
				first.To = unknownAccount
			case payerorder.ExcessRepayment:
				first.To, first.Amount, first.Details.Force = 2, testDebt+1, true
			case payerorder.ClosedPayee:
				first.To = 1
			case payerorder.UnknownPayer:
				f.env.View.Shards[0].AccountCount--
			case payerorder.Unavailable:
				firstInput.Outcome = receipt.NewRefused(0, receipt.RefusalUnavailable)
			}
			// Every operation waits for a read, so that the first one's cause can lapse before the later ones are decided.
			f.isRandom = true
			answers := f.submit("", test.Operations...)
			reads := f.reads[0].Split()
			f.reads = reads[:1]
			f.completeReads(firstInput)
			f.reads = reads[1:len(test.FirstAnswers)]
			f.completeReads(Input{})
			f.confirmIfRequested()
			f.env.View.Shards[0].AccountCount = testAccountCount
			f.reads = reads[len(test.FirstAnswers):]
			f.completeReads(Input{})
			f.confirmIfRequested()

			var executed []int
			for index, answer := range answers {
				switch {
				case index < len(test.FirstAnswers):
					expected := test.FirstAnswers[index]
					if answer.Result != expected.Result || answer.Refusal != expected.Refusal || answer.Status.IsPending() != expected.Status.IsOrdered() ||
						answer.Status == receipt.StatusRefused && answer != expected {
						t.Errorf("answer %d is %+v, expected %+v", index, answer, expected)
					}
				case answer.Status == receipt.StatusAccepted:
					executed = append(executed, index)
				case !answer.BlocksPayer(test.Operations[index].From):
					t.Errorf("answer %d is %+v, expected a refusal that blocks its payer", index, answer)
				}
			}
			if !slices.Equal(executed, test.Runnable) {
				t.Errorf("the later operations %v ran, expected %v", executed, test.Runnable)
			}
		})
	}
}

func TestSecondCallDoesNotRunARefusedOperationAfterItsPayersLaterOnes(t *testing.T) {
	f := newFixture(t)
	operations := slices.Concat(f.newTransfers(1, 2, 2*testAccountCount+1), f.newTransfers(1, 2, 4))
	first := f.submitConfirmed(operations...)
	f.requireResult(first[:1], block.ResultUnknownPayee)
	f.requireResult(first[1:], block.ResultOK)
	// The response to the client is lost, and the payee is created before it resends the batch.
	f.env.View.Shards[1].AccountCount++
	if second := f.submitConfirmed(operations...); !slices.Equal(second, first) || first[0].Account != operations[0].To {
		t.Errorf("the answers are %+v and then %+v, expected the same ones, which name the payee", first, second)
	}
}

func TestNewOperationRunsAheadOfAResentOneOfItsPayer(t *testing.T) {
	f := newDebtorFixture(t, version.Max)
	operations := slices.Concat(f.newTransfers(1, 4, 1), f.newTransfers(1, 4, 6))
	first := f.submit("", operations...)
	f.requireStatus(first[:1], receipt.StatusRefused)
	f.requireStatus(first[1:], receipt.StatusAccepted)
	// The client corrects the closed payee, and submits the whole batch again.
	operations[0].To = 6
	f.requireStatus(f.submit("", operations...), receipt.StatusAccepted)
}

func TestGroupWithAClosedPayeeIsNotRecordedAfterItsPayersLaterOperations(t *testing.T) {
	f := newDebtorFixture(t, version.Max)
	group := f.newGroup(4, 6) // Their payee is closed.
	group[1].To = 3
	first := f.submitConfirmed(slices.Concat(group, f.newTransfers(1, 6, 3))...)
	f.requireStatus(first[:2], receipt.StatusRefused)
	f.requireStatus(first[2:], receipt.StatusAccepted)
	f.requireResult(f.submit("", block.Operation{Kind: block.KindCancel, ID: group[0].ID, From: 4}), block.ResultCancelled)
	f.requireStatus(f.submitConfirmed(group...)[1:], receipt.StatusRefused)
}
