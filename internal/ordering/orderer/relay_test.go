package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// relayTraffic is what a cluster sent while it ordered some blocks.
type relayTraffic struct {
	// leaderEntryCount counts each entry once per recipient.
	leaderEntryCount, leaderUpdateCount int
	// via and recipient are the last route that was used.
	via, recipient string
}

func startRelayingCluster(t *testing.T, relayBytesPerSecond int) *cluster {
	c := newCluster(t, 1)
	c.relayBytesPerSecond = relayBytesPerSecond
	c.startChain()
	c.RunFor(10 * time.Second)
	c.orderBlocks(20)
	return c
}

func (c *cluster) measureRelayTraffic(blockCount int) (traffic relayTraffic) {
	leader, _ := c.waitForLeader()
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		envelope, _ := message.(*wire.OrdererEnvelope)
		if _, isUpdate := message.(*wire.StreamUpdate); isUpdate && from.Name == leader.name {
			traffic.leaderUpdateCount++
		} else if from.Name == leader.name {
			traffic.leaderEntryCount += len(envelope.GetEntries())
		} else if envelope.GetRelay() != nil {
			traffic.via, traffic.recipient = from.Name, to
		}
		return true
	}
	c.orderBlocks(blockCount)
	c.network.Filter = nil
	return traffic
}

func TestBusyLeaderSendsEachEntryTwiceAndNoStream(t *testing.T) {
	t.Parallel()
	const blockCount = 20
	quiet, busy := startRelayingCluster(t, 0).measureRelayTraffic(blockCount), startRelayingCluster(t, 1).measureRelayTraffic(blockCount)
	if quiet.leaderEntryCount != 4*blockCount || quiet.leaderUpdateCount == 0 || quiet.via != "" {
		t.Errorf("a quiet cluster sent %+v, expected %d entries and some updates from the leader, and no relayed append", quiet, 4*blockCount)
	}
	if busy.leaderEntryCount != 2*blockCount || busy.leaderUpdateCount != 0 {
		t.Errorf("a busy cluster sent %+v, expected %d entries and no update from the leader", busy, 2*blockCount)
	}
}

func TestFailedRelayRouteIsReplaced(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *cluster, via *machine, recipient string){
		"the relaying follower fails": func(c *cluster, via *machine, _ string) { c.cutPower(via) },
		"its link fails":              func(c *cluster, via *machine, recipient string) { c.network.Block(via.name, recipient) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startRelayingCluster(t, 1)
			route := c.measureRelayTraffic(1)
			findOrderer := func(name string) *machine {
				return c.orderers[slices.IndexFunc(c.orderers, func(host *machine) bool { return host.name == name })]
			}
			injectFault(c, findOrderer(route.via), route.recipient)
			var height uint64
			for end := c.Now() + time.Second; c.Now() < end; c.orderBlocks(1) {
				if c.Now() < end-time.Second/4 {
					height = uint64(c.exposedHeight)
				}
			}
			if actual := findOrderer(route.recipient).orderer.Status().GetHeight(); actual < height {
				t.Errorf("%s has height %d a second after the fault, expected at least %d", route.recipient, actual, height)
			}
		})
	}
}
