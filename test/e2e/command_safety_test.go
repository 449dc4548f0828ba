package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

const microsecondLayout = "2006-01-02T15:04:05.000000Z07:00"

func TestUntilNeedsAPeriodThatHasEnded(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	// No other test may order a block here.
	cluster := harness.Start(t, harness.Options{Shards: 1, Accounts: 2, InitialBalance: 100, Provers: 1})
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 7})
	periodEnd := time.Now()
	afterPayment, nextHour := periodEnd.Format(time.RFC3339Nano), time.Now().Add(time.Hour).UTC()
	for _, command := range [][]string{{"export"}, {"statement", "1"}, {"audit"}} {
		for _, until := range []string{nextHour.Format(time.DateOnly), nextHour.Format(time.RFC3339)} {
			result := cluster.RunCommand(t, append(command, "--until", until)...)
			result.RequireFailure(t, "has not passed")
			if result.Stdout != "" {
				t.Errorf("%s --until %s printed %q", command, until, result.Stdout)
			}
		}
	}
	result := cluster.RunCommand(t, "export", "--until", afterPayment)
	if actual := readCSVColumns(t, result, "balance"); !slices.Equal(actual, []string{"93", "107"}) {
		t.Errorf("export --until %s gives %q and printed %q", afterPayment, actual, result.Stderr)
	}
	if height, isFinal, err := cluster.NewClient(t).LookUpHeight(t.Context(), periodEnd); height != 1 || !isFinal {
		t.Errorf("after the export, LookUpHeight returns %d, %t and error %v, expected the final height 1", height, isFinal, err)
	}
	createdAt, paymentTime := time.UnixMicro(cluster.Genesis.GetCreatedAt()), readCSVColumns(t, cluster.RunCommand(t, "statement", "1"), "time")[0]
	result = cluster.RunCommand(t, "export", "--until", createdAt.Format(microsecondLayout))
	if actual := readCSVColumns(t, result, "balance"); !slices.Equal(actual, []string{"100", "100"}) {
		t.Errorf("export until the genesis gives %q and printed %q", actual, result.Stderr)
	}
	// The second and the millisecond of the payment include it.
	for _, bound := range []string{paymentTime[:19] + "Z", paymentTime[:23] + "Z"} {
		if actual := readCSVColumns(t, cluster.RunCommand(t, "statement", "1", "--since", bound, "--until", bound), "amount"); !slices.Equal(actual, []string{"-7"}) {
			t.Errorf("the statement of %s gives %q, expected the payment at %s", bound, actual, paymentTime)
		}
	}
	for _, until := range []string{"0001-01-01T00:00:00Z", "1970-01-01", createdAt.Add(-time.Microsecond).Format(microsecondLayout)} {
		for _, command := range [][]string{{"export"}, {"statement", "1", "--summary"}, {"audit"}} {
			result := cluster.RunCommand(t, append(command, "--until", until)...)
			result.RequireFailure(t, "before the genesis")
			if result.Stdout != "" {
				t.Errorf("%s --until %s printed %q", command, until, result.Stdout)
			}
		}
		if result := cluster.RunCommand(t, "statement", "1", "--until", until); len(readCSVColumns(t, result)) > 0 || strings.Contains(result.Stderr, "Opening balance") {
			t.Errorf("statement --until %s printed %q and %q", until, result.Stdout, result.Stderr)
		}
	}
	for since, expected := range map[string][]string{"0001-01-01": {"-7"}, afterPayment: nil, nextHour.Format(time.RFC3339): nil} {
		if actual := readCSVColumns(t, cluster.RunCommand(t, "statement", "1", "--since", since), "amount"); !slices.Equal(actual, expected) {
			t.Errorf("statement --since %s gives %q, expected %q", since, actual, expected)
		}
	}
	cluster.RunCommand(t, "statement", "1", "--since=2002-01-01", "--until=2001-12-31").RequireFailure(t, "is after --until")
}

func TestUntilAwaitsTheEndOfTheCurrentSecond(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: accounts[0], To: accounts[1], Amount: 7})
	result := cluster.RunCommand(t, "statement", fmt.Sprint(accounts[1]), "--until", time.Now().Format(time.RFC3339))
	if actual := readCSVColumns(t, result, "amount"); !slices.Equal(actual, []string{"7"}) {
		t.Errorf("the amounts are %q, expected 7", actual)
	}
}

func TestZeroValueIsNotTakenForAnOmittedFlag(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.GetShared(t), t.TempDir()
	// The last flag of each line has the zero value.
	for _, line := range []string{
		"up --data-dir=DIRECTORY --base-port=0 --genesis=", "up --data-dir=DIRECTORY --base-port=0 --prover-workers=0",
		"init --topology=missing --cluster-dir=DIRECTORY --max-blocks-per-proof=0", "init --topology=missing --cluster-dir=DIRECTORY --genesis=",
		"restore --from=DIRECTORY --data-dir=DIRECTORY --nodes=0", "restore --from=DIRECTORY --data-dir=DIRECTORY --topology=",
		"issue node-4 --cluster-dir=DIRECTORY --topology=", "prover --config=DIRECTORY --workers=0", "balance 1 --client-config=",
		"statement 1 --limit=0", "blocks --limit=0", "watch --count=0", "watch --cursor=", "audit --archive=", "backup --to=",
		"receipt 1 UUID --epoch=0", "capture 1 UUID --amount=0", "account create --neighbor=0", "account create --reference=",
		"token create zero --scopes=read --rate-limit=0", "token create zero --scopes=", "bench --batch-interval=0", "bench --output=",
	} {
		arguments := strings.Fields(strings.NewReplacer("DIRECTORY", directory, "UUID", client.NewID().String()).Replace(line))
		flag, value, _ := strings.Cut(arguments[len(arguments)-1], "=")
		expected := []string{flag + " is empty"}
		if value == "0" {
			expected = []string{flag + " 0", "is not positive"}
		}
		harness.RunCommand(t, arguments...).RequireFailure(t, expected...)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the refused commands left %v, with error %v", entries, err)
	}
	accounts := cluster.AllocateAccounts(2)
	cluster.RunCommand(t, "transfer", fmt.Sprint(accounts[0]), fmt.Sprint(accounts[1]), "1", "--reference=").RequireSuccess(t)
}

