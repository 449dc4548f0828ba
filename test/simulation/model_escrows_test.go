package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// A remote member that has funded an escrow has that record in model.escrows, and its outcome in model.records.

const escrowTimeout = block.Timestamp(time.Minute / time.Microsecond)

// getRequest returns a recorded operation as its caller sent it, as far as IsSameRequest compares it.
func getRequest(recorded *block.Operation) *block.Operation {
	if recorded.GetStage() == block.StageNone {
		return recorded
	}
	request, details := *recorded, *recorded.Details
	if details.LinksNext {
		details.Link = block.Link{Count: 2}
	}
	request.Details, details.RemoteMember = &details, block.RemoteMember{}
	return &request
}

// getFirstRecord returns the record of key on its payer's shard, or nil.
func (m *model) getFirstRecord(key block.Key) *record { return cmp.Or(m.escrows[key], m.records[key]) }

// getDeadline requires that the record is in model.escrows.
func (r *record) getDeadline() block.Timestamp {
	deadline := r.entry.Header.Timestamp + escrowTimeout
	return min(deadline, cmp.Or(r.operation.Details.ExpiresAt, deadline))
}

// checkStage requires that only a remote member has a stage, and that its coordinator decides it only with its escrow.
func (m *model) checkStage(entry *block.Entry, operation *block.Operation) error {
	members, escrow := m.groups[operation.Key()], m.escrows[operation.Key()]
	switch stage := operation.GetStage(); {
	case stage == block.StageNone:
		return nil
	case len(members) == 0 || m.getShard(members[0].From) == m.getShard(operation.From) ||
		operation.Details.EscrowAccount != block.NewEscrowAccountID(members[0].From.Shard(m.shardCount), operation.From.Asset(m.shardCount), m.shardCount):
		return errors.New("it is no remote member of a group with that escrow account")
	case stage == block.StageEscrow:
		return nil
	case escrow == nil || !escrow.isConsumed || entry.Header.Shard != members[0].From.Shard(m.shardCount):
		return errors.New("the shard has no escrow of this member")
	case operation.Kind != block.KindCancel && !getRequest(operation).IsSameRequest(getRequest(escrow.operation)):
		return fmt.Errorf("its escrow is that of %s", describeOperation(escrow.operation))
	}
	return nil
}

// newEscrowCredit takes the hash and the serial numbers from the record, since only their effect is documented.
func (m *model) newEscrowCredit(escrow *record) block.Credit {
	operation := escrow.operation
	credit := block.Credit{
		ID: operation.ID, From: operation.From, To: operation.Details.EscrowAccount, Amount: operation.Amount, Reference: operation.Reference, Kind: block.KindEscrow,
	}
	fields := m.inheritLabels(operation)
	fields.RemoteMember = block.RemoteMember{EscrowAccount: credit.To, Stage: block.StageEscrow, GroupHash: operation.Details.GroupHash}
	fields.EscrowTerms = operation.Details.Resolved.EscrowTerms
	fields.Deadline = escrow.getDeadline()
	credit.SetDetails(block.CreditDetails{Fields: fields})
	return credit
}

// expectReturn adds the record that must follow the rejection of member on its coordinator.
func (m *model) expectReturn(member *block.Operation, format block.Format) {
	key := member.Key()
	funding := m.escrows[key].operation
	m.unrecorded = append(m.unrecorded, block.Operation{
		Kind: block.KindReturnEscrow, From: funding.Details.EscrowAccount, To: key.From, Amount: funding.Amount - m.escrows[key].paidAmount, Details: &block.Details{Target: key},
	})
	if expected := &m.unrecorded[len(m.unrecorded)-1]; format >= block.Format6 {
		expected.Reference, expected.Details.Resolved.InheritedCode = member.Reference, member.Details.Code
		expected.Details.Resolved.InheritedExternalID = member.Details.ExternalID
	}
}

// applyReturn compares a block's next return with the model's.
func (m *model) applyReturn(entry *block.Entry, recorded *block.Operation) error {
	if len(m.unrecorded) == 0 || !recorded.IsSameRequest(&m.unrecorded[0]) {
		return fmt.Errorf("the block has %s, expected %+v", describeOperation(recorded), m.unrecorded)
	}
	labels := m.unrecorded[0].GetLabels()
	m.unrecorded = m.unrecorded[1:]
	key, details := recorded.Details.Target, block.CreditDetails{TargetID: recorded.Details.Target.ID}
	details.Fields.EscrowTerms = m.escrows[key].operation.Details.Resolved.EscrowTerms
	details.Fields.Deadline, details.Fields.InheritedCode, details.Fields.InheritedExternalID = 0, labels.Code, labels.ExternalID
	credit := block.Credit{ID: key.ID, From: recorded.From, To: key.From, Amount: recorded.Amount, Reference: recorded.Reference, Kind: block.KindReturnEscrow}
	credit.SetDetails(details)
	m.sendCredit(entry.Height, recorded.From, credit)
	return nil
}

// mayBeRefused reports whether some submission of a group's member can have been refused for good. A group with escrows is then rejected.
func (m *model) mayBeRefused(member *block.Operation) bool {
	return !m.states[0][member.From].exists || m.needsAdmin(member) || m.accounts[member.To].closed || m.raisesHoldOfClosedPayee(member) ||
		slices.ContainsFunc(member.Details.Legs, func(leg block.Leg) bool { return m.accounts[leg.To].closed }) ||
		slices.ContainsFunc(m.attemptsByKey[member.Key()], func(other *attempt) bool {
			return other.operation.Kind != block.KindCancel && !other.operation.IsSameRequest(member) || slices.ContainsFunc(other.receipts, followsUnknownPayer)
		})
}

// raisesHoldOfClosedPayee covers the payee that member does not name itself.
func (m *model) raisesHoldOfClosedPayee(member *block.Operation) bool {
	hold := m.records[member.Details.Target]
	return member.Kind == block.KindAdjustHold && hold != nil && m.accounts[hold.operation.To].closed && m.computeDebit(member) > 0
}

// followsUnknownPayer reports whether answer is a refusal because of an earlier transfer of the call. checkRefusal checks that payer.
func followsUnknownPayer(answer timedReceipt) bool {
	return answer.Status == receipt.StatusRefused && answer.Refusal == receipt.RefusalLinked && answer.Account != 0
}

func hasRemoteMember(members []*block.Operation, shardCount int) bool {
	return slices.ContainsFunc(members, func(member *block.Operation) bool {
		return member.From.Shard(shardCount) != members[0].From.Shard(shardCount)
	})
}

// isDeadlineRecord reports whether the record is the coordinator's own cancellation of an overdue escrow.
func (r *record) isDeadlineRecord() bool {
	return r.operation.Kind == block.KindCancel && r.operation.GetStage() == block.StagePayout && r.operation.Result == block.ResultExpired
}
