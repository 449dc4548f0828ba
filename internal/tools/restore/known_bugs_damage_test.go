package restore

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/tools/backup"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The repair derives a shard's state from the blocks if its object is missing, but not if that returns an I/O error.
func TestKnownBugRepairReplacesAnUnreadableSnapshotObject(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	names := objects.ListNames("shards/0001/state-")
	unreadableName := names[len(names)-1]
	withoutObject := objects.Copy("memory")
	withoutObject.DeleteObject(unreadableName)
	repairLocation(t, withoutObject)

	isUnreadable := new(atomic.Bool)
	isUnreadable.Store(true)
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		switch {
		case name != unreadableName:
		case operation == objectstoretest.AfterWrite:
			isUnreadable.Store(false) // A new file has other sectors.
		case operation == objectstoretest.Read && isUnreadable.Load():
			return syscall.EIO
		}
		return nil
	}
	_, err := backup.Repair(t.Context(), backup.Options{Objects: objects, Progress: ignoreProgress})
	knownbug.ExpectFailure(t, "shards/0001/state-.*input/output error", err)
}

// The snapshot has the state of the last height, but a restore also needs the record of that height's block.
func TestKnownBugLocationThatHasLostItsLastChunkIsRestorable(t *testing.T) {
	t.Parallel()
	objects := newUploadedLocation(t, 0, "")
	loseChunk(t, objects, 3) // The repair moves the snapshot to height 50, which is the last.
	loseChunk(t, objects, 4)
	_, _, err := restoreConfig(t, objects, Options{HeightRule: NewestHeight})
	knownbug.ExpectFailure(t, "no source has the block at height 31 .* The snapshot has the balances up to height 50", err)
}
