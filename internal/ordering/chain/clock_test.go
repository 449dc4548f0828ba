package chain

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestNoBlockIsOrderedBeforeAClockRecord(t *testing.T) {
	c := newTestChain(t)
	for _, timestamp := range []uint64{5000, 4000} {
		if _, err := c.state.Apply(PrepareClockRecord(&wire.ClockRecord{Timestamp: timestamp}), 0); err != nil {
			t.Fatal(err)
		}
	}
	if timestamp := c.expectEvents(newRun(c.buildBlock(0, nil, 1)), 1)[0].Block.Entry.Timestamp; timestamp != 5000 {
		t.Errorf("the block's timestamp is %d, expected 5000", timestamp)
	}
}
