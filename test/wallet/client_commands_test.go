package wallet

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/tools/loadgen"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestCommandsFollowOneTransfer(t *testing.T) {
	w := startWalletTest(t, "cli")
	commands, payer := commandWallet{t, w.cluster}, fmt.Sprint(w.shopper)
	accepted := commands.runForReceipt(client.StatusAccepted, "transfer", payer, fmt.Sprint(w.merchant), "0250", "--wait", "accepted")
	final := commands.runForReceipt(client.StatusFinal, "receipt", payer, accepted.Id, "--epoch", fmt.Sprint(accepted.Epoch), "--wait")
	w.requireBalance(w.merchant, 250, 0)

	var before pollardv1.GetAccountsResponse
	commands.runCommand(&before, "balance", payer, "--height", fmt.Sprint(final.Height-1))
	if before.Accounts[0].Balance != walletOpeningBalance {
		t.Errorf("got %v before the transfer", &before)
	}
	var blocks pollardv1.ListBlocksResponse
	commands.runCommand(&blocks, "blocks", "--from-height", fmt.Sprint(final.Height), "--limit", "1")
	if len(blocks.Blocks) != 1 || blocks.Blocks[0].Shard != final.Shard || blocks.Blocks[0].Number != final.Number {
		t.Errorf("got %v, expected the block of %v", &blocks, final)
	}
	for expected, arguments := range map[string][]string{
		"999750": {"balance", payer}, "CHAIN HASH": {"blocks"},
	} {
		if output := w.cluster.RunCommand(t, arguments...).RequireSuccess(t); !strings.Contains(output, expected) {
			t.Errorf("%v printed %q, expected %q", arguments, output, expected)
		}
	}
	// A busy machine causes problems that pass, such as a late proof.
	harness.WaitUntil(t, func() error {
		if result := w.cluster.RunCommand(t, "status", "--shards"); result.ExitCode != 0 || !strings.Contains(result.Stdout, "ordering leader: orderer-") {
			return fmt.Errorf("status gave %+v, expected exit code 0 and the ordering leader", result)
		}
		return nil
	})
}

func TestCommandErrorsNameFlagAndValue(t *testing.T) {
	w := startWalletTest(t, "cli")
	for commandLine, expected := range map[string]string{
		"transfer PAYER PAYEE --amount 2.50":     `"2.50" for "--amount"`,
		"transfer PAYER PAYEE --amount -5":       `"-5" for "--amount"`,
		"transfer PAYER PAYEE":                   "--amount is required",
		"transfer PAYER PAYEE 1 000":             `argument "000" is unexpected`,
		"transfer PAYER 987654321 5":             "987654321",
		"transfer PAYER PAYEE 5 --id order-1":    `"order-1" for "--id"`,
		"hold PAYER PAYEE 5 --expires-at 1/2/30": `"1/2/30" for "--expires-at"`,
		"capture PAYER UUID --amount 0":          "--amount 0 is not positive",
		"split PAYER --credit PAYEE":             "such as 7=250",
		"balance 987654321":                      "987654321",
		"balance PAYER --height 987654321":       "987654321",
		"bench --cross-shard 30":                 "--cross-shard 30 is outside",
	} {
		replacer := strings.NewReplacer("PAYER", fmt.Sprint(w.shopper), "PAYEE", fmt.Sprint(w.merchant), "UUID", client.NewID().String())
		w.cluster.RunCommand(t, strings.Fields(replacer.Replace(commandLine))...).RequireFailure(t, expected)
	}
	w.requireBalance(w.shopper, 0, 0)
}

func TestBenchOnEachInterfaceAndTrace(t *testing.T) {
	harness.ForbidFaults(t)
	cluster := harness.Start(t, harness.Options{Shards: 4})
	trace, results := filepath.Join(t.TempDir(), "trace.csv"), filepath.Join(t.TempDir(), "results")
	harness.RequireNoError(t, os.WriteFile(trace, fmt.Appendf(nil, "offset_ms,id,from,to,amount\n0,%s,1,2,5\n10,%s,2,3,7\n",
		client.NewID(), client.NewID()), 0o600))
	const load = "--rate 400 --duration 500ms --read-rate 100 --skew 1.1 --retry-refusals "
	for _, test := range []struct {
		arguments  []string
		finalCount float64
	}{
		{strings.Fields(load + "--random-ids"), 200}, {strings.Fields(load + "--interface sdk"), 200},
		{strings.Fields(load + "--batch-size 1"), 200}, {strings.Fields(load + "--interface json"), 200},
		{[]string{"--trace", trace, "--output", results}, 2}, {[]string{"merge", results}, 2},
	} {
		output := cluster.RunCommand(t, append([]string{"bench", "--json"}, test.arguments...)...).RequireSuccess(t)
		var report map[string]any
		harness.RequireNoError(t, json.Unmarshal([]byte(output), &report))
		if report["final_count"] != test.finalCount || report["wrong_count"] != 0.0 || report["refused_count"] == nil {
			t.Errorf("%v: expected %v final transfers and no wrong answer: %s", test.arguments, test.finalCount, output)
		}
		for _, field := range []string{
			"offered_per_second", "final_per_second", "accepted_p99_ms", "final_p50_ms", "final_p99_ms", "final_max_ms",
			"proof_p99_ms", "blocks_per_proof",
		} {
			if value, _ := report[field].(float64); value <= 0 {
				t.Errorf("%v: %s is %v, expected a positive number", test.arguments, field, report[field])
			}
		}
	}
}

func TestBenchChecksAMixWithStatementsOverTLS(t *testing.T) {
	harness.ForbidFaults(t)
	cluster := harness.Start(t, harness.Options{Shards: 2, Arguments: []string{"--tls"}})
	const load = "bench --json --rate 200 --duration 3s --splits 0.2 --holds 0.2 --refunds 0.2 --read-rate 100 --statement-rate 50 " +
		"--partition-count 20 --retry-refusals "
	for _, flags := range []string{"--batch-size 1", "--batch-size 1 --interface json --http1", "--interface stream"} {
		output := cluster.RunCommand(t, strings.Fields(load+flags)...).RequireSuccess(t)
		var report loadgen.Report
		harness.RequireNoError(t, json.Unmarshal([]byte(output), &report))
		if report.Final != 600 || len(report.FinalKinds) != 4 || report.EntriesPerStatement == 0 || report.FailedReadCount != 0 {
			t.Errorf("%s: expected 600 final operations of every kind, and statements: %s", flags, output)
		}
	}
}

func TestStatusCommandNamesStuckShard(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Shards: 2})
	cluster.GetProcess("node-2").Kill(t)
	cluster.GetProcess("node-3").Kill(t)
	expected := regexp.MustCompile(`(?m)^shard 1: .*no majority.*node-3`)
	harness.WaitUntil(t, func() error {
		if result := cluster.RunCommand(t, "status"); result.ExitCode != 1 || !expected.MatchString(result.Stdout) {
			return fmt.Errorf("exit code is %d, expected 1 and a line that matches %s:\n%s", result.ExitCode, expected, result.Stdout)
		}
		return nil
	})
}

func TestMisspelledSubcommandFails(t *testing.T) {
	harness.ForbidFaults(t)
	for _, group := range []string{"account", "certificates", "cluster", "evidence", "token"} {
		harness.RunCommand(t, group, "misspelled").RequireFailure(t, "misspelled")
	}
}
