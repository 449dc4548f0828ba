package chain

import (
	"math"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// newRestoredState returns generation 5, which was restored from height 20 of generation 2, itself restored from
// height 10. Each of the three has created 3 accounts on shard 1.
func newRestoredState() *State {
	s := &State{View: View{Shards: make([]ShardStatus, 2)}}
	config := &wire.Config{Placements: []*wire.Placement{{Replicas: []string{"a"}}, {Replicas: []string{"b"}}}}
	for _, restore := range []struct {
		generation   block.Generation
		height       block.Height
		accountCount uint64
	}{{2, 10, 3}, {3, 30, 8}, {5, 20, 6}} {
		s.Height, s.Shards[1].AccountCount = restore.height, restore.accountCount
		s.StartGeneration(restore.generation, config)
	}
	s.Shards[1].AccountCount = 9
	return s
}

func TestEachIndexBelongsToOneGeneration(t *testing.T) {
	s := newRestoredState()
	for index, expected := range []block.Generation{0, 0, 0, 2, 2, 2, 5, 5, 5, math.MaxUint64} {
		for generation := range block.Generation(7) {
			if id := generation.NewAccountID(1, uint64(index), 2); s.HasAccount(id) != (generation == expected) {
				t.Errorf("HasAccount is %t for index %d in generation %d, expected generation %d", s.HasAccount(id), index, generation, expected)
			}
		}
	}
	for _, id := range []block.AccountID{0, math.MaxUint64, 1<<63 + 1} {
		if s.HasAccount(id) || s.IsValidAccountID(id) {
			t.Errorf("account %d is valid", id)
		}
	}
	if epoch := s.Shards[0].Epoch; s.Generation() != 5 || epoch.Generation() != 5 || (epoch-1).Generation() != 4 {
		t.Errorf("generation is %d with epoch %d, expected the first epoch of generation 5", s.Generation(), epoch)
	}
}

func TestLostHeightsAreNotShared(t *testing.T) {
	s := newRestoredState()
	for generation, lastHeight := range map[block.Generation]block.Height{0: 10, 2: 20} {
		if !s.SharesHeight(generation, lastHeight) || s.SharesHeight(generation, lastHeight+1) {
			t.Errorf("generation %d does not end at height %d", generation, lastHeight)
		}
	}
	if !s.SharesHeight(5, 1000) || s.SharesHeight(3, 25) || s.SharesHeight(1, 11) {
		t.Error("the running generation must share every height, and a discarded one none")
	}
}
