package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/chunked"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/prover/dispatcher"
	"github.com/pollard-pay/pollard/internal/shard/election"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// Tuning holds size thresholds that tests lower to reach rare paths. Zero values select the defaults.
type Tuning struct {
	Store store.Tuning
	// RepairGap is the number of missing blocks above which a replica may copy a peer's store instead of replaying bodies.
	RepairGap int
	// ChunkBytes is the size of one message of such a copy.
	ChunkBytes int
	// StandbyAccounts is the size of a shard from which its first candidate keeps a Merkle tree.
	StandbyAccounts uint64
	// SharedAccounts is the size of a shard from which a leader and a standby keep only their differences from the store's accounts.
	SharedAccounts uint64
}

// NodeCondition is what a replica needs to know about the node that hosts it.
type NodeCondition struct {
	// Stopping is set once the process has been asked to exit.
	Stopping bool
	DiskLow  bool
	// HasProver means that the node reaches a prover that serves the shard.
	HasProver bool
	// IsStarved means that the node lacks the CPU time to lead, and DelaysReturn that the shard should not yet return to it.
	IsStarved, DelaysReturn bool
}

// Options configure a Replica.
type Options struct {
	Name        string
	Incarnation uint64
	Shard       block.ShardID
	Loop        eventloop.Loop
	Network     wire.Network
	Chain       *client.Client
	Dispatcher  *dispatcher.Dispatcher
	Monitor     *peers.Monitor
	Pool        *workpool.Pool
	CopyWindow  *chunked.Window
	FS          vfs.FS
	Directory   string
	LoadGenesis func() (*state.State, error)
	DebtLimit   uint64
	Location    store.Location
	// TreeBuildCount counts the Merkle trees that the node's replicas are building.
	TreeBuildCount *atomic.Int32
	// CatchUpCount counts the node's replicas that are opening their stores or replaying blocks.
	CatchUpCount *atomic.Int32
	// TakeEpoch returns true only the first time that this process calls it with an epoch of the shard,
	// even if the replica was removed and created again in between.
	TakeEpoch func(block.Epoch) bool
	// GetCondition is called on every step of the election.
	GetCondition func(block.ShardID) NodeCondition
	Logger       *slog.Logger
	Metrics      *Metrics
	Tuning       Tuning
}

// Replica is one node's copy of a shard. It connects the parts, and passes each event to those that it concerns.
type Replica struct {
	env        *environment
	storage    *storage
	cache      *blockCache
	committer  *committer
	repairer   *repairer
	history    *historyCopier
	rebuilder  *rebuilder
	snapshots  *snapshotInstaller
	archive    *archivedHeightKeeper
	peerServer *peerServer
	reader     *reader
	standby    *standby
	leadership *leadership
	candidate  *candidate
	catchUp    *catchUp
	gauges     []prometheus.Gauge
}

