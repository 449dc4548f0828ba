package orderer_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// These stalls expire no failure detector's timeout.
	stallTime, runTime = 60 * time.Millisecond, 60 * time.Millisecond
	maxStalledReadTime = 30 * time.Millisecond
)

// startSettledScenario returns a cluster that orderer-1 leads, with a round trip of 2 ms unless layout is "regions".
func startSettledScenario(t *testing.T, layout string) *scenario {
	s := &scenario{t: t, seed: 1}
	s.startScenario(layout)
	s.network.MinLatency, s.network.MaxLatency = time.Millisecond, time.Millisecond
	return s
}

// measureReads has the first node order blocks, while each node starts a read every 5 ms. It returns the sorted times of the reads.
func (s *scenario) measureReads(duration time.Duration) (readTimes []time.Duration) {
	endTime, openCount := s.Now()+duration, 1
	var proposeNext func(error)
	proposeNext = func(err error) {
		s.requireNoError(err)
		if s.Now() < endTime {
			s.nodes[0].client.Propose(s.buildBlock(s.nodes[0], validProof), proposeNext)
		} else {
			openCount--
		}
	}
	proposeNext(nil)
	for ; s.Now() < endTime; s.RunFor(5 * time.Millisecond) {
		for _, node := range s.nodes {
			startTime, exposedHeight := s.Now(), s.exposedHeight
			openCount++
			node.client.ReadIndex(func(height block.Height, err error) {
				s.requireNoError(err)
				if height < exposedHeight {
					s.t.Errorf("%s read height %d after height %d was exposed", node.name, height, exposedHeight)
				}
				readTimes, openCount = append(readTimes, s.Now()-startTime), openCount-1
			})
		}
	}
	s.waitUntil("the last results", func() bool { return openCount == 0 })
	slices.Sort(readTimes)
	return readTimes
}

func (s *scenario) requireLeader(expected string) {
	s.t.Helper()
	if actual := s.describeLeader(); actual != expected {
		s.t.Fatalf("the result is %q, expected %q", actual, expected)
	}
}

func TestStalledFollowersDelayNoRead(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, "")
	s.measureReads(time.Second)
	// They are the sources of node-2 and node-3.
	for _, follower := range s.orderers[1:3] {
		follower.process.SetStallCycle(stallTime, runTime)
	}
	if longest := slices.Max(s.measureReads(3 * time.Second)); longest > maxStalledReadTime {
		t.Errorf("a read took %v, expected at most %v", longest, maxStalledReadTime)
	}
	s.requireLeader("leader: o1, elections: 0")
	for _, follower := range s.orderers[1:3] {
		follower.process.SetStallCycle(0, 0)
	}
	s.RunFor(20 * time.Second)
	if s.sources["node-2"] != "orderer-2" || s.sources["node-3"] != "orderer-3" {
		t.Errorf("the sources are %v, expected each node's first preference again", s.sources)
	}
}

func TestRoundTurnsToOtherFollowersBeforeTheNextTick(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, "")
	node := s.nodes[0]
	for range 20 {
		s.RunFor(s.DrawDuration(100*time.Millisecond, 200*time.Millisecond))
		_, err := waitForResult(s.cluster, node.client.ReadIndex)
		s.requireNoError(err)
		lostCount := 0
		s.network.Filter = func(_ wire.Peer, to string, message proto.Message) bool {
			if _, isRequest := message.(*wire.TermRequest); !isRequest || to == s.orderers[0].name {
				return true
			}
			lostCount++
			return lostCount > 2
		}
		startTime := s.Now()
		_, err = waitForResult(s.cluster, node.client.ReadIndex)
		s.requireNoError(err)
		if readTime, limit := s.Now()-startTime, 15*time.Millisecond; readTime > limit {
			t.Fatalf("a read took %v without two followers, expected at most %v", readTime, limit)
		}
		s.network.Filter = nil
	}
}

func TestNodeThatReceivesNoStreamBecomesUnhealthyBesideReads(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, "")
	node, subscriptions := s.nodes[1], make(map[uint64]bool)
	s.network.Filter = func(from wire.Peer, to string, message proto.Message) bool {
		if request, isRequest := message.(*wire.StreamRequest); isRequest && from.Name == node.name {
			subscriptions[request.GetSubscriptionId()] = true
		}
		_, isUpdate := message.(*wire.StreamUpdate)
		return !isUpdate || to != node.name
	}
	s.orderBlocks(1)
	for endTime := s.Now() + 1500*time.Millisecond; s.Now() < endTime; s.RunFor(5 * time.Millisecond) {
		node.client.ReadIndex(func(block.Height, error) {})
	}
	if node.client.Health().Healthy || len(subscriptions) > 12 {
		t.Errorf("health is %+v after %d subscriptions, expected an unhealthy node and at most 12", node.client.Health(), len(subscriptions))
	}
}

func TestLeaderThatKeepsStallingHandsOver(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, "")
	for _, host := range s.orderers[:2] {
		host.process.SetStallCycle(stallTime, runTime)
	}
	s.measureReads(4500 * time.Millisecond)
	s.requireLeader("leader: o3, elections: 1")
	if longest := slices.Max(s.measureReads(2 * time.Second)); longest > maxStalledReadTime {
		t.Errorf("a read took %v, expected at most %v", longest, maxStalledReadTime)
	}
}

func TestEqualRandomStallsMoveNoLeadership(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, "")
	for range 1000 {
		host := s.orderers[s.Random.IntN(ordererCount)]
		host.process.Pause()
		s.RunFor(s.DrawDuration(0, stallTime))
		host.process.Resume()
		s.RunFor(s.DrawDuration(0, stallTime))
	}
	s.requireLeader("leader: o1, elections: 0")
}

func TestStallsThatFollowTheLeadershipDoNotCirculateIt(t *testing.T) {
	t.Parallel()
	s := startSettledScenario(t, "")
	for range 40 {
		leader, followers := s.waitForLeader()
		for _, follower := range followers {
			follower.process.SetStallCycle(0, 0)
		}
		leader.process.SetStallCycle(stallTime, runTime)
		s.RunFor(10 * (stallTime + runTime))
	}
	s.requireLeader("leader: o5, elections: 4")
}

func TestStallsMoveNoLeadershipOutOfItsZoneOrRegion(t *testing.T) {
	t.Parallel()
	for layout, zone := range map[string]string{"zones": "a", "regions": ""} {
		s := startSettledScenario(t, layout)
		if zone != "" {
			s.changeConfig(func(config *wire.Config) { config.OrderingLeaderZone = zone })
		}
		for _, host := range s.orderers[:2] {
			host.process.SetStallCycle(stallTime, runTime)
		}
		s.RunFor(15 * time.Second)
		s.requireLeader("leader: o1, elections: 0")
	}
}
