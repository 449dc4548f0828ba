package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// invocation is the start of a client's call.
type invocation struct {
	node      string
	startTime time.Duration
	// knownHeight is the greatest height that any node had exposed by then. The call must reflect it.
	knownHeight block.Height
}

func (i invocation) String() string {
	return fmt.Sprintf("call to %s at %v and height %d", i.node, i.startTime, i.knownHeight)
}

// attempt is one submission of one operation, with its receipts.
type attempt struct {
	invocation
	operation *block.Operation
	options   receipt.Options
	receipts  []timedReceipt
	// isFinished is set by the last receipt. It stays false if the node stops first.
	isFinished bool
}

type timedReceipt struct {
	receipt.Receipt
	time time.Duration
}

// checkAttempt checks the meaning of each receipt. siblings are all attempts with the same key.
func (m *model) checkAttempt(current *attempt, siblings []*attempt) error {
	for _, answer := range current.receipts {
		isChecked, err := m.checkPartlyLostRequest(current.operation, answer.Receipt)
		switch status, ordered := answer.Status, m.records[current.operation.Key()]; {
		case isChecked:
		case status.IsPending() && ordered != nil && ordered.entry.Height <= current.knownHeight:
			err = fmt.Errorf("P4: reported pending, although the key was ordered at height %d", ordered.entry.Height)
		case status == receipt.StatusRefused:
			err = m.checkRefusal(current, answer.Receipt, siblings)
		case status == receipt.StatusNotFound:
			err = errors.New("only a lookup can have this status")
		default:
			err = m.checkReceipt(current.operation, answer.Receipt, true)
		}
		if err != nil {
			return fmt.Errorf("%v: %s: receipt %+v at %v: %w", current.invocation, describeOperation(current.operation), answer.Receipt, answer.time, err)
		}
	}
	return nil
}

// checkReceipt checks an ordered, pending or dropped receipt for the key of request.
func (m *model) checkReceipt(request *block.Operation, answer receipt.Receipt, isSubmission bool) error {
	ordered, shard := m.records[request.Key()], request.Shard(m.shardCount)
	// A coordinator answers for a member with an escrow. Its payer's shard has then given only answers about dropped blocks.
	if escrow := m.escrows[request.Key()]; escrow != nil && answer.Shard == shard {
		ordered = escrow
	} else if escrow != nil {
		shard = escrow.operation.Details.EscrowAccount.Shard(m.shardCount)
	}
	entries := m.shards[shard].entries
	switch {
	case answer.Status == receipt.StatusUnknown:
		return nil
	case answer.IsEscrow:
		return errors.New("an escrow is reported as an outcome")
	case answer.Shard != shard || answer.Epoch == 0:
		return fmt.Errorf("expected shard %d and an epoch", shard)
	case answer.Status == receipt.StatusDropped:
		if ordered != nil && ordered.entry.Header.Epoch <= answer.Epoch {
			return fmt.Errorf("P4: reported dropped, but ordered at height %d", ordered.entry.Height)
		}
		return nil
	case answer.Number == 0:
		return errors.New("it names no block")
	case (answer.Result == block.ResultOK) != (answer.Status == receipt.StatusAccepted || answer.Status == receipt.StatusFinal):
		return errors.New("status and result disagree")
	case answer.Status == receipt.StatusAccepted && answer.Account != 0:
		return errors.New("it reveals an account ID that is not final")
	case answer.Status.IsPending() && (int(answer.Number) > len(entries) || entries[answer.Number-1].Header.Epoch != answer.Epoch):
		if ordered != nil && ordered.entry.Header.Epoch <= answer.Epoch {
			return fmt.Errorf("the leader executed a key that was ordered at height %d", ordered.entry.Height)
		}
		return nil
	case ordered == nil:
		return errors.New("P1: the operation is not in the chain")
	}
	return ordered.checkReceipt(request, answer, isSubmission)
}

