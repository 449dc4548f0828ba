package history

import (
	"fmt"
	"slices"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// The feed does not show when a shard consumes a credit. So the model takes each diversion from the feed, and bounds it from both
// sides: none leaves the capped account below its maximum, and no read shows it with more than that and its incoming money.

// limitBalance returns what account keeps of balance once its credits are consumed.
func (m *model) limitBalance(account uint64, balance int64) int64 {
	if account == m.cappedAccount {
		return min(balance, cappedBalance)
	}
	return balance
}

func resolvesDiversion(request *api.Transfer) bool {
	return request.Kind == api.Kind_KIND_RELEASE_OVERFLOW || request.Kind == api.Kind_KIND_RETURN_OVERFLOW
}

// getDivertedPayment requires a transfer with a counterparty.
func getDivertedPayment(transfer *api.Transfer) paymentKey {
	switch transfer.Kind {
	case api.Kind_KIND_OVERFLOW:
		return paymentKey{operationKey{transfer.GetCounterparty(), transfer.PaymentId}, transfer.From}
	case api.Kind_KIND_RELEASE_OVERFLOW:
		return paymentKey{operationKey{transfer.GetCounterparty(), transfer.PaymentId}, transfer.To}
	default:
		return paymentKey{operationKey{transfer.To, transfer.PaymentId}, transfer.GetCounterparty()}
	}
}

// applyDiversion verifies and applies an event of KIND_OVERFLOW.
func (m *model) applyDiversion(event *api.TransferEvent, overflowAccount uint64) error {
	transfer, payment := event.Transfer, getDivertedPayment(event.Transfer)
	_, wasDiverted := m.diverted[payment]
	paid := m.refundable[payment]
	m.moveMoney(event)
	entries := m.entries[transfer.From]
	if index := slices.IndexFunc(entries, func(entry *api.Entry) bool { return getKey(entry) == payment.payment }); index >= 0 {
		entries[len(entries)-1].ExternalId = entries[index].ExternalId
	}
	if kept := m.getVersion(transfer.From, event.Height).balance; transfer.From != m.cappedAccount || transfer.To != overflowAccount ||
		wasDiverted || int64(transfer.Amount) > paid || kept < cappedBalance {
		return fmt.Errorf("expected one diversion of at most the payment's %d, which leaves account %d with %d; it leaves %d", paid, m.cappedAccount, cappedBalance, kept)
	}
	return nil
}

// moveDiverted updates the totals of the payment that a diversion, a release or a return names.
func (m *model) moveDiverted(transfer *api.Transfer) {
	payment, change := getDivertedPayment(transfer), int64(transfer.Amount)
	if resolvesDiversion(transfer) {
		change = -change
	}
	m.diverted[payment] += change
	if transfer.Kind != api.Kind_KIND_RETURN_OVERFLOW {
		m.refundable[payment] -= change
	}
}
