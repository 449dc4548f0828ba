package callserver

import (
	"container/heap"
	"time"
)

// bucketDuration is the range of the deadlines in one deadlineBucket.
const bucketDuration = time.Second

// deadlineQueue has a loop's calls with a deadline. Nearly all of them are answered long before it, and each step through a large heap
// would touch another waiting call. So a call enters the heap only when its deadline is near.
type deadlineQueue struct {
	near deadlineHeap
	// buckets has the other calls, by the result of computeBucketNumber. Its keys are above nearNumber.
	buckets    map[int64]*deadlineBucket
	nearNumber int64
}

// deadlineBucket is unordered.
type deadlineBucket struct{ entries []deadlineEntry }

func computeBucketNumber(deadline time.Time) int64 {
	return int64(deadline.Sub(processStartTime) / bucketDuration)
}

func (q *deadlineQueue) setDeadline(call *Call, deadline time.Time) {
	q.removeCall(call)
	number := computeBucketNumber(deadline)
	if number <= q.nearNumber {
		q.near.setDeadline(call, deadline)
		return
	}
	bucket := q.buckets[number]
	if bucket == nil {
		bucket = new(deadlineBucket)
		q.buckets[number] = bucket
	}
	bucket.entries = append(bucket.entries, deadlineEntry{deadline, call})
	call.deadlineBucket, call.deadlinePosition = bucket, len(bucket.entries)
}

func (q *deadlineQueue) removeCall(call *Call) {
	bucket := call.deadlineBucket
	if bucket == nil {
		q.near.removeCall(call)
		return
	}
	lastIndex := len(bucket.entries) - 1
	moved := bucket.entries[lastIndex]
	bucket.entries[call.deadlinePosition-1], moved.call.deadlinePosition = moved, call.deadlinePosition
	bucket.entries[lastIndex], bucket.entries = deadlineEntry{}, bucket.entries[:lastIndex]
	if lastIndex == 0 {
		delete(q.buckets, computeBucketNumber(moved.time))
	}
	call.deadlineBucket, call.deadlinePosition = nil, 0
}

// limitTime returns the earlier of limit and the first deadline. limit must be within bucketDuration of the last expireCalls.
func (q *deadlineQueue) limitTime(limit time.Time) time.Time { return q.near.limitTime(limit) }

func (q *deadlineQueue) expireCalls(now time.Time) {
	if nearNumber := computeBucketNumber(now) + 1; nearNumber > q.nearNumber {
		q.nearNumber = nearNumber
		for number, bucket := range q.buckets {
			if number <= nearNumber {
				q.moveToHeap(bucket)
				delete(q.buckets, number)
			}
		}
	}
	q.near.expireCalls(now)
}

func (q *deadlineQueue) moveToHeap(bucket *deadlineBucket) {
	for _, entry := range bucket.entries {
		entry.call.deadlineBucket, entry.call.deadlinePosition = nil, 0
		q.near.setDeadline(entry.call, entry.time)
	}
}

// deadlineHeap has calls with a deadline, the earliest first. Invariant: h[i].call.deadlinePosition == i+1.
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
