package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
)

func listObjects(t *testing.T, location, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(location, pattern))
	if len(paths) == 0 {
		t.Fatalf("%s has no object %s, with error %v", location, pattern, err)
	}
	return paths
}

func TestSealAndRestoreNoticeAChunkThatIsMissingBelowTheSnapshot(t *testing.T) {
	t.Parallel()
	location := t.TempDir()
	l := startLoadedLedger(t, harness.Options{})
	l.ordered = l.load.Finish(t)
	l.RunCommand(t, "backup", "--to", location).RequireSuccess(t)
	chunk := listObjects(t, location, "blocks/*/000001-*")[0]
	l.payAndUpload(t, location)
	l.RunCommand(t, "cluster", "set-history", "--location", location).RequireSuccess(t)
	waitForStatus(t, l.Cluster, func(status *pollardv1.GetStatusResponse) bool {
		return isSettled(status) && status.GetHistory().GetSnapshotHeight() > 0
	})

	harness.RequireNoError(t, os.Remove(chunk))
	l.RunCommand(t, "cluster", "seal", commandTimeout).RequireFailure(t, filepath.Base(chunk)+" is missing", "--repair")
	l.RunCommand(t, "backup", "--to", location, "--repair").RequireSuccess(t)
	if output := l.RunCommand(t, "cluster", "seal", commandTimeout).RequireSuccess(t); !strings.Contains(output, "No chunk is missing") {
		t.Errorf("the output after the repair is %q, expected the result of the check", output)
	}

	l.KillAll(t)
	for _, path := range listObjects(t, location, "blocks/*/000001-*") {
		harness.RequireNoError(t, os.Remove(path))
	}
	result, _ := l.runRestore(t, "--from", location)
	result.RequireFailure(t, "is missing", "--from-data-dir", "--without-cluster")
	l.replaceCluster(t, "--from", location, "--from-data-dir", l.Directory)
	l.requireEveryOutcome(t)
	l.RunCommand(t, "backup", "--to", location, "--repair", "--verify").RequireSuccess(t)
	l.RunCommand(t, "audit").RequireSuccess(t)
}

func TestRestoredClusterContinuesALocationWithDamagedManifests(t *testing.T) {
	t.Parallel()
	const manifestPattern = "generations/*/manifests/*/*/*"
	location := t.TempDir()
	l := startLoadedLedger(t, harness.Options{Arguments: []string{"--history-location", location}})
	l.RunCommand(t, "archive", "--to", location, "--older-than", "0s").RequireSuccess(t)
	l.ordered = l.load.Finish(t)
	waitForStatus(t, l.Cluster, isSettled)
	intact := listObjects(t, location, manifestPattern)
	l.payAndUpload(t, location)
	waitForStatus(t, l.Cluster, isSettled)
	l.KillAll(t)
	for _, path := range listObjects(t, location, manifestPattern) {
		if !slices.Contains(intact, path) {
			harness.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		}
	}

	readOnlyCopy := restoreCluster(t, location, "--read-only")
	readOnlyCopy.RunCommand(t, "audit").RequireSuccess(t)
	readOnlyCopy.Stop(t)
	l.replaceCluster(t, "--from", location)
	l.requireEveryOutcome(t)
	l.payAndUpload(t, location)
	waitForStatus(t, l.Cluster, isSettled)
	l.RunCommand(t, "audit").RequireSuccess(t)
}
