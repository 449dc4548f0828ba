package faults

import (
	"math/rand/v2"
	"time"
)

// isolateLeaders leaves the ordering leader and a shard leader connected to each other and to clients.
func isolateLeaders(c *testCluster) {
	c.isolateProcesses(c.listLeaders()...)
	c.requireProgressDuringFault()
}

func isolateEachOrderer(c *testCluster) {
	orderers := c.listOrderers()
	c.blockOneWay(orderers, orderers)
	c.requireStall()
}

func blockLeadersOneWay(c *testCluster) {
	for index := range c.listLeaders() {
		for _, isInbound := range []bool{false, true} {
			senders := c.listLeaders()[index : index+1]
			receivers := c.listNames("", senders...)
			if isInbound {
				senders, receivers = receivers, senders
			}
			c.blockOneWay(senders, receivers)
			c.requireProgressDuringFault()
			c.healCluster()
		}
	}
}

func partitionOrdererPartially(c *testCluster) {
	for _, blockLinks := range []func(orderers []string){
		// The leader reaches one orderer.
		func(orderers []string) { c.blockBothWays(orderers[:1], orderers[2:]) },
		// The leader reaches no node.
		func(orderers []string) { c.blockBothWays(orderers[:1], c.listNames("node")) },
		// One follower reaches all orderers, and they reach only that one.
		func(orderers []string) { c.blockOneWay(orderers[:4], orderers[:4]) },
	} {
		blockLinks(c.listOrderers())
		c.requireProgressDuringFault()
		c.healCluster()
	}
}

// partitionNodePartially cuts a shard leader off from one role at a time. Each time another replica can do better.
func partitionNodePartially(c *testCluster) {
	for _, role := range []string{"node", "orderer", "prover"} {
		leader := c.listLeaders()[1:]
		c.blockBothWays(leader, c.listNames(role, leader...))
		c.requireProgressDuringFault()
		c.healCluster()
	}
}

// delayAndCloseConnections makes messages late or lost on every hop, so their senders repeat them, and proofs
// finish out of order.
func delayAndCloseConnections(c *testCluster) {
	const closeInterval, closedShare = 100 * time.Millisecond, 0.05
	for _, maxDelay := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 600 * time.Millisecond} {
		c.setMaxDelay(maxDelay)
		time.Sleep(faultDuration)
		for range faultDuration / closeInterval {
			c.closeConnections(func(link) bool { return rand.Float64() < closedShare })
			time.Sleep(closeInterval)
		}
	}
}

// loseReplies delivers requests and discards the responses: first of the API, then of node-1 to forwards.
func loseReplies(c *testCluster) {
	const repeatCount, lossDuration = 3, 300 * time.Millisecond
	for range repeatCount {
		for _, sides := range [][2][]string{{c.listNames("node"), {clientName}}, {{"node-1"}, {"node-2"}}} {
			c.blockOneWay(sides[0], sides[1])
			time.Sleep(lossDuration)
			c.closeConnections(func(dial link) bool { return c.isBlocked[dial] || c.isBlocked[link{dial.receiver, dial.sender}] })
			c.healCluster()
		}
	}
}
