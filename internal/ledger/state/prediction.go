package state

import (
	"iter"
	"maps"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// A prediction runs the transition function on a fork of a state, so it follows every rule and changes nothing.

// Rejection names the member of an operation or a linked group that fails. The zero value means that all succeed.
type Rejection struct {
	Member int
	Result block.Result
}

// OrderedState is what a read of one shard shows at Height.
type OrderedState struct {
	Height block.Height
	// State is that after the shard's last block at or below Height.
	State *State
	// Incoming has, by payee, the sum of the credits up to Height that State has not consumed.
	Incoming map[block.AccountID]uint64
	// Inbox has those credits.
	Inbox []block.InboxSegment
}

// PredictRejection returns the outcome that Execute or ExecuteGroup would give group now. It has their preconditions.
func (b *Builder) PredictRejection(group []block.Operation) Rejection {
	return b.runOnFork(b.forkState(b.state), group)
}

// IsRejectedIn reports whether group would have the outcome expected if the open block ran it on ordered. creditCount is the
// number of accounts that it had to credit first.
func (b *Builder) IsRejectedIn(ordered OrderedState, group []block.Operation, expected Rejection) (isRejected bool, creditCount int) {
	fork, incoming := b.forkState(ordered.State), ordered.Incoming
	// Only the shard's total debt depends on the credits to other accounts than the payers.
	if expected.Result != block.ResultExceedsDebtLimit {
		incoming = make(map[block.AccountID]uint64)
		for index := range group {
			if payer := group[index].From; ordered.Incoming[payer] > 0 {
				incoming[payer] = ordered.Incoming[payer]
			}
		}
	}
	projection, creditCount := ordered.projectCredits(maps.Keys(incoming))
	for payee, amount := range incoming {
		// A read shows a future diversion only in the available amount, and not in the balance or the debt that prevents a closure.
		if projected := projection.payees[payee]; projected != nil && expected.Result != block.ResultAccountNotEmpty {
			fork.replaceAccount(payee.Index(fork.shardCount), &projected.Account)
		} else if _, err := fork.creditAccount(payee, amount, true); err != nil {
			return false, creditCount
		}
	}
	return b.runOnFork(fork, group) == expected, creditCount
}

// projectCredits returns the projection of those of payees that have an incoming limit, and the work that it took.
func (o *OrderedState) projectCredits(payees iter.Seq[block.AccountID]) (_ *Projection, creditCount int) {
	projection, shardCount := o.State.NewProjection(), o.State.shardCount
	for payee := range payees {
		if o.Incoming[payee] > 0 {
			projection.AddPayee(payee, payee.Asset(shardCount), new(o.State.GetAccount(payee.Index(shardCount))))
			creditCount++
		}
	}
	for index := 0; index < len(o.Inbox) && projection.HasPayees(); index++ {
		projection.AddSegment(o.Inbox[index])
		creditCount += len(o.Inbox[index].Credits) / skippedCreditsPerWork
	}
	return projection, creditCount
}

// skippedCreditsPerWork is the number of credits that take as long to skip as one takes to apply.
const skippedCreditsPerWork = 16

// forkState returns a copy-on-access view of base with the open block's time and settings.
func (b *Builder) forkState(base *State) *State {
	fork := &State{summary: base.clone(), generation: b.state.generation, settings: b.state.settings, lateDebits: b.lateDebits}
	fork.timestamp = b.state.timestamp
	for range base.upperArrays {
		fork.upperArrays = append(fork.upperArrays, new(recordArray))
	}
	baseArrays := base.listArrays()
	for position, array := range fork.listArrays() {
		array.leafFormat, array.base = baseArrays[position].leafFormat, baseArrays[position]
	}
	return fork
}

// runOnFork returns the zero Rejection also if group is not valid on fork, as when that lacks one of its accounts.
func (b *Builder) runOnFork(fork *State, group []block.Operation) Rejection {
	group, err := b.claimEscrowsInFork(fork, group)
	if err != nil {
		return Rejection{}
	}
	outcomes, err := fork.executeGroup(group, func(member *block.Operation) {
		if !member.Kind.NamesHold() && !member.Kind.ResolvesDiversion() {
			return
		}
		member.Details = new(*member.Details)
		b.claimHoldSlot(member)
		// The fork may not have the hold yet, or an earlier member may have ended it.
		if _, err := fork.readClaimedHold(member.Details.Target, member.Details.Resolved.HoldSlot); err != nil {
			member.Details.Resolved.HoldSlot = 0
		}
	})
	for index := 0; index < len(outcomes) && err == nil; index++ {
		if result := outcomes[index].result; result != block.ResultOK && result != block.ResultLinkedOperationFailed {
			return Rejection{Member: index, Result: result}
		}
	}
	return Rejection{}
}

// accessForkedRecord is accessRecord for an array with a base.
func (a *recordArray) accessForkedRecord(index uint32) []byte {
	if record, exists := a.forkedRecords[index]; exists {
		return record
	}
	record := make([]byte, a.recordBytes)
	if int(index) < a.base.LeafCount() {
		copy(record, a.base.getRecordAt(int(index)))
	}
	if long := a.base.getLongRecord(record); long != nil {
		a.writeLongMarker(record, a.long.addRecord(long))
	}
	if a.forkedRecords == nil {
		a.forkedRecords = make(map[uint32][]byte)
	}
	a.forkedRecords[index] = record
	return record
}
