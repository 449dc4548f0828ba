package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// isolateLeaders leaves the ordering leader and a shard leader connected to each other and to clients.
func isolateLeaders(c *testCluster) {
	leaders := c.listLeaders()
	c.isolateProcesses(leaders...)
	// The history checker requires that the isolated node does not answer without this payment.
	c.orderTransfer(c.listNames("node", leaders...)[0], c.workload.NewProbeTransfer(0, 1))
	ctx, cancel := context.WithTimeout(c.t.Context(), faultDuration)
	defer cancel()
	_, _ = c.workload.ReadProbePair(ctx, c.getNodeIndex(leaders[1]))
	<-ctx.Done()
	c.waitForProgress()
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

// delayChainToNode repeatedly leaves node-1 behind the other nodes, for less than it takes to replace a leader.
func delayChainToNode(c *testCluster) {
	const repeatCount, lagDuration, recoveryDuration = 20, 400 * time.Millisecond, 100 * time.Millisecond
	c.waitUntil(c.spendUnseenCredit)
	for range repeatCount {
		c.blockOneWay(c.listNames("orderer"), []string{"node-1"})
		c.keepLinksBlocked(lagDuration)
		c.healLinks()
		time.Sleep(recoveryDuration)
	}
}

// spendUnseenCredit asks a leader to spend a final credit that it has not received. The history checker requires that it does not reject.
func (c *testCluster) spendUnseenCredit() error {
	shards := c.getStatus("node-1").Shards
	sender, lagging := shards[0].Leader, shards[1].Leader
	ctx := c.t.Context()
	before, err := c.workload.ReadProbePair(ctx, c.getNodeIndex(sender))
	if err != nil || sender == lagging {
		return fmt.Errorf("shards 0 and 1 have the leaders %s and %s, and a read has error %v; expected different leaders", sender, lagging, err)
	}
	credit, debit := c.workload.NewProbeTransfer(0, 1), c.workload.NewProbeTransfer(1, before.Accounts[1].Balance+1)
	accepted, _ := c.workload.SubmitTransfer(ctx, c.getNodeIndex(sender), api.Wait_WAIT_ACCEPTED, credit)
	err = c.blockAtStage(stageEntry, accepted, c.listNames("orderer"), []string{lagging})
	c.orderTransfer(sender, credit)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, faultDuration)
	defer cancel()
	if routing, err := c.getClient(sender).GetRouting(ctx, &api.GetRoutingRequest{}); err != nil || routing.Shards[1].Epoch != shards[1].Epoch {
		c.healCluster()
		return fmt.Errorf("%s was replaced before it got the debit (error: %v)", lagging, err)
	}
	receipt, _ := c.workload.SubmitTransfer(ctx, c.getNodeIndex(lagging), api.Wait_WAIT_ACCEPTED, debit)
	harness.LogStep(c.t, "the lagging leader answers", receipt)
	c.healLinks()
	c.orderTransfer(sender, debit)
	return nil
}

// loseReplies delivers requests and discards the responses: first of the API, then of node-1 to forwards.
func loseReplies(c *testCluster) {
	const repeatCount, lossDuration = 3, 300 * time.Millisecond
	for range repeatCount {
		for _, sides := range [][2][]string{{c.listNames("node"), {clientName}}, {{"node-1"}, {"node-2"}}} {
			c.blockOneWay(sides[0], sides[1])
			c.keepLinksBlocked(lossDuration)
			c.closeConnections(func(dial link) bool { return c.isBlocked[dial] || c.isBlocked[link{dial.receiver, dial.sender}] })
			c.healCluster()
		}
	}
}

