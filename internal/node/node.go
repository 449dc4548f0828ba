package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/uploader"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/cpumeter"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/prover/dispatcher"
	"github.com/pollard-pay/pollard/internal/shard/deadnodes"
	"github.com/pollard-pay/pollard/internal/shard/linking"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/replica"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// Options configure a Node.
type Options struct {
	Name      string
	Runtime   eventloop.Runtime
	Network   wire.Network
	FS        vfs.FS
	Directory string
	Genesis   *wire.Genesis
	// LoadGenesis returns a shard's state at height 0. It may block, and is called concurrently.
	LoadGenesis func(block.ShardID) (*state.State, error)
	// ReadReferences, if not nil, is the field of location.OriginSource.
	ReadReferences func(part int) ([]byte, error)
	// OpenLocation returns the store of the history location, if the chain names one. It must not block.
	OpenLocation func(location string) (objectstore.Store, error)
	// OnConfig, if not nil, is called with the newest configuration of each update that changes it.
	OnConfig func(*wire.Config)
	// RecordConfig, if not nil, is also called with the earlier ones of that update, in order. It may get one twice.
	RecordConfig func(*wire.Config)
	Logger       *slog.Logger
	Metrics      prometheus.Registerer
	Tuning       replica.Tuning
	// CoreCount sizes the node's pools. It defaults to GOMAXPROCS.
	CoreCount int
	// MeasureCPU, if set, is the field of peers.Options.
	MeasureCPU func() cpumeter.Usage
	// ReadSuspendedTime, if set, returns the total time for which the machine has been suspended, or less.
	ReadSuspendedTime func() time.Duration
	RecoveryHost      forcedrecovery.Host
}

// Node hosts replicas and answers for every account. Its methods are safe for concurrent use and never
// block. Their callbacks run on the node's loops and must not block either.
type Node struct {
	options Options
	// incarnation identifies this start of the process.
	incarnation  uint64
	loop         eventloop.Loop
	network      wire.Network
	ordering     *client.Client
	monitor      *peers.Monitor
	pool         *workpool.Pool
	copyWindow   chunked.Window
	dispatcher   *dispatcher.Dispatcher
	shardMetrics *replica.Metrics
	location     *location.Reader
	uploader     *uploader.Service
	replacer     *deadnodes.Replacer
	participant  *forcedrecovery.Participant
	diskTrend    diskTrend
	// hosts and routes have one element per shard.
	hosts        []*host
	routes       []route
	linking      linking.Routes
	routingLoops []*routingLoop
	routingPacer *submissionPacer
	forwardMeter *congestion.Meter

	// newestUpdate belongs to the ordering client's loop, and reportPolls and diskInventory to loop.
	newestUpdate  *linkedUpdate
	diskInventory diskInventory
	reportPolls   map[uint64]*reportPoll

	stopping, diskLow atomic.Bool
	// hasConfig is set once OnConfig has had the first view's configuration.
	hasConfig                    atomic.Bool
	treeBuildCount, catchUpCount atomic.Int32
}

