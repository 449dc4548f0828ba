package reads

import (
	"context"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

const (
	// maxMergedElements is the size above which a call shares no request, so that it delays no other.
	maxMergedElements = 256
	// timeoutClassBits of their timeouts are equal in calls that share a request. It has the shortest of those timeouts,
	// so a call loses less than a sixteenth of its own.
	timeoutClassBits = 5
	// minRouterTimeout is the shortest timeout that a router keeps.
	minRouterTimeout = 2 * router.TickInterval
)

// merger turns the calls of one kind into shard requests. In is an element of a call, and Out its result.
type merger[In, Out any] struct {
	reader   *Reader
	getShard func(*In) block.ShardID
	// fetch starts request, and has its deliverAll called on the loop.
	fetch func(request *shardRequest[In, Out], options query.Options)
	// lanes has the unsent requests of the running task, by shard.
	lanes map[laneKey][]*shardRequest[In, Out]
}

// laneKey is equal for calls that may share requests.
type laneKey struct {
	caller       string
	height       block.Height
	timeoutClass time.Duration
	// owner is set for a call that shares nothing.
	owner *callHeader
}

// typedCall is a call of a merger.
type typedCall[In, Out any] struct {
	callHeader
	merger *merger[In, Out]
	inputs []In
	// outputs has the zero value for each element that has failed.
	outputs []Out
	// isExclusive keeps a call that may be slow from delaying others.
	isExclusive bool
	// unansweredCount is the number of elements that shard requests hold.
	unansweredCount int
	done            func(*typedCall[In, Out])
	// singleOutput saves a call with one element an allocation.
	singleOutput [1]Out
}

func (m *merger[In, Out]) newCall(inputs []In, selector Height, options query.Options, done func(*typedCall[In, Out])) *typedCall[In, Out] {
	c := &typedCall[In, Out]{
		callHeader: callHeader{options: options, selector: selector, elementCount: len(inputs)}, merger: m, inputs: inputs, isExclusive: len(inputs) > maxMergedElements, done: done,
	}
	c.outputs = c.singleOutput[:]
	if len(inputs) != 1 {
		c.outputs = make([]Out, len(inputs))
	}
	return c
}

func (c *typedCall[In, Out]) finish() { c.done(c) }

func (c *typedCall[In, Out]) start(now time.Time) int {
	m, r := c.merger, c.merger.reader
	c.unansweredCount = len(c.inputs)
	if len(c.inputs) == 0 {
		r.finishCall(c)
		return 1
	}
	key := laneKey{caller: c.options.Caller, height: c.height, timeoutClass: classifyTimeout(c.deadline.Sub(now))}
	if c.isExclusive {
		key.owner = &c.callHeader
	}
	lane := m.lanes[key]
	if lane == nil {
		lane = make([]*shardRequest[In, Out], r.shardCount)
		m.lanes[key] = lane
	}
	for index := range c.inputs {
		shard := m.getShard(&c.inputs[index])
		request := lane[shard]
		if request == nil || len(request.slots) == query.MaxQueryKeys {
			request = &shardRequest[In, Out]{merger: m, shard: shard, height: c.height, deadline: c.deadline}
			lane[shard], r.unsent = request, append(r.unsent, request)
		}
		if c.deadline.Before(request.deadline) {
			request.deadline = c.deadline
		}
		request.slots = append(request.slots, slot[In, Out]{call: c, index: index})
	}
	return len(c.inputs)
}

func classifyTimeout(timeout time.Duration) time.Duration {
	timeout = max(timeout, 0)
	shift := max(bits.Len64(uint64(timeout))-timeoutClassBits, 0)
	return timeout >> shift << shift
}

// shardRequest has the elements of one shard from calls with one laneKey, those of one call adjacent.
type shardRequest[In, Out any] struct {
	merger   *merger[In, Out]
	shard    block.ShardID
	height   block.Height
	deadline time.Time
	slots    []slot[In, Out]
	// isWithdrawn is set once no call waits.
	isWithdrawn atomic.Bool
}

// slot is the element at index of call. call is nil once the element is answered.
type slot[In, Out any] struct {
	call  *typedCall[In, Out]
	index int
}

func (s *shardRequest[In, Out]) getInput(position int) *In {
	return &s.slots[position].call.inputs[s.slots[position].index]
}

func (s *shardRequest[In, Out]) isShared() bool {
	return s.slots[0].call != s.slots[len(s.slots)-1].call
}

func (s *shardRequest[In, Out]) send(now time.Time) {
	clear(s.merger.lanes)
	s.merger.reader.addStep(s)
	timeout := max(s.deadline.Sub(now), 0)
	if timeout < minRouterTimeout {
		s.merger.reader.loop.AfterFunc(timeout, func() { s.deliverAll(nil, fmt.Errorf("no replica of shard %d answered in time", s.shard)) })
	}
	s.merger.fetch(s, query.Options{Timeout: timeout, Caller: s.slots[0].call.options.Caller, Context: s})
}

// Err is safe for concurrent use.
func (s *shardRequest[In, Out]) Err() error {
	if s.isWithdrawn.Load() {
		return context.Canceled
	}
	return nil
}

func (s *shardRequest[In, Out]) failCancelledCalls() (isAwaited bool) {
	for position, waiting := range s.slots {
		if waiting.call == nil {
			continue
		}
		if err := waiting.call.getContextError(); err != nil {
			s.deliver(position, nil, err)
		} else {
			isAwaited = true
		}
	}
	s.isWithdrawn.Store(!isAwaited)
	return isAwaited
}

// deliver answers the element at position, unless it has an answer. output is nil exactly if err is not.
func (s *shardRequest[In, Out]) deliver(position int, output *Out, err error) {
	answered := &s.slots[position]
	c := answered.call
	if c == nil {
		return
	}
	answered.call = nil
	if err == nil {
		c.outputs[answered.index] = *output
	} else {
		c.err = err
	}
	c.unansweredCount--
	if c.unansweredCount == 0 {
		s.merger.reader.finishCall(c)
	}
}

// deliverAll ends the request with an output for each slot, or with err.
func (s *shardRequest[In, Out]) deliverAll(outputs []Out, err error) {
	s.merger.reader.loop.RecordWork(len(s.slots))
	for position := range s.slots {
		if err == nil {
			s.deliver(position, &outputs[position], nil)
		} else {
			s.deliver(position, nil, err)
		}
	}
}