// NewReplica starts a replica at the state of snapshot, which must include the shard's inbox.
func NewReplica(options Options, snapshot *chain.Snapshot) *Replica {
	options.Tuning.RepairGap = cmp.Or(options.Tuning.RepairGap, defaultRepairGap)
	options.Tuning.ChunkBytes = cmp.Or(options.Tuning.ChunkBytes, defaultChunkBytes)
	options.Tuning.StandbyAccounts = cmp.Or(options.Tuning.StandbyAccounts, defaultStandbyAccounts)
	options.Tuning.SharedAccounts = cmp.Or(options.Tuning.SharedAccounts, defaultSharedAccounts)
	options.Logger = options.Logger.With("shard", options.Shard)
	r := &Replica{env: &environment{Options: options, ticks: 1}, gauges: options.Metrics.addShard(options.Shard)}
	r.storage = &storage{env: r.env, onOpen: r.handleStoreOpen, onClose: r.handleStoreClose}
	r.cache = &blockCache{env: r.env, storage: r.storage}
	r.repairer = newRepairer(r.env, r.storage)
	r.history = newHistoryCopier(r.env, r.storage, r.repairer)
	r.rebuilder = &rebuilder{env: r.env, storage: r.storage, repairer: r.repairer}
	r.snapshots = &snapshotInstaller{env: r.env, storage: r.storage, repairer: r.repairer}
	r.archive = &archivedHeightKeeper{env: r.env, storage: r.storage}
	r.peerServer = newPeerServer(r.env, r.storage, r.cache)
	r.standby = &standby{env: r.env, storage: r.storage}
	r.leadership = &leadership{env: r.env, storage: r.storage, cache: r.cache, standby: r.standby}
	r.reader = &reader{env: r.env, storage: r.storage, leadership: r.leadership, requests: make(map[requestKey]*readRequest)}
	r.committer = &committer{env: r.env, storage: r.storage, cache: r.cache, repairer: r.repairer, onCommit: r.leadership.releaseBlock, onCommitted: r.leadership.followBlock, onCaughtUp: r.handleCaughtUp}
	r.catchUp = &catchUp{env: r.env, storage: r.storage}
	r.candidate = &candidate{env: r.env, storage: r.storage, cache: r.cache, repairer: r.repairer, standby: r.standby, leadership: r.leadership}
	r.standby.onIdle, r.storage.onSave = r.handleStandbyIdle, r.committer.advance
	r.leadership.onChange = r.candidate.scheduleStep
	r.ApplyUpdate(&client.Update{Snapshot: snapshot, View: snapshot.View})
	r.storage.open(func() error { return nil })
	eventloop.Repeat(options.Loop, election.TickInterval, r.tick)
	return r
}

// Remove stops the replica and deletes its data. done runs once the directory is gone.
func (r *Replica) Remove(done func()) {
	env := r.env
	env.isClosed = true
	r.catchUp.setActive(false)
	r.leadership.resign()
	env.Monitor.Withdraw(env.Shard)
	env.Metrics.removeShard(env.Shard)
	r.reader.failWaiters(func(heightWaiter) bool { return true })
	eventloop.Repeat(env.Loop, election.TickInterval, func() bool {
		r.repairer.abortDownload(false)
		isCopyingHistory := r.history.tick()
		if isCopyingHistory || r.repairer.isCopying() || r.storage.isChanging {
			return true
		}
		r.storage.close(func() {
			var err error
			env.Loop.Go(func() { err = store.Remove(env.FS, env.Directory) }, func() {
				if err != nil {
					env.Loop.Fail(fmt.Errorf("remove replica of shard %d: %w", env.Shard, err))
				}
				done()
			})
		})
		return false
	})
}

// ApplyUpdate advances the replica's copy of the chain. It must be called with every update, in order.
func (r *Replica) ApplyUpdate(update *client.Update) {
	previous := r.env.view
	r.env.applyUpdate(update, r.committer.queueEntry)
	isNewEpoch := previous == nil || previous.Shards[r.env.Shard].Epoch != r.env.getStatus().Epoch
	if isNewEpoch {
		r.cache.removeObsolete()
		r.leadership.enterEpoch()
	}
	if isNewEpoch || previous.Config.GetVersion() != r.env.view.Config.GetVersion() {
		r.candidate.step()
	}
	r.committer.advance()
	r.leadership.load()
	if update.Snapshot != nil {
		r.catchUp.tick() // The node's view is current from now on, and no caller may return before the next tick.
	}
}

// HandleMessage handles a message from a node, which may be this one.
func (r *Replica) HandleMessage(from string, message proto.Message) {
	switch message := message.(type) {
	case *wire.ForwardRequest:
		r.leadership.handleForwardRequest(from, message)
	case *wire.EpochProbe:
		r.env.answerEpochProbe(from, message)
	case *wire.ForwardLossNotice:
		r.leadership.handleForwardLossNotice()
	case *wire.LookupRequest:
		r.reader.handleLookupRequest(from, message)
	case *wire.QueryRequest:
		r.reader.handleQueryRequest(from, message)
	case *wire.ReadCancellation:
		r.reader.handleCancellation(from, message)
	default:
		if chain.HostsShard(r.env.view.Config, r.env.Shard, from) {
			r.handleMemberMessage(from, message)
		}
	}
}

