package leader

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Confirmation stands for all forwards that had arrived when it was requested. Its value is their number.
type Confirmation uint64

// confirmer serves the operations that would fail for lack of funds, an account or a payment, and those that change what an
// account keeps of a credit. A read may already have shown that credit, or what is lacking, so each waits until the leader has
// consumed everything that was ordered before it arrived.
type confirmer struct {
	env    *environment
	sealer *sealer

	// arrived counts the forwards. Those up to requested have had a Confirmation requested, those up to answered have
	// height as its result, and those up to confirmed have had their credits consumed, up to confirmedHeight.
	arrived, requested, answered, confirmed Confirmation
	height, confirmedHeight                 block.Height
	waiting                                 []*request
	// hasSkippedCredits is set if confirmed has risen while the shard was suspended, and so consumed nothing.
	hasSkippedCredits bool
}

func (c *confirmer) isConfirmed(current *call) bool { return current.sequence <= c.confirmed }

func (c *confirmer) addRequest(waiting *request) {
	waiting.awaited, c.waiting = needsConfirmation, append(c.waiting, waiting)
	c.requestThrough(waiting.call.sequence)
}

func (c *confirmer) requestThrough(sequence Confirmation) {
	if sequence > c.requested {
		c.requested, c.env.ready.Confirmations = c.arrived, append(c.env.ready.Confirmations, c.arrived)
	}
}

func (c *confirmer) record(confirmation Confirmation, height block.Height, err error) {
	switch {
	case confirmation <= c.answered:
	case err == nil:
		c.answered, c.height = confirmation, height
	case confirmation == c.requested:
		c.requested = c.answered
		c.waiting = slices.DeleteFunc(c.waiting, func(waiting *request) bool { return waiting.isFinished })
		if len(c.waiting) > 0 {
			c.requestThrough(c.arrived)
		}
	}
}

// advance consumes the credits that the newest answer requires, and then returns the requests that it confirms.
func (c *confirmer) advance() (released []*request) {
	if c.hasSkippedCredits && !c.env.isSuspended() {
		c.confirmed, c.hasSkippedCredits = 0, false
	}
	if c.confirmed == c.answered || !c.sealer.consumeInboxThrough(c.height, c.sealer.admission.weightLimit) {
		return nil
	}
	c.confirmed, c.confirmedHeight, c.hasSkippedCredits = c.answered, c.height, c.env.isSuspended()
	c.waiting = slices.DeleteFunc(c.waiting, func(waiting *request) bool {
		if !c.isConfirmed(waiting.call) {
			return false
		}
		waiting.awaited, released = decided, append(released, waiting)
		return true
	})
	return released
}
