package e2e

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// readCSVColumns returns the named columns of each row of a command's output, joined by "|".
func readCSVColumns(t *testing.T, result harness.Result, names ...string) (rows []string) {
	t.Helper()
	records, err := csv.NewReader(strings.NewReader(result.RequireSuccess(t))).ReadAll()
	harness.RequireNoError(t, err)
	for _, record := range records[1:] {
		var cells []string
		for _, name := range names {
			cells = append(cells, record[slices.Index(records[0], name)])
		}
		rows = append(rows, strings.Join(cells, "|"))
	}
	return rows
}

func TestStatementCommand(t *testing.T) {
	cluster := harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(3)
	shopper, merchant := accounts[0], accounts[1]
	payment := client.Transfer{ID: client.NewID(), From: shopper, To: merchant, Amount: 250, Reference: "=SUM(1,\"2\")\nx"}
	harness.RequireFinal(t, ledger, payment)
	split := harness.RequireFinal(t, ledger, client.NewSplit(shopper,
		client.Credit{To: merchant, Amount: 90}, client.Credit{To: accounts[2], Amount: 7}, client.Credit{To: merchant, Amount: 3}))
	harness.RequireFinal(t, ledger, client.Transfer{ID: client.NewID(), Kind: client.KindRefund, From: merchant, To: shopper, Amount: 50, PaymentID: payment.ID})

	runStatement := func(arguments ...string) harness.Result {
		return cluster.RunCommand(t, append([]string{"statement", fmt.Sprint(merchant)}, arguments...)...)
	}
	all := []string{"transfer|250|1000250|'" + payment.Reference, "split|90|1000340|", "split|3|1000343|", "refund|-50|1000293|"}
	splitHeight, splitTime := fmt.Sprint(split.Height), readCSVColumns(t, runStatement(), "time")[1]
	for arguments, expected := range map[string][]string{
		"":                             all,
		"--height " + splitHeight:      all[:3],
		"--until " + splitTime:         all[:3],
		"--from-height " + splitHeight: all[1:],
		"--since " + splitTime:         all[1:],
		"--until 2001-01-01":           nil,
		"--descending --limit 2":       {all[3], all[2]},
	} {
		if actual := readCSVColumns(t, runStatement(strings.Fields(arguments)...), "kind", "amount", "balance", "reference"); !slices.Equal(actual, expected) {
			t.Errorf("statement %s gives %q, expected %q", arguments, actual, expected)
		}
	}

	// A payment between two pages does not enter the pinned statement.
	var amounts []int64
	for entry, err := range ledger.IterateEntries(t.Context(), &pollardv1.ListEntriesRequest{Account: shopper, Limit: 2}) {
		harness.RequireNoError(t, err)
		amounts = append(amounts, entry.GetAmount())
		if len(amounts) == 1 {
			harness.RequireFinal(t, ledger, client.Transfer{ID: client.NewID(), From: shopper, To: merchant, Amount: 1})
		}
	}
	if expected := []int64{-250, -90, -7, -3, 50}; !slices.Equal(amounts, expected) {
		t.Errorf("the shopper's amounts are %v, expected %v", amounts, expected)
	}
}

func TestExportAndAuditUnderLoad(t *testing.T) {
	cluster := harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(32)
	load := harness.StartLoad(t, ledger, accounts)
	load.WaitForProgress(t)
	expected, err := ledger.GetAccounts(t.Context(), accounts...)
	harness.RequireNoError(t, err)
	load.WaitForProgress(t)
	height := fmt.Sprint(expected[0].Height)
	export := cluster.RunCommand(t, "export", "--height", height)
	var sum uint64
	for _, cell := range readCSVColumns(t, export, "balance") {
		balance, err := strconv.ParseUint(cell, 10, 64)
		harness.RequireNoError(t, err)
		sum += balance
	}
	if sum != cluster.Genesis.GetSupply() {
		t.Errorf("the balances sum to %d, expected %d", sum, cluster.Genesis.GetSupply())
	}
	rows := readCSVColumns(t, export, "id", "balance", "incoming")
	for _, account := range expected {
		if row := fmt.Sprintf("%d|%d|%d", account.ID, account.Balance, account.Incoming); rows[account.ID-1] != row {
			t.Errorf("the export has row %s, expected %s", rows[account.ID-1], row)
		}
	}
	cluster.RunCommand(t, "audit", "--height", height).RequireSuccess(t)
	cluster.RunCommand(t, "audit", "--chain-hash", strings.Repeat("ab", 32)).RequireFailure(t, "chain hash")
	load.Finish(t)
}

