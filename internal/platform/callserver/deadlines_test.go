package callserver

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyNearDeadlinesAreInTheHeap(t *testing.T) {
	deadlines := deadlineQueue{buckets: map[int64]*deadlineBucket{}}
	random, expected := rand.New(rand.NewPCG(1, 2)), map[*Call]time.Time{}
	calls, now := make([]Call, 50), processStartTime
	for range 5000 {
		now = now.Add(time.Duration(random.Int64N(int64(100 * time.Millisecond))))
		if call := &calls[random.IntN(len(calls))]; random.IntN(4) == 0 {
			deadlines.removeCall(call)
			delete(expected, call)
		} else {
			expected[call] = now.Add(time.Duration(random.Int64N(int64(6 * time.Second))))
			deadlines.setDeadline(call, expected[call])
		}
		deadlines.expireCalls(now)
		wakeupTime := now.Add(maxSweepInterval)
		for index := range calls {
			deadline := expected[&calls[index]]
			requireEqual(t, "whether the call has a deadline", calls[index].deadlinePosition != 0, deadline.After(now))
			if deadline.After(now) && deadline.Before(wakeupTime) {
				wakeupTime = deadline
			}
		}
		requireEqual(t, "the time of the wakeup", deadlines.limitTime(now.Add(maxSweepInterval)), wakeupTime)
		for _, entry := range deadlines.near {
			requireEqual(t, "whether a deadline in the heap is near", entry.time.Sub(now) < 2*bucketDuration, true)
		}
	}
}

func TestSweepReadsNoCallThatWaitsOnlyForItsOwner(t *testing.T) {
	owner := newTestOwner()
	server := owner.start(t, Options{LoopCount: 1})
	client := server.dialHTTP2(t)
	requireNoError(t, client.writeHeaders(1, "/hold", false))
	requireNoError(t, client.framer.WriteData(1, true, []byte("body")))
	held, timedCounts := receive(t, owner.held), make(chan int)
	connection := held.call.connection
	connection.loop.Post(func() { timedCounts <- len(connection.protocol.(*http2Protocol).timedStreams) })
	requireEqual(t, "the number of timed streams", receive(t, timedCounts), 0)
	held.answer()
	owner.waitForRelease(t)
}
