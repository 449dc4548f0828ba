package wallet

import (
	"fmt"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// orderTest compares what a search finds of an order with what the order has moved.
type orderTest struct {
	*testing.T
	cluster *harness.Cluster
	ledger  *client.Client
}

// checkSum waits until the account has an entry of lastKind for the payment, and then sums the entries that search finds.
func (o orderTest) checkSum(payment client.Transfer, lastKind pollardv1.Kind, search *pollardv1.ListEntriesRequest, expected int64) error {
	sumEntries := func(request *pollardv1.ListEntriesRequest) (sum int64, hasLastKind bool) {
		for entry, err := range o.ledger.IterateEntries(o.Context(), request) {
			harness.RequireNoError(o, err)
			sum, hasLastKind = sum+entry.GetAmount(), hasLastKind || entry.GetKind() == lastKind
		}
		return sum, hasLastKind
	}
	harness.WaitUntil(o, func() error {
		if _, exists := sumEntries(&pollardv1.ListEntriesRequest{Account: search.GetAccount(), Id: new(payment.ID.String())}); !exists {
			return fmt.Errorf("account %d has no entry of %s", search.GetAccount(), lastKind)
		}
		return nil
	})
	if sum, _ := sumEntries(search); sum != expected {
		return fmt.Errorf("the search {%v} sums to %d, expected %d", search, sum, expected)
	}
	return nil
}

func newOrderPayment(from, to uint64, order string) client.Transfer {
	return client.Transfer{ID: client.NewID(), From: from, To: to, Amount: 200, ExternalID: order, Reference: "for " + order}
}

func TestSearchesSumToWhatAnOrderHasMoved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Accounts: 8, Shards: 2, Provers: 1})
	o := orderTest{T: t, cluster: cluster, ledger: cluster.NewClient(t)}
	const escrowReturn = pollardv1.Kind_KIND_RETURN_ESCROW

	rejected := newOrderPayment(2, 3, "rejected")
	_, err := o.ledger.CreateTransfers(t.Context(), []client.Transfer{{From: 1, To: 3, Amount: 2 * harness.InitialBalance, Linked: true}, rejected}, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, o.checkSum(rejected, escrowReturn, &pollardv1.ListEntriesRequest{Account: 2, ExternalId: &rejected.ExternalID}, 0))
	harness.RequireNoError(t, o.checkSum(rejected, escrowReturn, &pollardv1.ListEntriesRequest{Account: 2, Reference: &rejected.Reference}, 0))

	cluster.RunCommand(t, "account", "set-limits", "4", fmt.Sprint("--max-balance=", harness.InitialBalance+50)).RequireSuccess(t)
	payee, err := o.ledger.GetAccount(t.Context(), 4)
	harness.RequireNoError(t, err)
	diverted := newOrderPayment(5, 4, "diverted")
	harness.RequireFinal(t, o.ledger, diverted)
	for account, expected := range map[uint64]int64{4: 50, payee.OverflowAccount: 150} {
		harness.RequireNoError(t, o.checkSum(diverted, client.KindOverflow, &pollardv1.ListEntriesRequest{Account: account, ExternalId: &diverted.ExternalID}, expected))
	}

	t.Run("KnownBugReferenceFindsADiversion", func(t *testing.T) {
		knownbug.ExpectFailure(t, "sums to 200, expected 50",
			o.checkSum(diverted, client.KindOverflow, &pollardv1.ListEntriesRequest{Account: 4, Reference: &diverted.Reference}, 50))
	})
	t.Run("KnownBugExternalIDFindsTheReturnOfADiversion", func(t *testing.T) {
		harness.RequireFinal(t, o.ledger, client.NewOverflowReturn(payee.OverflowAccount, client.Key{From: diverted.From, ID: diverted.ID}, 4, 150))
		knownbug.ExpectFailure(t, "sums to -200, expected -50",
			o.checkSum(diverted, pollardv1.Kind_KIND_RETURN_OVERFLOW, &pollardv1.ListEntriesRequest{Account: 5, ExternalId: &diverted.ExternalID}, -50))
	})
	t.Run("KnownBugExternalIDFindsTheReturnOfACancelledEscrow", func(t *testing.T) {
		cancelled := newOrderPayment(6, 7, "cancelled")
		cluster.OpenEscrows(t, o.ledger, client.Transfer{ID: client.NewID(), From: 3, To: 7, Amount: 1, Linked: true}, cancelled)
		_, err := o.ledger.CancelTransfers(t.Context(), client.Key{From: cancelled.From, ID: cancelled.ID})
		harness.RequireNoError(t, err)
		knownbug.ExpectFailure(t, "sums to -200, expected 0",
			o.checkSum(cancelled, escrowReturn, &pollardv1.ListEntriesRequest{Account: 6, ExternalId: &cancelled.ExternalID}, 0))
	})
}