// An export reads a shard in windows of 2^20 accounts.
func TestExportSpansWindowsAndResumes(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	const accountCount = 2<<20 + 1
	ledger := harness.Start(t, harness.Options{Shards: 2, Accounts: accountCount}).NewClient(t)
	var lastID uint64
	_, err := ledger.ExportAccounts(t.Context(), nil, func(accounts []client.Account) error {
		for _, account := range accounts {
			lastID++
			if account.ID != lastID {
				return fmt.Errorf("the export has account %d, expected %d", account.ID, lastID)
			}
		}
		return nil
	})
	harness.RequireNoError(t, err)
	var resumed []uint64
	harness.RequireNoError(t, ledger.Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
		stream, err := pollardv1connect.NewLedgerServiceClient(connection).ExportAccounts(ctx, &pollardv1.ExportAccountsRequest{FromId: accountCount - 1})
		if err != nil {
			return err
		}
		defer stream.Close()
		for response, err := stream.Receive(); err == nil; response, err = stream.Receive() {
			for _, account := range response.GetAccounts() {
				resumed = append(resumed, account.GetId())
			}
		}
		return nil
	}))
	if lastID != accountCount || !slices.Equal(resumed, []uint64{accountCount - 1, accountCount}) {
		t.Fatalf("the export ends at account %d and the resumed one has %v, expected the last two of %d", lastID, resumed, accountCount)
	}
}

func TestEvidenceVerifiesOffline(t *testing.T) {
	cluster := harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	payment := client.Transfer{ID: client.NewID(), From: accounts[0], To: accounts[1], Amount: 4321}
	harness.RequireFinal(t, ledger, payment)
	later := harness.RequireFinal(t, ledger, client.Transfer{ID: client.NewID(), From: accounts[0], To: accounts[1], Amount: 1})
	transferArguments, path := fmt.Sprintf("transfer %d %s", payment.From, payment.ID), filepath.Join(t.TempDir(), "evidence.json")
	for _, test := range [][2]string{
		// The payee's shard has probably not yet consumed the second payment.
		{fmt.Sprintf("balance %d", payment.To), `"settled_balance": 1004322`},
		{transferArguments, `"amount": 4321`},
		{fmt.Sprintf("%s --anchor-height %d", transferArguments, later.Height), fmt.Sprintf(`"anchor_height": %d`, later.Height)},
	} {
		arguments, expected := test[0], test[1]
		text := []byte(cluster.RunCommand(t, strings.Fields("evidence "+arguments)...).RequireSuccess(t))
		harness.RequireNoError(t, os.WriteFile(path, text, 0o600))
		var file pollardv1.GetTransferEvidenceResponse
		harness.RequireNoError(t, json.Unmarshal(text, &file))
		chain, err := ledger.GetChain(t.Context(), &file.Evidence.AnchorHeight)
		harness.RequireNoError(t, err)
		if output := harness.RunCommand(t, "verify", path, "--json", "--chain-hash", chain.GetChainHash()).RequireSuccess(t); !strings.Contains(output, expected) {
			t.Errorf("evidence %s shows %s, expected %s", arguments, output, expected)
		}
		harness.RunCommand(t, "verify", path, "--chain-hash", chain.GetChainId()).RequireFailure(t, "verification failed")
	}
}

func TestWatchCommandFiltersAndResumes(t *testing.T) {
	cluster := harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(3)
	watchOneEvent := func(arguments ...string) (event struct {
		Kind, Cursor string
		To, Amount   uint64
	},
	) {
		arguments = append([]string{"watch", "--json", "--count", "1", "--account", fmt.Sprint(accounts[1])}, arguments...)
		harness.RequireNoError(t, json.Unmarshal([]byte(cluster.RunCommand(t, arguments...).RequireSuccess(t)), &event))
		return event
	}
	hold := client.Transfer{ID: client.NewID(), Kind: client.KindHold, From: accounts[0], To: accounts[1], Amount: 70}
	harness.RequireFinal(t, ledger, hold)
	first := watchOneEvent("--from-height", "0")
	harness.RequireFinal(t, ledger, client.Transfer{ID: client.NewID(), From: accounts[0], To: accounts[2], Amount: 1})
	harness.RequireFinal(t, ledger, client.NewFullCapture(client.Key{ID: hold.ID, From: accounts[0]}))
	second := watchOneEvent("--cursor", first.Cursor)
	if first.Kind != "KIND_HOLD" || second.Kind != "KIND_CAPTURE" || second.To != accounts[1] || second.Amount != 70 {
		t.Errorf("the events are %+v and %+v, expected the hold and its capture", first, second)
	}
}