// checkReceipt checks a receipt that names the record's block.
func (r *record) checkReceipt(request *block.Operation, answer receipt.Receipt, isSubmission bool) error {
	header, operation := &r.entry.Header, getRequest(r.operation)
	switch {
	case r.isRecovered:
		return r.checkRecoveredReceipt(request, answer, isSubmission)
	case r.operation.HasFundedEscrow():
		return errors.New("it names the block that has only funded an escrow")
	case answer.Epoch != header.Epoch || answer.Number != header.Number || answer.Result != operation.Result ||
		answer.Status.IsOrdered() && answer.Height != r.entry.Height:
		return fmt.Errorf("P1: the chain has result %s in block %d of epoch %d at height %d", operation.Result, header.Number, header.Epoch, r.entry.Height)
	case answer.Status.IsOrdered() && answer.AsOfHeight != r.getAsOfHeight():
		return fmt.Errorf("expected the AsOfHeight %v", r.getAsOfHeight())
	case answer.HasAmount != (operation.GetDetails().UpTo && operation.Result == block.ResultOK),
		answer.HasAmount && answer.Amount != operation.Amount-operation.Details.Resolved.Shortfall:
		return fmt.Errorf("its amount does not follow from %s", describeOperation(operation))
	case isSubmission && !request.IsSameRequest(operation) && request.Kind != block.KindCancel && operation.Kind != block.KindCancel:
		return fmt.Errorf("it is the outcome of another request: %s", describeOperation(operation))
	case answer.Status == receipt.StatusFinal && operation.Kind == block.KindCreateAccount && answer.Account != operation.Details.Resolved.Account:
		return fmt.Errorf("the chain created account %d", operation.Details.Resolved.Account)
	}
	return nil
}

func (m *model) checkRefusal(current *attempt, answer receipt.Receipt, siblings []*attempt) error {
	var isJustified bool
	switch answer.Refusal {
	case receipt.RefusalConflict:
		isJustified = slices.ContainsFunc(siblings, func(other *attempt) bool { return !other.operation.IsSameRequest(current.operation) })
	case receipt.RefusalUnknownAccount:
		isJustified = answer.Account != 0 && !m.states[current.knownHeight][answer.Account].exists
	case receipt.RefusalAccountClosed:
		isJustified = m.accounts[answer.Account].closed
	case receipt.RefusalLinked:
		isJustified = current.operation.GetDetails().Link.Count > 0
		if answer.Account != 0 {
			isJustified = !m.states[current.knownHeight][answer.Account].exists
		}
	case receipt.RefusalTreasury:
		isJustified = !current.options.Admin && m.needsAdmin(current.operation)
	default:
		isJustified = answer.Refusal.IsTemporary() && answer.RetryAfter > 0
	}
	if !isJustified {
		return errors.New("the refusal has no cause")
	}
	// A caller that is told to correct its request would pay again under a new ID.
	if ordered := m.getFirstRecord(current.operation.Key()); ordered != nil && !answer.Refusal.IsTemporary() && answer.Refusal != receipt.RefusalTreasury &&
		ordered.entry.Height <= current.knownHeight && getRequest(ordered.operation).IsSameRequest(current.operation) {
		return fmt.Errorf("the same request was ordered at height %d, so its outcome was expected", ordered.entry.Height)
	}
	return nil
}

// needsAdmin leaves out releases, returns and their cancellations, whose scope only the gateway checks.
func (m *model) needsAdmin(operation *block.Operation) bool {
	if operation.From.IsOverflow(m.shardCount) && (operation.Kind.ResolvesDiversion() || operation.Kind == block.KindCancel) {
		return false
	}
	return m.accounts[operation.From].treasury || operation.GetDetails().Treasury
}

// checkCause checks that some attempt can have produced the record. One that was refused or dropped cannot.
func (m *model) checkCause(ordered *record, attempts []*attempt) error {
	err := errors.New("no submission that was not refused or dropped accounts for it")
	for _, candidate := range attempts {
		if !candidate.operation.IsSameRequest(getRequest(ordered.operation)) || candidate.knownHeight >= ordered.entry.Height ||
			m.needsAdmin(ordered.operation) && !candidate.options.Admin {
			continue
		}
		if candidate.isFinished {
			last := candidate.receipts[len(candidate.receipts)-1]
			if last.Status == receipt.StatusRefused || last.Status == receipt.StatusDropped ||
				last.Status.IsPending() && last.Shard == ordered.entry.Header.Shard && last.Epoch != ordered.entry.Header.Epoch {
				continue
			}
		}
		if height, isRecorded := ordered.operation.GetDetails().Resolved.AsOfHeight.Get(); isRecorded && height < candidate.knownHeight {
			err = fmt.Errorf("rejected as of height %d, which is older than the %v", height, candidate.invocation)
			continue
		}
		if ordered.fundedHeight == 0 || ordered.fundedHeight > candidate.knownHeight {
			return nil
		}
		err = fmt.Errorf("rejected with %s, although a read at height %d could show the credit before the %v",
			ordered.operation.Result, ordered.fundedHeight, candidate.invocation)
	}
	return fmt.Errorf("%s at height %d: %w", describeOperation(ordered.operation), ordered.entry.Height, err)
}

