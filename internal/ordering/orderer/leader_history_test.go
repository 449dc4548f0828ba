package orderer

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestLostEntryIsDetectedAfterAnyNumberOfLeaders(t *testing.T) {
	// Incarnation 1 has appended the entries 10 and 11. From entry 12 on, five others take turns.
	const lastIndex = 10_000
	a := &applier{state: chain.NewState(&wire.Genesis{Config: new(wire.Config)})}
	a.leaders.appendEntry(10, 1)
	for index := uint64(12); index <= lastIndex; index++ {
		a.leaders.appendEntry(index, 2+index%5)
	}
	restored := decodeLeaderHistory(a.captureCheckpoint(nil)())
	for index := uint64(12); index <= lastIndex; index++ {
		if restored.excludesEntry(index, 2+index%5) || restored.excludesEntry(index, 0) || !restored.excludesEntry(index, 1) || !restored.excludesEntry(index, 99) {
			t.Fatalf("entry %d is misjudged, expected it to exclude exactly the incarnations that have stopped or never led", index)
		}
	}
	if restored.excludesEntry(11, 1) || restored.excludesEntry(9, 99) || len(restored.earlier.GetIncarnations()) != 6 {
		t.Errorf("the earlier leaders are {%v}, expected six incarnations from entry 10 on", restored.earlier)
	}
}
