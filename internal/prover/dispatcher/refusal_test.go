package dispatcher

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSingleRefusalWaitsForAStoppingProver(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		c, isStopping := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 2, workerCount: 1}), true
		c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
			if result, isResult := message.(*wire.ProofResult); isResult && from.Name == "prover-1" {
				result.Outcome = &wire.ProofResult_Refusal{Refusal: "faulty memory"}
			} else if report, isReport := message.(*wire.ProverReport); isReport && isStopping && from.Name == "prover-2" {
				report.IsStopping = true
			} else {
				return true
			}
			c.dispatchers[0].HandleMessage(from, message)
			return false
		}
		c.RunFor(5 * time.Second)
		c.enqueueBlock(c.sealBlock(0, 1))
		c.RunFor(25 * time.Second)
		isStopping = !returns
		c.requireResults(31 * time.Second)
		if (c.results[0].Refusal == nil) != returns {
			t.Errorf("the refusal is %v if the second prover's return is %t", c.results[0].Refusal, returns)
		}
	}
}

func TestRefusedPoolChangeIsRepeatedWithBackoff(t *testing.T) {
	t.Parallel()
	c, proposalCount := newTestCluster(t, clusterOptions{shardCount: 4, proverCount: 1, workerCount: 4}), 0
	c.dispatchers[0].options.Propose = func(_ *wire.Command, done func(error)) {
		proposalCount++
		done(errors.New("refused"))
	}
	c.changeConfig(func(config *wire.Config) { config.Provers[0].Stopped = true })
	c.runLoad(10 * time.Second)
	if proposalCount < 5 || proposalCount > 20 {
		t.Errorf("the change was proposed %d times in 10 s, expected 5 to 20", proposalCount)
	}
}
