package leader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// progress says whether an operation has its answer, or what it lacks.
type progress uint8

const (
	decided progress = iota
	needsRead
	needsConfirmation
	needsBudget
	// needsNextBlock means that the open block's timestamp is too old for the operation, or its late debits are not known.
	needsNextBlock
	// needsOrdering means that the operation would be rejected only because of blocks that are not ordered yet.
	needsOrdering
	// needsCaughtUpStore means that the store is too far behind the chain to tell.
	needsCaughtUpStore
	// needsPayerLock means that another caller's operation of the same payer waits for one of those two.
	needsPayerLock
	// needsMembers means that other members of the request's group have started a read.
	needsMembers
	// needsExecution is internal to a decision: the operation is new, and nothing has answered it yet.
	needsExecution
	// needsVerdict is needsExecution for an operation with an unknown payee.
	needsVerdict
)

// decideRequest checks the request's input against what the store has committed since, and then decides its operation.
func (e *executor) decideRequest(waiting *request) (receipt.Receipt, progress) {
	if answer, result := e.checkInput(waiting); result != needsExecution {
		return answer, result
	}
	e.checkCaller(waiting.call)
	return e.decideOperation(waiting.call, waiting.index, waiting)
}

// checkInput returns needsExecution if the store is known to lack the request's key.
func (e *executor) checkInput(waiting *request) (receipt.Receipt, progress) {
	current, operation := waiting.call, waiting.getOperation()
	switch input := waiting.input; {
	case input != nil && input.Recorded != nil:
		return e.answerDuplicate(current, waiting.index, input.Recorded, input.Outcome), decided
	case current.isExpired:
		return e.refuseOperation(current, waiting.index, verdict{cause: CauseWaitTimeout}), decided
	case input != nil && input.Outcome != receipt.Receipt{}:
		return e.passOnFailure(current, waiting.index, input.Outcome), decided
	}
	if waiting.inputNumber < e.backlog.getCommittedNumber() {
		// A slice may be running, whose keys and flags must stay.
		last := sliceOperations
		e.keys[last] = operation.Key()
		e.env.MarkCandidates(e.keys[last:], waiting.inputNumber, e.isCandidate[last:])
		if e.isCandidate[last] {
			return receipt.Receipt{}, needsRead
		}
	}
	if operation.Kind == block.KindRefund && !e.backlog.completeRefundIndex() {
		return receipt.Receipt{}, needsBudget
	}
	return receipt.Receipt{}, needsExecution
}

// decideOperation answers an operation whose key is not in the store. waiting is its request, which a refund must have.
func (e *executor) decideOperation(current *call, index int, waiting *request) (receipt.Receipt, progress) {
	answer, admitted := e.admitOperation(current, index, waiting)
	if admitted < needsExecution {
		return answer, admitted
	}
	operations := current.Operations[index : index+1]
	if current.mustWithhold(operations) {
		return withheld, decided
	}
	if e.ordering.findLock(operations, waiting) != nil {
		return receipt.Receipt{}, needsPayerLock
	}
	if result := e.sealer.prepareBlock(operations, current); result == decided {
		return e.refuseForBacklog(current, index), decided
	} else if result != needsExecution {
		return receipt.Receipt{}, result
	}
	if e.sealer.builder.LacksEscrow(&operations[0]) {
		return receipt.Receipt{}, needsBudget // Its deadline has just given it a record.
	}
	if e.sealer.dependsOnLead(operations) {
		return e.refuseOperation(current, index, verdict{cause: CauseClockLead}), decided
	}
	if e.mustFollowFinalCredits(current, operations) {
		return receipt.Receipt{}, needsConfirmation
	}
	if kind := operations[0].Kind; kind == block.KindRefund || kind == block.KindCapture || admitted == needsVerdict {
		e.resolved[0] = e.resolveOperation(&operations[0], waiting, &e.resolvedDetails)
		operations = e.resolved[:]
	}
	if admitted == needsVerdict || e.sealer.builder.DependsOnNewCredits(operations) {
		var result progress
		operations, result = e.prepareRejection(current, operations)
		if result != needsExecution {
			return receipt.Receipt{}, result
		}
	}
	return e.sealer.executeOperation(&operations[0], current.Forward), decided
}

// mustFollowFinalCredits reports whether operations could overtake a credit that was final before current, and change what is diverted.
func (e *executor) mustFollowFinalCredits(current *call, operations []block.Operation) bool {
	return !e.confirmer.isConfirmed(current) && e.sealer.builder.AffectsNewCredits(operations)
}

// prepareRejection takes one operation or a linked group that may fail for a cause that another shard could remove. It
// returns what to execute with needsExecution, or else what they lack.
func (e *executor) prepareRejection(current *call, operations []block.Operation) ([]block.Operation, progress) {
	switch {
	case !e.confirmer.isConfirmed(current):
		return nil, needsConfirmation
	case !e.env.recordsFailures():
		return operations, needsExecution
	}
	return e.resolveRejectionHeight(current, operations)
}

