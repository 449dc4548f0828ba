package linking

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// Stream keeps each payer's order across the calls that have it in receipt.Options: a step is routed only after the steps of its payers
// in earlier calls. It does not wait for their outcomes, so the calls overlap as those without groups do. The zero value is ready.
type Stream struct {
	mutex sync.Mutex
	// newest has the last entry of each payer's queue.
	newest map[block.AccountID]*streamEntry
	// stale are the calls whose obstacles have changed.
	stale []*submission
	// unrouted go to Routes.Route in order. isRouting is set while a goroutine does that without the mutex.
	unrouted  []routeCall
	isRouting bool
}

// routeCall has the arguments of Routes.Route.
type routeCall struct {
	operations []block.Operation
	options    receipt.Options
	deliver    func([]receipt.Update)
}

// streamEntry is the element of a payer's queue for one call that has a waiting step of that payer.
type streamEntry struct {
	owner          *submission
	payer          block.AccountID
	previous, next *streamEntry
	// delay is that of the payer's next step after the call. It is capped, so that a change reaches only the next few calls.
	delay delay
	// refusal is that of an earlier call's obstacle.
	refusal receipt.Refusal
}

func (s *Stream) hasWaitingPayer(operations []block.Operation) bool {
	for index := 0; index < len(operations) && len(s.newest) > 0; index++ {
		if s.newest[operations[index].From] != nil {
			return true
		}
	}
	return false
}

func (s *Stream) markStale(call *submission) {
	if !call.isStale {
		call.isStale, s.stale = true, append(s.stale, call)
	}
}

// unlockAndRoute resumes the stale calls, releases the mutex and routes the steps that have started.
func (s *Stream) unlockAndRoute(routes *Routes) {
	for position := 0; position < len(s.stale); position++ {
		s.stale[position].isStale = false
		s.stale[position].resume()
	}
	s.stale = nil
	for !s.isRouting && len(s.unrouted) > 0 {
		calls := s.unrouted
		s.unrouted, s.isRouting = nil, true
		s.mutex.Unlock()
		for _, call := range calls {
			routes.Route(call.operations, call.options, call.deliver)
		}
		s.mutex.Lock()
		s.isRouting = false
		if s.unrouted == nil {
			clear(calls)
			s.unrouted = calls[:0]
		}
	}
	s.mutex.Unlock()
}

// joinStream appends the call to the queue of each of its payers.
func (s *submission) joinStream() {
	if s.stream.newest == nil {
		s.stream.newest = make(map[block.AccountID]*streamEntry)
	}
	for index := range s.operations {
		payer := s.operations[index].From
		previous := s.stream.newest[payer]
		if previous != nil && previous.owner == s {
			continue
		}
		entry := &streamEntry{owner: s, payer: payer, previous: previous, delay: excessiveDelay}
		if previous != nil {
			previous.next = entry
		}
		s.stream.newest[payer], s.entries = entry, append(s.entries, entry)
	}
}

// startDeadlineTimer ends the waits for earlier calls in time, since no router has a step that only waits.
func (s *submission) startDeadlineTimer() {
	// A timer cannot be stopped from another goroutine. So a call must not stay in memory for its whole timeout.
	const maxInterval = time.Second
	remaining := s.deadline.Sub(s.routes.GetTime()) - router.TickInterval/2
	s.routes.AfterFunc(min(max(remaining, 0), maxInterval), func() {
		s.stream.mutex.Lock()
		defer s.stream.unlockAndRoute(s.routes)
		switch {
		case !s.followsEarlierCall():
		case remaining > maxInterval:
			s.startDeadlineTimer()
		default:
			s.advance(0, false)
		}
	})
}

func (s *submission) followsEarlierCall() bool {
	return slices.ContainsFunc(s.entries, func(entry *streamEntry) bool { return entry.previous != nil })
}

// listStreamObstacles returns what the earlier calls have left for each payer. Without time, no step waits for them.
func (s *submission) listStreamObstacles(hasTime bool) map[block.AccountID]obstacle {
	obstacles := make(map[block.AccountID]obstacle)
	for _, entry := range s.entries {
		if entry.previous != nil && hasTime {
			obstacles[entry.payer] = obstacle{isDelayed: true, refusal: entry.refusal, delay: entry.previous.delay}
		} else if entry.refusal != receipt.RefusalNone {
			obstacles[entry.payer] = obstacle{refusal: entry.refusal}
		}
	}
	return obstacles
}

// updateStreamEntries passes on the obstacles after the call's last step, and leaves the queues of the payers without a waiting step.
func (s *submission) updateStreamEntries(obstacles map[block.AccountID]obstacle) {
	if len(s.entries) == 0 {
		return
	}
	isWaiting := make(map[block.AccountID]bool)
	for position := range s.steps {
		current := &s.steps[position]
		for index := current.first; index < current.end && !current.isStarted; index++ {
			if !s.isRemote(current, index) {
				isWaiting[s.operations[index].From] = true
			}
		}
	}
	s.entries = slices.DeleteFunc(s.entries, func(entry *streamEntry) bool {
		found := obstacles[entry.payer]
		if !isWaiting[entry.payer] {
			s.stream.removeEntry(entry, found.refusal)
			return true
		}
		capped := min(found.delay, excessiveDelay)
		if capped != entry.delay && entry.next != nil {
			s.stream.markStale(entry.next.owner)
		}
		entry.delay = capped
		return false
	})
}

// removeEntry passes refusal on to the next call, which would otherwise run before the resend of the entry's.
func (s *Stream) removeEntry(entry *streamEntry, refusal receipt.Refusal) {
	if entry.previous != nil {
		entry.previous.next = entry.next
	}
	switch {
	case entry.next != nil:
		entry.next.previous, entry.next.refusal = entry.previous, cmp.Or(entry.next.refusal, refusal)
		s.markStale(entry.next.owner)
	case entry.previous != nil:
		s.newest[entry.payer] = entry.previous
	default:
		delete(s.newest, entry.payer)
	}
}
