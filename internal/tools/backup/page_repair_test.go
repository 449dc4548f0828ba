package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// uploadChunks writes a history location with chunks of blocksPerChunk blocks, and a manifest after each.
func (c *fakeCluster) uploadChunks(t *testing.T, objects *objectstoretest.Memory, blocksPerChunk int) *location.Head {
	empty, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.CreateWriter(t.Context(), empty, c.GetOrigin())
	requireNoError(t, err)
	for blocks := range slices.Chunk(c.Raw, blocksPerChunk) {
		requireNoError(t, errors.Join(writer.AppendBlocks(t.Context(), blocks), writer.Commit(t.Context())))
	}
	c.history = &pollardv1.HistorySettings{Location: objects.String()}
	return writer.Head()
}

// repairBackup runs a repair for which the nodes lack the blocks up to coldHeight.
func (c *fakeCluster) repairBackup(t *testing.T, objects *objectstoretest.Memory, coldHeight uint64) (*Result, error) {
	return Write(t.Context(), Options{
		Cluster: expiredClient{fakeClient{c}, coldHeight}, Objects: objects, Progress: func(string, block.Height, block.Height) {}, Repair: true,
	})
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
	head := cluster.uploadChunks(t, objects, 3)
	chainState, err := head.ReadChainState(t.Context(), head.ChainState)
	requireNoError(t, err)
	deleteObjects(objects, objects.ListNames("pages/"), objects.ListNames("blocks/")[2:])
	result, err := cluster.repairBackup(t, objects, 3*2)
	requireNoError(t, err)
	cluster.requireComplete(t, objects)
	if chainState.Height == head.Height || !slices.ContainsFunc(result.Spans, func(chunk location.Span) bool { return chunk.Last == chainState.Height }) {
		t.Errorf("the spans are %v, expected an inner one that ends at the chain state's height of %d", result.Spans, chainState.Height)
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
	head := cluster.uploadChunks(t, objects, 3)
	lostChunk := objects.ListNames("blocks/")[31]
	for _, heights := range [][2]int{{1, 2}, {4, 7}, {10, 15}, {20, 70}, {91, 99}} {
		first, last := heights[0], heights[1]
		unlisted := location.Span{Name: fmt.Sprintf("blocks/000000/%06d", first), First: block.Height(first)}
		_, err := head.RewriteChunk(t.Context(), unlisted, cluster.Raw[first-1:last])
		requireNoError(t, err)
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

func TestRepairWritesLaterPagesAfterALostExpiredChunk(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 2*66), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, objects, 2)
	chunks := objects.ListNames("blocks/")
	deleteObjects(objects, objects.ListNames("pages/"), []string{chunks[1], chunks[63], chunks[65]})
	_, err := cluster.repairBackup(t, objects, 10)
	chunkPrefix, _, _ := strings.Cut(chunks[1], "-")
	requireErrorText(t, err, chunkPrefix+": read blocks from height 3: the block has expired; later chunks written again: 2")
	requireNoError(t, Verify(t.Context(), head, 2*32+1, head.Height, func(string, block.Height, block.Height) {}))
}

func TestKnownBugRepairCannotListAdjacentChunksAfterALostExpiredChunk(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 2*66), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, objects, 2)
	chunks := objects.ListNames("blocks/")
	deleteObjects(objects, []string{chunks[1], head.Spans[1].Name, chunks[62], chunks[63]})
	_, err := cluster.repairBackup(t, objects, 10)
	requireErrorText(t, err, "the block has expired")
	head, err = location.Open(t.Context(), objects)
	requireNoError(t, err)
	knownbug.ExpectFailure(t, "pages/.* is missing", Verify(t.Context(), head, 2*32+1, head.Height, func(string, block.Height, block.Height) {}))
}
