package simulation

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestLeaderWithSlowBulkLinksIsReplaced(t *testing.T) {
	s := startScenario(t)
	leader, startTime := s.nodes[0], s.Now()
	updates := s.startSlowBlock()
	// BulkRates is keyed by the receiver. Filter runs before each send, and so can restrict it to one sender.
	leaderRates := s.network.BulkRates
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if s.network.BulkRates = nil; from.Name == leader.name {
			s.network.BulkRates = leaderRates
		}
		return s.observeMessage(from, to, message)
	}
	s.runUntil(time.Minute, func() bool { return updates[len(updates)-1].Last })
	latency := s.Now() - startTime
	s.runFor(10 * time.Second)
	var err error
	if shard := s.nodes[2].node.Ordering().View().Shards[0]; shard.Leader == leader.name && latency > 5*time.Second {
		err = fmt.Errorf("%s still leads shard 0 after a batch took %s", leader.name, latency)
	}
	knownbug.ExpectFailure(t, "still leads shard 0", err)
}
