// Package shard is one replica of one shard: it follows the chain into its store, repairs itself from
// its peers, answers reads, and executes operations while the chain grants it the shard's epoch.
//
// Shards run no consensus of their own. The chain decides who leads and which blocks are final, so
// timing and failure detection in this package affect only liveness.
//
// Every function in this package runs on Options.Loop.
package shard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/prover"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// Tuning holds size thresholds that tests lower to reach rare paths. Zero values select the defaults.
type Tuning struct {
	Store store.Tuning
	// CheckpointGap is the number of missing blocks above which a replica may copy a peer's checkpoint
	// instead of replaying bodies.
	CheckpointGap int
	// ChunkBytes is the size of one message of a checkpoint transfer.
	ChunkBytes int
}

// NodeCondition is what a replica needs to know about the node that hosts it.
type NodeCondition struct {
	// Stopping is set once the process has been asked to exit.
	Stopping bool
	DiskLow  bool
	// HasProver means that the node reaches a prover that serves the shard.
	HasProver bool
}

// Options configure a Replica.
type Options struct {
	Name        string
	Incarnation uint64
	Shard       block.ShardID
	Loop        eventloop.Loop
	Network     wire.Network
	Chain       *follower.Follower
	Dispatcher  *prover.Dispatcher
	FS          vfs.FS
	Directory   string
	LoadGenesis func() (*ledger.State, error)
	// TakeEpoch returns true only the first time that this process calls it with an epoch of the shard,
	// even if the replica was removed and created again in between.
	TakeEpoch func(block.Epoch) bool
	// GetCondition is called on every tick.
	GetCondition func(block.ShardID) NodeCondition
	Logger       *slog.Logger
	Metrics      *Metrics
	Tuning       Tuning
}

// Replica is one node's copy of a shard.
type Replica struct {
	Options
	gauges []prometheus.Gauge
	closed bool
	// ticks counts from 1, so that 0 can mean "never".
	ticks             int
	heartbeatSequence uint64
	condition         NodeCondition

	// view is the newest state of the chain, and inbox the segments that are unconsumed in it.
	view        *ordering.View
	inbox       []block.InboxSegment
	inboxCursor uint64
	limits      backlogLimits

	// store is nil while it is being opened or replaced. tip is its newest entry.
	store   *store.Store
	storeID uint64
	tip     block.Entry
	// damage is the reason why the store was closed, until a peer's checkpoint has replaced it.
	// damageNumber is the shard's ordered tip at that time.
	damage       error
	damageNumber block.Number
	// applied is the newest state that the store has fully reached. Its Store is nil before the first.
	applied query.View

	peers   []*peer
	bodies  bodySaver
	catchUp catchUp
	reads   pendingReads
	health  health

	election election
	download *download
	// leader is non-nil while this process holds the epoch of view and has not resigned.
	leader *leader
	// earlyForwards arrived before the replica had started to lead their epoch.
	earlyForwards       []*Forward
	earlyOperationCount int
	// hasInstalledCheckpoint is set from the installation of a checkpoint until the store has caught up.
	hasInstalledCheckpoint bool
}

// NewReplica starts a replica at the state of snapshot, which must include the shard's inbox.
func NewReplica(options Options, snapshot *ordering.Snapshot) *Replica {
	options.Tuning.CheckpointGap = cmp.Or(options.Tuning.CheckpointGap, defaultCheckpointGap)
	options.Tuning.ChunkBytes = cmp.Or(options.Tuning.ChunkBytes, defaultChunkBytes)
	options.Logger = options.Logger.With("shard", options.Shard)
	r := &Replica{Options: options, gauges: options.Metrics.addShard(options.Shard), ticks: 1}
	r.ApplyUpdate(&follower.Update{Snapshot: snapshot, View: snapshot.View})
	r.openStore(func() error { return nil })
	r.scheduleTick()
	return r
}

// Remove stops the replica and deletes its data. done runs once the directory is gone.
func (r *Replica) Remove(done func()) {
	r.closed = true
	r.stopLeading()
	r.Metrics.removeShard(r.Shard)
	r.failHeightWaiters(func(heightWaiter) bool { return true })
	eventloop.Repeat(r.Loop, tickInterval, func() bool {
		if r.download != nil && !r.download.writing {
			r.abortDownload()
		}
		if r.download != nil || r.catchUp.changingStore {
			return true
		}
		r.closeStore(func() {
			var err error
			r.Loop.Go(func() { err = store.Remove(r.FS, r.Directory) }, func() {
				if err != nil {
					r.Loop.Fail(fmt.Errorf("remove replica of shard %d: %w", r.Shard, err))
				}
				done()
			})
		})
		return false
	})
}

// HandleMessage handles a message from another node.
func (r *Replica) HandleMessage(from string, message proto.Message) {
	switch message := message.(type) {
	case *wire.ForwardRequest:
		r.handleForwardRequest(from, message)
	case *wire.LookupRequest:
		r.handleLookupRequest(from, message)
	case *wire.QueryRequest:
		r.handleQueryRequest(from, message)
	default:
		if member := r.findPeer(from); member != nil {
			r.handleMemberMessage(member, message)
		}
	}
}

