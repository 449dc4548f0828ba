package wire

import (
	"math"
	"reflect"
	"testing"
)

func TestRepliesKeepTheirIDsAndRanges(t *testing.T) {
	message := &ForwardReply{Id: 7}
	message.AppendReply(math.MaxUint64, 2)
	message.AppendReply(3, 1)
	var replies [][3]uint64
	err := message.VisitReplies(6, func(id uint64, start, end int) { replies = append(replies, [3]uint64{id, uint64(start), uint64(end)}) })
	if expected := [][3]uint64{{7, 0, 3}, {math.MaxUint64, 3, 5}, {3, 5, 6}}; err != nil || !reflect.DeepEqual(replies, expected) {
		t.Errorf("got %v and the error %v, expected %v", replies, err, expected)
	}
}

func TestMalformedRequestVisitsNoForward(t *testing.T) {
	for _, later := range [][]int64{{1}, {1, 0, 0, 1}, {0, 0, 0}, {-1, 0, 0}, {3, 0, 0}, {2, 0, 0, 1, 0, 0}, {math.MaxInt64, 0, 0}} {
		err := (&ForwardRequest{LaterForwards: later}).VisitForwards(3, func(part ForwardPart) { t.Errorf("later_forwards %v yielded %v", later, part) })
		if err == nil {
			t.Errorf("later_forwards %v was accepted for 3 operations", later)
		}
	}
}
