package leader

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
)

func TestBacklogLimitsCoverSlowProofsAndStayBounded(t *testing.T) {
	for _, configured := range []time.Duration{proof.MinProofTime, time.Second, proof.MaxProofTime} {
		for slowdown := 1; slowdown <= maxProofSlowdown; slowdown++ {
			// The second covers an ordering failover.
			wait := time.Duration(slowdown)*configured + time.Second
			limits, blockCount := computeBacklogLimits(configured, float64(slowdown)), int(wait/BlockInterval)+1
			if limits.age <= wait || limits.blockCount <= blockCount || limits.weight <= blockCount*block.MaxWeight {
				t.Errorf("proof time %s, slowdown %d: limits %+v do not cover %d full blocks and %s", configured, slowdown, limits, blockCount, wait)
			}
		}
		if limits, expected := computeBacklogLimits(configured, 1000), computeBacklogLimits(configured, maxProofSlowdown); limits != expected {
			t.Errorf("proof time %s, slowdown 1000: limits are %+v, expected %+v", configured, limits, expected)
		}
	}
}

// The ordering pauses while provers are slow and free.
func TestBacklogOfLightBlocksStaysWithinItsBound(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.ProofTimeMicros = uint64(proof.MaxProofTime.Microseconds())
	f.env.ProofSlowdown, f.env.UnqueuedWorkerCount = 2.5, 64
	for range 2 * maxUnorderedBlocks {
		f.submit("", f.newTransfers(1, 2, 4)...)
		f.advance(BlockInterval)
	}
	if blockCount := len(f.backlog.blocks); blockCount != 49 {
		t.Errorf("the shard has %d unordered blocks, expected the documented bound of 49", blockCount)
	}
}

func TestBusyShardHasTheSameBound(t *testing.T) {
	f := newFixture(t)
	f.admission.recordOrderedWeight(maxScaledWeight)
	f.advance(TickInterval)
	if f.admission.blockLimit != maxUnorderedBlocks {
		t.Errorf("the shard may have %d unordered blocks, expected %d", f.admission.blockLimit, maxUnorderedBlocks)
	}
}

func TestQuietShardWithShortProofsHasALowerCapOnBlocks(t *testing.T) {
	f := newFixture(t)
	f.env.View.Config.ProofTimeMicros, f.env.UnqueuedWorkerCount, f.env.WorkerShare = uint64(proof.MinProofTime.Microseconds()), 64, 64
	for range maxUnorderedBlocks {
		f.submit("", f.newTransfers(1, 2, 4)...)
		f.advance(BlockInterval)
	}
	if blockCount := len(f.backlog.blocks); blockCount > 26 {
		t.Errorf("the shard has %d unordered blocks, expected at most 26", blockCount)
	}
}
