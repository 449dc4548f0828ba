// Package follower is a node's client of the orderers. It follows the chain through one orderer at a
// time, submits commands, confirms reads, and serves as a witness for an orderer's recovery.
package follower

import (
	"cmp"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	tickInterval = 25 * time.Millisecond
	// requestTimeout bounds a proposal and a ReadIndex call. It covers several ordering failovers.
	requestTimeout = 2 * time.Second
	// maxPendingRequests limits proposals, reads and queries, each separately.
	maxPendingRequests = 1 << 18
)

// ErrUnavailable means that the orderers did not answer in time. A proposal may still take effect.
var ErrUnavailable = errors.New("the orderers are unavailable")

// Options configures a Follower.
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
	// OnUpdate receives the chain, in order.
	OnUpdate func(Update)
}

// Update is one step of the chain: a Snapshot or Events.
//
// A snapshot comes first, after a long gap, and shortly after an event that adds to the shards that
// this node hosts. In the last case no event is skipped.
type Update struct {
	Snapshot *ordering.Snapshot
	Events   []ordering.Event
	// View is the immutable state after the update.
	View *ordering.View
}

// Health describes the node's connection to the orderers.
type Health struct {
	// Healthy means that the stream is fresh and comes from an orderer that has a leader.
	Healthy bool
	// Since is the loop time at which Healthy last changed.
	Since  time.Time
	Leader string
}

type clockSample struct {
	ledgerTime block.Timestamp
	receivedAt time.Time
}

// Follower follows the ordering chain. Its exported methods are safe for concurrent use.
type Follower struct {
	options Options
	loop    eventloop.Loop
	network wire.Network
	logger  *slog.Logger
	metrics metrics

	view   atomic.Pointer[ordering.View]
	health atomic.Pointer[Health]
	clock  atomic.Pointer[clockSample]

	// The remaining fields belong to the loop.
	isStarted     bool
	lastRequestID uint64
	witness       *witness
	routes        routes
	stream        stream
	reads         reads
	proposals     []*proposal
	queries       map[uint64]*query
	statusPolls   map[uint64]*statusPoll
	// proposalProgressTime is when the oldest proposal last got its result.
	proposalProgressTime time.Time
}

// New opens the follower's witness file. It blocks on the disk.
func New(options Options) (*Follower, error) {
	f := &Follower{
		options: options, loop: options.Loop, network: options.Network,
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		metrics:       newMetrics(options.Metrics),
		lastRequestID: options.Loop.Random() >> 1,
		routes:        newRoutes(options.Genesis.GetConfig(), options.Name),
		queries:       map[uint64]*query{},
		statusPolls:   map[uint64]*statusPoll{},
	}
	var err error
	f.witness, err = openWitness(options.Loop, options.FS, options.Directory, ordering.ComputeChainID(options.Genesis), f.metrics.witnessSeconds)
	if err != nil {
		return nil, err
	}
	f.health.Store(&Health{Since: f.loop.Now()})
	return f, nil
}

// Start begins to follow the chain. Messages that arrive earlier are dropped.
func (f *Follower) Start() {
	f.loop.Post(func() {
		f.isStarted = true
		eventloop.Repeat(f.loop, tickInterval, f.handleTick)
	})
}

// View returns the state after the latest update, or nil before the first.
func (f *Follower) View() *ordering.View { return f.view.Load() }

// Health returns the state of the connection to the orderers.
func (f *Follower) Health() Health { return *f.health.Load() }

// LedgerTime returns the median of the orderers' clocks, as last reported, plus the time since then.
func (f *Follower) LedgerTime() block.Timestamp {
	var now block.Timestamp
	if sample := f.clock.Load(); sample != nil {
		now = sample.ledgerTime + block.Timestamp(f.loop.Now().Sub(sample.receivedAt).Microseconds())
	}
	if view := f.View(); view != nil {
		now = max(now, view.Timestamp)
	}
	return now
}

// HandleMessage implements wire.Handler.
func (f *Follower) HandleMessage(from wire.Peer, message proto.Message) bool {
	var handle func(sender *orderer)
	switch message := message.(type) {
	case *wire.OrdererHeartbeat:
		handle = func(sender *orderer) { f.handleHeartbeat(sender, message) }
	case *wire.PeerExited:
		if from.Role != wire.RoleOrderer {
			return false
		}
		handle = f.handlePeerExit
	case *wire.StreamUpdate:
		handle = func(sender *orderer) { f.handleStreamUpdate(sender, message) }
	case *wire.ChainSnapshotChunk:
		handle = func(*orderer) { f.handleSnapshotChunk(message) }
	case *wire.ReadIndexReply:
		handle = func(*orderer) { f.handleReadIndexReply(message) }
	case *wire.TermReply:
		handle = func(sender *orderer) { f.handleTermReply(sender, message) }
	case *wire.ChainReply:
		handle = func(sender *orderer) { f.handleChainReply(sender, message) }
	case *wire.OrdererStatusReply:
		handle = func(sender *orderer) { f.handleStatusReply(sender, message) }
	case *wire.RecoveryRequest:
		handle = func(sender *orderer) { f.handleRecoveryRequest(sender, message) }
	default:
		return false
	}
	if sender := f.routes.findOrderer(from.Name); sender != nil && from.Role == wire.RoleOrderer {
		f.loop.Post(func() {
			if f.isStarted {
				handle(sender)
			}
		})
	}
	return true
}

func (f *Follower) handleTick() bool {
	f.ageHeartbeats()
	f.checkStreamProgress()
	f.updateRoutes()
	f.renewSubscription()
	f.retryReads()
	f.retryProposals()
	return true
}

// handleRecoveryRequest reports the newest position that this node may have exposed. The reply leaves
// once the request's fence is durable.
func (f *Follower) handleRecoveryRequest(sender *orderer, request *wire.RecoveryRequest) {
	if f.witness.isBacklogFull() {
		return
	}
	f.witness.raiseRecord(witnessRecord{fenceTerm: request.GetFenceTerm(), reservedTerm: request.GetReservedTerm()})
	record := f.witness.record
	reply := &wire.RecoveryReply{
		Incarnation: request.GetIncarnation(), Round: request.GetRound(), SenderIncarnation: f.options.Incarnation,
		Term: record.fenceTerm, ReservedTerm: record.reservedTerm, Position: record.position, IsConfirmed: f.stream.view != nil,
	}
	if view := f.stream.view; request != nil && view != nil && view.Config.GetVersion() > request.GetConfigVersion() {
		reply.Config = view.Config
	}
	f.witness.runWhenDurable(func() { f.network.Send(sender.name, reply) })
}

func (f *Follower) allocateRequestID() uint64 {
	f.lastRequestID++
	return f.lastRequestID
}
