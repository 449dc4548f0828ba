package peers

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var nodeNames = []string{"a", "b", "c"}

// testNode has one replica, which publishes every 100 ms unless isStuck is set.
type testNode struct {
	*Monitor
	process                           *simulator.Process
	chainDelay, diskLatency, readHang time.Duration
	usage                             cpumeter.Usage
	isStuck                           bool
	changeCount                       int
}

type testCluster struct {
	*simulator.Scheduler
	isChainElecting bool
	network         *simulator.Network
	nodes           map[string]*testNode
}

func startCluster() *testCluster { return startClusterWithDelays(nil) }

func startClusterWithDelays(getLinkDelay func(from, to string) time.Duration) *testCluster {
	scheduler := simulator.NewScheduler(1)
	c := &testCluster{Scheduler: scheduler, network: scheduler.NewNetwork(), nodes: map[string]*testNode{}}
	c.network.GetLinkDelay = getLinkDelay
	config := &wire.Config{Placements: []*wire.Placement{{Replicas: nodeNames}}}
	for _, name := range nodeNames {
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: name})
		node := &testNode{process: scheduler.NewProcess(), usage: cpumeter.Usage{SpareCores: 1}}
		loop, endpoint := node.process.NewLoop("monitor"), c.network.Attach(node.process, wire.Peer{Name: name, Role: wire.RoleNode})
		node.Monitor = New(Options{
			Name: name, ShardCount: 1, Loop: loop, Network: endpoint, Logger: slog.New(slog.DiscardHandler),
			ProbeChain:      func(done func(block.Height, error)) { loop.AfterFunc(node.chainDelay, func() { done(0, nil) }) },
			IsChainElecting: func() bool { return c.isChainElecting },
			GetStallTime:    func(time.Time) time.Duration { return node.readHang },
			MeasureCPU:      func() cpumeter.Usage { return node.usage },
			OnChange:        func(block.ShardID) { node.changeCount++ },
		})
		endpoint.Handler = func(from wire.Peer, message proto.Message) bool { return node.HandleMessage(from.Name, message) }
		eventloop.Repeat(loop, 100*time.Millisecond, func() bool {
			if !node.isStuck {
				node.Publish(&wire.ReplicaStatus{}, node.diskLatency)
			}
			return true
		})
		node.SetConfig(config)
		c.nodes[name] = node
	}
	scheduler.RunFor(2 * time.Second)
	return c
}

func TestPeerIsDisconnectedWithinItsBound(t *testing.T) {
	for name, fault := range map[string]struct {
		start func(*testCluster)
		bound time.Duration
	}{
		"exit":          {func(c *testCluster) { c.network.ReportExit("a"); c.nodes["a"].process.Kill() }, 5 * time.Millisecond},
		"pause":         {func(c *testCluster) { c.nodes["a"].process.Pause() }, 180 * time.Millisecond},
		"deaf peer":     {func(c *testCluster) { c.network.Block("b", "a") }, 360 * time.Millisecond},
		"stuck replica": {func(c *testCluster) { c.nodes["a"].isStuck = true }, 1100 * time.Millisecond},
	} {
		c := startCluster()
		observer := c.nodes["b"]
		observer.changeCount = 0
		if !observer.GetMember("a", 0).IsConnected {
			t.Fatal("the peer is not connected before the fault")
		}
		fault.start(c)
		c.RunFor(fault.bound)
		if observer.GetMember("a", 0).IsConnected || !observer.GetMember("c", 0).IsConnected {
			t.Errorf("%s: after %v the members are %+v and %+v", name, fault.bound, observer.GetMember("a", 0), observer.GetMember("c", 0))
		}
	}
}

func TestPausedNodeDoesNotBlameItsPeers(t *testing.T) {
	c := startCluster()
	paused := c.nodes["a"]
	paused.process.Pause()
	c.RunFor(5 * time.Second)
	paused.changeCount = 0
	paused.process.Resume()
	c.RunFor(time.Second)
	if paused.changeCount != 0 || paused.GetCondition().IsSlow {
		t.Errorf("the node saw %d changes, and its condition is %+v", paused.changeCount, paused.GetCondition())
	}
}

