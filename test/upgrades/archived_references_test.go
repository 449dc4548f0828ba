package upgrades

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// uniqueReference is in NFD, so version 4 also reads it at the height of the upgrade.
const uniqueReference = "cafe\u0301"

var archivedPayment = []string{"transfer", "--from=3", "--to=4", "--amount=5", "--id=0194f0a2-7c1e-7d3a-9b55-3f2a1c9e8d40"}

// startWithUniqueReference starts earlierRelease, and runs archivedPayment and creates uniqueReference in the first log segment, which ends at height.
func startWithUniqueReference(t *testing.T, earlierRelease string) (c *harness.Cluster, height uint64) {
	earlierBinary := buildRelease(t, earlierRelease).Binary
	c = harness.StartWithBinary(t, earlierBinary, harness.Options{Accounts: 10, Shards: 1})
	c.RunCommand(t, "account", "create", "--unique", "--reference", uniqueReference).RequireSuccess(t)
	c.RunCommand(t, archivedPayment...).RequireSuccess(t)
	// The archive deletes a replica's first segment only if that has blocks, and none above the archived height.
	ledger := c.NewClient(t)
	harness.WaitUntil(t, func() error {
		status, err := ledger.GetStatus(t.Context())
		if err != nil {
			return err
		}
		height = status.Height
		for _, replica := range status.Shards[0].Replicas {
			if replica.Number == 0 || replica.Number != status.Shards[0].Number {
				return fmt.Errorf("shard 0 is {%v}, expected each replica to have every block", status.Shards[0])
			}
		}
		return nil
	})
	restartOnBinary(t, c, earlierBinary) // A restart seals the first log segment.
	c.WaitUntilReady(t)
	payUntilIndexesAreFlushed(t, c)
	return c, height
}

// payUntilIndexesAreFlushed keeps the next release from indexing the earlier blocks again, as it does with those of a memtable.
func payUntilIndexesAreFlushed(t *testing.T, c *harness.Cluster) {
	ledger, transfers := c.NewClient(t), make([]client.Transfer, 4096)
	harness.WaitUntil(t, func() error {
		for index := range transfers {
			transfers[index] = client.Transfer{ID: client.NewID(), From: uint64(1 + index%2), To: uint64(2 - index%2), Amount: 1}
		}
		_, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
		harness.RequireNoError(t, err)
		manifests, err := filepath.Glob(filepath.Join(c.Directory, "data", "node-*", "shard-*", "MANIFEST"))
		if len(manifests) == 0 {
			t.Fatalf("found no manifest in %s, with error %v", c.Directory, err)
		}
		for _, path := range manifests {
			content, err := os.ReadFile(path)
			harness.RequireNoError(t, err)
			if !bytes.Contains(content, []byte(`"Name":"ids-`)) {
				return fmt.Errorf("%s lists no index table", path)
			}
		}
		return nil
	})
}

func archiveFirstSegment(t *testing.T, c *harness.Cluster, height uint64) (location string) {
	location = t.TempDir()
	c.RunCommand(t, "archive", "--to", location, fmt.Sprint("--height=", height)).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(c.Directory, "data", "node-*", "shard-*", "00000001.log"))
		if len(segments) > 0 {
			return fmt.Errorf("the archived segments %v still exist", segments)
		}
		return err
	})
	return location
}

// startWithArchive returns a cluster on this release in which earlierRelease has archived a payment and uniqueReference.
func startWithArchive(t *testing.T, earlierRelease string) (c *harness.Cluster, location string) {
	c, height := startWithUniqueReference(t, earlierRelease)
	location = archiveFirstSegment(t, c, height)
	restartOnBinary(t, c, harness.GetBinary(t))
	c.WaitUntilReady(t)
	c.RunCommand(t, "cluster", "finish-upgrade").RequireFailure(t, "set-history --location "+location)
	return c, location
}

func requireArchivedHistory(t *testing.T, c *harness.Cluster) {
	t.Helper()
	if found := c.RunCommand(t, "account", "find", uniqueReference).RequireSuccess(t); !strings.Contains(found, "\n11 ") {
		t.Errorf("found %q, expected account 11", found)
	}
	c.RunCommand(t, archivedPayment...).RequireSuccess(t)
	c.RunCommand(t, "audit").RequireSuccess(t)
	harness.RequireBalances(t, c.NewClient(t), map[uint64]uint64{3: harness.InitialBalance - 5})
}

func TestUniqueReferenceThatThePreviousReleaseArchivedIsFound(t *testing.T) {
	t.Parallel()
	c, location := startWithArchive(t, version3Release)
	c.RunCommand(t, "cluster", "set-history", "--location", location).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		if result := c.RunCommand(t, "cluster", "finish-upgrade"); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	requireArchivedHistory(t, c)
}

func TestWaivedArchiveIsUnavailableUntilItIsTheLocation(t *testing.T) {
	t.Parallel()
	c, location := startWithArchive(t, version4Release)
	c.RunCommand(t, "cluster", "finish-upgrade", "--waive-archive").RequireSuccess(t)
	c.RunCommand(t, "transfer", "--from=5", "--to=6", "--amount=1").RequireSuccess(t)
	c.RunCommand(t, "account", "create", "--unique", "--reference", "new").RequireSuccess(t)
	for _, arguments := range [][]string{archivedPayment, {"account", "find", uniqueReference}, {"statement", "3"}} {
		c.RunCommand(t, append(slices.Clone(arguments), "--timeout=2s")...).RequireFailure(t, "unavailable")
	}
	if output := c.RunCommand(t, "status").Stdout; strings.Contains(output, "no problems") {
		t.Errorf("status prints %q, expected it to end with the unavailable blocks", output)
	}
	c.RunCommand(t, "archive", "--to", location, "--older-than=0s").RequireSuccess(t)
	requireArchivedHistory(t, c)
}

func TestHistoryExpiresAboveALostArchive(t *testing.T) {
	t.Parallel()
	c, archive := startWithArchive(t, version4Release)
	harness.RequireNoError(t, os.RemoveAll(archive))
	c.RunCommand(t, "cluster", "finish-upgrade", "--waive-archive").RequireSuccess(t)
	output := c.RunCommand(t, "cluster", "set-history", "--location", t.TempDir(), "--local-retention=1s", "--discard-lost-history").RequireSuccess(t)
	if !strings.Contains(output, "are lost") {
		t.Errorf("set-history prints %q, expected the lost heights", output)
	}
	ledger, payment := c.NewClient(t), client.Transfer{From: 5, To: 6, Amount: 1}
	height := harness.RequireFinal(t, ledger, payment).Height
	harness.WaitUntil(t, func() error {
		harness.RequireFinal(t, ledger, payment)
		status, err := ledger.GetStatus(t.Context())
		if err == nil && (status.GetHistory().GetColdHeight() < height || len(status.GetProblems()) > 0) {
			return fmt.Errorf("the history is {%v} with the problems %q, expected a cold height of at least %d", status.GetHistory(), status.GetProblems(), height)
		}
		return err
	})
	c.RunCommand(t, append(slices.Clone(archivedPayment), "--timeout=2s")...).RequireFailure(t, "unavailable")
	harness.RequireBalances(t, ledger, map[uint64]uint64{3: harness.InitialBalance - 5})
}