func (r *Replica) handleMemberMessage(from string, message proto.Message) {
	switch message := message.(type) {
	case *wire.BlockBody:
		r.committer.handleBlockBody(from, message)
		r.leadership.load()
	case *wire.BodySaved:
		r.leadership.handleBodySaved(from, message)
	case *wire.BodyRequest:
		r.peerServer.handleBodyRequest(from, message)
	case *wire.BodyProbe:
		if message.GetIsReply() {
			r.leadership.handleProbeReply(from, message)
			r.committer.bodies.handleProbeReply(message)
			r.committer.advance()
		} else {
			r.peerServer.handleBodyProbe(from, message)
		}
	case *wire.BulkProbeRequest:
		r.peerServer.handleBulkProbeRequest(from, message)
	case *wire.BulkProbe:
		r.peerServer.handleBulkProbe(from, message)
	case *wire.BulkProbeReply:
		r.leadership.handleBulkProbeReply(from, message)
	case *wire.AdoptedBlockRequest:
		r.peerServer.handleAdoptedBlockRequest(from, message)
	case *wire.StoreChunkRequest:
		r.peerServer.handleChunkRequest(from, message)
	case *wire.BodyArchived:
		r.repairer.archivedNumber = block.Number(message.GetNumber())
	case *wire.StoreChunk:
		r.repairer.handleChunk(message)
		r.history.handleChunk(message)
	}
}

// HandlePeerChange is called when the monitor reports a change in another member of the shard.
func (r *Replica) HandlePeerChange() { r.candidate.step() }

// HandleProof handles the dispatcher's result for blocks of this shard.
func (r *Replica) HandleProof(result dispatcher.Result) { r.leadership.handleProof(result) }

// SealOpenBlock seals ahead of the shard's turn, if the open block can join a proof that is about to start.
// It calls done once the dispatcher has every sealed block, unless the epoch ends or another call comes first.
func (r *Replica) SealOpenBlock(done func()) { r.leadership.sealForProof(done) }

// HasHeightWaiters reports whether a read waits for the next update of the chain.
func (r *Replica) HasHeightWaiters() bool { return len(r.reader.waiters) > 0 }

// IsHandingOver reports whether the replica holds the shard's epoch and another one is about to take it.
func (r *Replica) IsHandingOver() bool {
	r.candidate.step()
	return r.leadership.isHandingOver()
}

func (r *Replica) handleStoreOpen() {
	r.repairer.isStoreNew = r.storage.tip.Header.Number == 0 && len(r.storage.store.ListSavedBodies()) == 0
	r.candidate.step()
	r.committer.advance()
}

func (r *Replica) handleStoreClose() {
	r.catchUp.setActive(!r.env.isClosed) // A copied state is installed now, and no history may start before the next tick.
	r.leadership.resign()
	r.standby.discard()
	r.peerServer.uploads.ReleaseAll()
	r.committer.reset()
	r.repairer.archivedNumber = 0
	r.candidate.scheduleStep()
}

func (r *Replica) handleCaughtUp() {
	r.repairer.isFresh, r.repairer.isStoreNew = false, false
	r.leadership.load()
	r.leadership.handleCaughtUp()
	r.reader.releaseWaiters()
}

func (r *Replica) handleStandbyIdle() {
	r.leadership.load()
	r.candidate.announceWarmth()
}

// tickRepairs runs the users of the staging directory.
func (r *Replica) tickRepairs() {
	if r.history.tick() {
		return
	}
	if !r.rebuilder.tick() && r.storage.store == nil && !r.repairer.isCopying() && !r.repairer.maybeStart() {
		r.storage.maybeReopen()
	}
	r.snapshots.tick()
}

func (r *Replica) tick() bool {
	if r.env.isClosed {
		return false
	}
	r.env.tick()
	r.storage.tick()
	r.catchUp.tick()
	r.candidate.tick()
	r.committer.advance()
	r.tickRepairs()
	r.archive.tick()
	r.reader.failWaiters(func(waiter heightWaiter) bool { return r.env.ticks-waiter.startTick > waitTicks })
	r.leadership.tick()
	summary := r.summarizeBacklog()
	r.updateGauges(summary)
	r.updatePublishedProblem(summary)
	return true
}
