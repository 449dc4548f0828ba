package operations

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// loadedLedger is a cluster under load, and then the clusters that are restored from its remains.
type loadedLedger struct {
	*harness.Cluster
	accounts []uint64
	load     *harness.Load
	// ordered has the payments whose outcome a client has seen, once the load has ended.
	ordered []harness.Payment
}

func startLoadedLedger(t *testing.T, options harness.Options) *loadedLedger {
	t.Helper()
	options.Accounts, options.Shards = 100, 4
	l := &loadedLedger{Cluster: harness.Start(t, options)}
	for id := range options.Accounts {
		l.accounts = append(l.accounts, id+1)
	}
	l.load = harness.StartLoad(t, l.NewClient(t), l.accounts)
	l.load.WaitForProgress(t)
	return l
}

// killAll ends every process, and then the load.
func (l *loadedLedger) killAll(t *testing.T) {
	t.Helper()
	l.KillAll(t)
	l.ordered = append(l.ordered, slices.DeleteFunc(l.load.Abort(), func(payment harness.Payment) bool { return !payment.Receipt.IsOrdered() })...)
}

func (l *loadedLedger) formatSourceFlags(names ...string) (flags []string) {
	for _, name := range names {
		flags = append(flags, "--from-data-dir", filepath.Join(l.Directory, "data", name))
	}
	return flags
}

// runRestore fails the test if the restore changes a file of the old cluster.
func (l *loadedLedger) runRestore(t *testing.T, flags ...string) (result harness.Result, directory string) {
	t.Helper()
	before, directory := describeFiles(t, l.Directory), filepath.Join(t.TempDir(), "restored")
	result = harness.RunCommand(t, slices.Concat([]string{"restore", "--data-dir", directory, "--base-port=0", l.FormatReplacementFlag(t)}, flags)...)
	if after := describeFiles(t, l.Directory); !maps.Equal(before, after) {
		maps.DeleteFunc(after, func(path, description string) bool { return before[path] == description })
		t.Fatalf("the restore has changed its sources: %v", after)
	}
	return result, directory
}

// replaceCluster continues with a restored cluster, and returns the restored height.
func (l *loadedLedger) replaceCluster(t *testing.T, flags ...string) (height uint64) {
	t.Helper()
	result, directory := l.runRestore(t, flags...)
	_, err := fmt.Sscanf(result.RequireSuccess(t), "Restored height %d", &height)
	harness.RequireNoError(t, err)
	l.Cluster = harness.Open(t, directory)
	return height
}

func describeFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	descriptions := map[string]string{}
	harness.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		content, _ := os.ReadFile(path) // A directory has none.
		if err == nil {
			descriptions[path] = fmt.Sprintf("%v %x", info.ModTime(), sha256.Sum256(content))
		}
		return err
	}))
	return descriptions
}

// requireEveryOutcome requires that a lookup, a resend and the payer's statement show each ordered payment as its receipt did.
func (l *loadedLedger) requireEveryOutcome(t *testing.T) {
	t.Helper()
	ledger := l.NewClient(t)
	var keys []client.Key
	var transfers []client.Transfer
	for _, payment := range l.ordered {
		payment.Transfer.ID = payment.Receipt.ID
		keys, transfers = append(keys, payment.Receipt.Key()), append(transfers, payment.Transfer)
	}
	lookups, err := ledger.GetTransfers(t.Context(), keys...)
	harness.RequireNoError(t, err)
	resends, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	statement := l.RunCommand(t, "statement", "1").RequireSuccess(t)
	for index, payment := range l.ordered {
		for _, actual := range []client.Receipt{lookups[index], resends[index]} {
			if expected := payment.Receipt; actual.Status != expected.Status || actual.Height != expected.Height {
				t.Fatalf("the restored cluster answers %s, expected %s", actual, expected)
			}
		}
		isInStatement := payment.Receipt.Status == client.StatusFinal && (payment.Transfer.From == 1 || payment.Transfer.To == 1)
		if isInStatement && !strings.Contains(statement, payment.Receipt.ID.String()) {
			t.Fatalf("the statement of account 1 lacks %s", payment.Receipt)
		}
	}
}

// payAndUpload adds payments, and waits until location has them.
func (l *loadedLedger) payAndUpload(t *testing.T, location string) {
	t.Helper()
	load := harness.StartLoad(t, l.NewClient(t), l.accounts)
	load.WaitForProgress(t)
	l.ordered = append(l.ordered, load.Finish(t)...)
	l.RunCommand(t, "backup", "--to", location, "--verify").RequireSuccess(t)
}

// blockLocation makes every write to location fail until the result is called.
func blockLocation(t *testing.T, location string) (unblock func()) {
	t.Helper()
	harness.RequireNoError(t, os.Rename(location, location+".moved"))
	// A node may create the directory again before the file replaces it.
	harness.WaitUntil(t, func() error { return cmp.Or(os.RemoveAll(location), os.WriteFile(location, nil, 0o600)) })
	return func() {
		harness.WaitUntil(t, func() error { return cmp.Or(os.RemoveAll(location), os.Rename(location+".moved", location)) })
	}
}

func TestRestoreAfterAKillOfEveryProcessLosesNoFinalPayment(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "location")
	l := startLoadedLedger(t, harness.Options{Arguments: []string{"--history-location", location}})
	running := harness.RunCommand(t, append(l.formatSourceFlags("node-2"), "restore", "--from", location, "--data-dir", t.TempDir(), "--read-only")...)
	running.RequireFailure(t, "node-2 is in use by another process")
	l.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t) // The restore then starts from a snapshot.
	unblock := blockLocation(t, location)
	l.load.WaitForProgress(t)
	l.killAll(t)
	unblock()

	result, _ := l.runRestore(t, append(l.formatSourceFlags("orderer-1", "orderer-2"), "--from", location)...)
	result.RequireFailure(t, "no source has the block at height", "--from-data-dir", "--discard-above")
	l.replaceCluster(t, "--from", location, "--from-data-dir", l.Directory)
	l.requireEveryOutcome(t)
	l.payAndUpload(t, location)

	l.Stop(t)
	l.replaceCluster(t, "--from", location)
	l.requireEveryOutcome(t)
	if report := l.RunCommand(t, "audit").RequireSuccess(t); strings.Contains(report, "without proofs") {
		t.Errorf("proofs were lost although the orderers' data survived:\n%s", report)
	}
}
