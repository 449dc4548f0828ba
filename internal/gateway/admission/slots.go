package admission

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// coresPerSlot sets the node's slots while it takes payments. It has idleSlotFactor times as many otherwise.
	coresPerSlot   = 8
	idleSlotFactor = 8
	// slotLease frees the slot of a task that is probably waiting for another machine, so that an unavailable
	// shard does not stop the reads of the others.
	slotLease = 100 * time.Millisecond
)

// nodeSlots bounds the tasks of history reads, feeds and exports that run at once. Go's scheduler has no
// priorities, so this is how payments outrank them. One token and class gets at most half of the slots, and so do all
// feeds and exports together. A token therefore has few tasks in the node's queue, and tokens alternate.
type nodeSlots struct {
	// halfWeight is the size of every semaphore but all. A task weighs 1, or idleSlotFactor beside payments.
	halfWeight      int64
	all, background *semaphore.Weighted
}

func newNodeSlots(coreCount int) nodeSlots {
	halfWeight := int64(max(coreCount/coresPerSlot/2, 1) * idleSlotFactor)
	return nodeSlots{halfWeight, semaphore.NewWeighted(2 * halfWeight), semaphore.NewWeighted(halfWeight)}
}

// tokenSlots holds a token's semaphores.
type tokenSlots struct{ semaphores sync.Map }

// slotKey names the semaphore of a class, or of its queries of one shard.
type slotKey struct {
	class   Class
	isShard bool
	shard   block.ShardID
}

func (s *tokenSlots) getSemaphore(key slotKey, size int64) *semaphore.Weighted {
	found, exists := s.semaphores.Load(key)
	if !exists {
		found, _ = s.semaphores.LoadOrStore(key, semaphore.NewWeighted(size))
	}
	return found.(*semaphore.Weighted)
}

// acquireAll takes one task's weight from each semaphore in order. release is idempotent.
func (c *Call) acquireAll(ctx context.Context, semaphores ...*semaphore.Weighted) (release func(), err error) {
	weight, heldCount := int64(1), 0
	if c.controller.policy.HasPayments(time.Now()) {
		weight = idleSlotFactor
	}
	release = sync.OnceFunc(func() {
		for _, held := range semaphores[:heldCount] {
			held.Release(weight)
		}
	})
	for _, next := range semaphores {
		if !next.TryAcquire(weight) {
			c.controller.CountLimit(CauseSlots)
			if err := next.Acquire(ctx, weight); err != nil {
				release()
				return nil, err
			}
		}
		heldCount++
	}
	return release, nil
}

// AcquireSlot waits until a task of a history read, a feed or an export may run. Any other call runs at once.
// The task must neither wait for its caller nor acquire another slot.
func AcquireSlot(ctx context.Context) (release func(), err error) {
	c := getCall(ctx)
	if c == nil || c.class < ClassHistory {
		return func() {}, nil
	}
	node := &c.controller.slots
	semaphores := []*semaphore.Weighted{c.account.slots.getSemaphore(slotKey{class: c.class}, node.halfWeight)}
	if c.class > ClassHistory {
		semaphores = append(semaphores, node.background)
	}
	releaseSlot, err := c.acquireAll(ctx, append(semaphores, node.all)...)
	if err != nil {
		return nil, err
	}
	lease := time.AfterFunc(slotLease, releaseSlot)
	return func() {
		lease.Stop()
		releaseSlot()
	}, nil
}

// AcquireQuerySlot is AcquireSlot for a query of shard. Beside payments, a token and class has one open query of each
// shard, however long that takes. Call release when the shard has stopped working, even if the caller left before.
func AcquireQuerySlot(ctx context.Context, shard block.ShardID) (release func(), err error) {
	c := getCall(ctx)
	if c == nil || c.class < ClassHistory {
		return func() {}, nil
	}
	releaseShard, err := c.acquireAll(ctx, c.account.slots.getSemaphore(slotKey{c.class, true, shard}, idleSlotFactor))
	if err != nil {
		return nil, err
	}
	releaseSlot, err := AcquireSlot(ctx)
	if err != nil {
		releaseShard()
		return nil, err
	}
	return func() {
		releaseSlot()
		releaseShard()
	}, nil
}
