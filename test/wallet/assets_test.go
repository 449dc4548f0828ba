package wallet

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/test/harness"
)

const assetShardCount = 4

// assetTest has a cluster on which the recipes of docs/assets.md have run.
type assetTest struct {
	*testing.T
	cluster                                      *harness.Cluster
	ledger                                       *client.Client
	issuer, points, providerPoints, providerCash uint64
}

func TestAssets(t *testing.T) {
	t.Parallel()
	a := &assetTest{T: t, cluster: harness.Start(t, harness.Options{Accounts: 8, Shards: assetShardCount, Arguments: []string{"--asset=PHP", "--scale=2"}})}
	a.ledger = a.cluster.NewClient(t)
	output, page := a.cluster.RunRecipes(t, "assets.md")
	_, expectedTotals, _ := strings.Cut(page, "```csv\n")
	expectedTotals, _, _ = strings.Cut(expectedTotals, "```")
	if !strings.HasSuffix(output, expectedTotals) || strings.Count(output, "asset_mismatch") != 1 {
		t.Fatalf("the recipes print %s, expected one asset_mismatch and then %s", output, expectedTotals)
	}
	ids, err := a.ledger.FindAccounts(t.Context(), "issuer/PTS", "customer-1/PTS", "provider-1/PTS", "provider-1/PHP")
	harness.RequireNoError(t, err)
	a.issuer, a.points, a.providerPoints, a.providerCash = ids[0], ids[1], ids[2], ids[3]
	a.checkCommands()
	a.checkBadRequests()
	a.checkExchangeIsAtomic()
	a.checkClosure()
	a.checkTotals()
	a.checkRestore()
}

func (a *assetTest) requireReceipt(receipt client.Receipt, status client.Status, reason, message string) {
	a.Helper()
	if receipt.Status != status || receipt.Reason != reason || !strings.Contains(receipt.Message, message) {
		a.Errorf("the receipt is %+v, expected %s, the reason %q and a message with %q", receipt, status, reason, message)
	}
}

func (a *assetTest) submit(transfers ...client.Transfer) []client.Receipt {
	a.Helper()
	receipts, err := a.ledger.CreateTransfers(a.Context(), transfers, client.SubmitOptions{})
	harness.RequireNoError(a, err)
	return receipts
}

func (a *assetTest) createAccount(account client.NewAccount) client.Receipt {
	a.Helper()
	receipts, err := a.ledger.CreateAccounts(a.Context(), []client.NewAccount{account})
	harness.RequireNoError(a, err)
	return receipts[0]
}

func (a *assetTest) requireBalance(id uint64, asset string, balance uint64) {
	a.Helper()
	if account, err := a.ledger.GetAccount(a.Context(), id); err != nil || account.Asset != asset || account.Balance != balance {
		a.Errorf("account %d is %+v, %v, expected %d in %s", id, account, err, balance, asset)
	}
}

func (a *assetTest) checkCommands() {
	a.cluster.RunCommand(a, "asset", "create", "pts", "--scale=0").RequireSuccess(a)
	a.cluster.RunCommand(a, "asset", "create", "PTS", "--scale=2").RequireFailure(a, "exists with scale 0")
	a.cluster.RunCommand(a, "asset", "create", "USD", "--scale=2", "--genesis").RequireFailure(a, "has the code PHP")
	a.cluster.RunCommand(a, "asset", "create", "=USD", "--scale=2").RequireFailure(a, `"=USD"`)
	a.cluster.RunCommand(a, "asset", "create", "USD").RequireFailure(a, "scale")
	a.cluster.RunCommand(a, "totals", "--asset=USD").RequireFailure(a, `asset "USD" does not exist`)
	a.requireAssetList("PHP 2 true PTS 0 false")
}

func (a *assetTest) requireAssetList(expected string) {
	a.Helper()
	if output := a.cluster.RunCommand(a, "asset", "list").RequireSuccess(a); strings.Join(strings.Fields(output)[3:], " ") != expected {
		a.Errorf("the assets are %s, expected %s", output, expected)
	}
}

func (a *assetTest) checkBadRequests() {
	a.requireReceipt(a.createAccount(client.NewAccount{Asset: "USD"}), client.StatusRefused, "invalid", `asset "USD"`)
	a.requireReceipt(a.createAccount(client.NewAccount{Reference: "customer-1/PTS", Unique: true}), client.StatusRefused, "conflict", "")
	if again := a.createAccount(client.NewAccount{Reference: "provider-1/PHP", Unique: true, Asset: "php"}); again.Account != a.providerCash {
		a.Errorf("a creation that names the genesis asset gives %+v, expected account %d", again, a.providerCash)
	}
	overflow := uint64(block.NewOverflowAccountID(1, 1, assetShardCount))
	receipts := a.submit(
		client.NewSplit(a.points, client.Credit{To: a.issuer, Amount: 1}, client.Credit{To: 2, Amount: 1}),
		client.Transfer{Kind: client.KindHold, From: 1, To: a.points, Amount: 1},
		client.Transfer{From: a.points, To: overflow, Amount: 1},
		client.Transfer{From: overflow, To: a.points, Amount: 1, Force: true},
	)
	a.requireReceipt(receipts[0], client.StatusRejected, "asset_mismatch", "to 2 ")
	a.requireReceipt(receipts[1], client.StatusRejected, "asset_mismatch", fmt.Sprint("to ", a.points))
	a.requireReceipt(receipts[2], client.StatusRefused, "invalid", fmt.Sprint("to ", overflow))
	a.requireReceipt(receipts[3], client.StatusRefused, "invalid", fmt.Sprint("from ", overflow))
	a.requireBalance(overflow, "PTS", 0)
}

