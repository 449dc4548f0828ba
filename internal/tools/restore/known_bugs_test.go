package restore

import (
	"fmt"
	"syscall"
	"testing"
	"testing/cryptotest"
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
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugSeparateLocationsCanIssueOneGeneration(t *testing.T) {
	var generations [2]block.Generation
	for index := range generations {
		head, err := location.Open(t.Context(), newLocation(t, nil))
		requireNoError(t, err)
		cryptotest.SetGlobalRandom(t, 1) // Nothing but the random draw separates them.
		generations[index], err = head.ChooseGeneration(0, 64)
		requireNoError(t, err)
	}
	var err error
	if generations[0] == generations[1] {
		err = fmt.Errorf("both locations issue generation %d", generations[0])
	}
	knownbug.ExpectFailure(t, "both locations issue", err)
}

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

// See journal/backup-no-repair-of-index-tables.md.
func TestKnownBugRepairCannotWriteASnapshotObject(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	objects.DeleteObject(head.Snapshot)
	knownbug.ExpectFailure(t, head.Snapshot, RepairSnapshots(t.Context(), head, ignoreProgress))
}

// newUpgradedLocation returns a location whose snapshot covers two blocks of shard 0, each with a unique reference. The
// first oldBlockCount of them are indexed as by the previous release.
func newUpgradedLocation(t *testing.T, oldBlockCount int) *objectstoretest.Memory {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 0)
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), head, chain.GetOrigin())
	requireNoError(t, err)
	scheduler := simulator.NewScheduler(1)
	disk, shards := scheduler.NewDisk(), []*wire.ShardSnapshot{{}, {}, {}}
	for index, text := range []string{"first", "second"} {
		ordered := chain.AppendBlock(0, func(builder *state.Builder) {
			builder.Execute(&block.Operation{Kind: block.KindCreateAccount, ID: reference.DeriveUniqueID(text), Reference: text, Details: new(block.Details)})
		})
		process := scheduler.NewProcess()
		opened, err := store.Open(store.Options{
			FS: disk.Mount(process), Directory: "/shard", Loop: process.NewLoop("store"), Location: head.NewReader(), ChainID: chain.ChainID,
			ShardCount: ledgertest.ShardCount, LoadGenesis: func() (*state.State, error) { return ledgertest.NewGenesisState(0), nil },
			// Each commit is flushed, so the next Open does not index it again.
			Tuning: store.Tuning{MemtableEntries: 1}, OmitsReferenceCopies: index < oldBlockCount,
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
	writer.Next.Snapshot, err = head.WriteSnapshot(t.Context(), &wire.HistorySnapshot{Height: 2, ChainState: writer.Next.ChainState, Shards: shards})
	requireNoError(t, err)
	requireNoError(t, writer.Commit(t.Context()))
	return objects
}

// See journal/backup-no-repair-of-index-tables.md.
func TestKnownBugRepairCannotWriteAnIndexTableOfTwoReleases(t *testing.T) {
	t.Parallel()
	repairTables := func(oldBlockCount int) error {
		objects := newUpgradedLocation(t, oldBlockCount)
		for _, name := range objects.ListNames("shards/0000/history-") {
			objects.DeleteObject(name)
		}
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		return RepairSnapshots(t.Context(), head, ignoreProgress)
	}
	requireNoError(t, repairTables(0))
	requireNoError(t, repairTables(2))
	knownbug.ExpectFailure(t, "after another export of shard 0.*shards/0000/history-", repairTables(1))
}
