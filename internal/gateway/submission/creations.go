package submission

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// creation is an admitted element of a CreateAccounts call.
type creation struct {
	operation block.Operation
	isUnique  bool
	// reservation and binding belong to a unique creation. mayHaveReserved is set if this call's reservation may take effect.
	reservation     block.Operation
	binding         reference.Binding
	mayHaveReserved bool
	// answer is nil until a step ends the creation.
	answer *receipt.Receipt
	// readHeight is the height at which the account of an imported or loaded reference was read.
	readHeight block.Height
}

func (c *creation) getAccountShard() block.ShardID     { return c.operation.Details.Shard }
func (c *creation) getReservationShard() block.ShardID { return c.reservation.Details.Shard }
func (c *creation) isUnreserved() bool                 { return !c.binding.IsReserved }

// referenceShards has the shards that a unique creation reads, and the one on which it reserves its reference.
type referenceShards struct {
	forms       [reference.MaxFormCount]block.ShardID
	reservation block.ShardID
}

// listFormShards returns the shards that may have a reservation of the reference, padded with the last of them.
func (c *creation) listFormShards(shardCount int) (shards [reference.MaxFormCount]block.ShardID) {
	forms := reference.ListForms(c.operation.Reference)
	for index := range shards {
		shards[index] = reference.NewExactReservation(forms[min(index, len(forms)-1)], 0, 0, shardCount).Details.Shard
	}
	return shards
}

// setAnswer ends the creation. A refusal means that the call had no effect, so after a reservation it becomes unknown.
func (c *creation) setAnswer(answer receipt.Receipt) {
	if answer.Status == receipt.StatusRefused && c.mayHaveReserved {
		answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
	}
	c.answer = &answer
}

func (c *creation) setConflict(account block.AccountID) {
	c.setAnswer(receipt.Receipt{Status: receipt.StatusRefused, Refusal: receipt.RefusalConflict, Shard: c.getAccountShard(), Account: account})
}

func (c *creation) setReadError(err error) {
	if connect.CodeOf(err) == connect.CodeOutOfRange {
		c.setAnswer(receipt.Receipt{Status: receipt.StatusUnknown, Refusal: receipt.RefusalArchived, Shard: c.getAccountShard()})
	} else {
		c.setAnswer(receipt.NewRefused(c.getAccountShard(), receipt.RefusalUnavailable))
	}
}

// runStep calls step concurrently with each part of the unanswered creations that match and have the same result of getShards.
func runStep[K comparable](creations []*creation, matches func(*creation) bool, getShards func(*creation) K, step func([]*creation)) {
	parts := make(map[K][]*creation)
	for _, current := range creations {
		if current.answer == nil && matches(current) {
			shards := getShards(current)
			parts[shards] = append(parts[shards], current)
		}
	}
	var steps sync.WaitGroup
	for _, part := range parts {
		steps.Go(func() { step(part) })
	}
	steps.Wait()
}

// creationCall runs the steps of package reference. A creation waits only for the shards of its account and of its reference's forms.
type creationCall struct {
	*Service
	ctx          context.Context
	usesUniqueID bool

	mutex sync.Mutex
	waste admission.Waste
}

// runCreations gives each of creations its answer.
func (s *Service) runCreations(ctx context.Context, creations []*creation) admission.Waste {
	timeout := maxSubmitTimeout
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		timeout = defaultSubmitTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := &creationCall{Service: s, ctx: ctx, usesUniqueID: s.ledger.IsVersionActive(version.V4)}
	var plain, unique []*creation
	for _, current := range creations {
		if !current.isUnique {
			plain = append(plain, current)
			continue
		}
		current.reservation = s.ledger.NewReservation(current.operation.Reference, current.getAccountShard(), 0)
		current.reservation.Caller = auth.GetCaller(ctx).ID
		unique = append(unique, current)
	}
	var plainStep sync.WaitGroup
	if len(plain) > 0 {
		plainStep.Go(func() { call.createPlainAccounts(plain) })
	}
	getReferenceShards := func(current *creation) referenceShards {
		return referenceShards{forms: current.listFormShards(s.ledger.ShardCount), reservation: current.getReservationShard()}
	}
	runStep(unique, (*creation).isUnreserved, getReferenceShards, call.createUniqueAccounts)
	plainStep.Wait()
	return call.waste
}

// createUniqueAccounts answers creations that have the same referenceShards.
func (c *creationCall) createUniqueAccounts(creations []*creation) {
	// A reservation never changes, so any height may show it.
	height := c.ledger.Chain.View().Height
	c.readBindings(creations, height)
	reserved := slices.DeleteFunc(slices.Clone(creations), (*creation).isUnreserved)
	free := slices.DeleteFunc(creations, func(current *creation) bool { return current.binding.IsReserved })
	var reservedStep sync.WaitGroup
	defer reservedStep.Wait()
	reservedStep.Go(func() { c.completeCreations(reserved, height) })
	if !c.usesUniqueID {
		runStep(free, (*creation).isUnreserved, (*creation).getAccountShard, c.refuseUsedIDs)
	}
	var reservationHeight block.Height
	runStep(free, (*creation).isUnreserved, (*creation).getReservationShard, func(part []*creation) { reservationHeight = c.reserveReferences(part) })
	c.completeCreations(free, max(reservationHeight, c.ledger.Chain.View().Height))
}

