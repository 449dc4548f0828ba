package operations

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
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
	requireReceipts(t, l.NewClient(t), l.ordered)
	statement := l.RunCommand(t, "statement", "1").RequireSuccess(t)
	for _, payment := range l.ordered {
		isInStatement := payment.Receipt.Status == client.StatusFinal && (payment.Transfer.From == 1 || payment.Transfer.To == 1)
		if isInStatement && !strings.Contains(statement, payment.Receipt.ID.String()) {
			t.Fatalf("the statement of account 1 lacks %s", payment.Receipt)
		}
	}
}

// requireReceipts requires that a lookup and a resend of each payment give its receipt.
func requireReceipts(t *testing.T, ledger *client.Client, payments []harness.Payment) {
	t.Helper()
	var keys []client.Key
	var transfers []client.Transfer
	for _, payment := range payments {
		payment.Transfer.ID = payment.Receipt.ID
		keys, transfers = append(keys, payment.Receipt.Key()), append(transfers, payment.Transfer)
	}
	lookups, err := ledger.GetTransfers(t.Context(), keys...)
	harness.RequireNoError(t, err)
	resends, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
	harness.RequireNoError(t, err)
	for index, payment := range payments {
		for _, actual := range []client.Receipt{lookups[index], resends[index]} {
			if expected := payment.Receipt; actual.Status != expected.Status || actual.Height != expected.Height {
				t.Fatalf("the cluster answers %s, expected %s", actual, expected)
			}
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

func (l *loadedLedger) destroyProcesses(t *testing.T, names ...string) {
	t.Helper()
	for _, name := range names {
		l.GetProcess(name).Kill(t)
	}
	for _, name := range names {
		l.GetProcess(name).EraseData(t)
	}
}

func TestRestoreAfterTheLossOfThreeOrderersNeedsNoLocation(t *testing.T) {
	t.Parallel()
	l := startLoadedLedger(t, harness.Options{})
	l.destroyProcesses(t, "orderer-1", "orderer-2", "orderer-3")
	l.GetProcess("node-1").Restart(t)
	l.killAll(t)
	flags := l.formatSourceFlags("orderer-4", "orderer-5", "node-1", "node-2", "node-3")
	// Two orderers cannot show that the blocks in flight were not final. The first height in the refusal keeps the most.
	result, _ := l.runRestore(t, flags...)
	if match := regexp.MustCompile(`--discard-above (\d+)`).FindStringSubmatch(result.Stderr); result.ExitCode != 0 {
		result.RequireFailure(t, "three orderers would decide that")
		flags = append(flags, "--discard-above", match[1])
	}
	l.replaceCluster(t, flags...)
	l.requireEveryOutcome(t)
	harness.RequireFinal(t, l.NewClient(t), client.Transfer{From: 1, To: 2, Amount: 1})
	l.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRestoreFromOneNodeAlone(t *testing.T) {
	t.Parallel()
	l, location := startLoadedLedger(t, harness.Options{}), t.TempDir()
	l.ordered = l.load.Finish(t)
	waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool { return status.GetInTransit() == 0 })
	// No block follows, and this read waits until the node's replicas have every one.
	_, err := l.NewNodeClient(t, "node-2").GetAccounts(t.Context(), l.accounts...)
	harness.RequireNoError(t, err)
	l.GetProcess("node-2").Terminate(t)
	l.KillAll(t)
	disk := filepath.Join(t.TempDir(), "disk")
	harness.RequireNoError(t, os.Rename(filepath.Join(l.Directory, "data", "node-2"), disk))

	height := l.replaceCluster(t, "--from-data-dir", disk)
	l.requireEveryOutcome(t)
	l.RunCommand(t, "blocks").RequireSuccess(t)
	receipt := l.ordered[slices.IndexFunc(l.ordered, func(payment harness.Payment) bool { return payment.Receipt.Status == client.StatusFinal })].Receipt
	proven, err := l.NewClient(t).GetTransferEvidence(t.Context(), receipt.Key(), nil)
	harness.RequireNoError(t, err)
	anchor, err := l.NewClient(t).GetChain(t.Context(), &proven.AnchorHeight)
	harness.RequireNoError(t, err)
	chainHash, err := hex.DecodeString(anchor.GetChainHash())
	harness.RequireNoError(t, err)
	_, err = evidence.Verify(proven.GetData(), block.Hash(chainHash))
	harness.RequireNoError(t, err)

	l.RunCommand(t, "cluster", "set-history", "--location", location).RequireSuccess(t)
	l.payAndUpload(t, location)
	l.Stop(t)
	l.replaceCluster(t, "--from", location)
	l.requireEveryOutcome(t)
	if report, expected := l.RunCommand(t, "audit").RequireSuccess(t), fmt.Sprintf("heights 1 to %d re-executed without proofs", height); !strings.Contains(report, expected) {
		t.Errorf("the audit's report lacks %q:\n%s", expected, report)
	}
}

func TestRestoreDiscardsThePaymentsOfHealthyShardsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	location := filepath.Join(t.TempDir(), "location")
	l := startLoadedLedger(t, harness.Options{Nodes: 6, Provers: 1, Arguments: []string{"--history-location", location}})
	l.ordered = l.load.Finish(t)
	ledger, status := l.NewClient(t), waitForStatus(t, l.Cluster, isSettled)
	var lostNodes []string
	for _, replica := range status.GetShards()[0].GetReplicas() {
		lostNodes = append(lostNodes, replica.GetNode())
	}
	isLost := func(replica *pollardv1.ReplicaStatus) bool { return slices.Contains(lostNodes, replica.GetNode()) }
	healthyShard := uint64(slices.IndexFunc(status.GetShards(), func(shard *pollardv1.ShardStatus) bool { return !slices.ContainsFunc(shard.GetReplicas(), isLost) }))
	healthyNode := status.GetShards()[healthyShard].GetReplicas()[0].GetNode()

	unblock := blockLocation(t, location)
	lost, err := ledger.Transfer(t.Context(), client.Transfer{From: 4, To: 8, Amount: 1})
	harness.RequireNoError(t, err)
	l.destroyProcesses(t, lostNodes...)
	unblock()
	later, err := l.NewNodeClient(t, healthyNode).Transfer(t.Context(), client.Transfer{From: healthyShard, To: healthyShard + 4, Amount: 1})
	harness.RequireNoError(t, err)
	var cursor string
	_ = l.NewNodeClient(t, healthyNode).WatchTransfers(t.Context(), new(pollardv1.WatchTransfersRequest), func(response *pollardv1.WatchTransfersResponse) error {
		cursor = response.GetCursor()
		return io.EOF
	})
	harness.WaitUntil(t, func() error {
		if notes, err := filepath.Glob(filepath.Join(location, "backlog", "*", "0*[0-9]")); len(notes) == 0 {
			return cmp.Or(err, errors.New("the location has no note of its backlog"))
		}
		return nil
	})
	l.KillAll(t)

	result, _ := l.runRestore(t, "--from", location)
	result.RequireFailure(t, "--from-data-dir", "--discard-above")
	sources := []string{"--from", location, "--from-data-dir", l.Directory}
	result, _ = l.runRestore(t, sources...)
	result.RequireFailure(t, "of shard 0", fmt.Sprintf("--discard-above %d ", lost.Height-1))
	height := l.replaceCluster(t, append(sources, fmt.Sprint("--discard-above=", lost.Height-1))...)
	l.requireEveryOutcome(t)
	unrestored, err := os.ReadFile(filepath.Join(l.Directory, "unrestored.json"))
	if err != nil || !json.Valid(unrestored) || !strings.Contains(string(unrestored), later.ID.String()) {
		t.Errorf("unrestored.json lacks %s, with error %v:\n%s", later, err, unrestored)
	}
	// The cursor is above the chain, and then within it.
	for range 2 {
		l.RunCommand(t, "watch", "--cursor", cursor).RequireFailure(t, fmt.Sprintf("restored at height %d,", height))
		l.payAndUpload(t, location)
	}
	l.RunCommand(t, "audit").RequireSuccess(t)
}

func TestReleaseFixtureDataDirectoriesRestoreWhole(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, fixture releaseFixture) {
		harness.ForbidFaults(t)
		directory := t.TempDir()
		arguments := []string{"restore", "--from-data-dir", fixture.directory, "--data-dir", directory, "--provers=1", "--base-port=0", "--replaces-generation=0"}
		// The nodes of a cluster with a location have deleted its oldest blocks.
		if _, err := os.Stat(filepath.Join(fixture.directory, "history")); err == nil {
			arguments = append(arguments, "--from", filepath.Join(fixture.directory, "history"), "--generation=1")
		}
		harness.RunCommand(t, arguments...).RequireSuccess(t)
		fixture.checkCluster(t, harness.Open(t, directory))
	})
}
