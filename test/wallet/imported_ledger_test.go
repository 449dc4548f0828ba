package wallet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// The accounts get the IDs 1, 2, 3, 4 and 5.
const importedAccounts = `reference,shard,balance,treasury,overdraft_limit,daily_debit_limit
bank,1,100000,yes,,
alice,0,500,,50,
=bob,1,500,,,0
fees,0,900,,,
shop,1,0,,0,
`

// importedLedger runs commands with chosen tokens.
type importedLedger struct {
	*harness.Cluster
	t       *testing.T
	configs map[string]string
}

func (l *importedLedger) run(token, arguments string) harness.Result {
	return harness.RunCommand(l.t, append(strings.Fields(arguments), "--client-config", l.configs[token])...)
}

func (l *importedLedger) createToken(creator, name, flags string) {
	l.saveToken(name, l.run(creator, "token create "+name+" "+flags))
}

// createExpiringToken doubles lifetime if it ends before the node sees the request, as on a slow machine.
func (l *importedLedger) createExpiringToken(name string, lifetime time.Duration) {
	start := time.Now()
	result := l.run("admin", fmt.Sprint("token create ", name, " --scopes admin --expires-at ", lifetime))
	if time.Since(start) >= lifetime && strings.Contains(result.Stderr, "not in the future") {
		l.createExpiringToken(name, 2*lifetime)
	} else {
		l.saveToken(name, result)
	}
}

func (l *importedLedger) saveToken(name string, creation harness.Result) {
	config := l.ClientConfig
	config.Token = strings.TrimSpace(creation.RequireSuccess(l.t))
	encoded, err := json.Marshal(config)
	harness.RequireNoError(l.t, err)
	l.configs[name] = filepath.Join(l.t.TempDir(), "client.json")
	harness.RequireNoError(l.t, os.WriteFile(l.configs[name], encoded, 0o600))
}

// requireSteps runs commands. An empty failure means that the command succeeds.
func (l *importedLedger) requireSteps(steps ...[3]string) {
	l.t.Helper()
	for _, step := range steps {
		token, arguments, failure := step[0], step[1], step[2]
		if result := l.run(token, arguments); (result.ExitCode == 0) != (failure == "") || !strings.Contains(result.Stderr, failure) {
			l.t.Fatalf("%q with token %s gives %+v, expected the failure %q", arguments, token, result, failure)
		}
	}
}

func (l *importedLedger) requireOutput(arguments string, expected ...string) {
	l.t.Helper()
	output := l.run("admin", arguments).RequireSuccess(l.t)
	for _, text := range expected {
		if !strings.Contains(output, text) {
			l.t.Fatalf("%q prints no %q:\n%s", arguments, text, output)
		}
	}
}

func newImportedLedger(t *testing.T, cluster *harness.Cluster) *importedLedger {
	return &importedLedger{Cluster: cluster, t: t, configs: map[string]string{"admin": cluster.GetClientConfigPath()}}
}

