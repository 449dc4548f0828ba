package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// fundsHistory has what one payer could spend at the heights that the leader has seen while its queue awaited ordering. A
// queued debit may be rejected as of any height since its request. Without those, each credit to a drained payer would
// cause further waits for the same queue, which would grow until its calls' deadlines.
//
// Invariant: confirmed does not descend, and spendable ascends. So the first sample that is valid for a call is its minimum.
type fundsHistory []fundsSample

// fundsSample is valid for the calls up to confirmed: height is at least every height that was final before them.
type fundsSample struct {
	confirmed Confirmation
	height    block.Height
	spendable uint64
}

func (h *fundsHistory) addSample(sample fundsSample) {
	*h = append(slices.DeleteFunc(*h, func(earlier fundsSample) bool { return earlier.spendable >= sample.spendable }), sample)
}

// findShortfall returns a height that is valid for the call with sequence, and at which the payer could not spend amount. No
// later call may have a lower sequence.
func (h *fundsHistory) findShortfall(sequence Confirmation, amount uint64) (height block.Height, exists bool) {
	*h = slices.DeleteFunc(*h, func(sample fundsSample) bool { return sample.confirmed < sequence })
	if len(*h) == 0 || amount <= (*h)[0].spendable {
		return 0, false
	}
	return (*h)[0].height, true
}