func TestFeedHasNoGapOrRepeatAcrossNodeFailures(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 4})
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(18)
	last := client.Transfer{ID: client.NewID(), From: accounts[16], To: accounts[17], Amount: 1}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	var events []*pollardv1.TransferEvent
	errComplete, results := errors.New("the last transfer has arrived"), make(chan error, 1)
	go func() {
		request := &pollardv1.WatchTransfersRequest{FromHeight: new(uint64), IncludeRejected: true}
		results <- ledger.WatchTransfers(ctx, request, func(response *pollardv1.WatchTransfersResponse) error {
			events = append(events, response.GetEvents()...)
			if len(events) > 0 && events[len(events)-1].GetTransfer().GetId() == last.ID.String() {
				return errComplete
			}
			return nil
		})
	}()
	load := harness.StartLoad(t, ledger, accounts[:16])
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		load.WaitForProgress(t)
		cluster.GetProcess(name).Restart(t)
		cluster.WaitUntilReady(t)
	}
	expected := map[string]client.Receipt{}
	for _, payment := range load.Finish(t) {
		expected[payment.Transfer.ID.String()] = payment.Receipt
	}
	expected[last.ID.String()] = harness.RequireFinal(t, ledger, last)
	if err := <-results; !errors.Is(err, errComplete) {
		t.Fatal(err)
	}
	for index, event := range events {
		receipt, exists := expected[event.GetTransfer().GetId()]
		if !exists || receipt.Height != event.GetHeight() || receipt.Status != event.GetStatus() || event.GetHeight() < events[max(index-1, 0)].GetHeight() {
			t.Fatalf("event %d is %v: repeated, out of order, or unlike its receipt %v", index, event, receipt)
		}
		delete(expected, event.GetTransfer().GetId())
	}
	if len(expected) != 0 {
		t.Fatalf("the feed lacks %d ordered transfers", len(expected))
	}
}

func TestHistoryRefusesBadInput(t *testing.T) {
	config := harness.GetShared(t).ClientConfig
	for _, test := range [][3]string{
		{"ListEntries", `{}`, "account 0"},
		{"ListEntries", `{"account": 999999999}`, "account 999999999 does not exist"},
		{"ListEntries", `{"account": 1, "limit": 9000}`, "limit 9000"},
		{"ListEntries", `{"account": 1, "height": 999999999}`, "height 999999999 is in the future"},
		{"ListEntries", `{"account": 1, "pageToken": "AQID"}`, "pageToken"},
		{"FindHeight", `{}`, "time is missing"},
		{"ListRawBlocks", `{"fromHeight": 999999999}`, "fromHeight 999999999"},
		{"GetTransferEvidence", `{"from": 1, "id": "x"}`, "not a UUID"},
		{"GetTransferEvidence", `{"from": 1, "id": "` + client.NewID().String() + `"}`, "is not ordered"},
		{"GetBalanceEvidence", `{"account": 999999999}`, "does not exist"},
	} {
		if status, body := harness.PostJSON(t, config.Endpoints[0], config.Token, test[0], test[1]); status == http.StatusOK || !strings.Contains(body, test[2]) {
			t.Errorf("%s %s gives %d %s, expected an error with %q", test[0], test[1], status, body, test[2])
		}
	}
	for arguments, expected := range map[string]string{
		"watch --cursor 17": "malformed", "watch --cursor v1-0-0011223344556677": "does not belong to this chain",
		"watch --shard 64": "element 64 does not exist", "export --height 999999999": "in the future",
	} {
		harness.GetShared(t).RunCommand(t, strings.Fields(arguments)...).RequireFailure(t, expected)
	}
}
