package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// repairChunkWithLeaderZones deletes the chunk of a history location whose block has a configuration with a map, and
// returns the error of its repair. With isUnsorted, the chunk has the map in another order, as earlier releases wrote it.
func repairChunkWithLeaderZones(t *testing.T, isUnsorted bool) error {
	cluster, objects := newFakeCluster(t, 1, 1), objectstoretest.New("memory")
	for shard := range uint32(64) {
		entry, err := proto.Marshal(&wire.Config{ShardLeaderZones: map[uint32]string{63 - shard: fmt.Sprint("zone-", shard)}})
		requireNoError(t, err)
		cluster.Raw[0].Config = slices.Concat(cluster.Raw[0].GetConfig(), entry)
	}
	encodeBlock := func() {
		record, err := location.DecodeRecord(cluster.Raw[0])
		requireNoError(t, err)
		cluster.Raw[0], err = location.NewRawBlock(&cluster.Blocks[0].Entry, record.GetProof(), cluster.Raw[0].GetBody(), record.GetConfig())
		requireNoError(t, err)
	}
	if !isUnsorted {
		encodeBlock()
	}
	requireNoError(t, cluster.writeBackup(t, objects))
	objects.DeleteObject(objects.ListNames("blocks/")[0])
	encodeBlock()
	options := cluster.newOptions(objects)
	cluster.history, options.Repair = &pollardv1.HistorySettings{Location: objects.String()}, true
	_, err := Write(t.Context(), options)
	return err
}

func TestRepairRewritesAChunkWithLeaderZones(t *testing.T) {
	requireNoError(t, repairChunkWithLeaderZones(t, false))
}

func TestRepairReplacesAChunkOfAnEarlierEncoding(t *testing.T) {
	requireNoError(t, repairChunkWithLeaderZones(t, true))
}

// expiredClient cannot read the blocks up to coldHeight.
type expiredClient struct {
	fakeClient
	coldHeight uint64
}

func (c expiredClient) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	if fromHeight <= c.coldHeight {
		return nil, errors.New("the block has expired")
	}
	return c.fakeClient.ListRawBlocks(ctx, fromHeight, limit)
}

func TestRepairContinuesAfterADamagedExpiredChunk(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 8), objectstoretest.New("memory")
	requireNoError(t, cluster.writeBackup(t, objects))
	names := objects.ListNames("blocks/")
	for _, height := range []int{2, 4, 5, 7} {
		requireNoError(t, objects.WriteObject(t.Context(), names[height-1], nil))
	}
	options := cluster.newOptions(objects)
	cluster.history, options.Repair, options.Cluster = &pollardv1.HistorySettings{Location: objects.String()}, true, expiredClient{fakeClient{cluster}, 4}
	_, repairErr := Write(t.Context(), options)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	requireNoError(t, Verify(t.Context(), head, 5, 8, options.Progress))
	requireErrorText(t, repairErr, names[1]+": read blocks from height 2: the block has expired; later chunks written again: 2")
}

func TestRepairWritesThePagesOfAHistoryLocationAgain(t *testing.T) {
	const chunkCount = 32*32 + 40
	cluster, objects := newFakeCluster(t, 1, chunkCount), objectstoretest.New("memory")
	// The first backup leaves larger chunks that no manifest lists.
	options := cluster.newOptions(objects)
	options.chunkBytes, options.manifestChunks = 20_000, chunkCount
	_, err := Write(t.Context(), options)
	requireNoError(t, err)
	for _, name := range objects.ListNames("manifests/") {
		objects.DeleteObject(name)
	}
	options.chunkBytes = 1
	result, err := Write(t.Context(), options)
	requireNoError(t, err)
	cluster.history, options.Repair = &pollardv1.HistorySettings{Location: objects.String()}, true
	for level, page := range map[int]location.Span{2: result.Spans[0], 1: result.Spans[1]} {
		objects.DeleteObject(page.Name)
		repaired, err := Write(t.Context(), options)
		if requireNoError(t, err); page.Level != level || repaired.Number != result.Number {
			t.Errorf("the page has level %d and the manifest number %d, expected %d and %d", page.Level, repaired.Number, level, result.Number)
		}
	}
}
