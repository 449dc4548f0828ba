package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// exportShards commits the chain's blocks up to height to new stores, and exports them.
func exportShards(t *testing.T, chain *locationtest.Chain, head *location.Head, height block.Height, previous *wire.HistorySnapshot, tuning store.Tuning) (shards []*wire.ShardSnapshot) {
	loop := eventloop.NewProcess(t.Context()).NewLoop("store")
	for shard := range block.ShardID(ledgertest.ShardCount) {
		opened, err := store.Open(store.Options{
			FS: vfs.NewMem(), Directory: "/shard", Loop: loop, Location: head.NewReader(), ChainID: chain.ChainID, Shard: shard, ShardCount: ledgertest.ShardCount,
			LoadGenesis: func() (*state.State, error) { return ledgertest.NewGenesisState(shard), nil }, Tuning: tuning,
		})
		requireNoError(t, err)
		done := make(chan error)
		for _, ordered := range chain.Blocks[:height] {
			if ordered.Header.Shard == shard {
				loop.Post(func() {
					opened.SaveBody(ordered.Header.BodyHash, ordered.EncodedBody, func() { done <- opened.Commit(&ordered.Entry, nil) })
				})
				requireNoError(t, <-done)
			}
		}
		base := new(wire.ShardSnapshot)
		if previous != nil {
			base = previous.GetShards()[shard]
		}
		loop.Post(func() {
			opened.ExportSnapshot(base, func(exported *wire.ShardSnapshot, err error) { shards = append(shards, exported); done <- err })
		})
		requireNoError(t, <-done)
	}
	return shards
}

// newLocation returns a location of 50 blocks with snapshots at the heights 20 and 40, whose shards are 3 blocks later.
func newLocation(t *testing.T, owner *block.Generation) *objectstoretest.Memory {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 50)
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), head, chain.GetOrigin())
	requireNoError(t, err)
	writer.Next.Settings.ProofIterations, writer.Next.Owner = 1, owner
	var snapshot *wire.HistorySnapshot
	for blocks := range slices.Chunk(chain.Raw, 10) {
		requireNoError(t, writer.AppendBlocks(t.Context(), blocks))
		if height := writer.Next.Height; height%20 == 0 {
			requireNoError(t, writer.WriteChainState(t.Context()))
			snapshot = &wire.HistorySnapshot{
				Height: uint64(height), ChainState: writer.Next.ChainState, Previous: snapshot.GetName(), Shards: exportShards(t, chain, head, height+3, snapshot, store.Tuning{}),
			}
			snapshot.Name, err = head.WriteSnapshot(t.Context(), snapshot)
			requireNoError(t, err)
			writer.Next.Snapshot = snapshot.GetName()
			// The first block after the read-back records the snapshot.
			config := &wire.Config{ActiveVersion: version.Max, Placements: make([]*wire.Placement, ledgertest.ShardCount), History: &wire.HistoryConfig{Snapshot: snapshot}}
			chain.Raw[height+5].Config, err = proto.Marshal(config)
			requireNoError(t, err)
		}
		requireNoError(t, writer.Commit(t.Context()))
	}
	return objects
}

// restoreConfig returns the configuration of a new cluster, and the restore's warnings. A Height of 0 is the newest.
func restoreConfig(t *testing.T, objects objectstore.Store, options Options) (_ *wire.Config, warnings []string, err error) {
	if options.Head, err = location.Open(t.Context(), objects); err != nil {
		return nil, nil, err
	}
	if options.Height == 0 {
		options.Height = options.Head.Height
	}
	if options.ReplacedGeneration == nil && !options.IsReadOnly {
		predecessors, err := findPredecessors(t.Context(), options.Head, nil)
		if err != nil {
			return nil, nil, err
		}
		options.ReplacedGeneration = new(slices.Max(predecessors))
	}
	options.Topology, err = config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	requireNoError(t, err)
	options.Progress, options.Warn = func(string, block.Height, block.Height) {}, func(warning string) { warnings = append(warnings, warning) }
	directory := t.TempDir()
	cluster, err := CreateCluster(t.Context(), directory, options)
	if err != nil {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 {
			t.Errorf("a restore that failed with %v has left %v", err, entries)
		}
		return nil, warnings, err
	}
	return cluster.Genesis.GetConfig(), warnings, nil
}

