package prover

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

func buildJob(iterations uint64, headers ...block.Header) *wire.ProofJob {
	job := &wire.ProofJob{Iterations: iterations}
	for _, header := range headers {
		job.Blocks = append(job.Blocks, &wire.ProofJobBlock{Header: header.AppendEncoding(nil)})
	}
	return job
}

func TestJobMustBeOneRunWithinTheCapacity(t *testing.T) {
	first := block.Header{ChainID: testChainID, Weight: block.MaxWeight}
	for expected, job := range map[string]*wire.ProofJob{
		"0 blocks":        buildJob(1),
		"0 iterations":    buildJob(0, first),
		"chain ID":        buildJob(1, block.Header{}),
		"does not extend": buildJob(1, first, block.Header{ChainID: testChainID}),
		"weight 8193":     buildJob(1, first, block.Header{ChainID: testChainID, ParentHash: first.Hash(), Weight: 1}),
		"decode header":   {Iterations: 1, Blocks: []*wire.ProofJobBlock{{}}},
	} {
		if _, _, err := decodeHeaders(job, testChainID); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestServerAnswersNodesOnly(t *testing.T) {
	c := newTestCluster(t, clusterOptions{proverCount: 1, workerCount: 1})
	for _, role := range []wire.Role{wire.RoleOrderer, wire.RoleProver, wire.RoleNode} {
		endpoint, hasAnswer := c.network.Attach(c.NewProcess(), wire.Peer{Name: "sender", Role: role}), false
		endpoint.Handler = func(wire.Peer, proto.Message) bool {
			hasAnswer = true
			return true
		}
		endpoint.Send("prover-1", buildJob(1))
		if c.RunFor(time.Second); hasAnswer != (role == wire.RoleNode) {
			t.Errorf("role %s: hasAnswer is %t", role, hasAnswer)
		}
	}
}

func TestUnansweredOfferExpires(t *testing.T) {
	c := newTestCluster(t, clusterOptions{shardCount: 1, proverCount: 1, workerCount: 1})
	silentNode := c.network.Attach(c.NewProcess(), wire.Peer{Name: "node-9", Role: wire.RoleNode})
	silentNode.Send("prover-1", &wire.WorkerDemand{AgeMicros: []uint64{1 << 63, 1 << 63, 1 << 63}})
	c.RunFor(time.Millisecond)
	c.enqueueBlock(c.sealBlock(0, 1))
	c.requireResults(offerTimeout + tickInterval + proofTime + dispatchTime)
}
