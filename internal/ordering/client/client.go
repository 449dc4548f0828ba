// Package client is a node's client of the orderers. It follows the chain through one orderer at a
// time, submits commands, confirms reads, and tells a recovering orderer what the node has exposed.
package client

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/chainsnapshot"
	"github.com/pollard-pay/pollard/internal/ordering/ledgertime"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	tickInterval = 25 * time.Millisecond
	// maxLeaderlessTicks (400 ms) without a source that has a leader make the node unhealthy. An election is shorter.
	maxLeaderlessTicks = 16
	// requestTimeout bounds a proposal and a ReadIndex call on healthy machines. It covers several ordering failovers.
	requestTimeout = 2 * time.Second
	// requestSteps replace requestTimeout and queryTimeout on slow machines.
	requestSteps = 8
	// maxPendingRequests limits proposals, reads and queries, each separately.
	maxPendingRequests = 1 << 18
)

// ErrUnavailable means that the orderers did not answer in time. A proposal may still take effect.
var ErrUnavailable = errors.New("the orderers are unavailable")

// Options configures a Client.
type Options struct {
	Name string
	// Incarnation identifies this start of the process.
	Incarnation uint64
	Loop        eventloop.Loop
	Network     wire.Network
	FS          vfs.FS
	Directory   string
	Genesis     *wire.Genesis
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// ColdChain is used only once the configuration has a cold height.
	ColdChain ColdChain
	// OnUpdate receives the chain, in order.
	OnUpdate func(Update)
	// ReadSuspendedTime, if set, returns the total time for which the machine has been suspended, or less.
	ReadSuspendedTime func() time.Duration
	// CheckRun, if set, is called before a run is sent or resent, which its error prevents. It must not block.
	CheckRun func() error
}

// Update is one step of the chain: a Snapshot or Events.
//
// A snapshot comes first, after a long gap, and shortly after an event that adds to the shards that
// this node hosts. In the last case no event is skipped.
type Update struct {
	Snapshot *chain.Snapshot
	Events   []chain.Event
	// View is the immutable state after the update.
	View *chain.View
}

// Health describes the node's connection to the orderers.
type Health struct {
	// Healthy means that the stream is fresh and comes from an orderer that has, or has just had, a leader.
	Healthy bool
	// Since is the loop time at which Healthy last changed.
	Since  time.Time
	Leader string
}

// Client follows the ordering chain. Its exported methods are safe for concurrent use.
type Client struct {
	options Options
	loop    eventloop.Loop
	network wire.Network
	logger  *slog.Logger
	metrics metrics

	orderingTimes orderingTimes

	view       atomic.Pointer[chain.View]
	health     atomic.Pointer[Health]
	clock      atomic.Pointer[ledgertime.Sample]
	maxLag     atomic.Int64
	suspends   suspendTracker
	isElecting atomic.Bool
	stepDelay  atomic.Int64
	// confirmedAt is the time before which view lacks nothing that was committed.
	confirmedAt atomic.Pointer[clockReading]

	// The remaining fields belong to the loop.
	isStarted     bool
	lastRequestID uint64
	positions     *positionFile
	routes        *routes
	stream        stream
	reads         reads
	proposer      *proposer
	logProber     *proposer
	queries       map[uint64]*query
	catchUpTimer  detector.ProgressTimer
	statusPolls   map[uint64]*statusPoll
	// stateDownload is that of a FetchState in progress, or nil.
	stateDownload *chainsnapshot.Download
	// target and targetTerm are those for which pending requests were last sent.
	target          *orderer
	targetTerm      uint64
	isTargetServing bool
	// leaderName is from the source's last heartbeat that had a leader. leaderlessTicks counts from then.
	leaderName      string
	leaderlessTicks int
	// hasFoundFork means that the client drops all messages and exposes no update until the process stops.
	hasFoundFork bool
}

// New opens the client's position file. It blocks on the disk.
func New(options Options) (*Client, error) {
	c := &Client{
		options: options, loop: options.Loop, network: options.Network,
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		metrics:       newMetrics(options.Metrics),
		lastRequestID: options.Loop.Random() >> 1,
		routes:        newRoutes(options.Genesis.GetConfig(), options.Name),
		queries:       map[uint64]*query{},
		statusPolls:   map[uint64]*statusPoll{},
	}
	c.reads.pacer.IntervalPerCall = ReadIntervalPerCall
	c.suspends.readSuspendedTime = options.ReadSuspendedTime
	c.suspends.coveredTime.Store(int64(c.suspends.getLag()))
	c.proposer = &proposer{
		loop: c.loop, send: c.network.SendBulk, seconds: c.metrics.proposalSeconds,
		chooseTarget: c.chooseTarget, getStepDelay: c.GetStepDelay, checkCommand: c.checkCommand,
	}
	c.logProber = new(*c.proposer)
	c.logProber.send = c.network.Send
	var err error
	c.positions, err = openPositionFile(options.Loop, options.FS, options.Directory, chain.ComputeChainID(options.Genesis), c.metrics.fsyncSeconds)
	if err != nil {
		return nil, err
	}
	c.health.Store(&Health{Since: c.loop.Now()})
	c.clock.Store(new(ledgertime.Sample))
	c.confirmedAt.Store(new(clockReading))
	return c, nil
}

