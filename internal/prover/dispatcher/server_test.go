package dispatcher

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover"
)

func TestServerAnswersNodesOnly(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{proverCount: 1, workerCount: 1})
	for _, role := range []wire.Role{wire.RoleOrderer, wire.RoleProver, wire.RoleNode} {
		endpoint, hasAnswer := c.network.Attach(c.NewProcess(), wire.Peer{Name: "sender", Role: role}), false
		endpoint.Handler = func(wire.Peer, proto.Message) bool {
			hasAnswer = true
			return true
		}
		endpoint.Send("prover-1", &wire.ProofJob{Iterations: 1})
		c.RunFor(time.Second)
		if hasAnswer != (role == wire.RoleNode) {
			t.Errorf("role %s: hasAnswer is %t", role, hasAnswer)
		}
	}
}

func TestUnansweredOfferExpires(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 1, workerCount: 1})
	silentNode := c.network.Attach(c.NewProcess(), wire.Peer{Name: "node-9", Role: wire.RoleNode})
	silentNode.Send("prover-1", &wire.WorkerDemand{AgeMicros: []uint64{1 << 63, 1 << 63, 1 << 63}})
	c.RunFor(time.Millisecond)
	c.enqueueBlock(c.sealBlock(0, 1))
	c.requireResults(prover.OfferTimeout + tickInterval + proofTime + dispatchTime)
}
