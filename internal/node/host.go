package node

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/follower"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/router"
	"github.com/pollard-pay/pollard/internal/shard"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// idleInterval bounds how long an idle host keeps old updates from being freed.
const idleInterval = 500 * time.Millisecond

// Requests and messages up to these sizes cost less than waking a thread: see journal/accepted-latency.md.
const (
	maxShortItems        = 8
	maxShortMessageBytes = 256
)

// linkedUpdate is an element of the list of chain updates that all hosts of a node share.
type linkedUpdate struct {
	follower.Update
	next atomic.Pointer[linkedUpdate]
}

// host is the loop of one shard on one node. It applies all new chain updates before each task, so every
// task sees the newest chain, while a block wakes only the host of its own shard instead of all.
type host struct {
	eventloop.Loop
	node  *Node
	shard block.ShardID
	// needsEveryUpdate is set while a read waits for a height.
	needsEveryUpdate atomic.Bool
	submissions      submissionQueue

	appliedUpdate *linkedUpdate
	router        *router.Router
	replica       *shard.Replica
	// isRemoving is set while a replica's directory is being deleted.
	isRemoving bool
	takenEpoch block.Epoch
}

func newHost(node *Node, id block.ShardID) *host {
	options := &node.options
	h := &host{Loop: options.Runtime.NewLoop("shard"), node: node, shard: id, appliedUpdate: node.newestUpdate}
	h.router = router.New(router.Options{
		Name: options.Name, Incarnation: node.incarnation, Shard: id, Loop: h, Network: options.Network,
		Chain: node.follower, Logger: options.Logger,
	})
	eventloop.Repeat(h, idleInterval, func() bool { return true })
	return h
}

func (h *host) Post(task func()) { h.Loop.Post(h.wrapTask(task)) }

func (h *host) PostShort(task func()) { h.Loop.PostShort(h.wrapTask(task)) }

// postRequest posts a task that handles itemCount operations, lookups or accounts.
func (h *host) postRequest(itemCount int, task func()) {
	if itemCount <= maxShortItems {
		h.PostShort(task)
	} else {
		h.Post(task)
	}
}

func (h *host) AfterFunc(delay time.Duration, task func()) func() {
	return h.Loop.AfterFunc(delay, h.wrapTask(task))
}

func (h *host) Go(work, done func()) {
	if done != nil {
		done = h.wrapTask(done)
	}
	h.Loop.Go(work, done)
}

func (h *host) wake() { h.Post(func() {}) }

func (h *host) wrapTask(task func()) func() {
	return func() {
		h.applyUpdates()
		task()
		if hasWaiters := h.replica != nil && h.replica.HasHeightWaiters(); hasWaiters != h.needsEveryUpdate.Load() {
			h.needsEveryUpdate.Store(hasWaiters)
			// An update that was published before the store did not wake this host.
			h.applyUpdates()
		}
	}
}

func (h *host) applyUpdates() {
	for next := h.appliedUpdate.next.Load(); next != nil; next = h.appliedUpdate.next.Load() {
		update := &next.Update
		switch {
		case h.replica != nil && h.isUnplacedBy(update):
			h.removeReplica()
		case h.replica != nil:
			h.replica.ApplyUpdate(update)
		case update.Snapshot != nil && h.isPlacedHere(update.View.Config):
			if h.isRemoving {
				return
			}
			h.createReplica(update.Snapshot)
		case h.appliedUpdate.View == nil:
			h.removeMovedReplica()
		}
		h.appliedUpdate, h.router.Local = next, h.replica
		h.router.ApplyUpdate(update)
	}
}

func (h *host) isPlacedHere(config *wire.Config) bool {
	return ordering.HostsShard(config, h.shard, h.node.options.Name)
}

func (h *host) isUnplacedBy(update *follower.Update) bool {
	return update.Snapshot != nil && !h.isPlacedHere(update.View.Config) ||
		slices.ContainsFunc(update.Events, func(event ordering.Event) bool { return event.Config != nil && !h.isPlacedHere(event.Config) })
}

func (h *host) createReplica(snapshot *ordering.Snapshot) {
	node, options := h.node, &h.node.options
	h.replica = shard.NewReplica(shard.Options{
		Name: options.Name, Incarnation: node.incarnation, Shard: h.shard, Loop: h, Network: options.Network,
		Chain: node.follower, Dispatcher: node.dispatcher,
		FS: options.FS, Directory: GetShardDirectory(options.FS, options.Directory, h.shard),
		LoadGenesis: func() (*ledger.State, error) { return options.LoadGenesis(h.shard) },
		TakeEpoch:   h.takeEpoch, GetCondition: node.getCondition,
		Logger: options.Logger, Metrics: node.shardMetrics, Tuning: options.Tuning,
	}, snapshot)
}

func (h *host) removeReplica() {
	h.node.options.Logger.Info("removing a replica that the chain no longer places here", "shard", h.shard)
	removed := h.replica
	h.replica, h.router.Local, h.isRemoving = nil, nil, true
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
func (h *host) postToReplica(task func(*shard.Replica)) {
	h.Post(func() {
		if h.replica != nil {
			task(h.replica)
		}
	})
}

func (h *host) postMessage(from string, message proto.Message) {
	post := h.Post
	if proto.Size(message) <= maxShortMessageBytes {
		post = h.PostShort
	}
	post(func() {
		if !h.router.HandleMessage(from, message) && h.replica != nil {
			h.replica.HandleMessage(from, message)
		}
	})
}

// GetShardDirectory returns the directory of a shard's store within a node's data directory.
func GetShardDirectory(fs vfs.FS, dataDirectory string, id block.ShardID) string {
	return fs.PathJoin(dataDirectory, fmt.Sprintf("shard-%04d", id))
}
