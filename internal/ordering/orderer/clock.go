package orderer

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// idleRecordInterval bounds the age of the chain's newest time, from which a restarted cluster measures its stop.
	idleRecordInterval = time.Minute
	// readRecordInterval replaces it while nodes read. Only a record or a block ends a period for good.
	readRecordInterval = 5 * time.Second
	// recordTimeout is how long the leader expects a record that it has appended to be applied.
	recordTimeout = time.Second
)

// ledgerClock connects a ledgertime.Clock to the heartbeats and to the chain.
type ledgerClock struct {
	*environment
	options Options
	peers   *peerSet
	applier *applier

	clock ledgertime.Clock
	// sendTimeOrigin is the monotonic time at which getSendTime would be 0.
	sendTimeOrigin time.Time
	// unappliedTime is the newest timestamp that the log had at the start.
	unappliedTime block.Timestamp
	// takenRecord is the result of takeRecord at takenAt.
	takenRecord *wire.ClockRecord
	takenAt     time.Time
	// readTime is the ledger time of the newest read by a node.
	readTime block.Timestamp
	// suspendedTime is the highest result of ReadSuspendedTime.
	suspendedTime time.Duration
}

func newLedgerClock(options Options, env *environment, peers *peerSet, applier *applier, unapplied []*raftpb.Entry) *ledgerClock {
	c := &ledgerClock{environment: env, options: options, peers: peers, applier: applier, clock: ledgertime.Clock{Majority: peers.getMajority()}}
	c.sendTimeOrigin = env.loop.Now().Add(-time.Microsecond)
	for _, entry := range slices.Backward(unapplied) {
		if proposal := new(wire.Proposal); proto.Unmarshal(entry.GetData(), proposal) == nil && proposal.GetTimestamp() != 0 {
			c.unappliedTime = block.Timestamp(proposal.GetTimestamp())
			break
		}
	}
	return c
}

// getTime returns the ledger time, which is 0 until this orderer has exchanged heartbeats with a majority.
func (c *ledgerClock) getTime() block.Timestamp { return c.clock.GetTime(c.loop.Now()) }

func (c *ledgerClock) getMaxLag() time.Duration { return c.clock.GetMaxLag() }

func (c *ledgerClock) getStep() ledgertime.Step { return c.clock.GetStep() }

// getSendTime returns the send_time of a RecoveryRequest.
func (c *ledgerClock) getSendTime() uint64 {
	return uint64(c.loop.Now().Sub(c.sendTimeOrigin).Microseconds())
}

func (c *ledgerClock) detectSuspend() {
	if c.options.ReadSuspendedTime == nil {
		return
	}
	previous := c.suspendedTime
	c.suspendedTime = max(previous, c.options.ReadSuspendedTime())
	if c.getTime() != 0 {
		c.clock.ObserveSuspend(c.loop.Now(), c.suspendedTime-previous)
	}
}

func (c *ledgerClock) publishMetrics() {
	c.metrics.pendingStep.Set(c.getStep().Size.Seconds())
	c.metrics.clockOffset.Set(ledgertime.ComputeOffset(c.loop.WallTime(), c.getTime()).Seconds())
}

func (c *ledgerClock) readOwn() ledgertime.Reading {
	own := ledgertime.Reading{WallTime: block.NewTimestamp(c.loop.WallTime()), LedgerTime: c.getTime(), LoggedTime: c.unappliedTime, Step: c.getStep(), MaxLag: c.getMaxLag()}
	// The time of the genesis does not count: a cluster may first start long after it.
	if state := c.applier.state; state.Height > 0 || state.Clock != nil {
		own.LoggedTime = max(own.LoggedTime, state.GetNewestTime())
	}
	return own
}

func (c *ledgerClock) observeNode(reply *wire.RecoveryReply) {
	if sendTime := reply.GetRequestSendTime(); sendTime != 0 && reply.GetLedgerTime() != 0 && reply.GetIncarnation() == c.peers.self.incarnation {
		c.clock.ObserveNodeRoundTrip(c.loop.Now().Sub(c.sendTimeOrigin) - time.Duration(sendTime)*time.Microsecond)
	}
	c.clock.ObserveNode(ledgertime.Sample{LedgerTime: block.Timestamp(reply.GetLedgerTime()), At: c.loop.Now()}, time.Duration(reply.GetMaxLag())*time.Microsecond)
}

func (c *ledgerClock) observeRead() { c.readTime = c.getTime() }

func (c *ledgerClock) update() {
	c.detectSuspend()
	now, readings := c.loop.Now(), make([]ledgertime.Reading, 0, chain.MaxOrderers)
	for _, other := range c.peers.all {
		if heartbeat, age := other.heartbeat, now.Sub(other.heardAt); other.hasMaxDelay && age <= ledgertime.MaxReadingAge {
			readings = append(readings, ledgertime.Reading{
				WallTime: block.Timestamp(heartbeat.GetWallTime()), LedgerTime: block.Timestamp(heartbeat.GetLedgerTime()),
				LoggedTime: block.Timestamp(heartbeat.GetLoggedTime()), Step: ledgertime.DecodeStep(heartbeat.GetPendingStep()),
				MaxLag: time.Duration(heartbeat.GetMaxLag()) * time.Microsecond, MinAge: age, MaxAge: age + other.maxDelay,
			})
		}
	}
	previous := c.getStep()
	c.clock.Update(now, c.readOwn(), readings)
	switch step := c.getStep(); {
	case step.Size != 0 && previous.Size == 0:
		c.logger.Warn("the orderers' wall clocks differ from ledger time", "offset", step.Size)
	case step.Size == 0 && previous.Size != 0:
		c.logger.Info("no clock step is pending any more", "previous_offset", previous.Size, "age", previous.Age)
	}
}

// takeRecord returns the record that the leader must append now, or nil.
func (c *ledgerClock) takeRecord() *wire.ClockRecord {
	view, now := c.applier.state.View, c.getTime()
	if c.loop.Now().Sub(c.takenAt) < recordTimeout {
		view.Clock = c.takenRecord
	}
	lead, newestTime := c.clock.ReviseLead(view.GetLead()), view.GetNewestTime().Time()
	if lead == view.GetLead() && now.Time().Sub(newestTime) < idleRecordInterval && c.readTime.Time().Sub(newestTime) < readRecordInterval {
		return nil
	}
	c.takenRecord, c.takenAt = &wire.ClockRecord{Timestamp: uint64(now), Lead: uint64(lead.Microseconds())}, c.loop.Now()
	return c.takenRecord
}
