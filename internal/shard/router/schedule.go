package router

import (
	"cmp"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/timerqueue"
)

// scheduleEntry is the state that a schedule keeps in each request.
type scheduleEntry struct {
	// sequence is the request's position in the order of arrival.
	sequence uint64
	// visitTime is that of the request's next visit. It is zero during a visit. Entries of the queue with other times are stale.
	visitTime time.Time
}

func (e *scheduleEntry) getScheduleEntry() *scheduleEntry { return e }

// scheduled is a submission or a read.
type scheduled interface {
	getScheduleEntry() *scheduleEntry
	isFinished() bool
}

// schedule holds a router's requests of one kind, so that a tick reads only those with a deadline, a retry or a poll.
type schedule[T scheduled] struct {
	// all are in the order of arrival, and include finished ones for a while.
	all          []T
	queue        timerqueue.Queue[T]
	lastSequence uint64
	// leastCount is the least length of all since it last had no finished request.
	leastCount int
}

// addRequest does not request a visit.
func (s *schedule[T]) addRequest(request T) {
	s.lastSequence++
	request.getScheduleEntry().sequence, s.all = s.lastSequence, append(s.all, request)
}

// requestVisit makes the first tick from visitTime on visit request, unless an earlier one does. visitTime must not be zero.
func (s *schedule[T]) requestVisit(request T, visitTime time.Time) {
	if entry := request.getScheduleEntry(); !request.isFinished() && (entry.visitTime.IsZero() || visitTime.Before(entry.visitTime)) {
		entry.visitTime = visitTime
		s.queue.Push(visitTime, request)
	}
}

// visitDue calls visit for each unfinished request that is due, in the order of arrival.
func (s *schedule[T]) visitDue(now time.Time, visit func(T, time.Time)) {
	due := slices.DeleteFunc(s.queue.PopDue(now), func(request T) bool {
		entry := request.getScheduleEntry()
		if request.isFinished() || entry.visitTime.IsZero() || now.Before(entry.visitTime) {
			return true
		}
		entry.visitTime = time.Time{}
		return false
	})
	slices.SortFunc(due, func(a, b T) int { return cmp.Compare(a.getScheduleEntry().sequence, b.getScheduleEntry().sequence) })
	for _, request := range due {
		if !request.isFinished() {
			visit(request, now)
		}
	}
	s.removeFinished()
}

// removeFinished takes constant time for each request that it removes.
func (s *schedule[T]) removeFinished() {
	for len(s.all) > 0 && s.all[0].isFinished() {
		clear(s.all[:1])
		s.all = s.all[1:]
	}
	s.leastCount = min(s.leastCount, len(s.all))
	switch {
	case len(s.all) == 0:
		s.queue = timerqueue.Queue[T]{}
	case len(s.all) > 2*s.leastCount:
		s.all = slices.DeleteFunc(s.all, T.isFinished)
		s.leastCount = len(s.all)
	}
}

// getEarlier returns the earlier of two times.
func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
