package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// closureFailureNode answers testID with failure, and finalizes every other ID. The leader of shard 0 answers no lookup.
type closureFailureNode struct {
	fakeNode
	failure receipt.Receipt
}

func (n *closureFailureNode) Submit(operations []block.Operation, _ receipt.Options, deliver func([]receipt.Update)) {
	updates := make([]receipt.Update, len(operations))
	for index := range operations {
		updates[index] = receipt.Update{Index: index, Last: true, Receipt: receipt.Receipt{Status: receipt.StatusFinal, Height: testHeight}}
		if operations[index].ID.String() == testID {
			updates[index].Receipt = n.failure
		}
	}
	deliver(updates)
}

func (n *closureFailureNode) Lookup(lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt)) {
	answers, delay := make([]receipt.Receipt, len(lookups)), time.Duration(0)
	for index, lookup := range lookups {
		switch {
		case lookup.Key.ID.String() == testID:
			answers[index] = n.failure
		case lookup.Key.From.Shard(testShardCount) != 0:
			answers[index].Status = receipt.StatusNotFound
		default:
			delay = options.Timeout
		}
	}
	time.AfterFunc(delay, func() { done(answers) })
}

func TestFailureShowsAClosureOnlyOnceEveryLeaderHasSeenIt(t *testing.T) {
	const payer, payee = 1, 2
	for _, test := range []struct {
		closed   block.AccountID
		failure  receipt.Receipt
		expected string
	}{
		{payer, receipt.Receipt{Status: receipt.StatusRejected, Result: block.ResultAccountClosed}, "REJECTED:account_closed"},
		{payee, receipt.Receipt{Status: receipt.StatusRejected, Result: block.ResultExcessRepayment, Account: payee}, "REJECTED:account_closed"},
		{payee, receipt.Receipt{Status: receipt.StatusRejected, Result: block.ResultLinkedOperationFailed, Account: payee}, "REJECTED:linked_operation_failed"},
		{payee, receipt.Receipt{Status: receipt.StatusRefused, Refusal: receipt.RefusalAccountClosed, Account: payee}, "REFUSED:account_closed"},
	} {
		for _, isInView := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, closure in view %t", test.expected, isInView), func(t *testing.T) {
				node, f := &closureFailureNode{failure: test.failure}, newFixture(t)
				oldView := f.chain.View()
				f.chain.closeAccount(t, test.closed)
				runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
					ledger := backend.NewLedger(node, f.chain)
					service, lookups := submission.NewService(context.Background(), ledger, promauto.With(nil)), lookup.NewService(ledger)
					newContext := func() context.Context {
						if !isInView {
							f.chain.view.Store(oldView)
						}
						shortContext, cancel := context.WithTimeout(ctx, time.Second)
						t.Cleanup(cancel)
						return shortContext
					}
					// The second round follows the end of the silent leader's lease.
					for _, expected := range []string{"UNKNOWN", test.expected} {
						transfers := append([]*pollardv1.Transfer{{Id: testID, From: payer, To: payee, Amount: 1}}, newTransfers(5)...)
						created, err := service.CreateTransfers(newContext(), &pollardv1.CreateTransfersRequest{Transfers: transfers})
						requireNoError(t, err)
						requireOutcomes(t, created.GetReceipts(), expected+" FINAL")
						found, err := lookups.GetTransfers(newContext(), &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: testID, From: payer}}, StatusOnly: true})
						requireNoError(t, err)
						requireOutcomes(t, found.GetReceipts(), expected)
						time.Sleep(2 * client.MaxStaleness)
					}
				})
			})
		}
	}
}
