package ledgertest

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
)

// requestKinds repeats a kind in proportion to its frequency.
var requestKinds = []block.Kind{
	block.KindTransfer, block.KindTransfer, block.KindTransfer, block.KindTransfer, block.KindSplit, block.KindHold,
	block.KindHold, block.KindCapture, block.KindCapture, block.KindVoid, block.KindRefund, block.KindRefund,
	block.KindCancel, block.KindFreeze, block.KindUnfreeze, block.KindUnfreeze, block.KindUnfreeze, block.KindCreateAccount,
}

// requestGenerator makes valid requests with unique keys, as a leader passes them to Builder.Execute.
type requestGenerator struct {
	model    *model
	draw     func(limit int) int
	count    uint64
	holdKeys [ShardCount][]block.Key
}

func (g *requestGenerator) generateID() (id block.OperationID) {
	g.count++
	binary.BigEndian.PutUint64(id[8:], g.count)
	return id
}

func (g *requestGenerator) drawAccount(shard block.ShardID) block.AccountID {
	return block.NewAccountID(shard, uint64(g.draw(g.model.countAccounts(shard))), ShardCount)
}

func (g *requestGenerator) drawPayee(from block.AccountID) block.AccountID {
	if to := g.drawAccount(block.ShardID(g.draw(ShardCount))); to != from {
		return to
	}
	return from%AccountCount + 1
}

func (g *requestGenerator) drawAmount() uint64 { return uint64(1 + g.draw(OpeningBalance/2)) }

func (g *requestGenerator) generateRequest(shard block.ShardID) *block.Operation {
	details := new(block.Details)
	request := &block.Operation{ID: g.generateID(), From: g.drawAccount(shard), Kind: requestKinds[g.draw(len(requestKinds))], Details: details}
	if g.draw(3) == 1 {
		request.Reference = fmt.Sprintf("order %d", g.count)
	}
	switch request.Kind {
	case block.KindTransfer, block.KindHold:
		request.To, request.Amount = g.drawPayee(request.From), g.drawAmount()
		if details.ExpiresAt = g.model.now + block.Timestamp(g.draw(12)); g.draw(2) == 0 {
			request.Details = nil
		}
		if request.Kind == block.KindHold {
			g.holdKeys[shard] = append(g.holdKeys[shard], request.Key())
		}
	case block.KindSplit:
		for range 1 + g.draw(6) {
			leg := block.Leg{To: g.drawPayee(request.From), Amount: 1 + g.drawAmount()/4}
			details.Legs, request.Amount = append(details.Legs, leg), request.Amount+leg.Amount
		}
	case block.KindCapture, block.KindVoid:
		details.Target = block.Key{From: request.From, ID: g.generateID()}
		if index := len(g.holdKeys[shard]) - 1 - g.draw(3); index >= 0 {
			details.Target = g.holdKeys[shard][index]
		}
		if request.From = details.Target.From; request.Kind == block.KindCapture && g.draw(2) == 0 {
			request.Amount = g.drawAmount()
		}
	case block.KindRefund:
		g.completeRefund(request, shard)
	case block.KindCreateAccount:
		request.From, details.Shard, details.Treasury = 0, shard, g.draw(4) == 1
	default:
		request.Details = nil
	}
	return request
}

func (g *requestGenerator) completeRefund(request *block.Operation, shard block.ShardID) {
	payment := receivedPayment{key: block.Key{From: g.drawPayee(request.From), ID: g.generateID()}, payee: request.From}
	for _, candidate := range g.model.payments[max(0, len(g.model.payments)-g.draw(20)):] {
		if candidate.To.Shard(ShardCount) == shard {
			payment = receivedPayment{key: candidate.Key(), payee: candidate.To}
			break
		}
	}
	request.From, request.To, request.Amount = payment.payee, payment.key.From, 1+g.drawAmount()/4
	request.Details.Target = payment.key
	request.Details.Resolved = block.Resolved{PaidAmount: g.model.paid[payment], RefundedAmount: g.model.refunded[payment]}
}