// readBindings directs each creation whose reference is reserved at height to the shard and the ID of that reservation.
func (c *creationCall) readBindings(creations []*creation, height block.Height) {
	references := make([]string, len(creations))
	for index, current := range creations {
		references[index] = current.operation.Reference
	}
	bindings, err := c.ledger.ReadBindings(c.ctx, height, references)
	for index, current := range creations {
		if err != nil {
			current.setReadError(err)
		} else if current.binding = bindings[index]; current.binding.IsReserved {
			current.operation.ID, current.operation.Details.Shard = current.binding.GetCreationID(), current.binding.Shard
			current.operation.Reference = current.binding.Reference
		}
	}
}

// refuseUsedIDs applies before cluster version 4, when a unique creation has the ID of a plain one with its reference. It
// refuses each creation whose reservation would name such an account.
func (c *creationCall) refuseUsedIDs(creations []*creation) {
	keys := make([]backend.ShardKey, len(creations))
	for index, current := range creations {
		keys[index] = backend.ShardKey{Key: block.Key{ID: reference.DeriveCreationID(current.operation.Reference)}, Shard: current.getAccountShard()}
	}
	var recorded []*block.Operation
	height, err := c.ledger.ReadCurrentHeight(c.ctx)
	if err == nil {
		recorded, err = c.ledger.ReadOperations(c.ctx, height, keys)
	}
	// A concurrent unique creation may have used the ID.
	c.readBindings(creations, max(height, c.ledger.Chain.View().Height))
	for index, current := range creations {
		if err != nil {
			current.setReadError(err)
		} else if recorded[index] != nil && current.answer == nil && current.isUnreserved() {
			current.setConflict(recorded[index].GetDetails().Resolved.Account)
		}
	}
}

// reserveReferences gives each creation a binding or an answer. It returns a height that shows the bindings.
func (c *creationCall) reserveReferences(creations []*creation) block.Height {
	reservations := make([]block.Operation, len(creations))
	for index, current := range creations {
		reservations[index] = current.reservation
	}
	outcomes, _ := c.collectAnswers(c.ctx, reservations, receipt.WaitFinal) // Only an element's last step counts as waste.
	height := c.ledger.Chain.View().Height
	for index, outcome := range outcomes {
		height, creations[index].mayHaveReserved = max(height, outcome.Height), outcome.Status != receipt.StatusRefused
	}
	c.readBindings(creations, height)
	for index, current := range creations {
		switch {
		case current.answer != nil || current.binding.IsReserved:
		case current.mayHaveReserved:
			current.setAnswer(receipt.Receipt{Status: receipt.StatusUnknown, Shard: current.getAccountShard()})
		default:
			current.setAnswer(outcomes[index])
			c.addWaste(admission.Waste{RefusedCount: 1})
		}
	}
	return height
}

// completeCreations answers the creations whose references are reserved at height.
func (c *creationCall) completeCreations(creations []*creation, height block.Height) {
	runStep(creations, func(current *creation) bool { return current.binding.IsReserved }, (*creation).getAccountShard, func(part []*creation) {
		namesAccount := func(current *creation) bool { return current.binding.Account != 0 }
		runStep(part, namesAccount, (*creation).getAccountShard, func(loaded []*creation) { c.readLoadedAccounts(loaded, height) })
		if part = slices.DeleteFunc(part, namesAccount); len(part) > 0 {
			c.submitCreations(part)
			c.redirectCreations(part)
		}
	})
}

// readLoadedAccounts answers creations whose references were imported or loaded.
func (c *creationCall) readLoadedAccounts(creations []*creation, height block.Height) {
	ids := make([]block.AccountID, len(creations))
	for index, current := range creations {
		ids[index] = current.binding.Account
	}
	accounts, err := c.ledger.ReadAccounts(c.ctx, ids, height)
	for index, current := range creations {
		switch {
		case err != nil || !accounts[index].Exists:
			current.setReadError(err)
		case accounts[index].Treasury != current.operation.Details.Treasury:
			current.setConflict(ids[index])
		default:
			current.readHeight = height
			current.setAnswer(receipt.Receipt{Status: receipt.StatusFinal, Shard: current.getAccountShard(), Account: ids[index]})
		}
	}
}

func (c *creationCall) submitCreations(creations []*creation) {
	operations := make([]block.Operation, len(creations))
	for index, current := range creations {
		operations[index] = current.operation
	}
	answers, waste := c.collectAnswers(c.ctx, operations, receipt.WaitFinal)
	for index, current := range creations {
		current.setAnswer(answers[index])
	}
	c.addWaste(waste)
}

func (c *creationCall) addWaste(waste admission.Waste) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.waste.Add(waste)
}
