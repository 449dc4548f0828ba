package node

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/replica"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// maxShortBytes is the size of a request that costs less than waking a thread: see journal/accepted-latency.md.
const maxShortBytes = 256

// maxShortForwardBytes holds the single payments of several routing intervals.
const maxShortForwardBytes = 1024

// maxShortLookupBytes holds about 50 keys. The loop looks for each in memory, and leaves the rest to the work pool.
const maxShortLookupBytes = 1024

// host is the loop of one shard's replica on one node. It creates and removes the replica as the placement changes.
type host struct {
	*chainLoop
	node  *Node
	shard block.ShardID
	// isHosting is set while replica exists, and needsEveryUpdate while a read waits for a height.
	isHosting, needsEveryUpdate atomic.Bool

	replica *replica.Replica
	// isRemoving is set while a replica's directory is being deleted.
	isRemoving bool
	takenEpoch block.Epoch
}

func newHost(node *Node, id block.ShardID) *host {
	h := &host{node: node, shard: id}
	h.chainLoop = newChainLoop(node, "shard", h.applyUpdate, h.trackHeightWaiters)
	return h
}

func (h *host) trackHeightWaiters() {
	if hasWaiters := h.replica != nil && h.replica.HasHeightWaiters(); hasWaiters != h.needsEveryUpdate.Load() {
		h.needsEveryUpdate.Store(hasWaiters)
		// An update that was published before the store did not wake this host.
		h.applyUpdates()
	}
}

func (h *host) applyUpdate(update *client.Update) bool {
	switch {
	case h.replica != nil && h.isUnplacedBy(update):
		h.removeReplica()
	case h.replica != nil:
		h.replica.ApplyUpdate(update)
	case update.Snapshot != nil && h.isPlacedHere(update.View.Config):
		if h.isRemoving {
			return false
		}
		h.createReplica(update.Snapshot)
	case h.appliedUpdate.View == nil:
		h.removeMovedReplica()
	}
	return true
}

func (h *host) isPlacedHere(config *wire.Config) bool {
	return chain.HostsShard(config, h.shard, h.node.options.Name)
}

func (h *host) isUnplacedBy(update *client.Update) bool {
	return update.Snapshot != nil && !h.isPlacedHere(update.View.Config) ||
		slices.ContainsFunc(update.Events, func(event chain.Event) bool { return event.Config != nil && !h.isPlacedHere(event.Config) })
}

func (h *host) createReplica(snapshot *chain.Snapshot) {
	node, options := h.node, &h.node.options
	h.isHosting.Store(true)
	h.replica = replica.NewReplica(replica.Options{
		Name: options.Name, Incarnation: node.incarnation, Shard: h.shard, Loop: h, Network: node.network,
		Chain: node.ordering, Dispatcher: node.dispatcher, Monitor: node.monitor, Pool: node.pool, CopyWindow: &node.copyWindow,
		FS: options.FS, Directory: GetShardDirectory(options.FS, options.Directory, h.shard),
		LoadGenesis:    func() (*state.State, error) { return options.LoadGenesis(h.shard) },
		DebtLimit:      block.ComputeDebtLimit(options.Genesis.GetSupply(), int(options.Genesis.GetShardCount())),
		TreeBuildCount: &node.treeBuildCount,
		CatchUpCount:   &node.catchUpCount,
		Location:       shardLocation{node.location, node},
		TakeEpoch:      h.takeEpoch, GetCondition: node.getReplicaCondition,
		Logger: options.Logger, Metrics: node.shardMetrics, Tuning: options.Tuning,
	}, snapshot)
}

func (h *host) removeReplica() {
	h.node.options.Logger.Info("removing a replica that the chain no longer places here", "shard", h.shard)
	removed := h.replica
	h.replica, h.isRemoving = nil, true
	h.isHosting.Store(false)
	removed.Remove(h.finishRemoval)
}

// removeMovedReplica deletes the shard's directory, if it moved away while the node was down. The node's first
// snapshot is confirmed by the ordering majority, so it is newer than any placement that the node acted on before.
func (h *host) removeMovedReplica() {
	h.isRemoving = true
	fs := h.node.options.FS
	directory := GetShardDirectory(fs, h.node.options.Directory, h.shard)
	var err error
	h.Go(func() {
		if _, missing := fs.Stat(directory); missing == nil {
			err = store.Remove(fs, directory)
		}
	}, func() {
		if err != nil {
			h.Fail(fmt.Errorf("remove the moved replica of shard %d: %w", h.shard, err))
		}
		h.finishRemoval()
	})
}

func (h *host) finishRemoval() {
	h.isRemoving = false
	h.wake()
}

func (h *host) takeEpoch(epoch block.Epoch) bool {
	isNew := epoch > h.takenEpoch
	h.takenEpoch = max(h.takenEpoch, epoch)
	return isNew
}

// postToReplica runs task if the node hosts the shard.
func (h *host) postToReplica(task func(*replica.Replica)) {
	h.Post(func() {
		if h.replica != nil {
			task(h.replica)
		}
	})
}

func (h *host) postMessage(from string, message proto.Message) {
	post := h.Post
	if isShort(message) {
		post = h.PostShort
	}
	post(func() {
		if h.replica != nil {
			h.replica.HandleMessage(from, message)
		}
	})
}

// isShort reports whether handling message takes only microseconds.
func isShort(message proto.Message) bool {
	switch message := message.(type) {
	case *wire.EpochProbe:
		return true
	case *wire.ForwardRequest:
		return len(message.GetOperations()) <= maxShortForwardBytes
	case *wire.LookupRequest:
		return len(message.GetLookups()) <= maxShortLookupBytes
	case *wire.QueryRequest:
		return len(message.GetQuery().GetAccounts().GetIndexes()) <= maxShortBytes/8
	}
	return false
}

// GetShardDirectory returns the directory of a shard's store within a node's data directory.
func GetShardDirectory(fs vfs.FS, dataDirectory string, id block.ShardID) string {
	return fs.PathJoin(dataDirectory, fmt.Sprintf("shard-%04d", id))
}
