package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// reader answers queries and lookups. Each waits for its height on the loop, and reads the disk off it.
type reader struct {
	env        *environment
	storage    *storage
	leadership *leadership

	// requests has those that wait for something, so that a cancellation finds them.
	requests map[requestKey]*readRequest
	waiters  []heightWaiter
}

type requestKey struct {
	from string
	id   uint64
}

// readRequest is a query or a lookup in progress.
type readRequest struct {
	requestKey
	caller      string
	isCancelled bool
	// cancellations end the request's jobs, and their waits for the location.
	cancellations []func()
}

type heightWaiter struct {
	request   *readRequest
	height    block.Height
	startTick int
	done      func(error)
}

func (r *reader) startRequest(from string, id uint64, caller string) *readRequest {
	request := &readRequest{requestKey: requestKey{from, id}, caller: caller}
	r.requests[request.requestKey] = request
	return request
}

func (r *reader) finishRequest(request *readRequest, reply proto.Message) {
	delete(r.requests, request.requestKey)
	r.sendReply(request, reply)
}

func (r *reader) sendReply(request *readRequest, reply proto.Message) {
	switch {
	case request.isCancelled:
	case proto.Size(reply) > maxControlMessageBytes:
		r.env.Network.SendBulk(request.from, reply)
	default:
		r.env.Network.Send(request.from, reply)
	}
}

func (r *reader) handleCancellation(from string, message *wire.ReadCancellation) {
	if request := r.requests[requestKey{from, message.GetId()}]; request != nil {
		delete(r.requests, request.requestKey)
		request.isCancelled = true
		for _, cancel := range request.cancellations {
			cancel()
		}
	}
}

// startRead is storage.startRead for a request. done also gets the reason why the read could not start.
func (r *reader) startRead(request *readRequest, class workpool.Class, timeout time.Duration, read func(*store.Store) error, done func(error)) {
	if request.isCancelled {
		return
	}
	if !r.storage.isInService() {
		done(fmt.Errorf("%s has no open store of shard %d", r.env.Name, r.env.Shard))
		return
	}
	// Another replica can answer the request, so a lack of resources leaves the store open.
	var err error
	job := r.storage.startRead(class, request.caller, timeout, func(source *store.Store) error {
		if err = read(source); disk.IsResourceError(err) {
			return nil
		}
		return err
	}, func(error) { done(err) })
	if job == nil {
		done(fmt.Errorf("%s has %d queued reads of this caller", r.env.Name, workpool.MaxQueuedJobs))
		return
	}
	request.cancellations = append(request.cancellations, job.Cancel)
}

func (r *reader) hasApplied(height block.Height) bool {
	return r.storage.applied.Store != nil && r.storage.applied.Height >= height
}

// waitForHeight calls done with nil once the store has every block ordered at or below height.
func (r *reader) waitForHeight(request *readRequest, height block.Height, done func(error)) {
	switch {
	case request.isCancelled:
	case r.hasApplied(height):
		done(nil)
	case !r.storage.isInService() || r.storage.countMissingBlocks() > maxBodiesPerRequest || len(r.waiters) >= maxHeightWaiters:
		done(r.newHeightError(height))
	default:
		r.waiters = append(r.waiters, heightWaiter{request: request, height: height, startTick: r.env.ticks, done: done})
	}
}

func (r *reader) newHeightError(height block.Height) error {
	return fmt.Errorf("%s has not applied height %d of shard %d", r.env.Name, height, r.env.Shard)
}

// removeWaiters returns the waiters that satisfy predicate.
func (r *reader) removeWaiters(predicate func(heightWaiter) bool) (removed []heightWaiter) {
	r.waiters = slices.DeleteFunc(r.waiters, func(waiter heightWaiter) bool {
		isRemoved := predicate(waiter)
		if isRemoved {
			removed = append(removed, waiter)
		}
		return isRemoved || waiter.request.isCancelled
	})
	return removed
}

// releaseWaiters gives each waiter a task of its own, between which payments get their turns.
func (r *reader) releaseWaiters() {
	for _, waiter := range r.removeWaiters(func(waiter heightWaiter) bool { return r.hasApplied(waiter.height) }) {
		r.env.post(func() { r.waitForHeight(waiter.request, waiter.height, waiter.done) })
	}
}

func (r *reader) failWaiters(predicate func(heightWaiter) bool) {
	for _, waiter := range r.removeWaiters(predicate) {
		waiter.done(r.newHeightError(waiter.height))
	}
}

// handleQueryRequest answers from the final state. An error in the reply means that this replica cannot answer.
func (r *reader) handleQueryRequest(from string, message *wire.QueryRequest) {
	request, height := r.startRequest(from, message.GetId(), message.GetCaller()), block.Height(message.GetHeight())
	var answer *wire.ShardAnswer
	var answerErr error
	finish := func(err error) {
		reply := &wire.QueryReply{Shard: uint32(r.env.Shard), Id: message.GetId(), Answer: answer}
		if err = errors.Join(err, answerErr); err != nil {
			reply.Error = err.Error()
		}
		r.finishRequest(request, reply)
	}
	answerFrom := func(view query.View, err error) {
		switch {
		case err != nil:
			finish(err)
		case query.IsCheap(view, height, message.GetQuery()):
			r.env.Loop.RecordWork(len(message.GetQuery().GetAccounts().GetIndexes()))
			answer, answerErr = query.Answer(view, height, message.GetQuery())
			finish(nil)
		default:
			read := func(source *store.Store) (storeErr error) {
				view.Store = source
				answer, answerErr = query.Answer(view, height, message.GetQuery())
				if errors.Is(answerErr, store.ErrCorrupt) || errors.Is(answerErr, store.ErrUnavailable) {
					storeErr, answerErr = answerErr, nil
				}
				return storeErr
			}
			r.startReadWithFallback(request, classifyQuery(message.GetQuery()), read, finish)
		}
	}
	if view, exists := r.getLaggingView(message.GetQuery(), height); exists {
		answerFrom(view, nil)
	} else {
		r.waitForHeight(request, height, func(err error) { answerFrom(r.storage.applied, err) })
	}
}

func classifyQuery(request *wire.ShardQuery) readClass {
	switch request.GetQuery().(type) {
	case *wire.ShardQuery_Accounts:
		return readClass{workpool.ClassPoint, workpool.ClassColdHistory, pointReadTimeout, historyReadTimeout}
	case *wire.ShardQuery_AccountRange, *wire.ShardQuery_Totals, *wire.ShardQuery_AccountPath, *wire.ShardQuery_Escrows:
		return stateReads
	}
	return historyReads
}
