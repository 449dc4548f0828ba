package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// uploadChunks writes a history location with chunks of blocksPerChunk blocks, and a manifest after each.
func (c *fakeCluster) uploadChunks(t *testing.T, objects *objectstoretest.Memory, blocksPerChunk int) *location.Head {
	empty, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), empty, c.GetOrigin())
	requireNoError(t, err)
	writer.ClusterVersion, writer.Generation = c.clusterVersion, block.Generation(c.generation)
	for blocks := range slices.Chunk(c.Raw, blocksPerChunk) {
		requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), blocks), writer.Commit(t.Context())))
	}
	c.history = &pollardv1.HistorySettings{Location: objects.String()}
	return writer.Head()
}

// repairBackup runs a repair for which the nodes lack the blocks up to coldHeight.
func (c *fakeCluster) repairBackup(t *testing.T, objects *objectstoretest.Memory, coldHeight uint64) (*RepairResult, error) {
	c.archived = &pollardv1.SetArchiveRequest{Location: objects.String(), Height: coldHeight}
	return Repair(t.Context(), Options{Cluster: expiredClient{fakeClient{c}, coldHeight}, Objects: objects, Progress: ignoreProgress, Timeout: time.Minute})
}

func ignoreProgress(string, block.Height, block.Height) {}

func newVersion5Cluster(t *testing.T, blockCount int) *fakeCluster {
	cluster := newFakeCluster(t, 1, blockCount)
	cluster.clusterVersion = version.V5
	return cluster
}

func (c *fakeCluster) ReadChainState(_ context.Context, _ *pollardv1.ReadChainStateRequest, stream pollardv1connect.BackupServiceReadChainStateServerStream) error {
	chainState := chain.NewState(c.Genesis)
	for _, raw := range c.Raw {
		decoded, err := location.DecodeBlock(raw, len(chainState.Shards), new(block.BodyDecoder))
		if err = cmp.Or(err, decoded.Replay(chainState)); err != nil {
			return err
		}
	}
	return stream.Send(&pollardv1.ReadChainStateResponse{Data: chainState.Encode()})
}

// requireBlocksOutside requires that head returns each block of the chain, or else the one of lost that has its height.
func (c *fakeCluster) requireBlocksOutside(t *testing.T, head *location.Head, lost ...location.LostRange) {
	t.Helper()
	if !slices.Equal(head.LostRanges, lost) || int(head.Height) != len(c.Raw) {
		t.Fatalf("the lost ranges are %v at height %d, expected %v at %d", head.LostRanges, head.Height, lost, len(c.Raw))
	}
	reader := head.NewReader()
	for height := block.Height(1); height <= head.Height; height++ {
		var expectedErr error
		if index := slices.IndexFunc(lost, func(lost location.LostRange) bool { return lost.First <= height && height <= lost.Last }); index >= 0 {
			expectedErr = lost[index]
		}
		blocks, err := reader.ListBlocks(t.Context(), height, height)
		if !errors.Is(err, expectedErr) || err == nil && !proto.Equal(blocks[0], c.Raw[height-1]) {
			t.Fatalf("height %d has another block or the error %v, expected the error %v", height, err, expectedErr)
		}
		// A search by time finds the right height, or fails.
		at := c.Blocks[height-1].Entry.Timestamp
		expected := block.Height(sort.Search(len(c.Blocks), func(index int) bool { return c.Blocks[index].Entry.Timestamp > at }))
		if found, err := reader.FindHeight(t.Context(), at, head.Height); err == nil && found != expected || err != nil && !errors.Is(err, location.ErrDamaged) {
			t.Fatalf("the time of height %d leads to %d with the error %v, expected %d", height, found, err, expected)
		}
	}
}

// storeUnlistedChunk writes the blocks from height first to last as a writer does that then loses the race for its manifest.
func storeUnlistedChunk(t *testing.T, objects *objectstoretest.Memory, c *fakeCluster, first, last int) {
	other := objectstoretest.New("other")
	empty, err := location.OpenOrEmpty(t.Context(), other)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), empty, c.GetOrigin())
	requireNoError(t, err)
	requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), c.Raw[:first-1]), writer.AppendBlocks(t.Context(), c.Raw[first-1:last])))
	name := writer.Next.Spans[len(writer.Next.Spans)-1].Name
	data, err := other.ReadObject(t.Context(), name)
	requireNoError(t, errors.Join(err, objects.WriteObject(t.Context(), name, data)))
}

