package timerqueue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQueueMatchesASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[int64]
	var expected []int64
	for now := range int64(2000) {
		for range random.IntN(4) * int(now/100%2) {
			dueTime := now - 2 + random.Int64N(50)
			queue.Push(time.Unix(dueTime, 0), dueTime)
			expected = append(expected, dueTime)
		}
		slices.Sort(expected)
		dueCount, _ := slices.BinarySearch(expected, now+1)
		if due := queue.PopDue(time.Unix(now, 0)); !slices.Equal(due, expected[:dueCount]) || queue.Len() != len(expected)-dueCount {
			t.Fatalf("at %d, %v are due and %d remain, expected the first %d of %v", now, due, queue.Len(), dueCount, expected)
		}
		expected = expected[dueCount:]
	}
}

// BenchmarkQueue has the entries of a router at the national peak: one for each retry, and then one for each poll.
func BenchmarkQueue(b *testing.B) {
	var queue Queue[*int]
	for now, item := time.Now(), new(int); b.Loop(); now = now.Add(25 * time.Millisecond) {
		for range 12 {
			queue.Push(now.Add(200*time.Millisecond), item)
			queue.Push(now.Add(time.Second), item)
		}
		queue.PopDue(now)
	}
}
