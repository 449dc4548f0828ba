package storage

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// exclusiveReuseFS holds cloneMutex during ReuseForWrite. MemFS takes its read lock twice there, which deadlocks if
// CrashClone asks for the write lock in between.
type exclusiveReuseFS struct {
	vfs.FS
	cloneMutex *sync.Mutex
}

func (fs exclusiveReuseFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.cloneMutex.Lock()
	defer fs.cloneMutex.Unlock()
	return fs.FS.ReuseForWrite(oldName, newName, category)
}

// The simulation disables background work, so only this test loses power during a flush.
func TestPowerLossAtAnyFileOperationKeepsAcknowledgedEntries(t *testing.T) {
	type crashImage struct {
		fs                *vfs.MemFS
		operation         errorfs.Op
		acknowledgedIndex uint64
	}
	var images []crashImage
	var mutex sync.Mutex
	var acknowledgedIndex atomic.Uint64
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	options := buildOptions(errorfs.Wrap(exclusiveReuseFS{fs, &mutex}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if index := acknowledgedIndex.Load(); index > 0 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 100} {
				images = append(images, crashImage{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), operation, index})
			}
		}
		return nil
	})))
	options.DisableBackgroundWork = false
	data, err := Open(options)
	requireNoError(t, err)
	writeChange := func(change LogChange, lastIndex uint64) {
		change.HardState = &raftpb.HardState{Commit: &lastIndex}
		requireNoError(t, data.Log.Write([]LogChange{change}))
		acknowledgedIndex.Store(lastIndex)
	}
	writeChange(LogChange{Checkpoint: buildCheckpoint(1), Entries: buildEntries(1, 2, 10)}, 10)
	for index := uint64(10); index <= 60; index += 10 {
		if index == 30 {
			// A peer's snapshot is installed while a checkpoint is being written.
			writeChange(LogChange{Checkpoint: buildCheckpoint(35), TruncateIndex: 36, Entries: buildEntries(1, 36, 40)}, 40)
		}
		requireNoError(t, data.Log.WriteCheckpoint(buildCheckpoint(index-2)))
		if index != 30 {
			writeChange(LogChange{CompactIndex: index - 2, Entries: buildEntries(1, index+1, index+10)}, index+10)
		}
	}
	requireNoError(t, data.Close())
	t.Logf("%d images", len(images))
	for _, image := range images {
		reopened := openStorage(t, image.fs)
		content, err := reopened.Log.Load()
		if index := content.Checkpoint.GetPosition().GetIndex() + uint64(len(content.Entries)); err != nil || index < image.acknowledgedIndex {
			t.Fatalf("power loss before %+v: the log ends at %d with error %v, expected at least %d", image.operation, index, err, image.acknowledgedIndex)
		}
		requireNoError(t, reopened.Close())
	}
}