func (a *assetTest) checkExchangeIsAtomic() {
	receipts := a.submit(client.Transfer{From: a.points, To: a.providerPoints, Amount: 1000, Linked: true}, client.Transfer{From: a.providerCash, To: 1, Amount: 100_000})
	a.requireReceipt(receipts[0], client.StatusRejected, "linked_operation_failed", "")
	a.requireBalance(a.points, "PTS", 3000)
	a.requireBalance(1, "PHP", a.cluster.Genesis.GetUniformBalance()+500)
}

func (a *assetTest) checkClosure() {
	closed := a.createAccount(client.NewAccount{Asset: "PTS", Neighbor: 2}).Account
	_, err := a.ledger.CloseAccount(a.Context(), client.FreezeChange{Account: closed})
	harness.RequireNoError(a, err)
	a.requireReceipt(a.submit(client.Transfer{From: a.points, To: closed, Amount: 1})[0], client.StatusRefused, "account_closed", "")
}

func (a *assetTest) checkTotals() {
	before, err := a.ledger.GetTotals(a.Context(), &pollardv1.GetTotalsRequest{})
	harness.RequireNoError(a, err)
	saver := a.createAccount(client.NewAccount{Asset: "PTS", Code: 7, Neighbor: 2}).Account
	a.submit(client.Transfer{From: a.points, To: saver, Amount: 100}, client.Transfer{Kind: client.KindHold, From: a.points, To: saver, Amount: 30})
	expected := fmt.Sprintf("PHP,0,9,%d,0,0,0\nPTS,0,4,4900,5000,30,0\nPTS,7,1,100,0,0,0\n", a.cluster.Genesis.GetSupply())
	if output := a.cluster.RunCommand(a, "totals").RequireSuccess(a); !strings.HasSuffix(output, "system_balance\n"+expected) {
		a.Errorf("the totals are %s, expected %s", output, expected)
	}
	if again, err := a.ledger.GetTotals(a.Context(), &pollardv1.GetTotalsRequest{Height: &before.Height}); err != nil || !proto.Equal(again, before) {
		a.Errorf("the totals at height %d are now {%v}, %v, expected {%v}", before.GetHeight(), again, err, before)
	}
}

// checkRestore restores a backup that lacks one account, and whose last block precedes the creation of an asset.
func (a *assetTest) checkRestore() {
	location, directory := filepath.Join(a.TempDir(), "backup"), filepath.Join(a.TempDir(), "restored")
	a.cluster.RunCommand(a, "asset", "create", "USD", "--scale=2").RequireSuccess(a)
	exported := a.cluster.RunCommand(a, "export").RequireSuccess(a)
	if strings.Count(exported, ",PHP,false\n") != 9 || strings.Count(exported, ",PTS,false\n") != 5 {
		a.Errorf("the export is %s, expected 9 accounts in PHP and 5 in PTS", exported)
	}
	a.cluster.RunCommand(a, "backup", "--to", location).RequireSuccess(a)
	lost := a.createAccount(client.NewAccount{Asset: "PTS", Neighbor: a.points}).Account
	a.cluster.Stop(a)
	harness.RunCommand(a, "restore", "--from", location, "--data-dir", directory, "--base-port=0", "--replaces-generation=0").RequireSuccess(a)

	a.cluster = harness.Open(a, directory)
	a.ledger = a.cluster.NewClient(a)
	a.requireAssetList("PHP 2 true PTS 0 false USD 2 false")
	created := a.createAccount(client.NewAccount{Asset: "PTS", Neighbor: a.points}).Account
	receipts := a.submit(client.Transfer{From: a.points, To: lost, Amount: 1}, client.Transfer{From: a.issuer, To: created, Amount: 9})
	a.requireReceipt(receipts[0], client.StatusRejected, "unknown_account", "")
	a.requireBalance(created, "PTS", 9)
	if output := a.cluster.RunCommand(a, "export").RequireSuccess(a); strings.Count(output, ",PTS,false\n") != 6 || !strings.Contains(output, fmt.Sprintf("\n%d,9,", created)) {
		a.Errorf("the export is %s, expected 6 accounts in PTS, with 9 in account %d", output, created)
	}
	a.cluster.RunCommand(a, "audit").RequireSuccess(a)
	if _, err := a.ledger.GetBalanceEvidence(a.Context(), created); err != nil {
		a.Errorf("the evidence of account %d: %v", created, err)
	}
}
