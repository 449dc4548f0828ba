package restore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

func ignoreProgress(string, block.Height, block.Height) {}

// repairLocation repairs without a cluster, and requires that all objects are then intact.
func repairLocation(t *testing.T, objects *objectstoretest.Memory) *backup.RepairResult {
	t.Helper()
	result, err := backup.Repair(t.Context(), backup.Options{Objects: objects, Progress: ignoreProgress})
	requireNoError(t, err)
	requireNoError(t, errors.Join(backup.Verify(t.Context(), result.Head, 1, result.Height, ignoreProgress), backup.VerifySnapshots(t.Context(), result.Head, ignoreProgress)))
	return result
}

func TestRepairWritesStatesAndIndexTablesAgain(t *testing.T) {
	t.Parallel()
	complete := newLocation(t, nil)
	head, err := location.Open(t.Context(), complete)
	requireNoError(t, err)
	newest, err := head.ReadSnapshot(t.Context(), head.Snapshot)
	requireNoError(t, err)
	oldest, err := head.ReadSnapshot(t.Context(), newest.GetPrevious())
	requireNoError(t, err)
	derived := append(complete.ListNames("shards/"), oldest.GetChainState(), newest.GetChainState(), head.ChainState)
	for _, damaged := range [][]string{derived, complete.ListNames("shards/0001/state-"), complete.ListNames("shards/0002/history-")[1:2]} {
		objects := complete.Copy("memory")
		for index, name := range damaged {
			objects.DeleteObject(name)
			if index%2 == 0 {
				requireNoError(t, objects.WriteObject(t.Context(), name, []byte("damage")))
			}
		}
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		if err := backup.VerifySnapshots(t.Context(), head, ignoreProgress); !errors.Is(err, location.ErrDamaged) {
			t.Fatalf("with damage to %q, the verification has the error %v", damaged, err)
		}
		if result := repairLocation(t, objects); result.Snapshot != head.Snapshot {
			t.Errorf("the snapshot is %s, expected %s, since equal blocks export to equal objects", result.Snapshot, head.Snapshot)
		}
		for _, name := range damaged {
			expected, expectedErr := complete.ReadObject(t.Context(), name)
			if actual, err := objects.ReadObject(t.Context(), name); errors.Join(err, expectedErr) != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%s differs from the original, with the error %v", name, err)
			}
		}
	}
}

func TestRepairWritesSnapshotObjectsAgain(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	allNames, names := objects.ListNames(""), objects.ListNames("snapshots/")
	objects.DeleteObject(names[0])
	requireNoError(t, objects.WriteObject(t.Context(), names[1], []byte("damage")))
	objects.DeleteObject(objects.ListNames("shards/0001/state-")[0])
	repairLocation(t, objects)
	requireNoError(t, backup.VerifySnapshots(t.Context(), head, ignoreProgress))
	if actual := objects.ListNames(""); !slices.Equal(actual, allNames) {
		t.Errorf("the objects are %q, expected %q", actual, allNames)
	}
}

func TestRepairReplacesASnapshotThatNoBlockRecords(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	snapshot, err := head.ReadSnapshot(t.Context(), head.Snapshot)
	requireNoError(t, err)
	snapshot.Name, snapshot.Weight = "", 1
	name, err := head.WriteSnapshot(t.Context(), snapshot)
	requireNoError(t, err)
	_, err = head.Amend(t.Context(), func(next *location.Manifest) { next.Snapshot = name })
	requireNoError(t, err)
	objects.DeleteObject(name)
	repairLocation(t, objects)
	config, warnings, err := restoreConfig(t, objects, Options{IsReadOnly: true})
	if height := config.GetHistory().GetSnapshot().GetHeight(); err != nil || len(warnings) > 0 || height != uint64(head.Height) {
		t.Errorf("the restore starts from height %d, with the warnings %q and the error %v, expected height %d", height, warnings, err, head.Height)
	}
}

// newVersion5Location is newLocation in the generation's own prefix, where a manifest can record a loss.
func newVersion5Location(t *testing.T) *objectstoretest.Memory {
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.OpenWriter(t.Context(), head, head)
	requireNoError(t, err)
	writer.ClusterVersion = version.V5
	requireNoError(t, writer.Commit(t.Context()))
	return objects
}

