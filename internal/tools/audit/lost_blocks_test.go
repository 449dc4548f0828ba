package audit

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestInferredPayoutNeedsRefundsOfItsAmount(t *testing.T) {
	const shardCount, payee = 2, 4
	payment := block.Key{From: 3, ID: block.OperationID{1}}
	payout := block.NewInferredPayout(payment, block.NewEscrowAccountID(0, block.GenesisAsset, shardCount), block.Leg{To: payee, Amount: 250})
	newRefund := func(amount uint64) block.Operation {
		return block.Operation{Kind: block.KindRefund, From: payee, To: payment.From, Amount: amount, Details: &block.Details{Target: payment}}
	}
	for _, test := range []struct {
		secondRefund uint64
		nextEpoch    block.Epoch
		isValid      bool
	}{{150, 2, true}, {200, 2, true}, {149, 2, false}, {149, block.Generation(1).FirstEpoch() + 1, true}} {
		var checker inferredPayouts
		checker.addSubstitute(&block.Body{Epoch: 1, Operations: []block.Operation{newRefund(100), payout}}, shardCount)
		checker.addSubstitute(&block.Body{Epoch: 1, Operations: []block.Operation{newRefund(test.secondRefund)}}, shardCount)
		if err := checker.endLoss(&block.Header{Epoch: test.nextEpoch}); (err == nil) != test.isValid {
			t.Errorf("the case %+v ends with the error %v", test, err)
		}
	}
}
