package simulation

import (
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

var creditLimits = []block.LimitKind{block.DailyCreditLimit, block.MonthlyCreditLimit}

// modelDiversion is what remains diverted of one payment.
type modelDiversion struct {
	amount       uint64
	isReturnable bool
}

// getShardTime returns the timestamp of the newest block of the shard of id.
func (m *model) getShardTime(id block.AccountID) block.Timestamp {
	if entries := m.getShard(id).entries; len(entries) > 0 {
		return entries[len(entries)-1].Header.Timestamp
	}
	return 0
}

func (m *model) getIncomingRoom(id block.AccountID) uint64 {
	return m.getRoomWithin(id, creditLimits)
}

// getRoomWithin applies the maximum balance, and the limits of kinds.
func (m *model) getRoomWithin(id block.AccountID, kinds []block.LimitKind) uint64 {
	room, account := m.getRoom(id, kinds, m.getShardTime(id)), m.accounts[id]
	if limit := m.getLimits(id)[block.MaxBalanceLimit].GetOptionalAmount(); limit != nil {
		room = min(room, uint64(max(int64(*limit+account.incoming)-account.balance, 0)))
	}
	return room
}

// keepAmount consumes a credit of amount that id has as incoming, and takes the excess away.
func (m *model) keepAmount(id block.AccountID, amount uint64, isForced bool) (excess uint64) {
	if !isForced {
		excess = amount - min(amount, m.getIncomingRoom(id))
		m.countAmount(id, creditLimits, m.getShardTime(id), amount-excess)
	}
	m.updateAccount(id, func(payee *modelAccount) {
		payee.balance, payee.incoming = payee.balance-int64(excess), payee.incoming-amount
	})
	return excess
}

func (m *model) keepCredit(credit block.Credit) (excess uint64) {
	if credit.Kind != block.KindReturnEscrow {
		return m.keepAmount(credit.To, credit.Amount, credit.GetDetails().Fields.IsForced)
	}
	excess = credit.Amount - min(credit.Amount, m.getRoomWithin(credit.To, nil))
	m.keepAmount(credit.To, credit.Amount, true)
	m.updateAccount(credit.To, func(payer *modelAccount) { payer.balance -= int64(excess) })
	return excess
}

func (m *model) getOverflowAccount(id block.AccountID) block.AccountID {
	return block.NewOverflowAccountID(id.Shard(m.shardCount), id.Asset(m.shardCount), m.shardCount)
}

// receiveCredit is keepCredit, and diverts the excess.
func (m *model) receiveCredit(credit block.Credit) {
	m.addRefundable(credit)
	switch credit.Kind {
	case block.KindEscrow:
		m.escrows[credit.Key()].isConsumed = true
	case block.KindReturnEscrow:
		m.releaseDebit(m.escrows[block.Key{From: credit.To, ID: credit.ID}], credit.Amount, 0)
	default:
	}
	excess := m.keepCredit(credit)
	if excess == 0 {
		return
	}
	overflow, diverted, details := m.getOverflowAccount(credit.To), payment{credit.Key(), credit.To}, credit.GetDetails()
	m.updateAccount(overflow, func(account *modelAccount) { account.balance += int64(excess) })
	m.diverted[diverted] = modelDiversion{
		amount:       m.diverted[diverted].amount + excess,
		isReturnable: credit.Kind != block.KindReturnOverflow && credit.Kind != block.KindReturnEscrow && (!details.HasRefunder || details.RefundableAmount > 0),
	}
	if _, isRefundable := m.refundable[diverted]; isRefundable {
		m.refundable[diverted] -= excess
	}
	m.unrecorded = append(m.unrecorded, block.Operation{
		Kind: block.KindOverflow, From: credit.To, To: overflow, Amount: excess,
		Details: &block.Details{Target: block.Key{From: overflow, ID: credit.ID}, Resolved: block.Resolved{Account: credit.From}},
	})
	resolved := &m.unrecorded[len(m.unrecorded)-1].Details.Resolved
	resolved.InheritedCode, resolved.InheritedExternalID = credit.GetLabels().Code, credit.GetLabels().ExternalID
}

// checkDiversion compares a block's next record of a diversion with the model's.
func (m *model) checkDiversion(entry *block.Entry, recorded *block.Operation) error {
	if len(m.unrecorded) == 0 || !recorded.IsSameRequest(&m.unrecorded[0]) || recorded.GetDivertedPayment() != m.unrecorded[0].GetDivertedPayment() {
		return fmt.Errorf("the block has %s, expected the diversions %+v", describeOperation(recorded), m.unrecorded)
	}
	credit, hasLabels := block.Credit{From: recorded.From, To: recorded.To, Amount: recorded.Amount}, entry.Header.Format >= block.Format6
	if hasLabels {
		credit.SetDetails(block.CreditDetails{Fields: block.Fields{ResolvedFields: m.unrecorded[0].Details.Resolved.ResolvedFields}})
	}
	m.unrecorded = m.unrecorded[1:]
	m.addLines(entry.Height, recorded.From, &credit)
	if paid := m.records[recorded.GetDivertedPayment().Key]; paid != nil && !hasLabels {
		lines := m.statements[recorded.From]
		lines[len(lines)-1].labels.ExternalID = paid.creditFields.ExternalID + paid.creditFields.InheritedExternalID
	}
	return nil
}

// findDiversion returns the only payment that a release or a return may name, or the zero value.
func (m *model) findDiversion(request *block.Operation) (found payment) {
	count := 0
	for candidate, open := range m.diverted {
		recipient, other := candidate.payee, candidate.key.From
		if request.Kind == block.KindReturnOverflow {
			recipient, other = other, recipient
		}
		if named := request.Details.Counterparty; open.amount > 0 && candidate.key.ID == request.Details.Target.ID &&
			m.getOverflowAccount(candidate.payee) == request.From && recipient == request.To && (named == 0 || named == other) {
			found, count = candidate, count+1
		}
	}
	if count != 1 {
		return payment{}
	}
	return found
}

func (m *model) resolveDiversion(request *block.Operation) {
	diverted := m.findDiversion(request)
	m.diverted[diverted] = modelDiversion{m.diverted[diverted].amount - request.Amount, m.diverted[diverted].isReturnable}
	if _, isRefundable := m.refundable[diverted]; isRefundable && request.Kind == block.KindReleaseOverflow {
		m.refundable[diverted] += request.Amount
	}
}

// cloneAccounts returns a model in which keepCredit does not change m. It shares the records of m.
func (m *model) cloneAccounts() *model {
	clone := *m
	clone.accounts, clone.debitHistories, clone.shards = maps.Clone(m.accounts), maps.Clone(m.debitHistories), slices.Clone(m.shards)
	return &clone
}

// projectAccounts returns the accounts with their excess, and the model after the consumption of every credit.
func (m *model) projectAccounts() (accounts map[block.AccountID]modelAccount, projected *model) {
	accounts, projected = maps.Clone(m.accounts), m.cloneAccounts()
	for _, shard := range m.shards {
		for _, segment := range shard.inbox {
			for _, credit := range segment.Credits {
				payee := accounts[credit.To]
				payee.excess += projected.keepCredit(credit)
				accounts[credit.To] = payee
			}
		}
	}
	return accounts, projected
}