// Each run loses one chunk below the newest snapshot, and a random third of the derived objects.
func TestRepairedLocationRestoresOrNamesItsLoss(t *testing.T) {
	t.Parallel()
	complete, restoredCount := newVersion5Location(t), 0
	derived := slices.Concat(complete.ListNames("shards/"), complete.ListNames("chain/"), complete.ListNames("snapshots/"))
	for seed := range uint64(24) {
		objects, random := complete.Copy("memory"), rand.New(rand.NewPCG(seed, 0))
		lostName := complete.ListNames("blocks/")[seed%3]
		objects.DeleteObject(lostName)
		for _, name := range derived {
			if random.IntN(3+int(seed)) == 0 {
				objects.DeleteObject(name)
			}
		}
		result, err := backup.Repair(t.Context(), backup.Options{Objects: objects, Progress: ignoreProgress})
		requireNoError(t, err)
		// Only a cluster can replace the orderers' state if none follows the loss.
		if err := backup.VerifySnapshots(t.Context(), result.Head, ignoreProgress); err != nil && len(objects.ListNames("chain/000000/00004")) > 0 {
			t.Fatalf("seed %d: %v", seed, err)
		}
		lost := location.LostRange{First: block.Height(seed%3*10 + 1), Last: block.Height(seed%3*10 + 10)}
		if !slices.Equal(result.NewLostRanges, []location.LostRange{lost}) {
			t.Fatalf("seed %d: the lost ranges are %v, expected %v", seed, result.NewLostRanges, lost)
		}
		_, _, err = restoreConfig(t, objects, Options{IsReadOnly: true})
		if err == nil {
			restoredCount++
		} else if result.CheckRestorable(t.Context()) == nil || !strings.Contains(err.Error(), lost.Error()) {
			t.Fatalf("seed %d: the restore fails with %v, expected success or %q", seed, err, lost)
		}

		data, err := complete.ReadObject(t.Context(), lostName)
		requireNoError(t, errors.Join(err, objects.WriteObject(t.Context(), lostName, data)))
		result = repairLocation(t, objects)
		snapshot, err := result.ReadSnapshot(t.Context(), result.Snapshot)
		requireNoError(t, err)
		config, warnings, err := restoreConfig(t, objects, Options{IsReadOnly: true})
		if len(result.LostRanges) > 0 || location.IsIncomplete(snapshot) || err != nil || len(warnings) > 0 || config.GetHistory().GetSnapshot() == nil {
			t.Fatalf("seed %d: with the chunk, the location lacks %v and has the snapshot %v, and its restore warns %q with the error %v", seed, result.LostRanges, snapshot, warnings, err)
		}
	}
	if restoredCount == 0 {
		t.Error("no location could be restored without its chunk")
	}
}

// A table that another release has written has other entries, so its replacement has another name.
func TestRepairReplacesAnIndexTableOfAnotherEncoding(t *testing.T) {
	t.Parallel()
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 100)
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), head, chain.GetOrigin())
	requireNoError(t, err)
	requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), chain.Raw), writer.WriteChainState(t.Context())))
	shards := exportShards(t, chain, head, 100, nil, store.Tuning{ChunkBytes: 1})
	writer.Next.Snapshot, err = head.WriteSnapshot(t.Context(), &wire.HistorySnapshot{Height: 100, ChainState: writer.Next.ChainState, Shards: shards})
	requireNoError(t, errors.Join(err, writer.Commit(t.Context())))
	for _, name := range objects.ListNames("shards/0000/history-") {
		objects.DeleteObject(name)
	}
	if result := repairLocation(t, objects); result.Snapshot == writer.Next.Snapshot {
		t.Errorf("the snapshot is still %s, expected one with other tables", result.Snapshot)
	}
}

func TestRepairIncludesASnapshotThatTheClusterWritesMeanwhile(t *testing.T) {
	t.Parallel()
	objects, chain := newLocation(t, nil), locationtest.NewChain(t, 1, 50)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	verified, err := head.ReadSnapshot(t.Context(), head.Snapshot)
	requireNoError(t, err)
	// No block records this snapshot, so its loss needs a replacement.
	verified.Name, verified.Weight = "", 1
	lostName, err := head.WriteSnapshot(t.Context(), verified)
	requireNoError(t, err)
	head, err = head.Amend(t.Context(), func(next *location.Manifest) { next.Snapshot = lostName })
	requireNoError(t, err)
	objects.DeleteObject(lostName)

	client, hasRaced := objects.Connect(), false
	client.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation != objectstoretest.BeforeWrite || !strings.HasPrefix(name, "manifests/") || hasRaced {
			return nil
		}
		hasRaced = true
		writer, err := location.OpenWriter(t.Context(), head, head)
		requireNoError(t, err)
		requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), chain.Extend(20).Raw[50:]), writer.WriteChainState(t.Context())))
		writer.Next.PendingSnapshot, err = head.WriteSnapshot(t.Context(), &wire.HistorySnapshot{
			Height: 70, ChainState: writer.Next.ChainState, Previous: lostName, Shards: exportShards(t, chain, head, 70, verified, store.Tuning{}),
		})
		return errors.Join(err, writer.Commit(t.Context()))
	}
	result := repairLocation(t, client)
	if snapshot, err := result.ReadSnapshot(t.Context(), result.Snapshot); err != nil || snapshot.GetHeight() != 70 || result.PendingSnapshot != "" {
		t.Errorf("the snapshot is %v with the error %v, expected height 70, up to which the cluster may let history expire", snapshot, err)
	}
}
