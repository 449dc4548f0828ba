package backup

import (
	"bytes"
	"context"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

type testLoss struct {
	firstNumber block.Number
	planHash    uint64
}

// newClusterWithLoss returns a chain of 8 empty blocks of shard 0. Those from loss.firstNumber to 6 are substitutes, unless that is 0.
func newClusterWithLoss(t *testing.T, loss testLoss) *fakeCluster {
	cluster := newVersion5Cluster(t, 0)
	for range 8 {
		cluster.AppendBlock(0, func(*state.Builder) {})
	}
	cluster.Extend(0)
	for number := loss.firstNumber; number != 0 && number <= 6; number++ {
		header, raw := &cluster.Blocks[number-1].Entry.Header, cluster.Raw[number-1]
		body, err := block.DecodeBody(raw.GetBody())
		requireNoError(t, err)
		assets := block.ShardAssets(nil).ApplyHeader(header)
		body.Substitute = &block.Substitute{
			BodyHash: header.BodyHash, InboxHash: header.InboxHash, Root: header.NewRoot, Assets: assets,
			Loss: block.Loss{FirstNumber: loss.firstNumber, FirstHeight: block.Height(loss.firstNumber), FirstAssets: assets, PlanHash: loss.planHash},
		}
		raw.Body = body.Encode()
	}
	return cluster
}

func TestRepairDistinguishesSubstitutesFromOriginalBodies(t *testing.T) {
	for name, test := range map[string]struct {
		ownLoss, otherLoss testLoss
		expectedLoss       location.LostRange
	}{
		"originals from another backup":          {testLoss{4, 1}, testLoss{}, location.LostRange{First: 4, Last: 6}},
		"substitutes of an interrupted recovery": {testLoss{}, testLoss{4, 1}, location.LostRange{First: 4, Last: 6}},
		"substitutes of a longer loss":           {testLoss{4, 1}, testLoss{3, 1}, location.LostRange{First: 3, Last: 6}},
		"substitutes with other lost shards":     {testLoss{4, 1}, testLoss{4, 2}, location.LostRange{First: 4, Last: 6}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, objects := newClusterWithLoss(t, test.ownLoss), objectstoretest.New("memory")
			cluster.uploadChunks(t, objects, 2)
			deleteObjects(objects, objects.ListNames("blocks/")[1:3])
			storeUnlistedChunk(t, objects, newClusterWithLoss(t, test.otherLoss), 2, 7)
			result, err := Repair(t.Context(), Options{Objects: objects, Progress: ignoreProgress})
			requireNoError(t, err)
			cluster.requireBlocksOutside(t, result.Head, test.expectedLoss)

			storeUnlistedChunk(t, objects, cluster, 2, 8)
			result, err = Repair(t.Context(), Options{Objects: objects, Progress: ignoreProgress})
			requireNoError(t, err)
			cluster.requireBlocksOutside(t, result.Head)
		})
	}
}

// Both kinds of chunk have the same hash chain and the same heights, so their hashes decide which is listed first.
func TestChunksWithoutAManifestMustHaveTheChainsSubstitutes(t *testing.T) {
	for _, losses := range [][2]testLoss{{{}, {4, 1}}, {{4, 1}, {}}, {{4, 1}, {4, 2}}, {{4, 2}, {4, 1}}} {
		cluster, objects := newClusterWithLoss(t, losses[0]), objectstoretest.New("memory")
		config := &wire.Config{ActiveVersion: version.V5, History: &wire.HistoryConfig{Location: "memory"}}
		if losses[0].firstNumber != 0 {
			config.BlockLosses = []*wire.BlockLoss{{FirstNumber: uint64(losses[0].firstNumber), LastNumber: 6, PlanHash: losses[0].planHash}}
		}
		cluster.uploadChunks(t, objects, 2)
		verified, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		snapshotName, err := verified.WriteSnapshot(t.Context(), &wire.HistorySnapshot{Height: 1})
		requireNoError(t, err)
		verified.RecordVerified(config, &wire.HistorySnapshot{Name: snapshotName})
		storeUnlistedChunk(t, objects, newClusterWithLoss(t, losses[1]), 3, 4)
		storeUnlistedChunk(t, objects, newClusterWithLoss(t, losses[1]), 5, 6)
		deleteObjects(objects, []string{location.FormatManifestName(verified.Number), location.FormatManifestName(verified.Number - 1), location.FormatManifestName(verified.Number - 2)})

		reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
		reader.SetSubstitutions(location.ListSubstitutions(config))
		reader.SetConfig(config.History)
		requireBodies := func(name string, read func(context.Context, block.Height) (block.Entry, []byte, error)) {
			for index, expected := range cluster.Raw {
				if _, body, err := read(t.Context(), block.Height(index+1)); err != nil || !bytes.Equal(body, expected.GetBody()) {
					t.Errorf("with the losses %v, %s has another body at height %d, or the error %v", config.BlockLosses, name, index+1, err)
				}
			}
		}
		requireBodies("the search for one block", reader.ReadUploadedBlock)
		requireNoError(t, reader.RebuildManifest(t.Context()))
		requireBodies("the rebuilt manifest", reader.ReadBlock)
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		relisted, err := head.RelistVerified(t.Context(), config, 0)
		requireNoError(t, err)
		requireBodies("the new manifest", relisted.NewReader().ReadBlock)
	}
}
