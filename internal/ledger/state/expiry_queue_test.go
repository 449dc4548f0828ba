package state

import (
	"math/rand/v2"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestExpiryQueuesStartWithTheEarliestHold(t *testing.T) {
	const slotCount, payerCount = 200, 40
	random, index := rand.New(rand.NewPCG(1, 2)), newExpiryIndex()
	var open [1 + slotCount]hold
	for step := range 20_000 {
		if slot := 1 + random.Uint64N(slotCount); open[slot].key.From == 0 {
			open[slot] = hold{key: block.Key{From: 1 + block.AccountID(random.IntN(payerCount))}, expiresAt: block.Timestamp(random.IntN(50))}
			index.addHold(slot, open[slot])
		} else {
			index.removeHold(slot, open[slot])
			open[slot] = hold{}
		}
		// The element at index 0 covers all payers.
		var earliestSlots [1 + payerCount]uint64
		for slot, content := range open {
			for _, earliest := range []*uint64{&earliestSlots[0], &earliestSlots[content.key.From]} {
				if content.expiresAt != 0 && (*earliest == 0 || content.expiresAt < open[*earliest].expiresAt) {
					*earliest = uint64(slot)
				}
			}
		}
		for payer, expected := range earliestSlots {
			queue, actual := index.byPayer[block.AccountID(payer)], uint64(0)
			if payer == 0 && index.all.Len() > 0 {
				queue = &index.all
			}
			if queue != nil {
				actual = queue.entries[0].slot
			}
			if actual != expected {
				t.Fatalf("step %d: the queue of payer %d starts with slot %d, expected %d", step, payer, actual, expected)
			}
		}
	}
}
