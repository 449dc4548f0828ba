package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/nodepool"
)

const (
	// maxConcurrentReads is the number of requests to one node beyond which single reads are merged.
	maxConcurrentReads = 2
	// maxMergeDelay bounds the wait for one of those requests to end, which between regions takes a round trip.
	maxMergeDelay = 5 * time.Millisecond
	// mergedReadTimeout is the time after which a merged request is repeated for each shard apart, so
	// that a stalled shard does not withhold the other shards' results.
	mergedReadTimeout = 250 * time.Millisecond
)

// readBatcher merges concurrent single reads. A read joins only a request that has not been sent, so it
// stays linearizable.
type readBatcher[Query, Result any] struct {
	pool    *nodepool.Pool
	readAll func(context.Context, ...Query) ([]Result, error)
	// queues maps each *nodepool.Node to its *readQueue.
	queues sync.Map
}

type readQueue[Query, Result any] struct {
	mutex       sync.Mutex
	reads       []*singleRead[Query, Result]
	workerCount int
	// delayTimer, if not nil, sends reads unless a worker takes them first.
	delayTimer *time.Timer
}

type singleRead[Query, Result any] struct {
	query  Query
	shard  uint64
	result Result
	err    error
	done   chan struct{}
}

func (b *readBatcher[Query, Result]) read(ctx context.Context, account uint64, query Query) (result Result, err error) {
	read := &singleRead[Query, Result]{query: query, done: make(chan struct{})}
	routes, _ := b.pool.GetRoutes(time.Time{})
	if routes == nil {
		b.completeReads(ctx, []*singleRead[Query, Result]{read})
		return read.result, read.err
	}
	read.shard = account % uint64(routes.ShardCount())
	node := routes.Targets[routes.SelectReadTarget(account, nil)].Node
	value, ok := b.queues.Load(node)
	if !ok {
		value, _ = b.queues.LoadOrStore(node, &readQueue[Query, Result]{})
	}
	b.enqueueRead(value.(*readQueue[Query, Result]), read)
	select {
	case <-read.done:
		return read.result, read.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (b *readBatcher[Query, Result]) enqueueRead(queue *readQueue[Query, Result], read *singleRead[Query, Result]) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.reads = append(queue.reads, read)
	if queue.workerCount < maxConcurrentReads {
		queue.workerCount++
		go b.drainQueue(queue)
	} else if queue.delayTimer == nil {
		queue.delayTimer = time.AfterFunc(maxMergeDelay, func() { b.flushQueue(queue) })
	}
}

// takeReads returns the reads of one request. The caller holds mutex.
func (q *readQueue[Query, Result]) takeReads() []*singleRead[Query, Result] {
	count := min(len(q.reads), MaxBatchSize)
	reads := q.reads[:count:count]
	q.reads = q.reads[count:]
	if len(q.reads) == 0 {
		if q.delayTimer != nil {
			q.delayTimer.Stop()
		}
		q.reads, q.delayTimer = nil, nil
	}
	return reads
}

func (b *readBatcher[Query, Result]) drainQueue(queue *readQueue[Query, Result]) {
	for {
		queue.mutex.Lock()
		reads := queue.takeReads()
		if len(reads) == 0 {
			queue.workerCount--
		}
		queue.mutex.Unlock()
		if len(reads) == 0 {
			return
		}
		b.sendMerged(reads)
	}
}

func (b *readBatcher[Query, Result]) flushQueue(queue *readQueue[Query, Result]) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for len(queue.reads) > 0 {
		go b.sendMerged(queue.takeReads())
	}
}

// sendMerged returns within mergedReadTimeout. Reads that are not complete by then continue in the background.
func (b *readBatcher[Query, Result]) sendMerged(reads []*singleRead[Query, Result]) {
	// A deadline would reach the node, which would then answer a slow lookup with StatusUnknown.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(mergedReadTimeout, cancel).Stop()
	if b.tryReads(ctx, reads) == nil {
		return
	}
	byShard := map[uint64][]*singleRead[Query, Result]{}
	for _, read := range reads {
		byShard[read.shard] = append(byShard[read.shard], read)
	}
	for _, shardReads := range byShard {
		go b.completeReads(context.Background(), shardReads)
	}
}

// completeReads gives each read a result or an error. It bisects a request that one bad element has failed.
func (b *readBatcher[Query, Result]) completeReads(ctx context.Context, reads []*singleRead[Query, Result]) {
	err := b.tryReads(ctx, reads)
	if err == nil {
		return
	}
	if code := connect.CodeOf(err); len(reads) > 1 && (code == connect.CodeNotFound || code == connect.CodeInvalidArgument) {
		for half := range slices.Chunk(reads, (len(reads)+1)/2) {
			go b.completeReads(ctx, half)
		}
		return
	}
	for _, read := range reads {
		read.err = err
		close(read.done)
	}
}

// tryReads completes all reads or, with an error, none.
func (b *readBatcher[Query, Result]) tryReads(ctx context.Context, reads []*singleRead[Query, Result]) error {
	queries := make([]Query, len(reads))
	for index, read := range reads {
		queries[index] = read.query
	}
	results, err := b.readAll(ctx, queries...)
	if err != nil {
		return err
	}
	for index, read := range reads {
		read.result = results[index]
		close(read.done)
	}
	return nil
}
