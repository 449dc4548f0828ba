package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// crossShardResults are the rejections whose cause another shard can remove.
var crossShardResults = []block.Result{
	block.ResultInsufficientFunds, block.ResultExceedsDebtLimit, block.ResultAccountNotEmpty, block.ResultPaymentNotFound, block.ResultUnknownPayee,
}

// checkAsOfHeight requires that a read at the recorded height shows the cause of the rejection at position, if it needs one.
func (m *model) checkAsOfHeight(entry *block.Entry, operations []block.Operation, position int) error {
	rejected := &operations[position]
	if rejected.Result == block.ResultOK && rejected.GetDetails().UpTo {
		return m.checkShortfallHeight(entry, rejected)
	}
	if entry.Header.Format < block.Format5 || !slices.Contains(crossShardResults, rejected.Result) {
		return nil
	}
	details := rejected.GetDetails()
	height, isRecorded := details.Resolved.AsOfHeight.Get()
	if !isRecorded || height >= entry.Height {
		return errors.New("the rejection records no earlier height")
	}
	payer, isShown := m.states[height][rejected.From], false
	switch rejected.Result {
	case block.ResultInsufficientFunds:
		projected := m.projections[height].cloneAccounts()
		projected.getShard(rejected.From).entries = []block.Entry{*entry} // The group runs at the time of its block.
		first, reserved := position-int(details.Link.Index), map[block.Key]uint64{}
		for _, member := range operations[first : position+1] {
			reserved[member.GetDetails().Target] = m.records[member.GetDetails().Target].getReservedAt(height)
		}
		for _, earlier := range operations[first:position] {
			projected.applyMember(&earlier, reserved)
		}
		needed := int64(rejected.Amount)
		if rejected.Kind == block.KindAdjustHold {
			needed -= int64(reserved[details.Target])
		}
		isShown = needed > 0 && needed > projected.accounts[rejected.From].getSpendable()
	case block.ResultAccountNotEmpty:
		isShown = payer.balance != 0 || payer.held != 0
	case block.ResultPaymentNotFound:
		isShown = !m.wasRefundableAt(details.Target, rejected.From, height)
	case block.ResultUnknownPayee:
		isShown = !m.states[height][details.Resolved.UnknownPayee].exists
	default: // The workload's debts are far below the limit.
	}
	if !isShown {
		return fmt.Errorf("a read at height %d does not show the cause of %s: the payer is %+v", height, rejected.Result, payer)
	}
	return nil
}

// applyMember applies the success of a linked operation to the balances and holds of accounts, whose limits divert the excess of a
// credit. reserved has the amount of each hold that the group names.
func (m *model) applyMember(operation *block.Operation, reserved map[block.Key]uint64) {
	legs, target := operation.Details.Legs, operation.Details.Target
	var debit, heldChange uint64
	switch operation.Kind {
	case block.KindHold:
		heldChange = operation.Amount
	case block.KindVoid, block.KindCapture, block.KindAdjustHold:
		var remainder uint64
		legs, debit, remainder = computeHoldChange(operation, m.records[target].operation.To, reserved[target])
		heldChange, reserved[target] = remainder-reserved[target], remainder
	default:
		debit = m.computeDebit(operation)
		if len(legs) == 0 {
			legs = []block.Leg{{To: operation.To, Amount: debit}}
		}
	}
	m.updateAccount(operation.From, func(payer *modelAccount) {
		payer.balance, payer.held = payer.balance-int64(debit), payer.held+heldChange
	})
	for _, leg := range legs {
		if m.getShard(leg.To) != m.getShard(operation.GetDebitedAccount()) {
			continue
		}
		m.updateAccount(leg.To, func(payee *modelAccount) {
			payee.balance, payee.incoming = payee.balance+int64(leg.Amount), payee.incoming+leg.Amount
		})
		m.keepAmount(leg.To, leg.Amount, operation.Details.Force && operation.Kind != block.KindCapture)
	}
}

func (m *model) wasRefundableAt(key block.Key, payee block.AccountID, height block.Height) bool {
	return slices.ContainsFunc(m.statements[payee], func(line statementLine) bool {
		if line.height > height || line.amount < 0 || (block.Key{From: line.counterparty, ID: line.id}) != key {
			return false
		}
		paid := m.records[key].operation
		return paid.Kind <= block.KindCapture && cmp.Or(paid.GetDetails().Refunder, payee) == payee
	})
}

