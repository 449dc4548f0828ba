package client

import (
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// orderingTimeCount covers a minute of 64 busy shards, in 256 KiB.
const orderingTimeCount = 1 << 14

// orderingTimes has the times of the newest heights that the stream has delivered. It is safe for concurrent use.
type orderingTimes struct {
	mutex sync.RWMutex
	// slots is indexed by the height modulo its length, and grows to orderingTimeCount.
	slots []orderingTime
}

type orderingTime struct {
	height    block.Height
	timestamp block.Timestamp
}

func (t *orderingTimes) addUpdate(update *Update) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, event := range update.Events {
		if event.Block == nil {
			continue
		}
		entry := &event.Block.Entry
		position := int(entry.Height % orderingTimeCount)
		t.slots = append(t.slots, make([]orderingTime, max(position+1-len(t.slots), 0))...)
		t.slots[position] = orderingTime{entry.Height, entry.Timestamp}
	}
}

// GetOrderingTime returns the time at which height was ordered if this node has recently seen that, and otherwise 0.
func (c *Client) GetOrderingTime(height block.Height) block.Timestamp {
	t := &c.orderingTimes
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if position := int(height % orderingTimeCount); position < len(t.slots) && t.slots[position].height == height {
		return t.slots[position].timestamp
	}
	return 0
}
