package callserver

import (
	"container/heap"
	"time"
)

// deadlineHeap has the calls with a deadline, the earliest first. Invariant: h[i].call.deadlinePosition == i+1.
type deadlineHeap []deadlineEntry

type deadlineEntry struct {
	time time.Time
	call *Call
}

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].time.Before(h[j].time) }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].call.deadlinePosition, h[j].call.deadlinePosition = i+1, j+1
}

func (h *deadlineHeap) Push(call any) {
	*h = append(*h, deadlineEntry{call: call.(*Call)})
	call.(*Call).deadlinePosition = len(*h)
}

func (h *deadlineHeap) Pop() any {
	last := &(*h)[len(*h)-1]
	last.call.deadlinePosition, last.call = 0, nil
	*h = (*h)[:len(*h)-1]
	return nil
}

func (h *deadlineHeap) setDeadline(call *Call, deadline time.Time) {
	if call.deadlinePosition == 0 {
		h.Push(call)
	}
	(*h)[call.deadlinePosition-1].time = deadline
	heap.Fix(h, call.deadlinePosition-1)
}

func (h *deadlineHeap) removeCall(call *Call) {
	if call.deadlinePosition != 0 {
		heap.Remove(h, call.deadlinePosition-1)
	}
}

// limitTime returns the earlier of limit and the first deadline.
func (h deadlineHeap) limitTime(limit time.Time) time.Time {
	if len(h) > 0 && h[0].time.Before(limit) {
		return h[0].time
	}
	return limit
}

func (h *deadlineHeap) expireCalls(now time.Time) {
	for len(*h) > 0 && !(*h)[0].time.After(now) {
		call := (*h)[0].call
		h.removeCall(call)
		call.notifyReceiver(ErrDeadlineExceeded)
	}
}