// getAsOfHeight returns the value that an ordered receipt must have.
func (r *record) getAsOfHeight() block.OptionalHeight {
	recorded := r.operation.GetDetails().Resolved.AsOfHeight
	if recorded != 0 || r.operation.Result == block.ResultOK || slices.Contains(crossShardResults, r.operation.Result) {
		return recorded
	}
	return block.NewOptionalHeight(r.entry.Height)
}

// submitOverspendingBatch submits pairCount payments of 1 from payer, each followed by one that fails only because of it.
func (s *simulation) submitOverspendingBatch(target *machine, payer block.AccountID, pairCount int, options receipt.Options) []*attempt {
	var operations []*block.Operation
	for index := range uint64(pairCount) {
		for _, amount := range []uint64{1, initialBalance - index} {
			operations = append(operations, &block.Operation{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: amount})
		}
	}
	return s.submitBatch(target, operations, options)
}

func (s *simulation) waitForAttempts(attempts []*attempt) {
	s.runUntil(3*time.Minute, func() bool {
		return !slices.ContainsFunc(attempts, func(current *attempt) bool { return !current.isFinished })
	})
}

func TestOverspendingBatchEndsWithSlowProofsBesideAnotherToken(t *testing.T) {
	t.Parallel()
	const payer, pairCount = 3, 8
	s := startScenario(t, func(p *parameters) { p.proofTime = 3 * time.Second })
	attempts := s.submitOverspendingBatch(s.nodes[1], payer, pairCount, receipt.Options{Caller: "first", Timeout: time.Minute})
	var others []*attempt
	for step := 0; step < 300 && !attempts[len(attempts)-1].isFinished; step++ {
		s.runFor(200 * time.Millisecond)
		transfer := &block.Operation{ID: s.generator.drawID(), From: payer, To: payer + 1, Amount: 1}
		others = append(others, s.submitBatch(s.nodes[2], []*block.Operation{transfer}, receipt.Options{Caller: "second", Timeout: time.Minute})...)
	}
	s.waitForAttempts(slices.Concat(attempts, others))
	for index, current := range slices.Concat(attempts, others) {
		expected := receipt.StatusFinal
		if index < len(attempts) && index%2 == 1 {
			expected = receipt.StatusRejected
		}
		if len(current.receipts) != 1 || current.receipts[0].Status != expected {
			t.Fatalf("operation %d has the receipts %+v, expected the status %s", index, current.receipts, expected)
		}
	}
}

func TestOverspendingBatchIsRefusedAtItsDeadline(t *testing.T) {
	t.Parallel()
	s := startScenario(t, func(p *parameters) { p.proofTime = 3 * time.Second })
	attempts := s.submitOverspendingBatch(s.nodes[1], 3, 20, receipt.Options{Timeout: 10 * time.Second})
	s.waitForAttempts(attempts)
	if first, last := attempts[1].receipts[0], attempts[len(attempts)-1].receipts[0]; first.Status != receipt.StatusRejected || !last.Refusal.IsTemporary() {
		t.Errorf("the receipts are %+v to %+v, expected a rejection first and a temporary refusal last", first, last)
	}
}

func TestResendThroughAnIsolatedNodeGetsNoOtherOutcome(t *testing.T) {
	t.Parallel()
	runScenario(t, func(s *simulation, leader, follower *machine) {
		transfer := s.newTransfer(1, 5)
		_, first := s.waitForReceipt(leader, transfer)
		if err := checkFinal(first); err != nil {
			s.failf("first submission: %v", err)
		}
		for _, target := range []*machine{follower, leader} {
			heal := s.isolate(target)
			s.runFor(5 * time.Second)
			if _, resent := s.waitForReceipt(target, transfer); resent != first && resent.Status != receipt.StatusUnknown && !resent.Refusal.IsTemporary() {
				s.failf("the resend through %s has the receipt %+v, expected %+v or no outcome", target.name, resent, first)
			}
			heal()
			s.requireRecovery()
		}
	})
}