func deleteObjects(objects *objectstoretest.Memory, names ...[]string) {
	for _, name := range slices.Concat(names...) {
		objects.DeleteObject(name)
	}
}

// requireComplete requires a location that has every block, and that a writer can continue.
func (c *fakeCluster) requireComplete(t *testing.T, objects *objectstoretest.Memory) {
	t.Helper()
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	_, err = location.OpenWriter(t.Context(), head, head)
	requireNoError(t, err)
	if count := c.requirePrefix(t, objects); count != len(c.Raw) {
		t.Fatalf("the location has %d blocks, expected %d", count, len(c.Raw))
	}
}

func TestRepairWritesAPageAndItsChunksAgain(t *testing.T) {
	for _, activeVersion := range []uint32{3, 4} {
		t.Run(fmt.Sprint("version ", activeVersion), func(t *testing.T) {
			cluster, objects := newFakeCluster(t, 1, 0), objectstoretest.New("memory")
			for range 3 * 35 {
				cluster.AppendBlock(0, func(builder *state.Builder) {
					now := builder.Timestamp()
					builder.AbandonEmptyBlock()
					builder.Configure(state.Settings{Format: block.NewFormat(activeVersion)})
					builder.OpenBlock(now)
				})
			}
			record, err := location.DecodeRecord(cluster.Extend(0).Raw[0])
			requireNoError(t, err)
			record.Config.ActiveVersion = activeVersion
			cluster.Raw[0], err = location.NewRawBlock(&cluster.Blocks[0].Entry, record.GetProof(), cluster.Raw[0].GetBody(), record.GetConfig())
			requireNoError(t, err)
			cluster.uploadChunks(t, objects, 3)
			names, chunks := objects.ListNames(""), objects.ListNames("blocks/")
			deleteObjects(objects, objects.ListNames("pages/"), []string{chunks[7], chunks[31], chunks[33]})
			_, err = cluster.repairBackup(t, objects, 3*7)
			requireNoError(t, err)
			if repaired := objects.ListNames(""); !slices.Equal(repaired, names) {
				t.Errorf("the location has the objects %v, expected %v", repaired, names)
			}
		})
	}
}

func TestRepairReplacesAdjacentChunksOfALostPage(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 3*32), objectstoretest.New("memory")
	cluster.uploadChunks(t, objects, 3)
	deleteObjects(objects, objects.ListNames("pages/"), objects.ListNames("blocks/")[2:])
	result, err := cluster.repairBackup(t, objects, 3*2)
	requireNoError(t, err)
	cluster.requireComplete(t, objects)
	// The writers of earlier releases need a chunk to end at the manifest's chain state.
	if chainState, err := result.ReadChainState(t.Context(), result.ChainState); err != nil || chainState.Height != result.Height {
		t.Errorf("%s has the error %v, expected a state of height %d", result.ChainState, err, result.Height)
	}
	// A rewind of the upload continues from a snapshot's chain state, which can now be within a chunk.
	for _, name := range objects.ListNames("chain/") {
		base := *result.Head
		base.ChainState = name
		_, err = location.OpenWriter(t.Context(), result.Head, &base)
		requireNoError(t, err)
	}
}

func TestRepairWritesPagesOfSeveralLevelsWithoutTheNodes(t *testing.T) {
	const chunkCount = 32*32 + 40
	cluster, complete := newFakeCluster(t, 1, chunkCount), objectstoretest.New("memory")
	cluster.uploadChunks(t, complete, 1)
	for _, isArchive := range []bool{false, true} {
		if isArchive {
			cluster.history, cluster.archived = nil, &pollardv1.SetArchiveRequest{Location: "memory", Height: chunkCount}
		}
		objects := complete.Copy("memory")
		deleteObjects(objects, objects.ListNames("pages/"))
		_, err := cluster.repairBackup(t, objects, chunkCount)
		requireNoError(t, err)
		if repaired, expected := objects.ListNames("pages/"), complete.ListNames("pages/"); !slices.Equal(repaired, expected) {
			t.Errorf("the location has the pages %v, expected %v", repaired, expected)
		}
	}
}

