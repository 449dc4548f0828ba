package dispatcher

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestWorkerShareDividesEachProverAmongItsShards(t *testing.T) {
	status := Status{config: &wire.Config{Placements: make([]*wire.Placement, 8)}, Provers: []ProverStatus{
		{Reachable: true, Workers: 4, config: &wire.ProverConfig{}},
		{Reachable: true, Workers: 4, config: &wire.ProverConfig{Shards: []uint32{0, 2}}},
		{Workers: 4, config: &wire.ProverConfig{}},
	}}
	if pinned, other := status.ComputeWorkerShare(0), status.ComputeWorkerShare(1); pinned != 2.5 || other != 0.5 {
		t.Errorf("the shards have %v and %v workers, expected 2.5 and 0.5", pinned, other)
	}
}