func TestOnlyANodeThatIsSlowerThanItsPeersIsSlow(t *testing.T) {
	for name, slowDown := range map[string]func(c *testCluster, name string){
		"links": func(c *testCluster, name string) { c.network.SendDelays[name] = 200 * time.Millisecond },
		"chain": func(c *testCluster, name string) { c.nodes[name].chainDelay = time.Hour },
		"saves": func(c *testCluster, name string) { c.nodes[name].diskLatency = 400 * time.Millisecond },
		"reads": func(c *testCluster, name string) { c.nodes[name].readHang = 2 * time.Second },
	} {
		c := startCluster()
		slowDown(c, "a")
		c.RunFor(2 * time.Second)
		if slow, other := c.nodes["a"].GetCondition(), c.nodes["b"].GetCondition(); !slow.IsSlow || len(slow.FasterPeers) != 2 ||
			other.IsSlow || !slices.Equal(other.ImpairedNodes, []string{"a"}) {
			t.Errorf("%s: the conditions are %+v and %+v, expected only the first node to be slow", name, slow, other)
		}
		c = startCluster()
		for _, node := range nodeNames {
			slowDown(c, node)
		}
		if c.RunUntil(10*time.Second, func() bool { return c.nodes["a"].GetCondition().IsSlow }) {
			t.Errorf("%s: a node is slow although all are: %+v", name, c.nodes["a"].GetCondition())
		}
	}
}

func TestOrderingElectionMakesNoNodeSlow(t *testing.T) {
	c := startCluster()
	c.nodes["a"].chainDelay = time.Hour
	c.RunFor(250 * time.Millisecond)
	c.isChainElecting = true
	if c.RunUntil(1500*time.Millisecond, func() bool { return c.nodes["a"].GetCondition().IsSlow }) {
		t.Errorf("the condition during the election is %+v", c.nodes["a"].GetCondition())
	}
}

func TestShortDelayOfAnOrdererMakesNoNodeSlow(t *testing.T) {
	c := startCluster()
	node := c.nodes["a"]
	isSlow := func() bool { return node.GetCondition().IsSlow }
	node.chainDelay = 200 * time.Millisecond
	c.AfterFunc(1200*time.Millisecond, func() { node.chainDelay = 0 })
	if c.RunUntil(5*time.Second, isSlow) {
		t.Errorf("the condition is %+v, expected a delay of 1.2 s to be ignored", node.GetCondition())
	}
	node.chainDelay = 200 * time.Millisecond
	if !c.RunUntil(2500*time.Millisecond, isSlow) {
		t.Errorf("the condition is %+v, expected a lasting delay to make the node slow", node.GetCondition())
	}
}

func TestDistantNodeIsSlowOnlyAfterTheSameDelayAsOthers(t *testing.T) {
	roundTrips := map[string]time.Duration{"ab": 30 * time.Millisecond, "ac": 60 * time.Millisecond, "bc": 70 * time.Millisecond}
	for name, floor := range map[string]time.Duration{"b": roundTrips["ab"], "c": roundTrips["ac"]} {
		for delay, expected := range map[time.Duration]bool{70 * time.Millisecond: false, 110 * time.Millisecond: true} {
			c := startClusterWithDelays(func(from, to string) time.Duration { return roundTrips[min(from, to)+max(from, to)] / 2 })
			c.nodes[name].chainDelay = floor + delay
			c.RunFor(3 * time.Second)
			own, other := c.nodes[name].GetCondition(), c.nodes["a"].GetCondition()
			if own.IsSlow != expected || slices.Contains(other.ImpairedNodes, name) != expected {
				t.Errorf("with a delay of %v in %s the conditions are %+v and %+v, expected slowness to be %t", delay, name, own, other, expected)
			}
		}
	}
}
