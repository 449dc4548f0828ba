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

// newClusterWithLoss returns a chain of 8 empty blocks of shard 0. Those from firstNumber to 6 are substitutes, unless firstNumber is 0.
func newClusterWithLoss(t *testing.T, firstNumber block.Number) *fakeCluster {
	cluster := newVersion5Cluster(t, 0)
	for range 8 {
		cluster.AppendBlock(0, func(*state.Builder) {})
	}
	cluster.Extend(0)
	for number := firstNumber; number != 0 && number <= 6; number++ {
		header, raw := &cluster.Blocks[number-1].Entry.Header, cluster.Raw[number-1]
		body, err := block.DecodeBody(raw.GetBody())
		requireNoError(t, err)
		assets := block.ShardAssets(nil).ApplyHeader(header)
		body.Substitute = &block.Substitute{
			BodyHash: header.BodyHash, InboxHash: header.InboxHash, Root: header.NewRoot, Assets: assets,
			Loss: block.Loss{FirstNumber: firstNumber, FirstHeight: block.Height(firstNumber), FirstAssets: assets},
		}
		raw.Body = body.Encode()
	}
	return cluster
}

func TestRepairDistinguishesSubstitutesFromOriginalBodies(t *testing.T) {
	for name, test := range map[string]struct {
		ownFirstNumber, otherFirstNumber block.Number
		expectedLoss                     location.LostRange
	}{
		"originals from another backup":          {4, 0, location.LostRange{First: 4, Last: 6}},
		"substitutes of an interrupted recovery": {0, 4, location.LostRange{First: 4, Last: 6}},
		"substitutes of a longer loss":           {4, 3, location.LostRange{First: 3, Last: 6}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, objects := newClusterWithLoss(t, test.ownFirstNumber), objectstoretest.New("memory")
			cluster.uploadChunks(t, objects, 2)
			deleteObjects(objects, objects.ListNames("blocks/")[1:3])
			storeUnlistedChunk(t, objects, newClusterWithLoss(t, test.otherFirstNumber), 2, 7)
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
	for _, firstNumbers := range [][2]block.Number{{0, 4}, {4, 0}} {
		cluster, objects := newClusterWithLoss(t, firstNumbers[0]), objectstoretest.New("memory")
		config := &wire.Config{ActiveVersion: version.V5, History: &wire.HistoryConfig{Location: "memory"}}
		if firstNumbers[0] != 0 {
			config.BlockLosses = []*wire.BlockLoss{{FirstNumber: uint64(firstNumbers[0]), LastNumber: 6}}
		}
		cluster.uploadChunks(t, objects, 2)
		verified, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		snapshotName, err := verified.WriteSnapshot(t.Context(), &wire.HistorySnapshot{Height: 1})
		requireNoError(t, err)
		verified.RecordVerified(config, &wire.HistorySnapshot{Name: snapshotName})
		storeUnlistedChunk(t, objects, newClusterWithLoss(t, firstNumbers[1]), 3, 4)
		storeUnlistedChunk(t, objects, newClusterWithLoss(t, firstNumbers[1]), 5, 6)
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
