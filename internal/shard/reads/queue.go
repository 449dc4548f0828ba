package reads

import (
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/pacer"
)

// callQueue gathers calls from any goroutine, and hands them to the reader's loop in batches.
type callQueue struct {
	reader *Reader
	// computeInterval returns the next maxInterval, at the start of each batch.
	computeInterval func() time.Duration

	mutex sync.Mutex
	calls []call
	// batchNumber is that of the batch that calls will become.
	batchNumber uint64
	pacer       pacer.Pacer
	schedule    schedule
	// maxInterval is the longest time from the start of one batch to the next.
	maxInterval time.Duration
}

// schedule says what will start the next batch. It is unscheduled exactly if the queue is empty.
type schedule uint8

const (
	unscheduled schedule = iota
	timerScheduled
	taskScheduled
)

// addCall sets the call's deadline to timeout from now. finishCall must follow.
func (q *callQueue) addCall(queued call, timeout time.Duration) {
	loop, header := q.reader.loop, queued.getHeader()
	now := loop.Now()
	header.queue, header.startTime, header.deadline = q, now, now.Add(timeout)
	q.reader.meter.StartRequest(now, header.elementCount)
	q.mutex.Lock()
	q.calls = append(q.calls, queued)
	q.pacer.QueueCall()
	previous, delay := q.schedule, q.pacer.GetDelay(now, q.maxInterval)
	next := max(previous, timerScheduled)
	if delay == 0 || timeout <= delay {
		next = taskScheduled
	}
	q.schedule = next
	batchNumber := q.batchNumber
	q.mutex.Unlock()
	switch next {
	case previous:
	case taskScheduled:
		loop.Post(func() { q.startBatch(batchNumber) })
	default:
		loop.AfterFunc(delay, func() { q.startBatch(batchNumber) })
	}
}

// startBatch does nothing if the batch with batchNumber has started.
func (q *callQueue) startBatch(batchNumber uint64) {
	now := q.reader.loop.Now()
	q.mutex.Lock()
	if batchNumber != q.batchNumber {
		q.mutex.Unlock()
		return
	}
	batch := q.calls
	q.calls, q.schedule, q.batchNumber = make([]call, 0, len(batch)), unscheduled, batchNumber+1
	q.pacer.StartBatch(now)
	q.maxInterval = q.computeInterval()
	q.mutex.Unlock()
	q.reader.startBatch(batch, now)
}

func (q *callQueue) finishCall() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pacer.FinishCall()
}