// Start begins to follow the chain. Messages that arrive earlier are dropped.
func (c *Client) Start() {
	c.loop.Post(func() {
		c.isStarted = true
		eventloop.Repeat(c.loop, tickInterval, c.handleTick)
	})
}

// View returns the state after the latest update, or nil before the first.
func (c *Client) View() *chain.View { return c.view.Load() }

// Health returns the state of the connection to the orderers.
func (c *Client) Health() Health { return *c.health.Load() }

// MaxStaleness is the result of GetStaleness above which a gateway takes no operation, and a leader executes none unconfirmed.
const MaxStaleness = 10 * time.Second

// GetStaleness returns the age of the oldest change that View may lack. Unlike Health, it includes pauses and follows no adaptive timeout.
func (c *Client) GetStaleness() time.Duration {
	confirmedAt := c.confirmedAt.Load()
	// Only the wall clock shows a suspend. A step of it counts until the next read.
	return max(c.loop.Now().Sub(confirmedAt.monotonicTime), c.loop.WallTime().Sub(confirmedAt.wallTime))
}

// IsElecting reports whether the node hears a majority of the orderers, but none that has a working leader. Every node then waits for the chain.
func (c *Client) IsElecting() bool { return c.isElecting.Load() }

// GetStepDelay returns the time of a round trip to the ordering majority and a write to this node's disk. The node's timeouts follow it.
func (c *Client) GetStepDelay() detector.StepDelay { return detector.StepDelay(c.stepDelay.Load()) }

// getMessageDelay is the part of GetStepDelay that the network causes. The measured round trip is the lowest recent one, hence the margin.
func (c *Client) getMessageDelay() time.Duration {
	return time.Duration(detector.NewStepDelay(c.reads.roundTrip.Get()*3/2 + c.routes.widenedTimeout))
}

// LedgerTime returns the node's estimate of ledger time, which a delayed heartbeat does not set back.
func (c *Client) LedgerTime() block.Timestamp {
	now := c.clock.Load().Extrapolate(c.loop.Now())
	if view := c.View(); view != nil {
		now = max(now, view.GetNewestTime())
	}
	return now
}

// GetMaxLag returns how far a later result of LedgerTime may be behind the true time. It is 0 unless the orderers
// cannot tell a stop of theirs from wrong clocks, or this machine has just resumed from a suspend.
func (c *Client) GetMaxLag() time.Duration { return c.suspends.getLag() + c.getOrdererLag() }

func (c *Client) getOrdererLag() time.Duration { return time.Duration(c.maxLag.Load()) }

// HandleMessage implements wire.Handler.
func (c *Client) HandleMessage(from wire.Peer, message proto.Message) bool {
	var handle func(sender *orderer)
	switch message := message.(type) {
	case *wire.OrdererHeartbeat:
		handle = func(sender *orderer) { c.handleHeartbeat(sender, message) }
	case *wire.PeerExited:
		if from.Role != wire.RoleOrderer {
			return false
		}
		handle = func(exited *orderer) {
			exited.silence.Expire()
			c.updateRoutes()
		}
	case *wire.StreamUpdate:
		handle = func(sender *orderer) { c.handleStreamUpdate(sender, message) }
	case *wire.ChainSnapshotChunk:
		handle = func(*orderer) { c.handleSnapshotChunk(message) }
	case *wire.ReadIndexReply:
		handle = func(*orderer) { c.handleReadIndexReply(message) }
	case *wire.TermReply:
		handle = func(sender *orderer) { c.handleTermReply(sender, message) }
	case *wire.ChainReply:
		handle = func(sender *orderer) { c.handleChainReply(sender, message) }
	case *wire.OrdererStatusReply:
		handle = func(sender *orderer) { c.handleStatusReply(sender, message) }
	case *wire.RecoveryRequest:
		handle = func(sender *orderer) { c.handleRecoveryRequest(sender, message) }
	default:
		return false
	}
	if sender := c.routes.findOrderer(from.Name); sender != nil && from.Role == wire.RoleOrderer {
		c.loop.Post(func() {
			if c.isStarted && !c.hasFoundFork {
				handle(sender)
			}
		})
	}
	return true
}

func (c *Client) handleTick() bool {
	c.leaderlessTicks++
	c.routes.tick()
	c.updateDelays()
	c.checkStreamProgress()
	c.updateRoutes()
	c.publishHealth()
	c.renewSubscription()
	c.reportToSilentOrderers()
	c.retryReads()
	c.proposer.tick()
	c.logProber.tick()
	return true
}

