package store

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

func TestSubstitutesCreateManyAccountsAndKeepTheRefundsOfALostPayment(t *testing.T) {
	const createdCount, refundAmount = 300, 5
	h := &history{generator: newGenerator(1, 40, 0)}
	payment := block.Payment{Key: block.Key{From: block.NewAccountID(testShard+1, 0, testShardCount), ID: h.drawID()}, Payee: block.NewAccountID(testShard, 1, testShardCount)}
	loss := block.Loss{FirstNumber: 1, FirstHeight: 1, FirstAssets: h.builder.State().ListAssets()}
	for number := block.Number(1); number <= 2; number++ {
		header := block.Header{
			Format: block.NewestFormat, ChainID: testChainID, Shard: testShard, Epoch: 1, Number: number, ParentHash: h.builder.GetTipHash(), BodyHash: block.Hash{byte(number)},
			AccountCount: h.builder.State().AccountCount() + createdCount,
		}
		lost := state.LostBlock{Header: &header, Loss: loss, Assets: h.builder.State().ListAssets().ApplyHeader(&header)}
		for range 2 {
			refund := block.Operation{Kind: block.KindRefund, ID: h.drawID(), From: payment.Payee, Details: &block.Details{Target: payment.Key, Resolved: block.Resolved{SendsTarget: true}}}
			lost.Operations = block.AppendRecovered(lost.Operations, new(refund.NewCredit(payment.Key.From, refundAmount)))
		}
		body, err := h.builder.BuildSubstitute(lost)
		requireNoError(t, err)
		h.blocks = append(h.blocks, testBlock{entry: block.Entry{Header: header, Height: block.Height(number)}, body: body, encoded: body.Encode()})
	}
	f := newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	f.commitThrough(len(h.blocks))
	// The leader adds a payment that is sent again to these totals.
	if totals, err := f.store.GetPaymentTotals(payment, 2); err != nil || totals != (block.PaymentTotals{Refunded: 4 * refundAmount}) {
		t.Errorf("the totals are %+v with error %v, expected only %d refunded", totals, err, 4*refundAmount)
	}
}
