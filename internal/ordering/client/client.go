package client

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/chainsnapshot"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	tickInterval = 25 * time.Millisecond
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

// phase only advances.
type phase uint8

const (
	// phaseCreated precedes Start, and drops all messages.
	phaseCreated phase = iota
	phaseFollowing
	// phaseForked drops all messages and exposes no update, until the process stops.
	phaseForked
)

// requestTarget is the recipient of proposals and of reads through raft.
type requestTarget struct {
	// orderer is nil if none can be reached.
	orderer   *orderer
	term      uint64
	isServing bool
}

// Client follows the ordering chain. Its exported methods are safe for concurrent use.
type Client struct {
	options Options
	loop    eventloop.Loop
	network wire.Network
	logger  *slog.Logger
	metrics metrics

	// Only the loop writes these, and any goroutine may read what they publish.
	view atomic.Pointer[chain.View]
	// durableReceiptHeight is at most the position file's receiptHeight.
	durableReceiptHeight atomic.Uint64
	orderingTimes        orderingTimes
	clock                ledgerClock
	health               healthState
	stepDelay            atomic.Int64

	// The remaining fields belong to the loop.
	phase         phase
	lastRequestID uint64
	positions     *positionFile
	routes        *routes
	// target is the one to which pending requests were last sent.
	target requestTarget
	stream stream
	reads  reads
	// logProber has the proposals of ProbeLog, which take another connection.
	proposer, logProber *proposer
	queries             map[uint64]*query
	catchUpTimer        detector.ProgressTimer
	statusPolls         map[uint64]*statusPoll
	// stateDownload is that of a FetchState in progress, or nil.
	stateDownload *chainsnapshot.Download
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
	c.clock.initialize(options.ReadSuspendedTime)
	c.health.initialize(c.loop.Now())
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
	return c, nil
}

// Start begins to follow the chain. Messages that arrive earlier are dropped.
func (c *Client) Start() {
	c.loop.Post(func() {
		c.phase = phaseFollowing
		eventloop.Repeat(c.loop, tickInterval, c.handleTick)
	})
}

// View returns the state after the latest update, or nil before the first.
func (c *Client) View() *chain.View { return c.view.Load() }

// GetStepDelay returns the time of a round trip to the ordering majority and a write to this node's disk. The node's timeouts follow it.
func (c *Client) GetStepDelay() detector.StepDelay { return detector.StepDelay(c.stepDelay.Load()) }

// getMessageDelay is the part of GetStepDelay that the network causes. The measured round trip is the lowest recent one, hence the margin.
func (c *Client) getMessageDelay() time.Duration {
	return time.Duration(detector.NewStepDelay(c.reads.roundTrip.Get()*3/2 + c.routes.widenedTimeout))
}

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
			if c.phase == phaseFollowing {
				handle(sender)
			}
		})
	}
	return true
}

func (c *Client) handleTick() bool {
	c.health.leaderlessTicks++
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
	if heartbeat.GetLedgerTime() != 0 && (sender == c.target.orderer || c.clock.sample.Load().LedgerTime == 0) {
		c.updateClock(heartbeat)
	}
	if c.needsPositionReport(heartbeat, previous) {
		c.handleRecoveryRequest(sender, nil)
	}
	c.updateRoutes()
	if sender == c.stream.source && c.routes.isServing(sender) {
		c.health.leaderName, c.health.leaderlessTicks = heartbeat.GetLeader(), 0
	}
	c.publishHealth()
}

func (c *Client) chooseTarget(retryCount int) *orderer {
	return c.routes.chooseTarget(c.stream.source, retryCount)
}

// updateRoutes chooses the stream's source and the target of requests, and resends what is pending if the target or
// the leader has changed.
func (c *Client) updateRoutes() {
	c.routes.fenceTerm = c.positions.record.fenceTerm
	c.health.isElecting.Store(c.routes.isElecting())
	if source := c.routes.chooseSource(c.stream.source, c.stream.download == nil); source != c.stream.source && !c.stream.isDownloadAdvancing() {
		c.openStream(source)
	}
	previous, recipient := c.target, c.chooseTarget(0)
	c.target = requestTarget{orderer: recipient, term: c.routes.term, isServing: c.routes.isServing(recipient)}
	isNewTarget := c.target.orderer != previous.orderer || c.target.term != previous.term
	if isNewTarget {
		c.proposer.resendAll()
		c.logProber.resendAll()
	}
	// A new leader takes proposals at once, but confirms no read before it serves.
	if c.target.isServing && (isNewTarget || !previous.isServing) {
		c.requestReadIndex(0)
	}
}

func (c *Client) allocateRequestID() uint64 {
	c.lastRequestID++
	return c.lastRequestID
}
