package client

import (
	"fmt"
	"math"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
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
	if c.health.leaderlessTicks%silentReportTicks != 0 {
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
	c.phase = phaseForked
	for _, member := range c.routes.orderers {
		c.handleRecoveryRequest(member, nil)
	}
	c.loop.AfterFunc(forkReportDuration, func() { c.loop.Fail(err) })
}

// handleRecoveryRequest reports the newest position that this node may have exposed. The reply leaves
// once the request's fence is durable.
func (c *Client) handleRecoveryRequest(sender *orderer, request *wire.RecoveryRequest) {
	c.answerRecoveryRequest(request, func(reply *wire.RecoveryReply) { c.network.Send(sender.name, reply) })
}

// ReportPosition raises the fence to fenceTerm, and calls done with what a recovering orderer would learn, and with the greatest height
// of RecordReceiptHeight. A slow disk may drop the call.
func (c *Client) ReportPosition(fenceTerm uint64, done func(_ *wire.RecoveryReply, receiptHeight block.Height)) {
	c.loop.Post(func() {
		c.answerRecoveryRequest(&wire.RecoveryRequest{FenceTerm: fenceTerm, ConfigVersion: math.MaxUint64}, func(reply *wire.RecoveryReply) {
			done(reply, c.positions.record.receiptHeight)
		})
	})
}

// IsHeightRecorded reports whether a forced recovery would learn from this node, even after a restart, that height is final.
func (c *Client) IsHeightRecorded(height block.Height) bool {
	view := c.View()
	return view != nil && height <= view.Height || uint64(height) <= c.durableReceiptHeight.Load()
}

// RecordReceiptHeight calls done once IsHeightRecorded holds for height, which a replica has reported as final. A slow disk may drop the call.
func (c *Client) RecordReceiptHeight(height block.Height, done func()) {
	c.loop.Post(func() {
		if c.positions.isBacklogFull() {
			return
		}
		c.positions.raiseRecord(positionRecord{receiptHeight: height})
		c.positions.runWhenDurable(func() {
			c.durableReceiptHeight.Store(max(uint64(height), c.durableReceiptHeight.Load()))
			done()
		})
	})
}

func (c *Client) answerRecoveryRequest(request *wire.RecoveryRequest, sendReply func(*wire.RecoveryReply)) {
	if c.positions.isBacklogFull() {
		return
	}
	c.positions.raiseRecord(positionRecord{fenceTerm: request.GetFenceTerm(), reservedTerm: request.GetReservedTerm()})
	c.positions.raiseIncarnationNumbers(request.GetIncarnationNumbers())
	record := c.positions.record
	reply := &wire.RecoveryReply{
		Incarnation: request.GetIncarnation(), Round: request.GetRound(), SenderIncarnation: c.options.Incarnation,
		Term: record.fenceTerm, ReservedTerm: record.reservedTerm, Position: record.position, IsConfirmed: c.stream.view != nil,
		Exposed: record.encodeExposed(), RequestSendTime: request.GetSendTime(), IncarnationNumbers: record.encodeIncarnationNumbers(len(c.routes.orderers)),
	}
	if view := c.stream.view; request != nil && view != nil && view.Config.GetVersion() > request.GetConfigVersion() {
		reply.Config = view.Config
	}
	c.positions.runWhenDurable(func() {
		reply.LedgerTime, reply.MaxLag = uint64(c.clock.sample.Load().Extrapolate(c.loop.Now())), uint64(c.getOrdererLag().Microseconds())
		sendReply(reply)
	})
}
