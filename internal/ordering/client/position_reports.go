package client

import "github.com/pollard-pay/pollard/internal/platform/wire"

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