func TestImportedLedgerWithLeastPrivilege(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	directory := t.TempDir()
	accountsPath, backupPath := filepath.Join(directory, "accounts.csv"), filepath.Join(directory, "backup")
	harness.RequireNoError(t, os.WriteFile(accountsPath, []byte(importedAccounts), 0o600))
	l := newImportedLedger(t, harness.Open(t, filepath.Join(directory, "original"), "--genesis", accountsPath, "--shards=2", "--provers=1", "--proof-time=200ms"))
	for name, flags := range map[string]string{
		"topup": "--scopes treasury", "checkout": "--scopes transfer --payers 2-3,5", "risk": "--scopes account_control",
		"backups": "--scopes backup", "operator": "--scopes cluster", "issuer": "--scopes token,transfer --payers 2-3",
	} {
		l.createToken("admin", name, flags)
	}
	l.createToken("issuer", "child", "--scopes transfer --payers 2")
	paymentID := client.NewID()
	const denied = "permission_denied"
	l.requireSteps([][3]string{
		{"topup", "transfer 1 2 100", ""},
		{"topup", "transfer 4 2 1", denied},
		{"topup", "token revoke admin", denied},
		{"topup", "cluster drain node-1", denied},
		{"topup", "account freeze 2", denied},
		{"checkout", "transfer 4 2 1", "not among the payers"},
		{"checkout", fmt.Sprintf("cancel 4 %s", paymentID), "not among the payers"},
		{"checkout", "transfer 5 2 1 --force", "account_control"},
		{"checkout", "transfer 3 5 1", "exceeds_debit_limit"},
		{"child", fmt.Sprintf("transfer 2 5 650 --id %s", paymentID), ""},
		{"risk", "transfer 5 2 1", denied},
		{"risk", "transfer 1 2 1 --force", "treasury_requires_admin"},
		{"risk", "transfer 5 4 700 --force", ""},
		{"operator", "balance 2", denied},
		{"operator", "cluster rebalance", ""},
		{"issuer", "token create wider --scopes transfer,read --payers 2", "the scope read"},
		{"issuer", "token create wider --scopes transfer --payers 2-4", "the payers 2-4"},
		{"issuer", "token create wider --scopes transfer", "every payer"},
		{"issuer", "token revoke admin", "the scope admin"},
		{"issuer", "token revoke child", ""},
		{"admin", "account create --reference leaver --unique --shard 1", ""},
		{"admin", "account close 7", ""},
		{"backups", "token list", denied},
		{"backups", "backup --to " + backupPath, ""},
	}...)
	l.createExpiringToken("brief", 5*time.Second)
	l.requireSteps([3]string{"admin", "token revoke admin", "is the last"}, [3]string{"admin", "token create past --scopes read --expires-at -1s", "not in the future"})

	checkLedger := func(l *importedLedger) {
		l.requireOutput(fmt.Sprintf("receipt 2 %s", paymentID), `to=5 amount=650 caller="child" refunded_amount=0`)
		l.requireOutput("export", "2,0,0,0,0,false,false,false,50,50,,,,,,0,0,,false\n", "3,500,0,0,500,false,false,false,0,0,0,,,,,0,0,,false\n", "5,0,0,0,0,false,false,false,50,0,,,,,,0,0,,false\n", "7,0,0,0,0,false,false,true,0,0,,,,,,0,0,,false\n")
		l.requireOutput("account create --reference =bob --unique --shard 0", "account=3")
		l.requireOutput("account find alice leaver", `2        "alice"`, `7        "leaver"`)
		l.requireSteps([3]string{"admin", "transfer 4 7 1", "account_closed"}, [3]string{"admin", "audit", ""})
	}
	checkLedger(l)
	harness.WaitUntil(t, func() error {
		if result := l.run("brief", "balance 2"); !strings.Contains(result.Stderr, "expired at") {
			time.Sleep(100 * time.Millisecond)
			return fmt.Errorf("the expired token gets %+v", result)
		}
		return nil
	})
	l.Stop(t)

	restoredPath := filepath.Join(directory, "restored")
	harness.RunCommand(t, "restore", "--from", backupPath, "--data-dir", restoredPath, "--base-port=0", "--replaces-generation=0").RequireSuccess(t)
	// An import by an earlier release has no table of references.
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		harness.RequireNoError(t, os.Remove(filepath.Join(restoredPath, "config", name, "balances", "references")))
	}
	restored := newImportedLedger(t, harness.Open(t, restoredPath))
	wrongMap := filepath.Join(directory, "wrong.csv")
	harness.RequireNoError(t, os.WriteFile(wrongMap, []byte("Account;Reference\n2;leaver\n"), 0o600))
	partialMap := filepath.Join(directory, "partial.csv")
	harness.RequireNoError(t, os.WriteFile(partialMap, []byte("reference,id\nalice,2\n"), 0o600))
	tablelessBackupPath := filepath.Join(directory, "backup-without-table")
	restored.requireSteps([][3]string{
		{"admin", "account create --reference alice --unique", "load-references"},
		{"admin", "account load-references " + wrongMap, "names account 7"},
		{"admin", "account load-references " + partialMap, "references for 1 of the 5 imported accounts"},
		{"admin", "account find alice", "load-references"},
		{"admin", "backup --to " + tablelessBackupPath, "is incomplete"},
		{"admin", "account load-references " + filepath.Join(l.Directory, "account-ids.csv"), ""},
		{"admin", "backup --to " + tablelessBackupPath, ""},
	}...)
	checkLedger(restored)
}

func TestLoadThroughANodeWithTheTableServesANodeWithoutIt(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	accountsPath, ledgerPath := filepath.Join(directory, "accounts.csv"), filepath.Join(directory, "ledger")
	harness.RequireNoError(t, os.WriteFile(accountsPath, []byte(importedAccounts), 0o600))
	harness.Open(t, ledgerPath, "--genesis", accountsPath, "--shards=2", "--provers=1", "--proof-time=200ms").Stop(t)
	harness.RequireNoError(t, os.Remove(filepath.Join(ledgerPath, "config", "node-3", "balances", "references")))
	c := harness.Open(t, ledgerPath)
	call := func(nodeIndex int, method, request string) (answer string) {
		harness.WaitUntil(t, func() error {
			var status int
			status, answer = harness.PostJSON(t, c.ClientConfig.Endpoints[nodeIndex], c.ClientConfig.Token, method, request)
			if status != http.StatusOK {
				return fmt.Errorf("%s returns %d %s", method, status, answer)
			}
			return nil
		})
		return strings.ReplaceAll(answer, " ", "")
	}
	call(0, "LoadReferences", `{"references": [{"reference": "alice", "account": 2}, {"reference": "=bob", "account": 4}], "complete": true}`)
	if answer := call(2, "FindAccounts", `{"references": ["alice"]}`); !strings.Contains(answer, `"ids":["2"]`) {
		t.Errorf("node-3 answers %s, expected account 2", answer)
	}
	if answer := call(2, "FindAccounts", `{"references": ["=bob"]}`); strings.Contains(answer, `"ids":["4"]`) {
		t.Errorf("node-3 answers %s, although the import gives that reference to account 3", answer)
	}
}
