package wallet

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestInvalidReferenceFileLoadsNothing(t *testing.T) {
	t.Parallel()
	l := newImportedLedger(t, harness.Open(t, filepath.Join(t.TempDir(), "ledger"), "--accounts=2000", "--shards=2", "--provers=1", "--proof-time=200ms"))
	path := filepath.Join(t.TempDir(), "references.csv")
	load := func(text, failure string) {
		t.Helper()
		harness.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		l.requireSteps([3]string{"admin", "account load-references " + path, failure})
	}
	load("reference,id\ncaf\u00e9,7\ncaf\u00e9,7\ncafe\u0301,7\n", "")
	// The invalid row follows a whole batch of valid ones.
	var valid strings.Builder
	valid.WriteString("reference,id,note\n")
	for index := range client.MaxBatchSize {
		fmt.Fprintf(&valid, "a-%d,12\n", index)
	}
	for rows, failure := range map[string]string{
		"b,1,903\n":                       "line 8194 has 3 fields and line 2 has 2",
		"b,1903\nb,1904\n":                `line 8195: reference "b" is for account 1904, but line 8194 gives it to account 1903`,
		"\u00f3,1\no\u0301,2\n":           `line 8195: reference "o\u0301" is another Unicode form`,
		"2.54712E+11,5\n":                 "a spreadsheet has rounded",
		"caf\u00e9,8\n":                   "line 8194: reference \"caf\u00e9\" names account 7",
		"cafe\u0301,8\n":                  "names account 7",
		"b,5\nc,2001\n":                   "line 8195: not_found",
		strings.Repeat("b", 129) + ",5\n": "has 129 bytes",
	} {
		load(valid.String()+rows, failure)
		l.requireSteps([3]string{"admin", "account find a-0", "no account has"})
	}
	load(valid.String(), "")
	l.requireOutput("account find a-0 a-8191", `12       "a-0"`, `12       "a-8191"`)
}

func TestNodeWithoutTheTableTakesNoOtherFileForTheAccountMap(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeFile := func(text string) string {
		path := filepath.Join(t.TempDir(), "input.csv")
		harness.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	ledgerPath, genesisPath := filepath.Join(directory, "ledger"), writeFile("reference,shard,balance\nalice,0,5\nbob,0,5\n")
	harness.Open(t, ledgerPath, "--genesis", genesisPath, "--shards=1", "--provers=1", "--proof-time=200ms").Stop(t)
	for _, name := range []string{"node-1", "node-2"} {
		harness.RequireNoError(t, os.Remove(filepath.Join(ledgerPath, "config", name, "balances", "references")))
	}
	c := harness.Open(t, ledgerPath)
	c.RunCommand(t, "account", "load-references", writeFile("reference,id\nalice,2\nbob,1\n")).RequireFailure(t, "nothing was loaded")
	c.RunCommand(t, "account", "load-references", writeFile("reference,id\n0711,1\n0722,2\n")).RequireSuccess(t)
	if ids, err := c.NewNodeClient(t, "node-1").FindAccounts(t.Context(), "alice"); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("a node without the table finds %v with error %v, expected failed_precondition", ids, err)
	}
	if ids, err := c.NewNodeClient(t, "node-3").FindAccounts(t.Context(), "alice", "0722"); err != nil || !slices.Equal(ids, []uint64{1, 2}) {
		t.Errorf("the node with the table finds %v with error %v, expected the accounts 1 and 2", ids, err)
	}
}

func TestImportedReferenceIsComparedByCodeAndNoLoadHasANUL(t *testing.T) {
	t.Parallel()
	harness.ForbidFaults(t)
	path := filepath.Join(t.TempDir(), "accounts.csv")
	harness.RequireNoError(t, os.WriteFile(path, []byte("reference,shard,balance,code,note\nann,0,5,2,text\n"), 0o600))
	l := newImportedLedger(t, harness.Open(t, t.TempDir(), "--genesis", path, "--ignore-column=note", "--shards=1", "--provers=1", "--proof-time=200ms"))
	const create = "account create --unique --reference ann --code "
	l.requireSteps([][3]string{
		{"admin", create + "1", "conflict"},
		{"admin", create + "2", ""},
		{"admin", "account set-code 1 --code 3", ""},
		{"admin", create + "1", "conflict"},
		{"admin", create + "2", ""},
		{"admin", create + "3", ""},
	}...)

	const request = `{"references": [{"reference": "first", "account": 1}, {"reference": "second\u0000", "account": 1}]}`
	for _, method := range []string{"CheckReferences", "LoadReferences"} {
		if status, body := harness.PostJSON(t, l.ClientConfig.Endpoints[0], l.ClientConfig.Token, method, request); status != http.StatusBadRequest {
			t.Errorf("%s with a NUL returns %d %s, expected 400", method, status, body)
		}
	}
	l.requireSteps([3]string{"admin", "account find first", "first"})
}
