package state_test

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// A clone starts before every block and takes one step after each, so several overlap. Each finished one then applies
// some blocks, which depend on its lists of free slots.
func TestCloneInStepsEqualsTheStateAtItsFinish(t *testing.T) {
	const maxCloneCount = 12
	chain := newRandomChain(t, 600)
	for shard := range block.ShardID(ledgertest.ShardCount) {
		source := ledgertest.NewGenesisState(shard)
		var clones []*state.State
		var cloners []*state.Cloner
		finishCount := 0
		for _, ordered := range chain.Blocks {
			if ordered.Header.Shard != shard {
				continue
			}
			cloners = append(cloners, source.StartClone())
			cloners[len(cloners)-1].AllocateMemory()
			for _, replica := range append(clones, source) {
				requireNoError(t, replica.ApplyBody(ordered.Body, nil))
			}
			var running []*state.Cloner
			for _, cloner := range cloners {
				if cloner.CopyStep() {
					running = append(running, cloner)
				} else {
					clones, finishCount = append(clones, cloner.Finish()), finishCount+1
				}
			}
			for _, clone := range clones {
				if root := clone.ComputeRoot(); root != ordered.Header.NewRoot || !clone.HasEqualMemory(source) {
					t.Fatalf("after block %d of shard %d, a clone with root %s differs from its source", ordered.Header.Number, shard, root)
				}
			}
			cloners, clones = running, clones[max(0, len(clones)-maxCloneCount):]
		}
		if finishCount < 100 {
			t.Fatalf("shard %d finished %d clones, expected at least 100", shard, finishCount)
		}
	}
}
