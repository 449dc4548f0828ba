package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/test/harness"
)

// restoreCluster restores from location and starts the result.
func restoreCluster(t testing.TB, location string, arguments ...string) *harness.Cluster {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "restored")
	harness.RunCommand(t, append([]string{"restore", "--from", location, "--data-dir", directory, "--base-port", "0"}, arguments...)...).RequireSuccess(t)
	return harness.Open(t, directory)
}

// createFundedAccount creates an account on shard, and pays it from accounts of both shards.
func createFundedAccount(t *testing.T, ledger *client.Client, shard uint32) (account uint64, payment client.Transfer, receipt client.Receipt) {
	t.Helper()
	created, err := ledger.CreateAccount(t.Context(), client.NewAccount{ID: client.NewID(), Shard: &shard})
	harness.RequireNoError(t, err)
	for from := uint64(1); from <= 2; from++ {
		payment = client.Transfer{ID: client.NewID(), From: from, To: created.Account, Amount: 10}
		receipt = harness.RequireFinal(t, ledger, payment)
	}
	return created.Account, payment, receipt
}

func requireAnswer(t *testing.T, cluster *harness.Cluster, method, request, expected string) {
	t.Helper()
	if _, body := harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token, method, request); !strings.Contains(body, expected) {
		t.Errorf("%s %s gives %s, expected %q", method, request, body, expected)
	}
}

func requireUnknownAccount(t *testing.T, cluster *harness.Cluster, lost uint64) {
	t.Helper()
	for _, fields := range []string{
		`"from": 1, "to": %d, "amount": 1`, `"from": 2, "to": %d, "amount": 1`, `"from": %d, "to": 1, "amount": 1`,
		`"from": 1, "credits": [{"to": %d, "amount": 1}]`, `"kind": "KIND_HOLD", "from": 2, "to": %d, "amount": 1`,
	} {
		requireAnswer(t, cluster, "CreateTransfers", fmt.Sprintf(`{"transfers": [{"id": "%s", `+fields+`}]}`, client.NewID(), lost), "unknown_account")
	}
	requireAnswer(t, cluster, "FreezeAccounts", fmt.Sprintf(`{"changes": [{"id": "%s", "account": %d}]}`, client.NewID(), lost), "unknown_account")
	requireAnswer(t, cluster, "CreateAccounts", fmt.Sprintf(`{"accounts": [{"id": "%s", "neighbor": %d}]}`, client.NewID(), lost), "unknown_account")
	for _, method := range []string{"CloseAccounts", "SetAccountLimits"} {
		limit := map[string]string{"SetAccountLimits": `, "overdraftLimit": 5`}[method]
		requireAnswer(t, cluster, method, fmt.Sprintf(`{"changes": [{"id": "%s", "account": %d%s}]}`, client.NewID(), lost, limit), "unknown_account")
	}
	for method, request := range map[string]string{
		"GetAccounts": `{"ids": [%d]}`, "ListEntries": `{"account": %d}`, "ListHolds": `{"account": %d}`, "GetBalanceEvidence": `{"account": %d}`,
	} {
		requireAnswer(t, cluster, method, fmt.Sprintf(request, lost), "not_found")
	}
}

func TestRestoreGivesNoLostNameANewMeaning(t *testing.T) {
	t.Parallel()
	original, location := &backedUpLedger{Cluster: harness.Start(t, harness.Options{Shards: 2, Accounts: 10, InitialBalance: 1000})}, t.TempDir()
	original.makePayments(t)
	original.makePayments(t)
	backupHeight, ledger := original.writeBackup(t, location).Height, original.NewClient(t)
	keptPage, err := ledger.ListEntries(t.Context(), &pollardv1.ListEntriesRequest{Account: 2, Limit: 1, Height: &backupHeight})
	harness.RequireNoError(t, err)
	lost, lostPayment, lostReceipt := createFundedAccount(t, ledger, 1)
	lostPage, err := ledger.ListEntries(t.Context(), &pollardv1.ListEntriesRequest{Account: 2, Limit: 1})
	harness.RequireNoError(t, err)
	original.Stop(t)

	first := restoreCluster(t, location, original.FormatReplacementFlag(t))
	lostAgain, _, _ := createFundedAccount(t, first.NewClient(t), 1)
	first.Stop(t)
	second := &backedUpLedger{Cluster: restoreCluster(t, location, first.FormatReplacementFlag(t))}
	kept, _, _ := createFundedAccount(t, second.NewClient(t), 1)
	second.writeBackup(t, location)
	second.Stop(t)

	copied := filepath.Join(t.TempDir(), "copy")
	harness.RequireNoError(t, os.CopyFS(copied, os.DirFS(location)))
	harness.RunCommand(t, "restore", "--from", copied, "--data-dir", t.TempDir(), first.FormatReplacementFlag(t)).RequireFailure(t, "has since created generation")
	// The greatest generation has the longest IDs and epochs.
	generation := fmt.Sprint(block.GetMaxGeneration(2))
	third := restoreCluster(t, copied, "--generation", generation, second.FormatReplacementFlag(t))
	ledger = third.NewClient(t)
	newest, _, _ := createFundedAccount(t, ledger, 1)
	otherShard, _, _ := createFundedAccount(t, ledger, 0)
	if ids := []uint64{lost, lostAgain, kept, newest}; len(slices.Compact(slices.Sorted(slices.Values(ids)))) != len(ids) || newest%2 != 1 || otherShard%2 != 0 {
		t.Fatalf("shard 1 has issued the IDs %v and shard 0 the ID %d", ids, otherShard)
	}
	requireUnknownAccount(t, third, lost)
	requireUnknownAccount(t, third, lostAgain)
	harness.RequireFinal(t, ledger, client.Transfer{From: kept, To: otherShard, Amount: 5})
	harness.RequireBalances(t, ledger, map[uint64]uint64{kept: 15, newest: 20, otherShard: 25})
	var exported []uint64
	_, err = ledger.ExportAccounts(t.Context(), nil, func(accounts []client.Account) error {
		for _, account := range accounts {
			exported = append(exported, account.ID)
		}
		return nil
	})
	if expected := []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, kept, otherShard, newest}; err != nil || !slices.Equal(exported, expected) {
		t.Errorf("the export has the accounts %v with error %v, expected %v", exported, err, expected)
	}
	third.RunCommand(t, "evidence", "balance", fmt.Sprint(kept)).RequireSuccess(t)
	third.RunCommand(t, "audit").RequireSuccess(t)

	lostKey := fmt.Sprintf(`{"keys": [{"id": "%s", "from": %d, "epoch": %d}]}`, lostPayment.ID, lostPayment.From, lostReceipt.Epoch)
	requireAnswer(t, third, "GetTransfers", lostKey, "STATUS_NOT_FOUND")
	requireAnswer(t, third, "ListEntries", fmt.Sprintf(`{"account": 2, "pageToken": %q}`, lostPage.GetNextPageToken()), "lost in a restore")
	requireAnswer(t, third, "ListEntries", fmt.Sprintf(`{"account": 2, "pageToken": %q}`, keptPage.GetNextPageToken()), `"entries"`)
	for method, request := range map[string]string{
		"GetAccounts": `{"ids": [1], "generation": 0, "minHeight": %d}`, "ListEntries": `{"account": 1, "generation": 0, "height": %d}`,
		"GetChain": `{"generation": 0, "height": %d}`,
	} {
		requireAnswer(t, third, method, fmt.Sprintf(request, backupHeight+1), "failed_precondition")
		requireAnswer(t, third, method, fmt.Sprintf(request, backupHeight), `"generation":`+generation)
	}
}
