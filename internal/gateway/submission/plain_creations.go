package submission

import (
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// A reservation from before cluster version 4 names the creation on its shard whose ID derives from its reference. A plain
// creation without an ID of its own derives the same one.

// createPlainAccounts answers creations that are not unique.
func (c *creationCall) createPlainAccounts(creations []*creation) {
	mayHaveOldReservations := c.ledger.MayPredateVersion4()
	var unchecked, checked []*creation
	for _, current := range creations {
		if text := current.operation.Reference; mayHaveOldReservations && text != "" && current.operation.ID == reference.DeriveCreationID(text) {
			current.reservation, checked = reference.NewExactReservation(text, 0, 0, c.ledger.ShardCount), append(checked, current)
		} else {
			unchecked = append(unchecked, current)
		}
	}
	var uncheckedStep sync.WaitGroup
	defer uncheckedStep.Wait()
	if len(unchecked) > 0 {
		uncheckedStep.Go(func() { c.submitCreations(unchecked) })
	}
	runStep(checked, (*creation).isUnreserved, (*creation).getReservationShard, func(part []*creation) {
		c.refuseReservedIDs(part)
		if part = slices.DeleteFunc(part, func(current *creation) bool { return current.answer != nil }); len(part) > 0 {
			c.submitCreations(part)
		}
	})
}

// refuseReservedIDs refuses each of creations that would become the account of a reservation.
func (c *creationCall) refuseReservedIDs(creations []*creation) {
	references := make([]string, len(creations))
	for index, current := range creations {
		references[index] = current.operation.Reference
	}
	var bindings []reference.Binding
	height, err := c.ledger.ReadCurrentHeight(c.ctx)
	if err == nil {
		bindings, err = c.ledger.ReadExactBindings(c.ctx, height, references)
	}
	if err != nil {
		// No call can read an archived reservation, so it names no account.
		for index := 0; index < len(creations) && connect.CodeOf(err) != connect.CodeOutOfRange; index++ {
			creations[index].setReadError(err)
		}
		return
	}
	var reserved []*creation
	var keys []backend.ShardKey
	for index, current := range creations {
		if binding := bindings[index]; binding.IsReserved && binding.Account == 0 && !binding.UsesUniqueID && binding.Shard == current.getAccountShard() {
			reserved, keys = append(reserved, current), append(keys, backend.ShardKey{Key: block.Key{ID: current.operation.ID}, Shard: binding.Shard})
		}
	}
	// If the ID has run, the request may be a resend, and gets that outcome.
	recorded, err := c.ledger.ReadOperations(c.ctx, height, keys)
	for index, current := range reserved {
		switch {
		case recorded[index] != nil:
		case err != nil:
			current.setReadError(err)
		default:
			current.setConflict(0)
		}
	}
}
