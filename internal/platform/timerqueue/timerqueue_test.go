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
