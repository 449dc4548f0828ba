package restore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

func ignoreProgress(string, block.Height, block.Height) {}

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
			if objects.DeleteObject(name); index%2 == 0 {
				requireNoError(t, objects.WriteObject(t.Context(), name, []byte("damage")))
			}
		}
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		if err := backup.VerifySnapshots(t.Context(), head, ignoreProgress); !errors.Is(err, location.ErrDamaged) {
			t.Fatalf("with damage to %q, the verification has the error %v", damaged, err)
		}
		requireNoError(t, RepairSnapshots(t.Context(), head, ignoreProgress))
		if names := objects.ListNames(""); !slices.Equal(names, complete.ListNames("")) {
			t.Errorf("the objects are %q, expected %q", names, complete.ListNames(""))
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
	requireNoError(t, RepairSnapshots(t.Context(), head, ignoreProgress))
	requireNoError(t, backup.VerifySnapshots(t.Context(), head, ignoreProgress))
	if actual := objects.ListNames(""); !slices.Equal(actual, allNames) {
		t.Errorf("the objects are %q, expected %q", actual, allNames)
	}
}

func TestRepairContinuesAfterASnapshotWhoseBlocksAreLost(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	newest, err := head.ReadSnapshot(t.Context(), head.Snapshot)
	requireNoError(t, err)
	oldest, err := head.ReadSnapshot(t.Context(), newest.GetPrevious())
	requireNoError(t, err)
	repairable := newest.GetShards()[1].GetName()
	for _, name := range []string{objects.ListNames("blocks/")[0], oldest.GetShards()[0].GetName(), repairable} {
		objects.DeleteObject(name)
	}
	if err := RepairSnapshots(t.Context(), head, ignoreProgress); !errors.Is(err, location.ErrDamaged) {
		t.Errorf("the error is %v, expected %v", err, location.ErrDamaged)
	}
	_, err = objects.ReadObject(t.Context(), repairable)
	requireNoError(t, err)
}

// repairHistoryTables deletes and repairs the history tables of a snapshot whose blocks each have a unique reference. isOld says
// for each block whether it is indexed as by the previous release.
func repairHistoryTables(t *testing.T, isOld ...bool) error {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 0)
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), head, chain.GetOrigin())
	requireNoError(t, err)
	scheduler := simulator.NewScheduler(1)
	disk, shards := scheduler.NewDisk(), []*wire.ShardSnapshot{{}, {}, {}}
	for index := range isOld {
		text, omittedCount := strings.Repeat("r", 1+20*index), 0
		if isOld[index] {
			omittedCount = math.MaxInt
		}
		ordered := chain.AppendBlock(0, func(builder *state.Builder) {
			// Only blocks before format 5 have copies.
			builder.AbandonEmptyBlock()
			builder.Configure(state.Settings{Format: block.Format4})
			builder.OpenBlock(0)
			builder.Execute(&block.Operation{Kind: block.KindCreateAccount, ID: reference.DeriveUniqueID(text), Reference: text, Details: new(block.Details)})
		})
		process := scheduler.NewProcess()
		opened, err := store.Open(store.Options{
			FS: disk.Mount(process), Directory: "/shard", Loop: process.NewLoop("store"), Location: head.NewReader(), ChainID: chain.ChainID,
			ShardCount: ledgertest.ShardCount, LoadGenesis: func() (*state.State, error) { return ledgertest.NewGenesisState(0), nil },
			// Each commit is flushed, so the next Open does not index it again.
			Tuning: store.Tuning{MemtableEntries: 1}, OmittedCopyEntryCount: omittedCount,
		})
		requireNoError(t, err)
		opened.SaveBody(ordered.Header.BodyHash, ordered.EncodedBody, func() { requireNoError(t, opened.Commit(&ordered.Entry, nil)) })
		scheduler.RunFor(time.Second)
		opened.ExportSnapshot(new(wire.ShardSnapshot), func(exported *wire.ShardSnapshot, err error) {
			requireNoError(t, err)
			shards[0] = exported
		})
		scheduler.RunFor(time.Second)
		process.Kill()
	}
	requireNoError(t, writer.AppendBlocks(t.Context(), chain.Extend(0).Raw))
	requireNoError(t, writer.WriteChainState(t.Context()))
	writer.Next.Snapshot, err = head.WriteSnapshot(t.Context(), &wire.HistorySnapshot{Height: uint64(len(isOld)), ChainState: writer.Next.ChainState, Shards: shards})
	requireNoError(t, err)
	requireNoError(t, writer.Commit(t.Context()))
	for _, name := range objects.ListNames("shards/0000/history-") {
		objects.DeleteObject(name)
	}
	head, err = location.Open(t.Context(), objects)
	requireNoError(t, err)
	return RepairSnapshots(t.Context(), head, ignoreProgress)
}

func TestRepairWritesAnIndexTableAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	for oldBlockCount := range 4 {
		if err := repairHistoryTables(t, oldBlockCount > 0, oldBlockCount > 1, oldBlockCount > 2); err != nil {
			t.Errorf("with %d of 3 blocks of the previous release: %v", oldBlockCount, err)
		}
	}
}
