package peers

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// isTrusted reports whether observer's replica would keep name as its leader.
func (c *testCluster) isTrusted(observer, name string) bool {
	member := c.nodes[observer].GetMember(name, 0)
	return member.IsConnected || member.IsStalled
}

// stallNode freezes the named process, or its whole host, for duration. Then the cluster runs for restTime.
func (c *testCluster) stallNode(name string, isHost bool, duration, restTime time.Duration) {
	if process := c.nodes[name].process; isHost {
		process.Suspend()
	} else {
		process.Pause()
	}
	c.RunFor(duration)
	c.nodes[name].process.Resume()
	c.RunFor(restTime)
}

func (c *testCluster) changeConfig(change func(*wire.Config)) {
	config := &wire.Config{Placements: []*wire.Placement{{Replicas: nodeNames}}}
	for _, name := range nodeNames {
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: name})
	}
	change(config)
	for _, name := range nodeNames {
		c.nodes[name].SetConfig(config)
	}
	c.RunFor(time.Second)
}

func TestTimeUntilAVoteFollowsTheEvidence(t *testing.T) {
	const millisecond = time.Millisecond
	drainNode := func(config *wire.Config) { config.Nodes[2].Draining = true }
	for name, test := range map[string]struct {
		prepare func(*testCluster)
		// These are the expected times for a paused process and for a host without power.
		pause, powerLoss time.Duration
	}{
		"no stall":                {func(*testCluster) {}, 250 * millisecond, 125 * millisecond},
		"stall of the process":    {func(c *testCluster) { c.stallNode("a", false, 400*millisecond, time.Minute) }, 875 * millisecond, 125 * millisecond},
		"stall of another":        {func(c *testCluster) { c.stallNode("c", false, 400*millisecond, time.Minute) }, 875 * millisecond, 125 * millisecond},
		"stall of a host":         {func(c *testCluster) { c.stallNode("c", true, 400*millisecond, time.Minute) }, 875 * millisecond, 875 * millisecond},
		"old stall":               {func(c *testCluster) { c.stallNode("a", true, 150*millisecond, 4*time.Minute) }, 250 * millisecond, 125 * millisecond},
		"outage":                  {func(c *testCluster) { c.stallNode("a", false, 3*time.Second, 5*time.Second) }, 250 * millisecond, 125 * millisecond},
		"stopping node":           {func(c *testCluster) { c.nodes["c"].SetStopping(); c.RunFor(time.Second) }, time.Second, time.Second},
		"drain":                   {func(c *testCluster) { c.changeConfig(drainNode) }, time.Second, time.Second},
		"move":                    {func(c *testCluster) { c.changeConfig(func(next *wire.Config) { next.Placements[0].Outgoing = "c" }) }, time.Second, time.Second},
		"old drain":               {func(c *testCluster) { c.changeConfig(drainNode); c.RunFor(30 * time.Second) }, 250 * millisecond, 125 * millisecond},
		"unrelated configuration": {func(c *testCluster) { c.changeConfig(func(next *wire.Config) { next.Version++ }) }, 250 * millisecond, 125 * millisecond},
	} {
		for fault, expected := range map[string]time.Duration{"pause": test.pause, "power loss": test.powerLoss, "exit": 0} {
			c := startCluster()
			test.prepare(c)
			if fault == "exit" {
				c.network.ReportExit("a")
			}
			if fault == "pause" {
				c.nodes["a"].process.Pause()
			} else {
				c.nodes["a"].process.Kill()
			}
			startTime := c.Now()
			c.RunUntil(2*time.Second, func() bool { return !c.isTrusted("b", "a") })
			if elapsed := c.Now() - startTime; (elapsed - expected).Abs() > 2*heartbeatInterval {
				t.Errorf("%s: the vote came %v after the %s, expected %v", name, elapsed, fault, expected)
			}
		}
	}
}