// checkLookup checks the answer to a lookup. attempts are all submissions of its key.
func (m *model) checkLookup(call invocation, lookup receipt.Lookup, answer receipt.Receipt, attempts []*attempt) error {
	if isChecked, err := m.checkPartlyLost(lookup.Key, answer); isChecked {
		return err
	}
	ordered := m.records[lookup.Key]
	switch {
	case answer.IsHoldWithUnknownEnding():
		if ordered == nil || ordered.operation.Kind != block.KindHold {
			return errors.New("the chain has no such hold")
		}
		answer.Status = receipt.StatusFinal
		return m.checkReceipt(&block.Operation{From: lookup.Key.From, ID: lookup.Key.ID}, answer, false)
	case answer.Status == receipt.StatusUnknown:
	case answer.Status == receipt.StatusRefused:
		return errors.New("a lookup cannot be refused")
	case ordered != nil && ordered.entry.Height <= call.knownHeight && !answer.Status.IsOrdered():
		return fmt.Errorf("P4: stale answer, since the key was ordered at height %d", ordered.entry.Height)
	case answer.Status == receipt.StatusDropped && answer.Epoch != lookup.Epoch:
		return fmt.Errorf("expected epoch %d", lookup.Epoch)
	case answer.Status == receipt.StatusNotFound && m.escrows[lookup.Key] != nil && m.escrows[lookup.Key].entry.Height <= call.knownHeight:
		return errors.New("P4: a member with an escrow is not found")
	case answer.Status == receipt.StatusNotFound && lookup.Epoch != 0 && !m.lostKeys[lookup.Key]:
		return errors.New("P4: an accepted operation is neither found nor reported dropped")
	case answer.Status == receipt.StatusNotFound:
		if ordered != nil && ordered.wasAcceptedBefore(call.startTime, attempts) {
			return fmt.Errorf("P4: it had been accepted into the block that was ordered at height %d", ordered.entry.Height)
		}
		return nil
	}
	if err := m.checkReceipt(&block.Operation{From: lookup.Key.From, ID: lookup.Key.ID}, answer, false); err != nil {
		return err
	}
	if answer.Status.IsOrdered() && answer.HoldEnding != ordered.holdEnding && (answer.HoldEnding != 0 || ordered.holdEndHeight <= call.knownHeight) {
		return fmt.Errorf("the chain has hold ending %s at height %d", ordered.holdEnding, ordered.holdEndHeight)
	}
	return nil
}

func (r *record) wasAcceptedBefore(deadline time.Duration, attempts []*attempt) bool {
	return slices.ContainsFunc(attempts, func(current *attempt) bool {
		return slices.ContainsFunc(current.receipts, func(answer timedReceipt) bool {
			return answer.time < deadline && answer.Status.IsPending() && answer.Shard == r.entry.Header.Shard && answer.Epoch == r.entry.Header.Epoch
		})
	})
}

// checkBatchOrder checks that each payer's operations ran in the order of the batch.
func (m *model) checkBatchOrder(keys []block.Key) error {
	previous := map[block.AccountID]*record{}
	for _, key := range keys {
		ordered := m.getFirstRecord(key)
		if ordered == nil || key.From == 0 {
			continue
		}
		if earlier := previous[key.From]; earlier != nil && earlier.sequence > ordered.sequence {
			return fmt.Errorf("%s ran at height %d, before %s at height %d, which precedes it in its batch",
				describeOperation(ordered.operation), ordered.entry.Height, describeOperation(earlier.operation), earlier.entry.Height)
		}
		previous[key.From] = ordered
	}
	return nil
}