// loseForwardReply repeats its fault until a marker is final whose call ended without the leader's reply.
func loseForwardReply(c *testCluster) {
	c.waitUntil(func() error {
		c.healCluster()
		leader := c.listLeaders()[1]
		forwarder := c.listNames("node", leader)[0]
		c.blockOneWay(c.listNames("node", forwarder), []string{forwarder})
		marker, err := c.submitMarker(forwarder, 0, faultDuration)
		c.healCluster()
		if outcome := c.lookUpMarker(leader, marker); err != nil || marker.Epoch != 0 || outcome.GetStatus() != api.Status_STATUS_FINAL {
			return fmt.Errorf("a marker has receipt {%v}, error %v and outcome {%v}, expected a final one without an acceptance", marker, err, outcome)
		}
		return nil
	})
}

// delayDeposedLeader delivers a shard leader's proven headers only after its successor has reported their
// transfers dropped. The other replicas restart, so they adopt none of those blocks, and the provers are paused,
// so the headers still extend the shard's tip.
func delayDeposedLeader(c *testCluster) {
	// proposalDuration lets the leader propose further headers before it notices the fault.
	const proposalDuration = 800 * time.Millisecond
	for shard := range uint32(zoneCount) {
		c.waitUntil(func() error {
			marker := c.acceptMarker("node-1", shard)
			before := c.getStatus("node-1").Shards[shard]
			if err := c.blockAtStage(stageProposal, marker, []string{before.Leader}, c.listNames("orderer")); err != nil {
				return err
			}
			others := c.listNames("node", before.Leader)
			observer := c.getNodeIndex(others[0])
			c.killProcesses(others...)
			time.Sleep(proposalDuration)
			c.pauseProcesses(append(c.listNames("prover"), before.Leader)...)
			c.startProcesses(others...)
			c.waitUntil(func() error {
				routing, err := c.workload.GetClient(observer).GetRouting(c.t.Context(), &api.GetRoutingRequest{})
				if err == nil && routing.Shards[shard].Epoch <= before.Epoch {
					err = fmt.Errorf("shard %d is still in epoch %d", shard, before.Epoch)
				}
				return err
			})
			outcome := c.waitUntilSettled(others[0], marker)
			c.workload.LookUpPending(c.t.Context(), observer)
			c.healLinks()
			time.Sleep(proposalDuration)
			isDelivered := len(c.trace.listReceivers(newMarkerStage(stageProposal, marker))) > 0
			c.lookUpMarker(others[0], marker)
			c.workload.LookUpPending(c.t.Context(), observer)
			c.healCluster()
			if outcome.Status == api.Status_STATUS_FINAL || !isDelivered {
				return fmt.Errorf("a marker has outcome {%v}, and the delivery of its header is %t; expected a drop and then a delivery", outcome, isDelivered)
			}
			return nil
		})
	}
}

// revokeTokenDuringPartition revokes a token while one node reaches its peers but no orderer.
func revokeTokenDuringPartition(c *testCluster) {
	config := c.ClientConfig
	config.Endpoints = []string{c.GetProcess("node-1").Endpoint}
	config.Token = strings.TrimSpace(c.RunCommand(c.t, "token", "create", "reader", "--scopes", "read").RequireSuccess(c.t))
	waitForAnswer := func(expected string) {
		c.waitUntil(func() error {
			ledger, err := client.New(config, client.Options{DisableDiscovery: true, Timeout: time.Second})
			harness.RequireNoError(c.t, err)
			defer ledger.Close()
			if _, err := ledger.GetAccountsAt(c.t.Context(), 0, 1); !strings.Contains(fmt.Sprint(err), expected) {
				return fmt.Errorf("a read at height 0 returns error %v, expected %q", err, expected)
			}
			return nil
		})
		harness.LogStep(c.t, "node-1 answers", expected)
	}
	waitForAnswer("<nil>")
	c.blockBothWays([]string{"node-1"}, c.listNames("orderer"))
	c.requireProgressDuringFault()
	waitForAnswer("<nil>")
	c.RunCommand(c.t, "token", "revoke", "reader").RequireSuccess(c.t)
	harness.LogStep(c.t, "the token is revoked")
	waitForAnswer("lacks a change of the configuration")
	c.healCluster()
	waitForAnswer("unknown or revoked")
}
