package state_test

import (
	"bytes"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

func encodeSnapshot(t *testing.T, source *state.State) []byte {
	var snapshot bytes.Buffer
	_, err := source.WriteTo(&snapshot)
	requireNoError(t, err)
	return snapshot.Bytes()
}

// A clone starts before every block and takes one step after each, so several overlap. Each finished one replaces a second
// replica, whose later blocks then depend on the clone's free slots.
func TestCloneInStepsEqualsTheStateAtItsFinish(t *testing.T) {
	chain := newRandomChain(t, 600)
	for shard := range block.ShardID(ledgertest.ShardCount) {
		source, successor := ledgertest.NewGenesisState(shard), ledgertest.NewGenesisState(shard)
		var cloners []*state.Cloner
		finishCount := 0
		for _, ordered := range chain.Blocks {
			if ordered.Header.Shard != shard {
				continue
			}
			cloners = append(cloners, source.StartClone())
			cloners[len(cloners)-1].AllocateMemory()
			requireNoError(t, source.ApplyBody(ordered.Body, nil))
			requireNoError(t, successor.ApplyBody(ordered.Body, nil))
			states := []*state.State{successor}
			var running []*state.Cloner
			for _, cloner := range cloners {
				if cloner.CopyStep() {
					running = append(running, cloner)
				} else {
					states = append(states, cloner.Finish())
				}
			}
			for _, clone := range states {
				if root := clone.ComputeRoot(); root != ordered.Header.NewRoot || !bytes.Equal(encodeSnapshot(t, clone), encodeSnapshot(t, source)) {
					t.Fatalf("after block %d of shard %d, a clone with root %s differs from its source", ordered.Header.Number, shard, root)
				}
			}
			cloners, successor, finishCount = running, states[len(states)-1], finishCount+len(states)-1
		}
		if finishCount < 100 {
			t.Fatalf("shard %d finished %d clones, expected at least 100", shard, finishCount)
		}
	}
}