func (c *Client) updateDelays() {
	for _, round := range c.reads.rounds {
		round.tickCount++
	}
	c.reads.roundTrip.Tick(tickInterval)
	c.reads.confirmationTime.Tick(tickInterval)
	c.positions.writeDelay.Tick(tickInterval)
	delay := max(c.getMessageDelay(), c.reads.confirmationTime.Get()) + c.positions.writeDelay.GetTimeout(0)
	c.stepDelay.Store(int64(detector.NewStepDelay(delay)))
}

func (c *Client) handleHeartbeat(sender *orderer, heartbeat *wire.OrdererHeartbeat) {
	previous := sender.heartbeat
	c.routes.handleHeartbeat(sender, heartbeat)
	if heartbeat.GetIsSubscribed() && sender == c.stream.source {
		c.stream.unacknowledgedTicks, c.stream.ticksSinceAcknowledged = 0, 0
	}
	if heartbeat.GetLedgerTime() != 0 && (sender == c.target || c.clock.Load().LedgerTime == 0) {
		c.updateClock(heartbeat)
	}
	if c.needsPositionReport(heartbeat, previous) {
		c.handleRecoveryRequest(sender, nil)
	}
	c.updateRoutes()
	if sender == c.stream.source && c.routes.isServing(sender) {
		c.leaderName, c.leaderlessTicks = heartbeat.GetLeader(), 0
	}
	c.publishHealth()
}

func (c *Client) updateClock(heartbeat *wire.OrdererHeartbeat) {
	var lead time.Duration
	if view := c.stream.view; view != nil {
		lead = view.GetLead()
	}
	report := ledgertime.Sample{LedgerTime: block.Timestamp(heartbeat.GetLedgerTime()), At: c.loop.Now()}
	previous := c.clock.Swap(new(c.clock.Load().MergeReport(report, lead)))
	c.maxLag.Store(int64(time.Duration(heartbeat.GetMaxLag()) * time.Microsecond))
	c.suspends.observeHeartbeat(report.At, report.LedgerTime.Time().Sub(previous.Extrapolate(report.At).Time()))
	c.metrics.clockOffset.Set(ledgertime.ComputeOffset(c.loop.WallTime(), c.LedgerTime()).Seconds())
}

func (c *Client) chooseTarget(retryCount int) *orderer {
	return c.routes.chooseTarget(c.stream.source, retryCount)
}

// updateRoutes chooses the stream's source and the target of requests, and resends what is pending if the target or
// the leader has changed.
func (c *Client) updateRoutes() {
	c.routes.fenceTerm = c.positions.record.fenceTerm
	c.isElecting.Store(c.routes.isElecting())
	if source := c.routes.chooseSource(c.stream.source, c.stream.download == nil); source != c.stream.source && !c.stream.isDownloadAdvancing() {
		c.openStream(source)
	}
	target := c.chooseTarget(0)
	isNewTarget, wasTargetServing := target != c.target || c.routes.term != c.targetTerm, c.isTargetServing
	if c.target, c.targetTerm, c.isTargetServing = target, c.routes.term, c.routes.isServing(target); isNewTarget {
		c.proposer.resendAll()
		c.logProber.resendAll()
	}
	// A new leader takes proposals at once, but confirms no read before it serves.
	if c.isTargetServing && (isNewTarget || !wasTargetServing) {
		c.requestReadIndex(0)
	}
}

func (c *Client) publishHealth() {
	if c.leaderlessTicks >= max(maxLeaderlessTicks, c.stream.delayTicks) {
		c.leaderName = ""
	}
	current := c.health.Load()
	next := Health{Healthy: c.leaderName != "" && c.View() != nil && !c.stream.isStalled(), Since: current.Since, Leader: c.leaderName}
	if next == *current {
		return
	}
	if next.Healthy != current.Healthy {
		next.Since = c.loop.Now()
	}
	c.health.Store(&next)
	c.logger.Info("ordering health changed", "healthy", next.Healthy, "leader", next.Leader)
	if next.Healthy {
		c.metrics.healthy.Set(1)
	} else {
		c.metrics.healthy.Set(0)
	}
}

// handleRecoveryRequest reports the newest position that this node may have exposed. The reply leaves
// once the request's fence is durable.
func (c *Client) handleRecoveryRequest(sender *orderer, request *wire.RecoveryRequest) {
	c.answerRecoveryRequest(request, func(reply *wire.RecoveryReply) { c.network.Send(sender.name, reply) })
}

// ReportPosition raises the fence to fenceTerm, and calls done with what a recovering orderer would learn. A slow disk may drop the call.
func (c *Client) ReportPosition(fenceTerm uint64, done func(*wire.RecoveryReply)) {
	c.loop.Post(func() {
		c.answerRecoveryRequest(&wire.RecoveryRequest{FenceTerm: fenceTerm, ConfigVersion: math.MaxUint64}, done)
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
		reply.LedgerTime, reply.MaxLag = uint64(c.clock.Load().Extrapolate(c.loop.Now())), uint64(c.getOrdererLag().Microseconds())
		sendReply(reply)
	})
}

func (c *Client) allocateRequestID() uint64 {
	c.lastRequestID++
	return c.lastRequestID
}
