package orderer_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// captureMessage returns a copy of the next message of type T from sender to recipient for which isMatch is true.
func captureMessage[T proto.Message](c *cluster, sender, recipient *machine, isMatch func(T) bool) (captured T, isCaptured bool) {
	c.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if typed, isType := message.(T); isType && !isCaptured && from.Name == sender.name && to == recipient.name && isMatch(typed) {
			captured, isCaptured = proto.CloneOf(typed), true
		}
		return true
	}
	c.RunUntil(time.Second, func() bool { return isCaptured })
	c.network.Filter = nil
	return captured, isCaptured
}

func (c *cluster) captureHeartbeat(sender, recipient *machine) *wire.OrdererEnvelope {
	c.t.Helper()
	heartbeat, isCaptured := captureMessage(c, sender, recipient, func(envelope *wire.OrdererEnvelope) bool { return envelope.GetHeartbeat() != nil })
	if !isCaptured {
		c.t.Fatalf("%s sent no heartbeat to %s", sender.name, recipient.name)
	}
	return heartbeat
}

func TestOrdererIgnoresARecoveryRequestWithALowerIncarnationNumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.waitForConvergence()
	leader, followers := c.waitForLeader()
	host := followers[0]
	replaced := c.captureHeartbeat(host, leader)
	c.restartWithDisk(host, c.NewDisk())
	c.orderBlocks(1)
	c.waitForConvergence()
	current := c.captureHeartbeat(host, leader)

	for _, heartbeat := range []*wire.OrdererEnvelope{replaced, current} {
		request := &wire.RecoveryRequest{Incarnation: heartbeat.GetIncarnation(), IncarnationNumbers: heartbeat.GetIncarnationNumbers()}
		leader.orderer.HandleMessage(wire.Peer{Name: host.name, Role: wire.RoleOrderer}, request)
		_, isAnswered := captureMessage(c, leader, host, func(reply *wire.RecoveryReply) bool { return reply.GetIncarnation() == request.GetIncarnation() })
		if expected := heartbeat == current; isAnswered != expected {
			t.Errorf("isAnswered is %t for incarnation numbers %v, expected %t: the current numbers are %v",
				isAnswered, request.GetIncarnationNumbers(), expected, current.GetIncarnationNumbers())
		}
	}
}

func TestNodeConfirmsNoReadFromATermRangeBelowItsFence(t *testing.T) {
	t.Parallel()
	const firstTermOfSecondRange = 1_000_000_000_000
	for fenceTerm, expected := range map[uint64]error{firstTermOfSecondRange - 1: nil, firstTermOfSecondRange: client.ErrUnavailable} {
		c := startCluster(t, 1)
		c.orderBlocks(1)
		c.waitForConvergence()
		// A RecoveryReply would raise the orderers' term to fenceTerm.
		c.network.Filter = func(_ wire.Peer, _ string, message proto.Message) bool {
			_, isReply := message.(*wire.RecoveryReply)
			return !isReply
		}
		reader := c.nodes[0].client
		reader.HandleMessage(wire.Peer{Name: c.orderers[0].name, Role: wire.RoleOrderer}, &wire.RecoveryRequest{FenceTerm: fenceTerm})
		if _, err := waitForResult(c, reader.ReadIndex); !errors.Is(err, expected) {
			t.Errorf("ReadIndex returned error %v with fence term %d, expected %v", err, fenceTerm, expected)
		}
	}
}

func TestNodeStoresTheIncarnationNumbersOfARecoveryRequestBeforeItReplies(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	node, expected := c.nodes[0], []uint64{11, 12, 13, 14, 15}
	for index, request := range []*wire.RecoveryRequest{{IncarnationNumbers: expected}, {}} {
		c.restartWithDisk(node, node.disk.Clone())
		sender := c.orderers[index]
		node.client.HandleMessage(wire.Peer{Name: sender.name, Role: wire.RoleOrderer}, request)
		reply, _ := captureMessage(c, node, sender, func(*wire.RecoveryReply) bool { return true })
		if !slices.Equal(reply.GetIncarnationNumbers(), expected) {
			t.Errorf("the reply to %s has incarnation numbers %v, expected %v", sender.name, reply.GetIncarnationNumbers(), expected)
		}
	}
}
