package client

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// forkReportDuration is how long a node that has found a fork reports it before the process stops.
const forkReportDuration = time.Second

// silentReportTicks (200 ms) is the interval of reports to orderers that send no heartbeats. A recovery through the nodes takes longer.
const silentReportTicks = 8

// needsPositionReport reports whether the sender of heartbeat, whose last one was previous, must learn what this node has exposed.
func (c *Client) needsPositionReport(heartbeat, previous *wire.OrdererHeartbeat) bool {
	applied, record := heartbeat.GetApplied(), c.positions.record
	if heartbeat.GetLeader() == "" || applied.GetTerm() < record.fenceTerm {
		return true // The next leader needs a term that passes this node's fence and a log that reaches its position.
	}
	// A leader that was elected without this node may lack that position, if too many disks were old.
	isLeaderBehind := heartbeat.GetLeaderTerm() != 0 && applied.IsBefore(record.position) && applied.GetIndex() == previous.GetApplied().GetIndex()
	return c.stream.view == nil || applied.GetTerm() > record.position.GetTerm() || isLeaderBehind
}

// reportToSilentOrderers reaches those that do not know this node, because their disks predate its addition.
func (c *Client) reportToSilentOrderers() {
	if c.leaderlessTicks%silentReportTicks != 0 {
		return
	}
	for _, member := range c.routes.orderers {
		if member.silence.IsSilent() {
			c.handleRecoveryRequest(member, nil)
		}
	}
}

// reportFork tells every orderer what this node has exposed, so that they halt, and then stops the process. The client drops
// their heartbeats meanwhile, so reportToSilentOrderers repeats the report.
func (c *Client) reportFork(cause error) {
	err := fmt.Errorf("the orderers' chain differs from the one that %s has followed: %w", c.options.Name, cause)
	c.logger.Error("reporting a fork to the orderers", "error", err)
	c.hasFoundFork = true
	for _, member := range c.routes.orderers {
		c.handleRecoveryRequest(member, nil)
	}
	c.loop.AfterFunc(forkReportDuration, func() { c.loop.Fail(err) })
}
