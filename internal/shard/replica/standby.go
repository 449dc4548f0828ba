package replica

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// defaultSharedAccounts take 32 MiB. Sharing fewer would save too little for its CPU time; see journal/shared-accounts.md.
const defaultSharedAccounts = 1 << 21

// standby holds the Merkle tree that a leader needs. It copies the final state, hashes it and re-executes later blocks,
// all off the loop. A new leader starts one if it has none; the shard's first candidate may keep one in advance, so that
// a failover does not depend on the number of accounts. See journal/warm-successor.md.
type standby struct {
	env     *environment
	storage *storage
	// onIdle is called when current has no work left.
	onIdle func()
	// current is nil if the replica has no tree and builds none.
	current *replay
	// commitRate is a moving average of the weight that the store commits per second, which is a standby's load.
	commitRate uint64
}

// replay is one life of a standby.
type replay struct {
	// queue has the blocks that wait for the running job, and lastNumber is the newest block that was ever queued.
	queue      []queuedBlock
	lastNumber block.Number
	isRunning  bool
	// isWarm is set once the tree is built, and the blocks that were committed meanwhile are replayed.
	isWarm bool

	// The remaining fields belong to the job while one runs. builder has executed the blocks up to builtNumber.
	builder     *state.Builder
	builtNumber block.Number
	adopted     []*state.SealedBlock
	// err is the failure of the block failed.
	err    error
	failed queuedBlock
}

type queuedBlock struct {
	header    *block.Header
	body      []byte
	isAdopted bool
}

func (s *standby) isWarm() bool { return s.current != nil && s.current.isWarm }

func (s *standby) discard() { s.current = nil }

// start does nothing if the standby exists, or if the store has not yet been compared with the chain. A large tree that
// no leaderless shard waits for starts only while the node builds no other, and takes one core, so that payments keep the rest.
func (s *standby) start(isUrgent bool) {
	if s.current != nil || s.storage.applied.Store == nil {
		return
	}
	if isUrgent || s.env.getStatus().CountAccounts() < s.env.Tuning.StandbyAccounts {
		s.env.TreeBuildCount.Add(1)
	} else if !s.env.TreeBuildCount.CompareAndSwap(0, 1) {
		return
	}
	current, source, chainID, status := &replay{lastNumber: s.storage.tip.Header.Number}, s.storage.store, s.env.view.ChainID, *s.env.getStatus()
	cloneState := source.CloneState
	if status.CountAccounts() >= s.env.Tuning.SharedAccounts {
		cloneState = source.CloneSharedState
	}
	s.current = current
	s.runJob(func() {
		defer s.env.TreeBuildCount.Add(-1)
		final, entry := cloneState()
		tip := &entry.Header
		hash, root := tip.Hash(), tip.NewRoot
		if tip.Number == 0 {
			hash = block.Hash{}
		}
		isRootInHeader := tip.Number != 0 && final.GetLostHeight() == 0
		if !isRootInHeader {
			root = status.Root
		}
		newBuilder := state.NewBackgroundBuilder
		if isUrgent {
			newBuilder = state.NewBuilder
		}
		current.builder, current.builtNumber = newBuilder(final, chainID, 0, tip.Number, hash), tip.Number
		current.builder.IndexHolds()
		// If the chain is past the genesis or a substitute, the next block checks its root.
		if current.builder.Root() != root && (isRootInHeader || status.Number == tip.Number) {
			current.err = fmt.Errorf("the state root after block %d is %s, but the chain has %s", tip.Number, current.builder.Root(), root)
		}
	})
}

// queueBlock ignores a block that is not the next one, such as an adopted block that is now committed.
func (s *standby) queueBlock(next queuedBlock) {
	switch current := s.current; {
	case current == nil || next.header.Number != current.lastNumber+1:
	case len(current.queue) >= maxCachedBlocks:
		s.discard()
	default:
		current.queue, current.lastNumber = append(current.queue, next), next.header.Number
		if !current.isRunning {
			s.replayQueue()
		}
	}
}

func (s *standby) replayQueue() {
	current := s.current
	blocks := current.queue
	current.queue = nil
	s.runJob(func() {
		for index := 0; index < len(blocks) && current.err == nil; index++ {
			current.replayBlock(blocks[index])
		}
	})
}

func (r *replay) replayBlock(next queuedBlock) {
	if next.header.Number <= r.builtNumber {
		return
	}
	var sealed *state.SealedBlock
	r.builtNumber, r.failed = next.header.Number, next
	if next.isAdopted {
		sealed, r.err = r.builder.AdoptBlock(next.header, next.body)
		r.adopted = append(r.adopted, sealed)
	} else {
		r.err = r.builder.FollowBlock(next.header, next.body)
		r.adopted = nil
	}
}

func (s *standby) runJob(work func()) {
	current := s.current
	current.isRunning = true
	s.env.Loop.Go(work, func() {
		current.isRunning, current.isWarm = false, current.isWarm || len(current.queue) <= maxWarmLag
		switch {
		case s.current != current || s.env.isClosed:
		case current.err != nil && !current.failed.isAdopted:
			// An ordered block is proven, so the state is at fault.
			s.storage.handleError(s.storage.id, fmt.Errorf("%w: %w", store.ErrCorrupt, current.err))
		case current.err == nil && len(current.queue) > 0:
			s.replayQueue()
		default:
			s.onIdle()
		}
	})
}
