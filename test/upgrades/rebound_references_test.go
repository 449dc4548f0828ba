package upgrades

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/cluster/genesis/genesistest"
	"github.com/pollard-pay/pollard/test/harness"
)

// requireRefusedTable requires that only node-2 refuses a lookup, because of its table's hash.
func requireRefusedTable(t *testing.T, c *harness.Cluster) {
	t.Helper()
	for index, expected := range []string{`"ids":["1"]`, "SHA-256", `"ids":["1"]`} {
		harness.WaitUntil(t, func() error {
			status, answer := harness.PostJSON(t, c.ClientConfig.Endpoints[index], c.ClientConfig.Token, "FindAccounts", `{"references": ["alice"]}`)
			if strings.Contains(strings.ReplaceAll(answer, " ", ""), expected) {
				return nil
			}
			if status != http.StatusServiceUnavailable {
				t.Fatalf("node-%d answers %d %s, expected %s", index+1, status, answer, expected)
			}
			return fmt.Errorf("node-%d answers %s, expected %s", index+1, answer, expected)
		})
	}
}

func TestUpgradeCommitsTheReferencesOfAnEarlierImport(t *testing.T) {
	t.Parallel()
	previous, accounts := buildRelease(t, previousRelease).Binary, writeFile(t, "reference,shard,balance\nalice,0,5\nbob,0,5\n")
	c := harness.StartWithBinary(t, previous, harness.Options{GenesisFile: accounts, Shards: 1})
	for _, binary := range []string{harness.GetBinary(t), previous} {
		restartOnBinary(t, c, binary)
		waitForProblems(t, c, "")
		requireNamedAccount(t, c, "alice", 1)
	}
	node, err := config.LoadProcess(filepath.Join(c.Directory, "config", "node-1"))
	harness.RequireNoError(t, err)
	genuine, err := os.ReadFile(filepath.Join(c.Directory, "balances", "references"))
	harness.RequireNoError(t, err)
	forged := genesistest.SwapAccounts(genuine, node.Genesis.GetSaltKey())
	replaceTable := func(directory string, table []byte) {
		path := filepath.Join(directory, "balances", "references")
		harness.RequireNoError(t, os.Remove(path)) // It may be a hard link.
		harness.RequireNoError(t, os.WriteFile(path, table, 0o600))
	}
	restartWithTable := func(table []byte) {
		replaceTable(filepath.Join(c.Directory, "config", "node-2"), table)
		restartOnBinary(t, c, harness.GetBinary(t))
		waitForProblems(t, c, "")
	}
	restartWithTable(forged)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, "balances/references differ")
	restartWithTable(genuine)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	c.RunCommand(t, "transfer", "--from=1", "--to=2", "--amount=1").RequireSuccess(t)
	restartWithTable(forged)
	requireRefusedTable(t, c)
	backup, restored := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	c.RunCommand(t, "backup", "--to", backup).RequireSuccess(t)
	c.Stop(t)

	// A restore checks the hash, and its cluster keeps it.
	replaceTable(c.Directory, forged)
	arguments := []string{"restore", "--data-dir", restored, "--base-port=0", "--replaces-generation=0"}
	survivors := []string{"--from-config-dir", c.Directory}
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		survivors = append(survivors, "--from-data-dir", filepath.Join(c.Directory, "data", name))
	}
	harness.RunCommand(t, slices.Concat(arguments, survivors)...).RequireFailure(t, "SHA-256")
	harness.RunCommand(t, append(arguments, "--from", backup)...).RequireSuccess(t)
	replaceTable(filepath.Join(restored, "config", "node-2"), forged)
	requireRefusedTable(t, harness.Open(t, restored))
}
