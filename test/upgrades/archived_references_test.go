package upgrades

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// uniqueReference is in NFD, so version 4 also reads it at the height of the upgrade.
const uniqueReference = "cafe\u0301"

// startWithUniqueReference starts the previous release, and creates uniqueReference in the first log segment, which ends at height.
func startWithUniqueReference(t *testing.T) (c *harness.Cluster, height uint64) {
	earlierBinary := buildRelease(t, version3Release).Binary
	c = harness.StartWithBinary(t, earlierBinary, harness.Options{Accounts: 10, Shards: 1})
	c.RunCommand(t, "account", "create", "--unique", "--reference", uniqueReference).RequireSuccess(t)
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
			if harness.RequireNoError(t, err); !bytes.Contains(content, []byte(`"Name":"ids-`)) {
				return fmt.Errorf("%s lists no index table", path)
			}
		}
		return nil
	})
}

func archiveFirstSegment(t *testing.T, c *harness.Cluster, height uint64) {
	c.RunCommand(t, "archive", "--to", t.TempDir(), fmt.Sprint("--height=", height)).RequireSuccess(t)
	harness.WaitUntil(t, func() error {
		segments, err := filepath.Glob(filepath.Join(c.Directory, "data", "node-*", "shard-*", "00000001.log"))
		if len(segments) > 0 {
			return fmt.Errorf("the archived segments %v still exist", segments)
		}
		return err
	})
}

func TestUniqueReferenceOfThePreviousReleaseOutlivesAnArchive(t *testing.T) {
	t.Parallel()
	c, height := startWithUniqueReference(t)
	restartOnBinary(t, c, harness.GetBinary(t))
	waitForProblems(t, c, "")
	c.RunCommand(t, "cluster", "finish-upgrade").RequireSuccess(t)
	expected := c.RunCommand(t, "account", "find", uniqueReference).RequireSuccess(t)
	archiveFirstSegment(t, c, height)
	if actual := c.RunCommand(t, "account", "find", uniqueReference).RequireSuccess(t); actual != expected {
		t.Errorf("found %q, expected %q", actual, expected)
	}
}

// See journal/archive-breaks-unique-references.md.
func TestUniqueReferenceThatThePreviousReleaseArchivedIsFound(t *testing.T) {
	t.Parallel()
	c, height := startWithUniqueReference(t)
	archiveFirstSegment(t, c, height)
	restartOnBinary(t, c, harness.GetBinary(t))
	c.WaitUntilReady(t)
	var err error
	if found := c.RunCommand(t, "account", "find", uniqueReference); found.ExitCode != 0 {
		err = errors.New(found.Stderr)
	}
	// A replica that saved the block only after the restart still has it.
	knownbug.ExpectIntermittentFailure(t, "moved to the archive", err)
}
