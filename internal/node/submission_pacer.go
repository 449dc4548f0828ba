package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/pacer"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// These bound the wait of a small call for others, with which it shares wakeups, messages and system calls. See
// journal/forward-batches.md.
const (
	// pendingRoutingInterval applies to a single operation whose caller awaits the pending receipt.
	pendingRoutingInterval = 2 * time.Millisecond
	// A call that awaits only final receipts may wait routingIntervalPerShard for each shard, within these bounds.
	routingIntervalPerShard = 250 * time.Microsecond
	minFinalRoutingInterval = 5 * time.Millisecond
	maxFinalRoutingInterval = 8 * time.Millisecond
	// A batch whose caller awaits pending receipts may wait a millisecond for each operationRatePerMillisecond that the node gets
	// in small calls, but no longer than one that awaits final receipts. Below pendingRoutingInterval it does not wait.
	operationRatePerMillisecond = 20_000
	// rateWindow is the period over which that rate is measured.
	rateWindow = 250 * time.Millisecond
	// minPacedTimeout covers the wait and the tick that may end the call.
	minPacedTimeout = maxFinalRoutingInterval + router.TickInterval
	// A call with unpacedOperationsPerShard for each shard, and at least minUnpacedOperations, fills its own messages.
	unpacedOperationsPerShard = 16
	minUnpacedOperations      = 64
)

// submissionPacer decides when the routing loops wake for paced calls. It is safe for concurrent use.
type submissionPacer struct {
	loop eventloop.Loop
	// release starts the calls that the routing loops have queued.
	release func()

	mutex sync.Mutex
	pacer pacer.Pacer
	// batchNumber counts the releases. timerTime is that of the earliest timer that waits to make the next, or zero.
	batchNumber uint64
	timerTime   time.Time
	// windowOperationCount operations have come in small calls since windowStart. operationRate is that of the previous window.
	windowStart          time.Time
	windowOperationCount int
	operationRate        float64
}

// chooseInterval records a call, and returns the longest time for which it may wait for others, or 0.
func (p *submissionPacer) chooseInterval(now time.Time, operationCount, shardCount int, options *receipt.Options) time.Duration {
	if operationCount == 0 || options.Timeout < minPacedTimeout || operationCount >= max(minUnpacedOperations, unpacedOperationsPerShard*shardCount) {
		return 0
	}
	finalInterval := min(max(time.Duration(shardCount)*routingIntervalPerShard, minFinalRoutingInterval), maxFinalRoutingInterval)
	loadInterval := time.Duration(p.updateOperationRate(now, operationCount) / operationRatePerMillisecond * float64(time.Millisecond))
	switch {
	case options.Wait == receipt.WaitFinal:
		return finalInterval
	case operationCount == 1:
		return pendingRoutingInterval
	case loadInterval >= pendingRoutingInterval:
		return min(loadInterval, finalInterval)
	}
	return 0
}

func (p *submissionPacer) updateOperationRate(now time.Time, operationCount int) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.windowStart); elapsed >= rateWindow {
		p.operationRate, p.windowStart, p.windowOperationCount = float64(p.windowOperationCount)/elapsed.Seconds(), now, 0
	}
	p.windowOperationCount += operationCount
	return p.operationRate
}

// pacedCall tells the pacer when a call ends.
type pacedCall struct {
	owner     *submissionPacer
	openCount atomic.Int32
	deliver   func([]receipt.Update)
}

// trackCall returns the callback that replaces deliver. The caller queues the operations, and then calls requestRelease.
func (p *submissionPacer) trackCall(operationCount int, deliver func([]receipt.Update)) func([]receipt.Update) {
	// This is the common case, in one object instead of two.
	if operationCount == 1 {
		return func(updates []receipt.Update) {
			if len(updates) > 0 && updates[len(updates)-1].Last {
				p.finishCall()
			}
			deliver(updates)
		}
	}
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
		c.owner.finishCall()
	}
	c.deliver(updates)
}

func (p *submissionPacer) finishCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pacer.FinishCall()
}

// requestRelease starts the queued calls at the latest interval after the previous release.
func (p *submissionPacer) requestRelease(now time.Time, interval time.Duration) {
	p.mutex.Lock()
	p.pacer.QueueCall()
	delay, batchNumber := p.pacer.GetDelay(now, interval), p.batchNumber
	needsTimer := delay > 0 && (p.timerTime.IsZero() || now.Add(delay).Before(p.timerTime))
	if needsTimer {
		p.timerTime = now.Add(delay)
	}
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
		p.batchNumber, p.timerTime = batchNumber+1, time.Time{}
		p.pacer.StartBatch(now)
	}
	p.mutex.Unlock()
	if isCurrent {
		p.release()
	}
}
