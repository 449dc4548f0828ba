package store

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestInventoryOfAClosedStoreIsThatOfTheOpenOne(t *testing.T) {
	t.Parallel()
	for _, segmentBytes := range []int{1000, 1 << 20} {
		f := newSalvageFixture(t, segmentBytes)
		closed := ReadInventory(f.getOptions())
		requireNoError(t, f.openStore())
		open := f.store.CreateInventory()
		if open.GetNumber() != 58 || len(open.GetSavedBodies()) != 2 || !proto.Equal(closed, open) {
			t.Errorf("with segments of %d bytes the inventories are {%v} and {%v}, expected block 58 and two bodies", segmentBytes, closed, open)
		}
	}
}

func TestInventoryTellsAMissingStoreFromAnUnreadableOne(t *testing.T) {
	t.Parallel()
	f := newSalvageFixture(t, 1000)
	requireNoError(t, f.fs.Remove(f.store.catalog.getPath(manifestName)))
	if actual := ReadInventory(f.getOptions()); actual.GetError() == "" {
		t.Errorf("without a manifest the inventory is {%v}, expected an error", actual)
	}
	requireNoError(t, f.fs.RemoveAll(testDirectory))
	if actual := ReadInventory(f.getOptions()); !proto.Equal(actual, &wire.StoreInventory{Shard: uint32(testShard)}) {
		t.Errorf("without a directory the inventory is {%v}, expected an empty one", actual)
	}
}
