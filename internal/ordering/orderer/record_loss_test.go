package orderer_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The last holder of a block's log entry has not applied it, and needs a snapshot.
func TestChainRecordSurvivesTwoLostDisksWhileTheOthersCopyTheChain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, followers := c.waitForLeader()
	c.cutPower(followers[2:]...)
	c.orderBlocks(60)
	c.RunFor(2 * time.Second)
	c.orderBlocks(1)
	c.cutPower(followers[1])
	c.network.Filter = func(from wire.Peer, _ string, message proto.Message) bool {
		_, isQuery := message.(*wire.ChainQuery)
		return !isQuery || from.Role != wire.RoleOrderer
	}
	c.startMachines(followers[2:]...)
	c.orderBlocks(60)
	for _, host := range []*machine{leader, followers[0]} {
		c.restartWithDisk(host, c.NewDisk())
	}
	c.network.Filter = nil
	c.startMachines(followers[1])
	c.requireStoredChain(leader)
}