func TestOutputHasNoTerminalEscapeSequences(t *testing.T) {
	t.Parallel()
	const reference, controlCharacters = "paid\x1b[2K\r\u009b31m\x7f\aé", "\x1b\r\u009b\x7f\a"
	cluster := harness.GetShared(t)
	accounts := cluster.AllocateAccounts(2)
	receipt := harness.RequireFinal(t, cluster.NewClient(t), client.Transfer{From: accounts[0], To: accounts[1], Amount: 1, Reference: reference})
	statement := []string{"statement", fmt.Sprint(accounts[1])}
	watch := []string{"watch", fmt.Sprint("--account=", accounts[1]), fmt.Sprint("--from-height=", receipt.Height), "--count=1"}
	for _, arguments := range [][]string{statement, watch} {
		text, encoded := cluster.RunCommand(t, arguments...).RequireSuccess(t), cluster.RunCommand(t, append(arguments, "--json")...).RequireSuccess(t)
		var decoded struct{ Reference string }
		harness.RequireNoError(t, json.Unmarshal([]byte(encoded), &decoded))
		if strings.ContainsAny(text+encoded, controlCharacters) || !strings.Contains(text, "é") || decoded.Reference != reference {
			t.Errorf("%s printed %q, and with --json %q", arguments[0], text, encoded)
		}
	}
	result := harness.RunCommand(t, "bench", "merge", filepath.Join(t.TempDir(), reference))
	result.RequireFailure(t, `paid\u001b[2K`)
	if strings.ContainsAny(result.Stderr, controlCharacters) {
		t.Errorf("the error is %q", result.Stderr)
	}
}

func TestImportedFrozenAccountCannotPay(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	path, backupDirectory, restoredDirectory := filepath.Join(t.TempDir(), "accounts.csv"), t.TempDir(), t.TempDir()
	harness.RequireNoError(t, os.WriteFile(path, []byte("reference,shard,balance,frozen\nann,0,50,true\nbob,0,50,false\n"), 0o600))
	cluster := harness.Start(t, harness.Options{Shards: 1, Provers: 1, GenesisFile: path})
	cluster.RunCommand(t, "transfer", "1", "2", "5").RequireFailure(t, "account_frozen")
	cluster.RunCommand(t, "account", "unfreeze", "1").RequireSuccess(t)
	cluster.RunCommand(t, "transfer", "1", "2", "5").RequireSuccess(t)
	cluster.RunCommand(t, "audit").RequireSuccess(t)
	cluster.RunCommand(t, "backup", "--to", backupDirectory).RequireSuccess(t)
	harness.RunCommand(t, "restore", "--from", backupDirectory, "--data-dir", restoredDirectory, "--base-port=0", "--replaces-generation=0").RequireFailure(t, "live cluster", cluster.ClientConfig.Endpoints[0])
	cluster.Stop(t)
	output := harness.RunCommand(t, "restore", "--from", backupDirectory, "--data-dir", restoredDirectory, "--base-port=0", "--replaces-generation=0").RequireSuccess(t)
	if !strings.Contains(output, "This cluster has no backup") {
		t.Errorf("restore printed %q, expected a notice that its cluster has no backup", output)
	}
}

func TestJSONCaptureOfZeroDoesNotPayTheWholeHold(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	hold := harness.RequireFinal(t, ledger, client.NewHold(accounts[0], accounts[1], 500, time.Time{}))
	postCapture := func(amountField string) (int, string) {
		return harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token, "CreateTransfers",
			fmt.Sprintf(`{"transfers": [{"id": "%s", "kind": "KIND_CAPTURE", "from": %d, "holdId": "%s"%s}]}`, client.NewID(), hold.From, hold.ID, amountField))
	}
	for _, amountField := range []string{``, `, "amount": 0`, `, "amount": "0"`, `, "amount": 0.0`} {
		if status, answer := postCapture(amountField); status != http.StatusOK || !strings.Contains(answer, `"amount_missing"`) {
			t.Errorf("a capture with %q got status %d: %s", amountField, status, answer)
		}
	}
	harness.RequireBalances(t, ledger, map[uint64]uint64{accounts[1]: harness.InitialBalance})
	if _, answer := postCapture(`, "wholeHold": true`); !strings.Contains(answer, "STATUS_FINAL") {
		t.Errorf("a capture with wholeHold got %s", answer)
	}
	harness.RequireBalances(t, ledger, map[uint64]uint64{accounts[1]: harness.InitialBalance + 500})
}
