package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	cluster.history = &pollardv1.HistorySettings{Location: objects.String()}
	result, err := Repair(t.Context(), options)
	if err != nil {
		return err
	}
	return Verify(t.Context(), result.Head, 1, result.Height, options.Progress)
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

func TestRepairRecordsLostChunksOnlyFromVersion5(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 8), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, objects, 1)
	names := objects.ListNames("blocks/")
	for _, height := range []int{2, 4, 5, 7} {
		requireNoError(t, objects.WriteObject(t.Context(), names[height-1], nil))
	}
	_, err := cluster.repairBackup(t, objects, 4)
	requireErrorText(t, err, "the blocks of heights 2 to 2 are lost. Recording that needs cluster version 5")
	requireNoError(t, Verify(t.Context(), head, 5, 8, ignoreProgress))
}

func TestRepairTakesNoFailureOfTheClusterForALoss(t *testing.T) {
	cluster, objects := newVersion5Cluster(t, 8), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, objects, 1)
	objects.DeleteObject(head.Spans[2].Name)
	options := cluster.newOptions(objects)
	options.Cluster = expiredClient{fakeClient{cluster}, 8}
	_, err := Repair(t.Context(), options)
	requireErrorText(t, err, "the block has expired")
	if newest, err := location.Open(t.Context(), objects); err != nil || newest.Number != head.Number {
		t.Errorf("the newest manifest is %v with the error %v, expected %d", newest, err, head.Number)
	}
}

func TestRepairKeepsTheBlocksOfAConcurrentUpload(t *testing.T) {
	ctx, cluster, objects := t.Context(), newFakeCluster(t, 1, 40), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, objects, 1)
	uploader, err := location.OpenWriter(ctx, head, head)
	requireNoError(t, err)
	deleteObjects(objects, objects.ListNames("pages/"), objects.ListNames("blocks/")[:32])
	client, raceCount := objects.Connect(), 0
	client.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.BeforeWrite && strings.HasPrefix(name, "manifests/") && raceCount < 2 {
			raceCount++
			for range 20 {
				requireNoError(t, errors.Join(uploader.AppendBlocks(ctx, cluster.Extend(1).Raw[uploader.Next.Height:]), uploader.Commit(ctx)))
			}
		}
		return nil
	}
	_, err = cluster.repairBackup(t, client, 0)
	requireNoError(t, err)
	cluster.requireComplete(t, objects)
	if raceCount != 2 {
		t.Errorf("the repair has lost %d races, expected 2", raceCount)
	}
}

// The upload cannot replay the blocks after the lost one, so the repair takes the orderers' current state.
func TestUploadContinuesWithoutAnExpiredChunkAndEveryChainState(t *testing.T) {
	ctx, cluster, objects := t.Context(), newVersion5Cluster(t, 20), objectstoretest.New("memory")
	head := cluster.uploadChunks(t, objects, 1)
	deleteObjects(objects, objects.ListNames("chain/"), []string{head.Spans[9].Name})
	cluster.Extend(5)
	result, err := cluster.repairBackup(t, objects, 10)
	requireNoError(t, err)
	cluster.Extend(5)
	// The second writer starts below that state, and passes it.
	for head = result.Head; int(head.Height) < len(cluster.Raw); {
		writer, err := location.OpenWriter(ctx, head, head)
		requireNoError(t, err)
		requireNoError(t, errors.Join(writer.AppendBlocks(ctx, cluster.Raw[head.Height:min(int(head.Height)+3, len(cluster.Raw))]), writer.Commit(ctx)))
		head = writer.Head()
	}
	cluster.requireBlocksOutside(t, head, location.LostRange{First: 10, Last: 10})

	writer, err := location.OpenWriter(ctx, head, result.Head)
	requireNoError(t, err)
	requireErrorText(t, writer.AppendBlocks(ctx, newFakeCluster(t, 2, 25).Raw[20:]), "does not extend chain hash")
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
	cluster.history = &pollardv1.HistorySettings{Location: objects.String()}
	for level, page := range map[int]location.Span{2: result.Spans[0], 1: result.Spans[1]} {
		objects.DeleteObject(page.Name)
		_, err := Repair(t.Context(), options)
		requireNoError(t, err)
		if page.Level != level {
			t.Errorf("the page has level %d, expected %d", page.Level, level)
		}
		cluster.requireComplete(t, objects)
	}
}
