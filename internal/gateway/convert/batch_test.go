package convert

import (
	"slices"
	"testing"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

func TestTemporaryRefusalByTheParserKeepsEachPayersOrder(t *testing.T) {
	var transfers []*pollardv1.Transfer
	for index, payer := range []uint64{1, 1, 2, 3, 2, 1} {
		transfers = append(transfers, &pollardv1.Transfer{Id: uuid.NewString(), From: payer, To: 9, Amount: 1, Linked: index == 1})
	}
	batch, _ := ParseBatch(1, transfers, func(transfer *pollardv1.Transfer, operation *block.Operation) error {
		if err := ParseTransfer(transfer, operation); err != nil || transfer != transfers[1] {
			return err
		}
		return NewRefusalError(receipt.RefusalUnavailable, "not yet")
	}, len(transfers), nil)
	isPermanent := func(refusal *pollardv1.Receipt) bool { return refusal.GetRetryAfterMs() == 0 }
	if expected := []uint32{0, 3}; !slices.Equal(batch.Indexes, expected) || slices.ContainsFunc(batch.Refusals, isPermanent) {
		t.Errorf("passed the indexes %v and refused %v, expected %v and only temporary refusals", batch.Indexes, batch.Refusals, expected)
	}
}