// New starts a node. Its replicas open in the background once the node has reached an orderer.
func New(options Options) (*Node, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.CoreCount = cmp.Or(options.CoreCount, runtime.GOMAXPROCS(0))
	loop := options.Runtime.NewLoop("node")
	n := &Node{
		options: options, incarnation: loop.Random() | 1, loop: loop, shardMetrics: replica.NewMetrics(options.Metrics),
		newestUpdate: new(linkedUpdate), reportPolls: make(map[uint64]*reportPoll), pool: workpool.New(options.CoreCount),
	}
	n.network = localNetwork{options.Network, n}
	n.location = location.NewReader(options.OpenLocation, location.DefaultCacheBytes)
	var err error
	n.ordering, err = client.New(client.Options{
		Name: options.Name, Incarnation: n.incarnation, Loop: options.Runtime.NewLoop("ordering"), Network: options.Network,
		FS: options.FS, Directory: options.Directory, Genesis: options.Genesis, Logger: options.Logger, Metrics: options.Metrics,
		OnUpdate: n.publishUpdate, ColdChain: n.location, ReadSuspendedTime: options.ReadSuspendedTime,
		CheckRun: func() error { return n.uploader.CheckProposal() },
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", options.Name, err)
	}
	n.dispatcher = dispatcher.New(dispatcher.Options{
		Name: options.Name, Loop: options.Runtime.NewLoop("dispatcher"), Network: options.Network,
		Propose: n.ordering.Propose, Logger: options.Logger, Metrics: options.Metrics,
		SealOpenBlock: func(id block.ShardID, done func()) {
			n.hosts[id].postToReplica(func(shardReplica *replica.Replica) { shardReplica.SealOpenBlock(done) })
		},
		OnResult: func(result dispatcher.Result) {
			n.hosts[result.Shard].postToReplica(func(shardReplica *replica.Replica) { shardReplica.HandleProof(result) })
		},
	})
	for index := range options.Genesis.GetShardCount() {
		n.hosts = append(n.hosts, newHost(n, block.ShardID(index)))
	}
	n.monitor = peers.New(peers.Options{
		Name: options.Name, Incarnation: n.incarnation, ShardCount: len(n.hosts), Loop: options.Runtime.NewLoop("monitor"), Network: options.Network,
		Logger: options.Logger, ProbeChain: n.ordering.ReadIndex, IsChainElecting: n.ordering.IsElecting, GetStallTime: n.pool.GetStallTime,
		MeasureCPU: options.MeasureCPU,
		OnChange:   func(id block.ShardID) { n.hosts[id].postToReplica((*replica.Replica).HandlePeerChange) },
	})
	n.uploader, n.replacer, n.participant = n.newUploader(), n.newReplacer(), n.newParticipant()
	n.createRoutes()
	n.monitorDisk()
	n.registerConditionMetrics()
	n.ordering.Start()
	return n, nil
}

// Name returns the process name.
func (n *Node) Name() string { return n.options.Name }

// Genesis returns the chain's genesis, which must not be modified.
func (n *Node) Genesis() *wire.Genesis { return n.options.Genesis }

// Ordering returns the node's client of the orderers.
func (n *Node) Ordering() *client.Client { return n.ordering }

// Dispatcher returns the node's client of the provers.
func (n *Node) Dispatcher() *dispatcher.Dispatcher { return n.dispatcher }

// GetForwardMeter returns the meter of the operations that await their leader's answer.
func (n *Node) GetForwardMeter() *congestion.Meter { return n.forwardMeter }

// IsCatchingUp reports whether the node's replicas are replaying what they have missed in an outage. Meanwhile its reads go to
// other replicas, and the leaders' answers queue behind the bodies. See journal/region-loss-and-return.md.
func (n *Node) IsCatchingUp() bool { return n.catchUpCount.Load() > 0 && n.ordering.HasRecentOutage() }

// HandleMessage is the node's wire.Handler.
func (n *Node) HandleMessage(from wire.Peer, message proto.Message) bool {
	// A forced recovery needs the nodes that have no view yet.
	if n.participant.HandleMessage(from, message) || !n.admitMessage(from, message) {
		return true
	}
	if from.Role != wire.RoleNode {
		return n.ordering.HandleMessage(from, message) || n.dispatcher.HandleMessage(from, message)
	}
	if router.RelayMessage(n.network, from.Name, message) {
		return true
	}
	switch typed := message.(type) {
	case *wire.ReportRequest:
		n.collectLocalReports(typed.GetWithActivity(), func(reports []*wire.ReplicaReport) {
			n.options.Network.Send(from.Name, &wire.ReportReply{Id: typed.GetId(), Reports: reports})
		})
	case *wire.ProofJobCopies:
		return n.dispatcher.HandleMessage(from, message)
	case *wire.ReportReply:
		n.loop.Post(func() { n.handleReportReply(from.Name, typed) })
	case interface{ GetShard() uint32 }:
		if index := int(typed.GetShard()); index < len(n.hosts) && router.IsReply(message) {
			n.routes[index].loop.PostShort(func() { n.routes[index].router.HandleReply(from.Name, message) })
		} else if index < len(n.hosts) {
			n.hosts[index].postMessage(from.Name, message)
		}
	default:
		return n.monitor.HandleMessage(from.Name, message) || n.uploader.HandleMessage(from.Name, message) || n.replacer.HandleMessage(from.Name, message)
	}
	return true
}

func (n *Node) recordConfigs(update client.Update) {
	if n.options.RecordConfig == nil {
		return
	}
	for _, event := range update.Events {
		if event.Config != nil {
			n.options.RecordConfig(event.Config)
		}
	}
	n.options.RecordConfig(update.View.Config)
}

// publishUpdate appends update to the list that the loops read.
func (n *Node) publishUpdate(update client.Update) {
	previous, next := n.newestUpdate, &linkedUpdate{Update: update}
	isNewConfig := previous.View == nil || previous.View.Config.GetVersion() != update.View.Config.GetVersion()
	if isNewConfig {
		n.recordConfigs(update)
		if n.options.OnConfig != nil {
			n.options.OnConfig(update.View.Config)
		}
		n.hasConfig.Store(true)
		n.dispatcher.SetConfig(update.View.Config)
		n.monitor.SetConfig(update.View.Config)
		n.uploader.SetConfig(update.View.Config)
	}
	previous.next.Store(next)
	n.newestUpdate = next
	isForAll := isNewConfig || update.Snapshot != nil
	for index, current := range n.hosts {
		hasChanged := isForAll || previous.View.Shards[index].Number != update.View.Shards[index].Number ||
			previous.View.Shards[index].Epoch != update.View.Shards[index].Epoch
		if hasChanged {
			n.routes[index].loop.PostShort(func() {})
		}
		if isForAll || hasChanged && current.isHosting.Load() || current.needsEveryUpdate.Load() {
			current.wake()
		}
	}
}
