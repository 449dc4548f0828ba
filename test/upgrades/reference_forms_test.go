package upgrades

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/test/harness"
)

// Each reference is neither NFC nor NFD, and is followed by its NFC form.
const (
	importedReference, importedNormalForm = "Nguy\u00ea\u0303n", "Nguy\u1ec5n"
	reservedReference, reservedNormalForm = "Tr\u00e2\u0300n", "Tr\u1ea7n"
)

func requireNamedAccount(t *testing.T, c *harness.Cluster, reference string, expected uint64) {
	t.Helper()
	if ids, err := c.NewClient(t).FindAccounts(t.Context(), reference); err != nil || ids[0] != expected {
		t.Errorf("%+q names %v with error %v, expected account %d", reference, ids, err, expected)
	}
}

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "input.csv")
	harness.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestUpgradeMakesEveryFormFindAReservationOfVersion3(t *testing.T) {
	t.Parallel()
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary, harness.Options{Accounts: 10, Shards: 1})
	c.RunCommand(t, "account", "create", "--unique", "--reference", reservedReference).RequireSuccess(t)
	backup, restored := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	c.RunCommand(t, "backup", "--to", backup).RequireSuccess(t)
	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	requireNamedAccount(t, c, reservedNormalForm, 11)
	c.Stop(t)

	// A restore starts in the newest version, without finish-upgrade.
	harness.RunCommand(t, "restore", "--from", backup, "--data-dir", restored, "--base-port=0", "--replaces-generation=0").RequireSuccess(t)
	c = harness.Open(t, restored)
	requireNamedAccount(t, c, reservedReference, 11)
	c.RunCommand(t, "account", "create", "--unique", "--reference", reservedNormalForm).RequireFailure(t, "load-references")
	c.RunCommand(t, "account", "load-references").RequireSuccess(t)
	requireNamedAccount(t, c, reservedNormalForm, 11)
}

func TestLoadAfterAWaiverMakesEveryFormFindAReservationOfVersion3(t *testing.T) {
	t.Parallel()
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary, harness.Options{Accounts: 10, Shards: 1})
	c.RunCommand(t, "account", "create", "--unique", "--reference", reservedReference).RequireSuccess(t)
	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	c.RunCommand(t, "account", "load-references", "--assume-normalized").RequireSuccess(t)
	requireNamedAccount(t, c, reservedNormalForm, 0)
	c.RunCommand(t, "account", "load-references").RequireSuccess(t)
	requireNamedAccount(t, c, reservedNormalForm, 11)
}

func TestUpgradeRequiresTheLoadOfAnEarlierImport(t *testing.T) {
	t.Parallel()
	accounts := strings.Join([]string{"reference,shard,balance", importedReference + ",0,5", "caf\u00e9,0,5", "cafe\u0301,0,5"}, "\n")
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary, harness.Options{GenesisFile: writeFile(t, accounts), Shards: 1})
	c.RunCommand(t, "account", "create", "--unique", "--reference", reservedReference).RequireSuccess(t)
	restartOnBinary(t, c, buildRelease(t, version4Release).Binary)
	waitForProblems(t, c, "")
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)

	// One node stays on the previous release, which cannot check a file.
	restartOnBinary(t, c, harness.GetBinary(t), "node-1")
	waitForProblems(t, c, "")
	otherReferences := writeFile(t, "reference,id\na,1\nb,2\nc,3\n")
	c.RunCommand(t, "account", "load-references", otherReferences).RequireSuccess(t)
	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	// Each imported account now has its row of that file, which still is not the account map.
	c.RunCommand(t, "account", "load-references", otherReferences).RequireSuccess(t)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, "load-references account-ids.csv")
	c.RunCommand(t, "account", "load-references").RequireFailure(t, "needs that import's account-ids.csv")
	c.RunCommand(t, "account", "load-references", filepath.Join(c.Directory, "account-ids.csv")).RequireSuccess(t)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	for reference, expected := range map[string]uint64{importedNormalForm: 1, "caf\u00e9": 2, "cafe\u0301": 3, reservedNormalForm: 4, "c": 3} {
		requireNamedAccount(t, c, reference, expected)
	}
}

// The first block has format 4, and the only configuration that survives is that of the genesis.
func TestRestoreWithoutASavedConfigurationRequiresTheLoadOfAnEarlierImport(t *testing.T) {
	t.Parallel()
	accounts := writeFile(t, "reference,shard,balance\n"+importedReference+",0,5\nother,0,5\n")
	c := harness.StartWithBinary(t, buildRelease(t, version3Release).Binary, harness.Options{GenesisFile: accounts, Shards: 1})
	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	c.RunCommand(t, "transfer", "--from=1", "--to=2", "--amount=1").RequireSuccess(t)
	c.Stop(t)
	arguments, restored := []string{"restore", "--from-config-dir", c.Directory}, filepath.Join(t.TempDir(), "restored")
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		directory := filepath.Join(c.Directory, "data", name)
		harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, datadir.ChainConfigFile), []byte("damaged"), 0o600))
		arguments = append(arguments, "--from-data-dir", directory)
	}
	harness.RunCommand(t, append(arguments, "--data-dir", restored, "--base-port=0", "--replaces-generation=0")...).RequireSuccess(t)
	accountMap := filepath.Join(c.Directory, "account-ids.csv")
	c = harness.Open(t, restored)
	c.RunCommand(t, "account", "create", "--unique", "--reference", importedNormalForm).RequireFailure(t, "load-references")
	c.RunCommand(t, "account", "load-references", accountMap).RequireSuccess(t)
	requireNamedAccount(t, c, importedNormalForm, 1)
}