func TestRestoreStartsFromTheNewestUsableSnapshot(t *testing.T) {
	t.Parallel()
	complete := newLocation(t, nil)
	snapshots := complete.ListNames("snapshots/")
	head, err := location.Open(t.Context(), complete)
	requireNoError(t, err)
	newest, err := head.ReadSnapshot(t.Context(), snapshots[1])
	requireNoError(t, err)
	for _, test := range []struct {
		height         block.Height
		deleted        string
		expectedHeight uint64
	}{
		{50, "", 40}, {43, "", 40}, {42, "", 20}, {22, "", 0},
		{50, newest.GetShards()[2].GetName(), 20}, {50, newest.GetChainState(), 20}, {50, snapshots[1], 0},
	} {
		objects := complete.Copy("memory")
		objects.DeleteObject(test.deleted)
		objects.Hook = func(operation objectstoretest.Operation, name string) error {
			if operation == objectstoretest.BeforeWrite || test.expectedHeight > 0 && name == complete.ListNames("blocks/")[0] {
				return fmt.Errorf("a read-only restore from a snapshot has written, or has read %s", name)
			}
			return nil
		}
		restored, warnings, err := restoreConfig(t, objects, Options{Height: test.height, IsReadOnly: true})
		if err != nil || restored.GetHistory().GetColdHeight() != test.expectedHeight || (len(warnings) > 0) != (test.deleted != "") {
			t.Errorf("height %d without %q gives history %v, warnings %q and error %v, expected a start from height %d",
				test.height, test.deleted, restored.GetHistory(), warnings, err, test.expectedHeight)
		}
	}
}

func TestRestoreArchivesEveryBlockThatItsStoresLack(t *testing.T) {
	t.Parallel()
	restored, _, err := restoreConfig(t, newLocation(t, nil), Options{IsReadOnly: true})
	requireNoError(t, err)
	if coldHeight, archivedHeight := restored.GetHistory().GetColdHeight(), restored.GetArchivedHeight(); coldHeight != 40 || archivedHeight != 43 {
		t.Errorf("the cold height is %d and the archived height %d, expected 40 and 43, where the snapshot's last part ends", coldHeight, archivedHeight)
	}
}

func getGeneration(restored *wire.Config) uint32 {
	return restored.GetGenerations()[len(restored.GetGenerations())-1].GetNumber()
}

func TestInterruptedRestoresNeverShareAGeneration(t *testing.T) {
	t.Parallel()
	complete, usedUpCount := newLocation(t, nil), 0
	for requestLimit := int64(0); ; requestLimit++ {
		objects := complete.Copy("memory")
		failing := objects.Connect()
		var requestCount atomic.Int64
		failing.Hook = func(objectstoretest.Operation, string) error {
			if requestCount.Add(1) > requestLimit {
				return errors.New("injected failure")
			}
			return nil
		}
		var restoreErr error
		synctest.Test(t, func(t *testing.T) { _, _, restoreErr = restoreConfig(t, failing, Options{Generation: 7}) })
		if restoreErr == nil {
			break
		}
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		isUsedUp := head.GetGeneration() == 7
		if text := restoreErr.Error(); !strings.Contains(text, "injected failure") || isUsedUp && !strings.Contains(text, "--replaces-generation 7") {
			t.Fatalf("a failure after %d requests gives the error %v, and the location has generation %d", requestLimit, restoreErr, head.GetGeneration())
		}
		if !isUsedUp {
			continue
		}
		usedUpCount++
		_, _, reuseErr := restoreConfig(t, objects, Options{Generation: 7})
		restored, _, err := restoreConfig(t, objects, Options{})
		if !strings.Contains(fmt.Sprint(reuseErr), "may be in use") || err != nil || getGeneration(restored) <= 7 {
			t.Fatalf("after a failure at request %d, the next restores have the errors %v and %v, and the configuration %v", requestLimit, reuseErr, err, restored)
		}
	}
	if usedUpCount == 0 {
		t.Error("no attempt has failed after recording its generation")
	}
}

