package dispatcher

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestWorkersDoNotIdleDuringTheTransferOfLargeJobs(t *testing.T) {
	t.Parallel()
	countProofs := func(transferTime time.Duration) int {
		c := newTestCluster(t, clusterOptions{nodeCount: 8, shardCount: 64, proverCount: 4, workerCount: 8})
		linkLoop := c.NewProcess().NewLoop("")
		c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
			_, isJob := message.(*wire.ProofJob)
			if isJob {
				linkLoop.AfterFunc(transferTime, func() { c.provers[to].handler(from, message) })
			}
			return c.countMessage(from, to, message) && !isJob
		}
		c.measureLoad(5 * time.Second)
		c.requireFewDuplicates()
		return len(c.results)
	}
	expected := countProofs(0) * 98 / 100
	for _, transferTime := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond} {
		if count := countProofs(transferTime); count < expected {
			t.Errorf("a transfer of %v leaves %d proofs, expected at least %d", transferTime, count, expected)
		}
	}
}
