// Package node assembles one node: a follower of the chain, a proof dispatcher, and for each shard a
// loop with a router and, if the chain places the shard here, a replica.
package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/prover"
	"github.com/pollard-pay/pollard/internal/shard"
	"github.com/pollard-pay/pollard/internal/wire"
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
	LoadGenesis func(block.ShardID) (*ledger.State, error)
	// OnConfig, if not nil, is called with each new configuration of the chain.
	OnConfig func(*wire.Config)
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	Tuning   shard.Tuning
}

// Node hosts replicas and answers for every account. Its methods are safe for concurrent use and never
// block. Their callbacks run on the node's loops and must not block either.
type Node struct {
	options Options
	// incarnation identifies this start of the process.
	incarnation  uint64
	loop         eventloop.Loop
	follower     *follower.Follower
	dispatcher   *prover.Dispatcher
	shardMetrics *shard.Metrics
	hosts        []*host

	// newestUpdate belongs to the follower's loop, and reportPolls to loop.
	newestUpdate *linkedUpdate
	reportPolls  map[uint64]*reportPoll

	stopping, diskLow atomic.Bool
}

// New starts a node. Its replicas open in the background once the node has reached an orderer.
func New(options Options) (*Node, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	loop := options.Runtime.NewLoop("node")
	n := &Node{
		options: options, incarnation: loop.Random() | 1, loop: loop, shardMetrics: shard.NewMetrics(options.Metrics),
		newestUpdate: new(linkedUpdate), reportPolls: make(map[uint64]*reportPoll),
	}
	var err error
	n.follower, err = follower.New(follower.Options{
		Name: options.Name, Incarnation: n.incarnation, Loop: options.Runtime.NewLoop("follower"), Network: options.Network,
		FS: options.FS, Directory: options.Directory, Genesis: options.Genesis, Logger: options.Logger, Metrics: options.Metrics,
		OnUpdate: n.publishUpdate,
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", options.Name, err)
	}
	n.dispatcher = prover.NewDispatcher(prover.DispatcherOptions{
		Name: options.Name, Loop: options.Runtime.NewLoop("dispatcher"), Network: options.Network,
		Logger: options.Logger, Metrics: options.Metrics,
		SealOpenBlock: func(id block.ShardID, done func()) {
			n.hosts[id].postToReplica(func(replica *shard.Replica) { replica.SealOpenBlock(done) })
		},
		OnResult: func(result prover.Result) {
			n.hosts[result.Shard].postToReplica(func(replica *shard.Replica) { replica.HandleProof(result) })
		},
	})
	for index := range options.Genesis.GetShardCount() {
		n.hosts = append(n.hosts, newHost(n, block.ShardID(index)))
	}
	n.monitorDisk()
	n.follower.Start()
	return n, nil
}

// Name returns the process name.
func (n *Node) Name() string { return n.options.Name }

// Genesis returns the chain's genesis, which must not be modified.
func (n *Node) Genesis() *wire.Genesis { return n.options.Genesis }

// Follower returns the node's client of the orderers.
func (n *Node) Follower() *follower.Follower { return n.follower }

// Dispatcher returns the node's client of the provers.
func (n *Node) Dispatcher() *prover.Dispatcher { return n.dispatcher }

// HandleMessage is the node's wire.Handler.
func (n *Node) HandleMessage(from wire.Peer, message proto.Message) bool {
	if from.Role != wire.RoleNode {
		return n.follower.HandleMessage(from, message) || n.dispatcher.HandleMessage(from, message)
	}
	switch typed := message.(type) {
	case *wire.ReportRequest:
		n.collectLocalReports(func(reports []*wire.ReplicaReport) {
			n.options.Network.Send(from.Name, &wire.ReportReply{Id: typed.GetId(), Reports: reports})
		})
	case *wire.PeerExited:
		for _, current := range n.hosts {
			current.postMessage(from.Name, message)
		}
	case *wire.ReportReply:
		n.loop.Post(func() { n.handleReportReply(from.Name, typed) })
	case interface{ GetShard() uint32 }:
		if index := int(typed.GetShard()); index < len(n.hosts) {
			n.hosts[index].postMessage(from.Name, message)
		}
	default:
		return false
	}
	return true
}

// publishUpdate appends update to the list that the hosts read.
func (n *Node) publishUpdate(update follower.Update) {
	previous, next := n.newestUpdate, &linkedUpdate{Update: update}
	isNewConfig := previous.View == nil || previous.View.Config.GetVersion() != update.View.Config.GetVersion()
	if isNewConfig {
		if n.options.OnConfig != nil {
			n.options.OnConfig(update.View.Config)
		}
		n.dispatcher.SetConfig(update.View.Config)
	}
	previous.next.Store(next)
	n.newestUpdate = next
	for index, current := range n.hosts {
		if isNewConfig || update.Snapshot != nil || current.needsEveryUpdate.Load() ||
			previous.View.Shards[index].Number != update.View.Shards[index].Number ||
			previous.View.Shards[index].Epoch != update.View.Shards[index].Epoch {
			current.wake()
		}
	}
}