// admitOperation answers a duplicate of a pending operation, and applies admission control to any other.
func (e *executor) admitOperation(current *call, index int, waiting *request) (receipt.Receipt, progress) {
	operation, isConfirmed := &current.Operations[index], e.confirmer.isConfirmed(current)
	if recorded, pending := e.backlog.findPending(operation.Key()); recorded != nil {
		// If this leader is deposed, recorded may be dropped and the request may be final in a later epoch.
		switch {
		case isConfirmed || isResend(operation, recorded):
			return e.answerDuplicate(current, index, recorded, pending), decided
		case current.cause == CauseNone:
			return receipt.Receipt{}, needsConfirmation
		}
	}
	result, isRefused := current.refusedPayers[operation.From]
	if current.cause != CauseNone {
		result = verdict{cause: current.cause}
	} else if !isRefused {
		// A credit that is already final may have lowered the debt.
		if !isConfirmed && e.admission.isRepayment(operation) {
			return receipt.Receipt{}, needsConfirmation
		}
		result = e.admission.checkAccounts(current.Forward, index)
	}
	admitted := needsExecution
	if result.cause == CauseUnknownAccount && e.env.recordsFailures() && operation.Kind.HasPayer() && result.account != operation.From {
		admitted = needsVerdict
	}
	switch lacksEscrow := e.sealer.builder.LacksEscrow(operation); {
	case !isConfirmed && lacksEscrow && result.cause < CauseDiskLow:
		return receipt.Receipt{}, needsConfirmation
	case lacksEscrow && result.cause < CauseDiskLow: // Only the loss of ordered blocks can cause this.
		return e.refuseOperation(current, index, verdict{cause: CauseWaitTimeout}), decided
	case !isConfirmed && (result.cause == CauseUnknownAccount || result.cause == CauseNone && e.env.IsViewStale):
		return receipt.Receipt{}, needsConfirmation
	case result.cause != CauseNone && admitted != needsVerdict:
		return e.refuseOperation(current, index, result), decided
	case waiting != nil && waiting.input != nil && waiting.input.IsHoldUnreadable && e.sealer.builder.NeedsHold(operation):
		return e.passOnFailure(current, index, receipt.NewRefused(e.env.Shard, receipt.RefusalUnavailable)), decided
	case operation.Kind == block.KindCapture:
		if _, isKnown := e.findHold(operation, waiting); !isKnown {
			return receipt.Receipt{}, needsRead
		}
	}
	return receipt.Receipt{}, admitted
}

func (e *executor) refuseForBacklog(current *call, index int) receipt.Receipt {
	return e.refuseOperation(current, index, verdict{cause: e.admission.checkNewBlock(e.admission.getWeightLimit(current.Caller))})
}

// findHold returns the hold from which a capture inherits text, or nil if there is nothing to inherit, unless that needs a read.
func (e *executor) findHold(capture *block.Operation, waiting *request) (_ *block.Operation, isKnown bool) {
	if !e.sealer.builder.NeedsHold(capture) {
		return nil, true
	}
	if hold, _ := e.backlog.findPending(capture.Details.Target); hold != nil {
		return hold, true
	}
	if waiting == nil || waiting.input == nil {
		return nil, false
	}
	// The hold may have been committed after the read.
	return waiting.input.Hold, waiting.input.Hold != nil || waiting.inputNumber == e.backlog.getCommittedNumber()
}

// resolveOperation returns a copy of an admitted operation with the inputs that execution takes from the leader: an unknown
// payee, the totals of a refund's payment so far, and the texts of a capture's hold. details is the memory for its Details.
func (e *executor) resolveOperation(operation *block.Operation, waiting *request, details *block.Details) block.Operation {
	resolved := *operation
	*details, resolved.Details = *operation.GetDetails(), details
	details.Resolved.UnknownPayee = e.admission.findUnknownPayee(operation)
	switch operation.Kind {
	case block.KindRefund:
		resolved.InheritFromPayment(waiting.input.Totals.Add(e.backlog.refunds.sumSince(operation.GetRefundedPayment(), waiting.refundBaseline)))
	case block.KindCapture:
		if hold, _ := e.findHold(operation, waiting); hold != nil {
			resolved.InheritFromHold(hold)
		}
	default:
	}
	return resolved
}

func isResend(request, recorded *block.Operation) bool {
	return request.Kind == block.KindCancel || recorded.Kind == block.KindCancel || request.IsSameRequest(recorded) ||
		recorded.IsRecovered() && recorded.IsRecoveredFrom(request)
}

func (e *executor) answerDuplicate(current *call, index int, recorded *block.Operation, outcome receipt.Receipt) receipt.Receipt {
	if isResend(&current.Operations[index], recorded) {
		if denial := e.checkEscrowAccess(current, index, &outcome); denial.cause != CauseNone {
			return e.refuseOperation(current, index, denial)
		}
		if outcome.Epoch < e.env.Epoch {
			e.sealer.recordInheritedDuplicate()
		}
		return outcome
	}
	e.env.ready.RefusalCounts[CauseConflict]++
	return receipt.NewRefused(e.env.Shard, receipt.RefusalConflict)
}

func (e *executor) refuseOperation(current *call, index int, result verdict) receipt.Receipt {
	e.env.ready.RefusalCounts[result.cause]++
	refused := receipt.NewRefused(e.env.Shard, result.cause.GetRefusal())
	refused.Account = result.account
	if payer := current.Operations[index].From; result.cause >= CauseDiskLow {
		current.cause = result.cause
	} else if refused.BlocksPayer(payer) {
		current.refusePayer(payer, result)
	}
	return refused
}

// passOnFailure returns the answer of a failed read.
func (e *executor) passOnFailure(current *call, index int, answer receipt.Receipt) receipt.Receipt {
	if answer.Refusal.IsTemporary() {
		current.refusePayer(current.Operations[index].From, verdict{cause: CauseWaitTimeout})
	}
	return answer
}

func (c *call) refusePayer(payer block.AccountID, result verdict) {
	if c.refusedPayers == nil {
		c.refusedPayers = make(map[block.AccountID]verdict)
	}
	c.refusedPayers[payer] = result
}
