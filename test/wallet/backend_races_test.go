package wallet

import (
	"sync"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// runThroughEachNode runs count racing calls, spread over the nodes.
func (w *walletTest) runThroughEachNode(count int, call func(index int, ledger *client.Client)) {
	var clients []*client.Client
	for _, node := range w.cluster.ListProcesses(wire.RoleNode) {
		clients = append(clients, w.cluster.NewNodeClient(w.t, node.Name))
	}
	var calls sync.WaitGroup
	for index := range count {
		calls.Go(func() { call(index, clients[index%len(clients)]) })
	}
	calls.Wait()
}

func TestRacingPaymentsStayWithinTheDailyLimit(t *testing.T) {
	w := startWalletTest(t, "sdk")
	w.setLimits(client.LimitChange{Account: w.shopper, DailyDebitLimit: new(uint64(10_000))})
	w.runThroughEachNode(45, func(_ int, ledger *client.Client) {
		if receipt, err := ledger.Transfer(t.Context(), w.newPayment(1000)); err != nil && receipt.Reason != "exceeds_debit_limit" {
			t.Error(err)
		}
	})
	spent := map[int]int64{}
	for _, entry := range collectElements(t, w.cluster.NewClient(t).IterateEntries(t.Context(), &pollardv1.ListEntriesRequest{Account: w.shopper})) {
		spent[entry.GetTime().AsTime().Day()] -= entry.GetAmount()
	}
	// The payments may span midnight.
	if total := walletOpeningBalance - w.getAccount(w.shopper).Balance; total < 10_000 || total > 10_000*uint64(len(spent)) {
		t.Errorf("the account has spent %v by day, with a daily limit of 10000", spent)
	}
}

func TestRacingCreationsMakeOneAccountPerUniqueReference(t *testing.T) {
	const referenceCount, callCount = 20, 9
	w := startWalletTest(t, "sdk")
	references := make([]string, referenceCount)
	for index := range references {
		references[index] = client.NewID().String()
	}
	results := make([][]client.Receipt, callCount)
	w.runThroughEachNode(callCount, func(index int, ledger *client.Client) {
		var accounts []client.NewAccount
		for _, reference := range references {
			accounts = append(accounts, client.NewAccount{Reference: reference, Unique: true, Neighbor: []uint64{w.shopper, w.merchant, w.feeCollector}[index/3]})
		}
		var err error
		if results[index], err = ledger.CreateAccounts(t.Context(), accounts); err != nil {
			t.Error(err)
		}
	})
	ids, err := w.cluster.NewClient(t).FindAccounts(t.Context(), references...)
	harness.RequireNoError(t, err)
	for _, receipts := range results {
		for index, receipt := range receipts {
			if receipt.Status != client.StatusFinal || receipt.Account != ids[index] || ids[index] == 0 {
				t.Fatalf("reference %d has receipt %v, expected account %d", index, receipt, ids[index])
			}
		}
	}
}
