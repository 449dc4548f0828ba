package reference

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

type creationState uint8

const (
	// creationLookingUp runs lookup: at first, and again after the reservation, which another call may have won.
	creationLookingUp creationState = iota
	creationReserving
	// creationReadingAccount compares the request with the account of an imported or loaded reference.
	creationReadingAccount
	// creationReadingOpeningAccount follows if an imported account has another code by now.
	creationReadingOpeningAccount
	creationCreating
	// creationCheckingMark reads whether Answer is about a marked plain creation: see MarkPlainCreation.
	creationCheckingMark
	creationAnswered
)

// Creation returns the account of a unique reference, and creates it if there is none. It waits only for the shards of that
// account and of the reference's forms.
type Creation struct {
	// Operation is the request, and from the lookup on has the ID, the shard and the spelling of the reservation.
	Operation block.Operation
	// Answer is the result, once the step is StepNone.
	Answer receipt.Receipt
	// ReadHeight is the height at which the account of an imported or loaded reference was read, or 0.
	ReadHeight block.Height

	ledger      *Ledger
	state       creationState
	lookup      *Lookup
	reservation block.Operation
	// reservationAnswer is nil until the reservation has been submitted.
	reservationAnswer *receipt.Receipt
	// minHeight shows all that the earlier steps have seen. A reservation never changes, so any later height does too.
	minHeight block.Height
}

// NewCreation starts request, which has the ID of DeriveUniqueID.
func (l *Ledger) NewCreation(request block.Operation) *Creation {
	c := &Creation{Operation: request, ledger: l, reservation: NewReservation(request.Reference, request.Details.Shard, 0, l.ShardCount)}
	c.reservation.Caller = request.Caller
	c.startLookup()
	return c
}

// GetStep implements Machine.
func (c *Creation) GetStep() Step {
	switch shard := c.Operation.Details.Shard; c.state {
	case creationLookingUp:
		step := c.lookup.GetStep()
		if step.Kind == StepReadOperation {
			step.Height = c.minHeight
		}
		return step
	case creationReserving:
		return Step{Kind: StepReserve, Shard: c.reservation.Details.Shard, Operation: &c.reservation}
	case creationReadingAccount:
		return Step{Kind: StepReadAccount, Shard: shard, Height: c.minHeight, Account: c.lookup.Account}
	case creationReadingOpeningAccount:
		return Step{Kind: StepReadOpeningAccount, Shard: shard, Account: c.lookup.Account}
	case creationCreating:
		return Step{Kind: StepCreate, Shard: shard, Operation: &c.Operation}
	case creationCheckingMark:
		return Step{Kind: StepReadOperation, Shard: shard, Height: c.minHeight, ID: c.Operation.ID}
	default:
		return Step{}
	}
}

// HandleResult implements Machine.
func (c *Creation) HandleResult(result Result) {
	c.minHeight = max(c.minHeight, result.Height, result.Receipt.Height)
	switch c.state {
	case creationLookingUp:
		c.lookup.HandleResult(result)
		c.maybeFinishLookup()
	case creationReserving:
		c.reservationAnswer = &result.Receipt
		c.startLookup()
	case creationReadingAccount, creationReadingOpeningAccount:
		c.handleAccount(result)
	case creationCreating:
		c.handleCreation(result.Receipt)
	case creationCheckingMark:
		c.handleMark(result.Recorded)
	}
}

func (c *Creation) startLookup() {
	c.state, c.lookup = creationLookingUp, c.ledger.newLookup(c.Operation.Reference, c.ledger.Table, false)
	c.maybeFinishLookup()
}

func (c *Creation) maybeFinishLookup() {
	switch binding := c.lookup.Binding; {
	case c.lookup.state != lookupEnded:
	case c.lookup.Err != nil:
		c.setAnswer(receipt.NewRefused(c.Operation.Details.Shard, receipt.RefusalUnavailable))
	case binding.IsReserved:
		c.Operation.ID, c.Operation.Details.Shard, c.Operation.Reference = binding.getCreationID(), binding.Shard, binding.Reference
		c.state = creationCreating
		if binding.Account != 0 {
			c.state = creationReadingAccount
		}
	case c.reservationAnswer == nil:
		c.state = creationReserving
	case c.mayHaveReserved():
		c.setUnknown()
	default:
		c.setAnswer(*c.reservationAnswer)
	}
}

func (c *Creation) handleAccount(result Result) {
	request, account := c.Operation.Details, c.lookup.Account
	isSameKind := account.Asset(c.ledger.ShardCount) == request.Asset && result.IsTreasury == request.Treasury
	switch shard := request.Shard; {
	case result.Err != nil:
		c.setAnswer(receipt.NewRefused(shard, receipt.RefusalUnavailable))
	case isSameKind && result.Code != request.AccountCode && c.state == creationReadingAccount && c.ledger.IsImported(account):
		c.state = creationReadingOpeningAccount
	case !isSameKind || result.Code != request.AccountCode:
		c.setAnswer(receipt.Receipt{Status: receipt.StatusRefused, Refusal: receipt.RefusalConflict, Shard: shard, Account: account})
	default:
		c.ReadHeight = c.minHeight
		c.setAnswer(receipt.Receipt{Status: receipt.StatusFinal, Shard: shard, Account: account})
	}
}

func (c *Creation) handleCreation(answer receipt.Receipt) {
	switch mayBeMarked := !c.lookup.Binding.UsesUniqueID; {
	case mayBeMarked && (answer.Status.IsOrdered() || answer.Refusal == receipt.RefusalConflict):
		c.Answer, c.state = answer, creationCheckingMark
	case mayBeMarked && answer.Status == receipt.StatusAccepted:
		c.setUnknown()
	default:
		c.setAnswer(answer)
	}
}

// handleMark takes nil if the read has failed, or the ID is not ordered yet.
func (c *Creation) handleMark(recorded *block.Operation) {
	switch binding := &c.lookup.Binding; {
	case recorded == nil:
		c.setUnknown()
	case binding.isRedirectedBy(recorded):
		binding.UsesUniqueID = true
		c.Operation.ID, c.state = binding.getCreationID(), creationCreating
	default:
		c.setAnswer(c.Answer)
	}
}

func (c *Creation) mayHaveReserved() bool {
	return c.reservationAnswer != nil && c.reservationAnswer.Status != receipt.StatusRefused
}

func (c *Creation) setUnknown() {
	c.setAnswer(receipt.Receipt{Status: receipt.StatusUnknown, Shard: c.Operation.Details.Shard})
}

// setAnswer ends the creation. A refusal means that the call had no effect, so after a reservation it becomes unknown.
func (c *Creation) setAnswer(answer receipt.Receipt) {
	if answer.Status == receipt.StatusRefused && c.mayHaveReserved() {
		answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
	}
	c.Answer, c.state = answer, creationAnswered
}