func (r *Replica) handleMemberMessage(from *peer, message proto.Message) {
	switch message := message.(type) {
	case *wire.ReplicaHeartbeat:
		r.handleHeartbeat(from, message)
	case *wire.PeerExited:
		r.handlePeerExit(from)
	case *wire.BlockBody:
		r.handleBlockBody(from, message)
	case *wire.BodySaved:
		if r.leader != nil {
			r.leader.handleBodySaved(from.name, message)
		}
	case *wire.BodyRequest:
		r.handleBodyRequest(from, message)
	case *wire.BodyArchived:
		r.catchUp.archivedNumber = block.Number(message.GetNumber())
	case *wire.CheckpointRequest:
		r.handleCheckpointRequest(from, message)
	case *wire.CheckpointChunk:
		r.handleCheckpointChunk(message)
	}
}

// scheduleTick aligns the ticks of a node's replicas, so that their heartbeats share network writes.
func (r *Replica) scheduleTick() {
	delay := tickInterval - time.Duration(r.Loop.Now().UnixNano())%tickInterval
	if delay < tickInterval/2 {
		delay += tickInterval
	}
	r.Loop.AfterFunc(delay, r.tick)
}

func (r *Replica) tick() {
	if r.closed {
		return
	}
	r.ticks++
	r.condition = r.GetCondition(r.Shard)
	r.updateBacklogLimits()
	r.measureHealth()
	r.advanceStore()
	r.tickCheckpoints()
	r.failHeightWaiters(func(waiter heightWaiter) bool { return r.ticks-waiter.startTick > waitTicks })
	if r.leader != nil {
		r.leader.tick()
	}
	r.sendHeartbeats()
	r.maybeClaimEpoch()
	r.updateGauges()
	r.scheduleTick()
}

// post returns to the loop from another component's callback, unless the replica was removed.
func (r *Replica) post(task func()) {
	r.Loop.Post(func() {
		if !r.closed {
			task()
		}
	})
}

func (r *Replica) getStatus() *ordering.ShardStatus { return &r.view.Shards[r.Shard] }

func (r *Replica) getPlacement() *wire.Placement { return r.view.Config.GetPlacements()[r.Shard] }

func (r *Replica) isVoter(name string) bool {
	return ordering.IsReplica(r.view.Config, r.Shard, name)
}

// hasMajority reports whether predicate holds for a majority of the shard's replicas, given that it
// is ownValue for this one.
func (r *Replica) hasMajority(ownValue bool, predicate func(*peer) bool) bool {
	count := 0
	if ownValue && r.isVoter(r.Name) {
		count++
	}
	for _, member := range r.peers {
		if r.isVoter(member.name) && predicate(member) {
			count++
		}
	}
	return count >= ordering.ComputeMajority(len(r.getPlacement().GetReplicas()))
}

// openStore runs prepare and then opens the store, both off the loop.
func (r *Replica) openStore(prepare func() error) {
	storeID := r.Loop.Random() | 1
	options := store.Options{
		FS: r.FS, Directory: r.Directory, Loop: r.Loop, ChainID: r.view.ChainID, Shard: r.Shard,
		ShardCount: len(r.view.Shards), LoadGenesis: r.LoadGenesis, Logger: r.Logger, Tuning: r.Tuning.Store,
		OnError: func(err error) { r.handleStoreError(storeID, err) },
	}
	var opened *store.Store
	var err error
	r.catchUp.changingStore = true
	r.Loop.Go(func() {
		if err = prepare(); err == nil {
			opened, err = store.Open(options)
		}
	}, func() {
		r.catchUp = catchUp{}
		r.storeID = storeID
		if err != nil {
			r.handleStoreError(storeID, err)
			return
		}
		r.store, r.tip, r.damage = opened, opened.Tip(), nil
		if !r.closed {
			r.advanceStore()
		}
	})
}

func (r *Replica) closeStore(done func()) {
	r.stopLeading()
	for _, member := range r.peers {
		member.releaseUpload()
	}
	closing := r.store
	r.store, r.storeID, r.tip, r.applied = nil, 0, block.Entry{}, query.View{}
	r.bodies = bodySaver{}
	r.catchUp = catchUp{changingStore: true}
	finish := func() {
		r.catchUp.changingStore = false
		done()
	}
	if closing == nil {
		finish()
		return
	}
	closing.Close(finish)
}

// handleStoreError starts a repair if err reports damage, and stops the process otherwise. The damaged
// directory stays until a complete checkpoint replaces it.
func (r *Replica) handleStoreError(storeID uint64, err error) {
	if storeID != r.storeID {
		return
	}
	if errors.Is(err, store.ErrCorrupt) {
		r.Metrics.damagedStores.Inc()
		r.Logger.Error("replica is damaged and will be copied from a peer", "error", err)
	} else {
		r.Loop.Fail(fmt.Errorf("store of shard %d: %w", r.Shard, err))
	}
	r.damage, r.damageNumber = err, r.getStatus().Number
	r.closeStore(func() {})
}
