package shard

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/prover"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/store"
)

// leader is the tentative state of one epoch. It is discarded whole when the epoch ends, and is never
// rebuilt within an epoch. So an epoch and a block number identify one block for ever, which lets any
// node learn the fate of a pending receipt from the chain alone.
type leader struct {
	*Replica
	epoch block.Epoch

	// builder is nil until the final state is copied and its Merkle tree is built.
	builder *ledger.Builder
	loading bool
	// nextNumber is the number of the open block, or of the next one.
	nextNumber block.Number
	// The open block was opened at openTime, and its ledger time is at least openTimestamp.
	openTime      time.Time
	openTimestamp block.Timestamp
	// sealScheduled is set while a timer waits for the turn after lastTurnTime.
	sealScheduled bool
	lastTurnTime  time.Time
	// consumedHeight is the height of the newest inbox segment in a block of this epoch.
	consumedHeight block.Height

	// blocks are sealed and not yet in the store, in order. backlogWeight is the sum of their weights.
	blocks        []*sealedBlock
	backlogWeight int
	// unhashedBlocks are the newest of blocks, which have no header yet. The first is being hashed.
	unhashedBlocks []*sealedBlock
	// orderedWeightRate is a moving average of the weight ordered per second.
	orderedWeightRate int
	// runs are the proofs of blocks, in the order of their arrival.
	runs []*provenRun
	// runSize and isRunAssigned describe the newest enqueued blocks, which the dispatcher will put into one proof.
	runSize       prover.RunSize
	isRunAssigned *atomic.Bool
	// onEnqueued, if set, is called when unhashedBlocks becomes empty.
	onEnqueued func()
	// pending locates every operation of blocks and of the open block.
	pending pendingIndex

	// lastForwardIDs has the newest Forward.ID of each router incarnation.
	lastForwardIDs map[uint64]uint64
	deferred       deferredQueue
	refunds        refundIndex
	handover       handover

	// Buffers that are reused between forwards.
	keyBuffer    []block.Key
	updateBuffer []receipt.Update
}

func newLeader(replica *Replica) *leader {
	return &leader{
		Replica:        replica,
		epoch:          replica.getStatus().Epoch,
		pending:        newPendingIndex(),
		lastForwardIDs: make(map[uint64]uint64),
		deferred:       deferredQueue{payerCounts: make(map[block.AccountID]int)},
	}
}

// stopLeading discards the tentative state. It is safe to call at any time.
func (r *Replica) stopLeading() {
	if r.leader != nil {
		r.Logger.Info("no longer leading", "epoch", r.leader.epoch, "unordered_blocks", r.leader.countUnorderedBlocks())
		r.leader = nil
		r.Dispatcher.CancelShard(r.Shard)
	}
}

func (l *leader) isCurrent() bool { return l.leader == l }

// guard returns a task that runs task unless the leader has been discarded by then.
func (l *leader) guard(task func()) func() {
	return func() {
		if l.isCurrent() {
			task()
		}
	}
}

// maybeLoadState starts from the final state. The caller has seen the store, and with it the ID
// index, reach the ordered tip, which cannot move until this leader seals a block.
func (l *leader) maybeLoadState() {
	if l.builder != nil || l.loading {
		return
	}
	l.loading = true
	source, status, chainID := l.store, *l.getStatus(), l.view.ChainID
	var builder *ledger.Builder
	l.Loop.Go(func() {
		state, _ := source.CloneState()
		builder = ledger.NewBuilder(state, chainID, l.epoch, status.Number, status.Hash)
	}, l.guard(func() {
		if root := builder.Root(); root != status.Root {
			l.handleStoreError(l.storeID, fmt.Errorf("%w: state root after block %d is %s, but the chain has %s",
				store.ErrCorrupt, status.Number, root, status.Root))
			return
		}
		l.builder, l.nextNumber = builder, status.Number+1
		l.executeEarlyForwards()
	}))
}

func (l *leader) tick() {
	if l.builder == nil {
		return
	}
	l.orderedWeightRate -= l.orderedWeightRate / int(time.Second/tickInterval)
	l.resendBodies()
	l.submitRuns()
	l.tickHandover()
	if l.isCurrent() && !l.handover.isDraining() {
		l.runBackgroundWork()
		l.releaseDeferredBatches()
	}
}

func (l *leader) countUnorderedBlocks() int {
	if len(l.blocks) == 0 {
		return 0
	}
	return max(0, int(l.blocks[len(l.blocks)-1].closed.Body.Number)-int(l.getStatus().Number))
}

// findBlock returns the sealed block with the number, or nil.
func (l *leader) findBlock(number block.Number) *sealedBlock {
	if number >= l.nextNumber || l.nextNumber-number > block.Number(len(l.blocks)) {
		return nil
	}
	return l.blocks[len(l.blocks)-int(l.nextNumber-number)]
}

// findPending returns the executed operation with the key that is not yet in the store, or nil.
func (l *leader) findPending(key block.Key) (*block.Operation, block.Number) {
	for found := range l.pending.listCandidates(key) {
		operations := l.builder.Operations()
		if found.number != l.nextNumber {
			operations = l.findBlock(found.number).closed.Body.Operations
		}
		if operation := &operations[found.position]; operation.Key() == key {
			return operation, found.number
		}
	}
	return nil, 0
}

// releaseBlock forgets the block of entry, which the caller commits to the store in the same task.
// It returns the decoded body, or nil if the block belongs to an earlier epoch.
func (l *leader) releaseBlock(entry *block.Entry) *block.Body {
	if entry.Header.Epoch != l.epoch {
		return nil
	}
	if len(l.blocks) == 0 || !l.blocks[0].isHashed() || l.blocks[0].Header != entry.Header {
		panic(fmt.Sprintf("shard %d: block %d of epoch %d was ordered with hash %s, which this leader did not seal",
			l.Shard, entry.Header.Number, l.epoch, entry.Header.Hash()))
	}
	ordered := l.blocks[0]
	l.blocks[0], l.blocks = nil, l.blocks[1:]
	l.backlogWeight -= ordered.Header.Weight
	l.orderedWeightRate += ordered.Header.Weight
	for index := range ordered.Body.Operations {
		if ordered.Body.Operations[index].Kind != block.KindExpireHold {
			l.pending.removeOldest(1)
		}
	}
	l.refunds.releaseBlock(ordered.Body)
	l.Metrics.recordFinalBlock(ordered, l.Loop.Now())
	return ordered.Body
}
