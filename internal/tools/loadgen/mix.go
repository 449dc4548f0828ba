package loadgen

import (
	"math/rand/v2"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

const (
	// splitFee is what a split pays to the fee account, besides its amount.
	splitFee = 1
	// maxRefundable is the number of recent final transfers from which refunds are drawn.
	maxRefundable = 1 << 16
)

// drawKind makes next a split, hold, capture or refund, by their shares.
func (w *workload) drawKind(random *rand.Rand, next *payment) {
	if w.Splits+w.Holds+w.Refunds == 0 {
		return
	}
	switch draw := random.Float64(); {
	case draw < w.Holds:
		next.kind = client.KindHold
	case draw < 2*w.Holds:
		next.kind = client.KindCapture
	case draw < 2*w.Holds+w.Refunds:
		next.kind = client.KindRefund
	case draw < 2*w.Holds+w.Refunds+w.Splits:
		// The fee account is the last of the first shard, so that it is rarely a party.
		shard := w.shards[0]
		if account := w.space.getAccount(shard, w.space.rowCounts[shard]-1); account != next.from && account != next.to {
			next.kind, next.feeAccount = client.KindSplit, account
		}
	}
}

// followUps holds the final operations that a capture or a refund may follow, each at most once. The recorder's mutex guards it.
type followUps struct {
	openHolds, refundable []payment
	keepsRefundable       bool
}

func (f *followUps) addFinal(final *payment) {
	if final.kind == client.KindHold {
		f.openHolds = append(f.openHolds, *final)
	} else if final.kind == client.KindTransfer && f.keepsRefundable {
		f.refundable = append(f.refundable[max(0, len(f.refundable)+1-maxRefundable):], *final)
	}
}

// bindPayment gives a scheduled capture or refund the oldest operation that it may follow. Without one, it is a plain transfer.
func (f *followUps) bindPayment(next *payment) {
	switch {
	case next.kind == client.KindCapture && len(f.openHolds) > 0:
		hold := &f.openHolds[0]
		next.from, next.to, next.amount, next.hot, next.earlierID = hold.from, hold.to, hold.amount, hold.hot, hold.id
		f.openHolds = f.openHolds[1:]
	case next.kind == client.KindRefund && len(f.refundable) > 0:
		paid := &f.refundable[0]
		next.from, next.to, next.amount, next.hot, next.earlierID = paid.to, paid.from, paid.amount, paid.hot, paid.id
		f.refundable = f.refundable[1:]
	case next.kind == client.KindCapture, next.kind == client.KindRefund:
		next.kind = client.KindTransfer
	}
}

// getDebit returns what the payer must have available.
func (p *payment) getDebit() int64 {
	if p.kind == client.KindSplit {
		return int64(p.amount) + splitFee
	}
	return int64(p.amount)
}

func (p *payment) fillTransfer(transfer *client.Transfer) {
	transfer.ID, transfer.From, transfer.To, transfer.Amount, transfer.Kind = p.id, p.from, p.to, p.amount, p.kind
	switch p.kind {
	case client.KindSplit:
		transfer.To, transfer.Amount = 0, 0
		transfer.Credits = []client.Credit{{To: p.to, Amount: p.amount}, {To: p.feeAccount, Amount: splitFee}}
	case client.KindCapture:
		transfer.To, transfer.HoldID = 0, p.earlierID
	case client.KindRefund:
		transfer.PaymentID = p.earlierID
	}
}

// createMessage returns the API's message for the fields that fillTransfer sets.
func (p *payment) createMessage() *pollardv1.Transfer {
	var transfer client.Transfer
	p.fillTransfer(&transfer)
	message := &pollardv1.Transfer{Id: transfer.ID.String(), From: transfer.From, To: transfer.To, Amount: transfer.Amount, Kind: transfer.Kind}
	if transfer.HoldID != uuid.Nil {
		message.HoldId = transfer.HoldID.String()
	}
	if transfer.PaymentID != uuid.Nil {
		message.PaymentId = transfer.PaymentID.String()
	}
	for _, credit := range transfer.Credits {
		message.Credits = append(message.Credits, &pollardv1.Credit{To: credit.To, Amount: credit.Amount})
	}
	return message
}
