package restore

import (
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// See journal/restore-needs-space-in-its-location.md.
func TestKnownBugRestoreFailsOnAFullLocation(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, new(block.Generation))
	objects.Hook = func(operation objectstoretest.Operation, _ string) error {
		if operation == objectstoretest.BeforeWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	_, _, err := restoreConfig(t, objects, Options{Generation: 1})
	knownbug.ExpectFailure(t, syscall.ENOSPC.Error()+".*free some space", err)
}

// See journal/backup-no-repair-of-snapshot-objects.md.
func TestKnownBugRepairCannotWriteASnapshotThatNoBlockRecords(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	head.Height = 45 // The next block records the snapshot.
	objects.DeleteObject(head.Snapshot)
	knownbug.ExpectFailure(t, head.Snapshot+".*no block records", RepairSnapshots(t.Context(), head, ignoreProgress))
}

// See journal/backup-no-repair-of-index-tables.md.
func TestKnownBugRepairCannotWriteAnIndexTableAcrossARollback(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "after another export of shard 0.*shards/0000/history-", repairHistoryTables(t, false, true))
}
