package orderer_test

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSurveyReportsTheChainHashOfAnUncommittedBlock(t *testing.T) {
	c := startCluster(t, 1)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	node, height := c.nodes[0], c.exposedHeight
	c.cutPower(followers[:3]...)
	node.client.Propose(c.buildBlock(node, validProof), func(error) {})
	c.RunFor(3 * time.Second)

	var tail *wire.LogTail
	coordinator := c.network.Attach(c.NewProcess(), wire.Peer{Name: "coordinator", Role: wire.RoleNode})
	coordinator.Handler = func(_ wire.Peer, message proto.Message) bool {
		if reply, isReply := message.(*wire.ForcedRecoveryReply); isReply {
			tail = reply.GetTail()
		}
		return true
	}
	coordinator.Send(leader.name, &wire.ForcedRecoveryRequest{Step: wire.ForcedRecoveryRequest_STEP_SURVEY})
	c.waitUntil("a reply", func() bool { return tail != nil })

	c.startMachines(followers[:3]...)
	c.waitUntil("the block", func() bool { return node.client.View().Height > height })
	expected := node.client.View().ChainHash
	if hashes := tail.GetChainHashes(); tail.GetHeight() != uint64(height)+1 || len(hashes) != 1 || !bytes.Equal(hashes[0], expected[:]) {
		t.Errorf("the log ends at height %d with the chain hashes %x, expected %d and %s", tail.GetHeight(), hashes, height+1, expected)
	}
}
