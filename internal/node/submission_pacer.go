package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/pacer"
)

const (
	// routingInterval is the longest wait of a small call for others, with which it shares wakeups, messages and system calls.
	// See journal/forward-batches.md.
	routingInterval = 2 * time.Millisecond
	// minUnpacedOperations make a call large.
	minUnpacedOperations = 64
)

// isPaced reports whether a call may wait for others. A batch gains little from that, so it does only if its caller awaits no
// earlier receipt than the final one.
func isPaced(operationCount int, wait receipt.Wait) bool {
	return operationCount == 1 || operationCount > 1 && operationCount < minUnpacedOperations && wait == receipt.WaitFinal
}

// submissionPacer decides when the routing loops wake for paced calls. It is safe for concurrent use.
type submissionPacer struct {
	loop     eventloop.Loop
	interval time.Duration
	// release starts the calls that the routing loops have queued.
	release func()

	mutex sync.Mutex
	pacer pacer.Pacer
	// batchNumber counts the releases. hasTimer is set while a timer waits to make the next.
	batchNumber uint64
	hasTimer    bool
}

// pacedCall tells the pacer when a call ends.
type pacedCall struct {
	owner     *submissionPacer
	openCount atomic.Int32
	deliver   func([]receipt.Update)
}

// trackCall returns the callback that replaces deliver. The caller queues the operations, and then calls requestRelease.
func (p *submissionPacer) trackCall(operationCount int, deliver func([]receipt.Update)) func([]receipt.Update) {
	call := &pacedCall{owner: p, deliver: deliver}
	call.openCount.Store(int32(operationCount))
	return call.handleUpdates
}

func (c *pacedCall) handleUpdates(updates []receipt.Update) {
	var lastCount int32
	for index := range updates {
		if updates[index].Last {
			lastCount++
		}
	}
	if lastCount > 0 && c.openCount.Add(-lastCount) == 0 {
		c.owner.mutex.Lock()
		c.owner.pacer.FinishCall()
		c.owner.mutex.Unlock()
	}
	c.deliver(updates)
}

func (p *submissionPacer) requestRelease(now time.Time) {
	p.mutex.Lock()
	p.pacer.QueueCall()
	delay, batchNumber := p.pacer.GetDelay(now, p.interval), p.batchNumber
	needsTimer := delay > 0 && !p.hasTimer
	p.hasTimer = p.hasTimer || needsTimer
	p.mutex.Unlock()
	switch {
	case delay == 0:
		p.releaseBatch(batchNumber, now)
	case needsTimer:
		p.loop.AfterFunc(delay, func() { p.releaseBatch(batchNumber, p.loop.Now()) })
	}
}

// releaseBatch does nothing if the batch with batchNumber has been released.
func (p *submissionPacer) releaseBatch(batchNumber uint64, now time.Time) {
	p.mutex.Lock()
	isCurrent := batchNumber == p.batchNumber
	if isCurrent {
		p.batchNumber, p.hasTimer = batchNumber+1, false
		p.pacer.StartBatch(now)
	}
	p.mutex.Unlock()
	if isCurrent {
		p.release()
	}
}
