package backup

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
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
