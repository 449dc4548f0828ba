package submission

import (
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// A reservation from before cluster version 4 names the creation on its shard whose ID derives from its reference. A plain
// creation without an ID of its own derives the same one. From that version on, it is marked with UsesUniqueID, which redirects such a
// reservation to the unique ID. Before it, the plain creation reads the reservation, and is refused if that waits for its ID.

// createPlainAccounts answers creations that are not unique.
func (c *creationCall) createPlainAccounts(creations []*creation) {
	mayHaveOldReservations := c.ledger.MayPredateVersion4()
	var unchecked, checked []*creation
	for _, current := range creations {
		text := current.operation.Reference
		mayBeReserved := mayHaveOldReservations && text != "" && current.operation.ID == reference.DeriveCreationID(text)
		if mayBeReserved && !c.usesUniqueID {
			current.reservation, checked = reference.NewExactReservation(text, 0, 0, c.ledger.ShardCount), append(checked, current)
		} else {
			current.operation.Details.UsesUniqueID, unchecked = mayBeReserved, append(unchecked, current)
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

// redirectCreations takes submitted unique creations on one shard. It submits those again whose answers are about a marked plain creation.
func (c *creationCall) redirectCreations(creations []*creation) {
	height, mayBeMarked := c.ledger.Chain.View().Height, c.ledger.IsVersionActive(version.V4)
	unknown := receipt.Receipt{Status: receipt.StatusUnknown, Shard: creations[0].getAccountShard()}
	var checked, redirected []*creation
	var keys []backend.ShardKey
	for _, current := range creations {
		switch answer := current.answer; {
		case current.binding.UsesUniqueID:
		case answer.Status.IsOrdered() || answer.Refusal == receipt.RefusalConflict:
			checked, keys = append(checked, current), append(keys, backend.ShardKey{Key: current.operation.Key(), Shard: current.getAccountShard()})
			height = max(height, answer.Height)
		case answer.Status == receipt.StatusAccepted && mayBeMarked:
			current.setAnswer(unknown)
		}
	}
	recorded, _ := c.ledger.ReadOperations(c.ctx, height, keys) // An element that it could not read is nil.
	for index, current := range checked {
		switch {
		case current.binding.Redirect(recorded[index]):
			current.operation.ID, redirected = current.binding.GetCreationID(), append(redirected, current)
		case recorded[index] == nil && (mayBeMarked || current.answer.Status.IsOrdered()):
			current.setAnswer(unknown)
		}
	}
	if len(redirected) > 0 {
		c.submitCreations(redirected)
	}
}
