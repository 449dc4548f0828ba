package operations

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/launcher"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/pki"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// A released fixture is never rewritten. A new format version gets a file of its own in testdata.
var newFixturePath = flag.String("write-fixture", "", "write a cluster directory and its backup, in the current format, to this zip file")

// fixturePayments are the arguments of the operations in every fixture. Repeating them must change nothing.
var fixturePayments = [][]string{
	{"transfer", "--id=0194f0a2-7c1e-7d3a-9b55-000000000001", "--from=1", "--to=2", "--amount=250", "--reference=order 17"},
	{"split", "--id=0194f0a2-7c1e-7d3a-9b55-000000000002", "--from=2", "--credit=3=90", "--credit=4=10"},
	{"refund", "--id=0194f0a2-7c1e-7d3a-9b55-000000000003", "--from=2", "--to=1", "--amount=50", "--payment=0194f0a2-7c1e-7d3a-9b55-000000000001"},
	{"hold", "--id=0194f0a2-7c1e-7d3a-9b55-000000000004", "--from=3", "--to=4", "--amount=500"},
}

func TestEveryReleasedFormatOpens(t *testing.T) {
	t.Parallel()
	if *newFixturePath != "" {
		writeFixture(t, *newFixturePath)
	}
	paths, err := filepath.Glob(filepath.Join("testdata", "format-*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d fixtures, with error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory := extractFixture(t, path)
			harness.RunCommand(t, "restore", "--from", filepath.Join(directory, "backup"), "--data-dir", t.TempDir(), "--base-port=0").RequireSuccess(t)
			cluster := harness.Open(t, directory)
			ledger := cluster.NewClient(t)
			expected := map[uint64]uint64{1: 800, 2: 1100, 3: 1090, 4: 1010}
			harness.RequireBalances(t, ledger, expected)
			for _, arguments := range fixturePayments {
				cluster.RunCommand(t, arguments...).RequireSuccess(t)
			}
			harness.RequireBalances(t, ledger, expected)
			cluster.RunCommand(t, "capture", "--from=3", "--hold=0194f0a2-7c1e-7d3a-9b55-000000000004").RequireSuccess(t)
			harness.RequireFinal(t, ledger, client.Transfer{From: 4, To: 1, Amount: 1510})
			cluster.RunCommand(t, "audit").RequireSuccess(t)
		})
	}
}

// extractFixture adds a new certificate authority, since a stored one would expire.
func extractFixture(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	harness.RequireNoError(t, err)
	directory := t.TempDir()
	authority, err := pki.GenerateAuthority()
	harness.RequireNoError(t, errors.Join(err, os.CopyFS(directory, archive), archive.Close(),
		os.WriteFile(filepath.Join(directory, "authority", "current.pem"), authority, 0o600)))
	return directory
}

func writeFixture(t *testing.T, path string) {
	cluster := harness.Start(t, harness.Options{Shards: 2, Accounts: 4, InitialBalance: 1000, Provers: 1})
	for _, arguments := range fixturePayments {
		cluster.RunCommand(t, arguments...).RequireSuccess(t)
	}
	cluster.RunCommand(t, "backup", "--to", filepath.Join(cluster.Directory, "backup")).RequireSuccess(t)
	cluster.Stop(t)
	for _, node := range cluster.ListProcesses(wire.RoleNode) {
		writeRunsAndSnapshot(t, cluster, node)
	}
	omitted := []string{"logs", launcher.ProcessesFile, "current.pem", pki.TrustFile, pki.IdentityFile}
	harness.RequireNoError(t, filepath.WalkDir(cluster.Directory, func(path string, entry fs.DirEntry, err error) error {
		if entry != nil && slices.Contains(omitted, entry.Name()) {
			return os.RemoveAll(path)
		}
		return err
	}))
	file, err := os.Create(path)
	harness.RequireNoError(t, err)
	archive := zip.NewWriter(file)
	harness.RequireNoError(t, errors.Join(archive.AddFS(os.DirFS(cluster.Directory)), archive.Close(), file.Close()))
}

// writeRunsAndSnapshot rewrites shard 1 with thresholds that give it the files of a long history. Shard 0 has only a log.
func writeRunsAndSnapshot(t *testing.T, cluster *harness.Cluster, node *harness.Process) {
	loop, process := eventloop.NewProcess(t.Context()).NewLoop("store"), cluster.LoadDirectory(t).FindProcess(node.Name)
	openStore := func(directory string) *store.Store {
		opened, err := store.Open(store.Options{
			FS: vfs.Default, Directory: directory, Loop: loop, ChainID: ordering.ComputeChainID(cluster.Genesis), Shard: 1, ShardCount: 2,
			LoadGenesis: func() (*ledger.State, error) { return process.LoadGenesisState(1) },
			Tuning:      store.Tuning{MemtableEntries: 1, SnapshotEntries: 1},
		})
		harness.RequireNoError(t, err)
		return opened
	}
	directory, original := filepath.Join(node.DataDirectory, "shard-0001"), filepath.Join(t.TempDir(), "original")
	harness.RequireNoError(t, os.Rename(directory, original))
	source, target, results := openStore(original), openStore(directory), make(chan error, 1)
	for number := range source.Tip().Header.Number {
		entry, body, err := source.ReadBlock(number + 1)
		harness.RequireNoError(t, err)
		loop.Post(func() { target.SaveBody(entry.Header.BodyHash, body, func() { results <- target.Commit(&entry, nil) }) })
		harness.RequireNoError(t, harness.ReceiveValue(t, results))
	}
	for _, saved := range source.ListSavedBodies() {
		body, err := source.ReadBody(saved.Number, saved.Hash)
		harness.RequireNoError(t, err)
		loop.Post(func() { target.SaveBody(saved.Hash, body, func() { results <- nil }) })
		harness.RequireNoError(t, harness.ReceiveValue(t, results))
	}
	harness.WaitUntil(t, func() error {
		if manifest, err := os.ReadFile(filepath.Join(directory, "MANIFEST")); !snapshotPattern.Match(manifest) {
			return fmt.Errorf("the manifest has no snapshot: %s, with error %v", manifest, err)
		}
		return nil
	})
	loop.Post(func() { source.Close(func() { target.Close(func() { results <- nil }) }) })
	harness.RequireNoError(t, harness.ReceiveValue(t, results))
}

var snapshotPattern = regexp.MustCompile(`"Snapshot":\s*\{\s*"Number":\s*[1-9]`)
