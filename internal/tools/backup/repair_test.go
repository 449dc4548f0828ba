package backup

import (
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