func TestRepairOfALostPageChoosesAmongUnlistedChunks(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 3*35), objectstoretest.New("memory")
	cluster.uploadChunks(t, objects, 3)
	lostChunk := objects.ListNames("blocks/")[31]
	for _, heights := range [][2]int{{1, 2}, {4, 7}, {10, 15}, {20, 70}, {91, 99}} {
		storeUnlistedChunk(t, objects, cluster, heights[0], heights[1])
	}
	deleteObjects(objects, objects.ListNames("pages/"), []string{lostChunk})
	_, err := cluster.repairBackup(t, objects, 3*31)
	requireNoError(t, err)
	cluster.requireComplete(t, objects)
}

func TestRepairOfALostPageCommitsNoOtherHistory(t *testing.T) {
	cluster, objects, other := newFakeCluster(t, 1, 32), objectstoretest.New("memory"), objectstoretest.New("other")
	head := cluster.uploadChunks(t, objects, 1)
	newFakeCluster(t, 2, 32).uploadChunks(t, other, 1)
	deleteObjects(objects, objects.ListNames("pages/"), objects.ListNames("blocks/"))
	for _, name := range other.ListNames("blocks/") {
		data, err := other.ReadObject(t.Context(), name)
		requireNoError(t, errors.Join(err, objects.WriteObject(t.Context(), name, data)))
	}
	_, err := cluster.repairBackup(t, objects, 0)
	requireErrorText(t, err, "expected "+head.ChainHash)
	if count := len(objects.ListNames("manifests/numbered")); uint64(count) != head.Number {
		t.Errorf("the location has %d manifests, expected %d", count, head.Number)
	}
}

func TestRepairListsEveryBlockAfterALostExpiredChunk(t *testing.T) {
	cluster, complete := newVersion5Cluster(t, 2*66), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, complete, 2)
	chunks := complete.ListNames("blocks/")
	for name, damaged := range map[string][]string{
		"every page":              append(complete.ListNames("pages/"), chunks[63], chunks[65]),
		"adjacent chunks of page": {head.Spans[1].Name, chunks[62], chunks[63]},
	} {
		objects, lost := complete.Copy("memory"), location.LostRange{First: 3, Last: 6}
		deleteObjects(objects, damaged, chunks[1:3])
		result, err := cluster.repairBackup(t, objects, 10)
		requireNoError(t, err)
		cluster.requireBlocksOutside(t, result.Head, lost)
		again, err := cluster.repairBackup(t, objects, 10)
		if err != nil || len(result.NewLostRanges) != 1 || again.IsChanged || len(again.NewLostRanges) > 0 {
			t.Fatalf("%s: the first repair has the new losses %v, and the second %+v with the error %v, expected one and no change", name, result.NewLostRanges, again, err)
		}
		requireErrorText(t, result.CheckRestorable(t.Context()), lost.Error())

		// Another backup's chunk has other ends.
		storeUnlistedChunk(t, objects, cluster, 2, 9)
		_, err = cluster.repairBackup(t, objects, 10)
		requireNoError(t, err)
		cluster.requireComplete(t, objects)
	}
}

// Generation 5 was restored at height 2, and generation 7 at the last height. Generation 0 has left a chunk of the heights 3 and 4.
func TestRepairTakesNoChunkThatARestoreHasReplaced(t *testing.T) {
	for _, restores := range []map[block.Generation]block.Height{{5: 2}, {5: 2, 7: 32}} {
		old, cluster, objects := newVersion5Cluster(t, 4), newVersion5Cluster(t, 2), objectstoretest.New("memory")
		cluster.StartGeneration(5)
		for range 30 {
			cluster.AppendBlock(0, func(*state.Builder) {})
		}
		cluster.Extend(0)
		cluster.generation = uint32(slices.Max(slices.Collect(maps.Keys(restores))))
		head, err := cluster.uploadChunks(t, objects, 1).Amend(t.Context(), func(next *location.Manifest) { next.Restores = restores })
		requireNoError(t, err)
		deleteObjects(objects, objects.ListNames("pages/"), objects.ListNames("chain/"), objects.ListNames("blocks/")[2:5])
		storeUnlistedChunk(t, objects, old, 3, 4)
		result, err := Repair(t.Context(), Options{Objects: head.Objects(), Progress: ignoreProgress})
		requireNoError(t, err)
		cluster.requireBlocksOutside(t, result.Head, location.LostRange{First: 3, Last: 5})
	}
}