func TestOnlyTheTipOfAWritableLocationIsContinued(t *testing.T) {
	t.Parallel()
	refuseWrites := func(operation objectstoretest.Operation, _ string) error {
		if operation == objectstoretest.BeforeWrite {
			return os.ErrPermission
		}
		return nil
	}
	owned := newLocation(t, new(block.Generation))
	for name, test := range map[string]struct {
		options          Options
		isWriteProtected bool
		expected         string
	}{
		"tip":                {Options{}, false, "cold height 40, is the owner: true, 0 warnings"},
		"earlier height":     {Options{Height: 45}, false, "cold height 0, is the owner: true, 0 warnings"},
		"protected":          {Options{}, true, "and --generation"},
		"protected, by hand": {Options{Generation: 9}, true, "generation 9, owner 0, cold height 0, is the owner: false, 1 warnings"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			objects := owned.Copy("memory")
			if test.isWriteProtected {
				objects.Hook = refuseWrites
			}
			restored, warnings, err := restoreConfig(t, objects, test.options)
			actual := fmt.Sprint(err)
			if head, openErr := location.Open(t.Context(), objects); err == nil && openErr == nil {
				actual = fmt.Sprintf("generation %d, owner %d, cold height %d, is the owner: %t, %d warnings",
					getGeneration(restored), *head.Owner, restored.GetHistory().GetColdHeight(), getGeneration(restored) == uint32(*head.Owner), len(warnings))
				if (restored.GetHistory() != nil) != (name == "tip") || head.Height != 50 || head.Snapshot == "" {
					t.Errorf("the history is %v, and the location has height %d and snapshot %q", restored.GetHistory(), head.Height, head.Snapshot)
				}
			}
			if !strings.Contains(actual, test.expected) {
				t.Errorf("got %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestFailedWriteIsNotTakenForWriteProtection(t *testing.T) {
	t.Parallel()
	for failedName, owner := range map[string]*block.Generation{"conditional-write-check": nil, "manifests/": new(block.Generation)} {
		objects := newLocation(t, owner)
		var hasFailed atomic.Bool
		objects.Hook = func(operation objectstoretest.Operation, name string) error {
			if operation == objectstoretest.BeforeWrite && strings.HasPrefix(name, failedName) && !hasFailed.Swap(true) {
				return errors.New("injected failure")
			}
			return nil
		}
		if _, _, err := restoreConfig(t, objects, Options{Generation: 7}); !strings.Contains(fmt.Sprint(err), "injected failure") {
			t.Errorf("with an owner: %t, the error is %v, expected the failed write", owner != nil, err)
		}
	}
}

func TestRestoreThatFailsWhileWritingTheClusterFencesNothing(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, new(block.Generation))
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	topology, err := config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, restoreErr := CreateCluster(ctx, t.TempDir(), Options{Head: head, Height: head.Height, ReplacedGeneration: new(block.Generation), Topology: topology, Progress: func(action string, _, _ block.Height) {
		if strings.HasPrefix(action, "Gave ") {
			cancel()
		}
	}})
	head, err = location.Open(t.Context(), objects)
	requireNoError(t, err)
	if !errors.Is(restoreErr, context.Canceled) || *head.Owner != 0 {
		t.Errorf("the restore has the error %v and the location the owner %d, expected a cancellation and 0", restoreErr, *head.Owner)
	}
}

// unconditionalStore is a server that ignores If-None-Match.
type unconditionalStore struct{ objectstore.Store }

func (s unconditionalStore) CreateObject(ctx context.Context, name string, data []byte) error {
	return s.WriteObject(ctx, name, data)
}

func TestTakeoverNeedsConditionalWrites(t *testing.T) {
	t.Parallel()
	for name, owner := range map[string]*block.Generation{"history location": new(block.Generation), "backup": nil} {
		objects := unconditionalStore{newLocation(t, owner)}
		if _, _, err := restoreConfig(t, objects, Options{}); !strings.Contains(fmt.Sprint(err), "If-None-Match") {
			t.Errorf("the error for a %s is %v, expected it to name If-None-Match", name, err)
		}
		_, _, err := restoreConfig(t, objects, Options{IsReadOnly: true})
		requireNoError(t, err)
	}
}

func TestHeightsOfAGenerationWithoutBlocksAreKept(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	var view chain.View
	for index, height := range []block.Height{50, 10, 30} {
		var err error
		view.Config, _, err = restoreConfig(t, objects, Options{Generation: block.Generation(index + 1), Height: height})
		requireNoError(t, err)
	}
	for generation, lastHeight := range map[block.Generation]block.Height{0: 30, 1: 30, 2: 10} {
		if !view.SharesHeight(generation, lastHeight) || view.SharesHeight(generation, lastHeight+1) {
			t.Errorf("the generations are %v, expected generation %d to share the heights up to %d", view.Config.GetGenerations(), generation, lastHeight)
		}
	}
}

func TestHeightsOfAGenerationWithoutBlocksAreKeptInANewLocation(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.OpenWriter(t.Context(), head, head)
	requireNoError(t, err)
	writer.Generation, writer.Next.LastGeneration = 3, 3
	requireNoError(t, writer.Commit(t.Context()))
	var view chain.View
	view.Config, _, err = restoreConfig(t, objects, Options{})
	requireNoError(t, err)
	if !view.SharesHeight(3, head.Height) || view.SharesHeight(3, head.Height+1) {
		t.Errorf("the generations are %v, expected generation 3 to share the heights up to %d", view.Config.GetGenerations(), head.Height)
	}
}
