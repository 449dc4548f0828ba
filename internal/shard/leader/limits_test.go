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
