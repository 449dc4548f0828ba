package fairqueue

import "testing"

func TestCallersTakeTurnsOfEqualCost(t *testing.T) {
	queue := Queue[rune]{Quantum: 3}
	for _, item := range "BCD" {
		queue.Push("large", item, 3)
	}
	queue.PushFront("large", 'A', 3)
	for _, item := range "abcdefg" {
		queue.Push("small", item, 1)
	}
	queue.Push("blocked", '!', 1)
	if cost := queue.GetCost("large"); cost != 12 {
		t.Errorf("the queued cost is %d, expected 12", cost)
	}
	var order []rune
	for {
		item, exists := queue.Pop(func(caller string) bool { return caller != "blocked" })
		if !exists {
			break
		}
		order = append(order, item)
	}
	if expected := "AabcBdefCgD"; string(order) != expected || queue.IsEmpty() {
		t.Errorf("the order is %s, expected %s and one blocked item", string(order), expected)
	}
}
