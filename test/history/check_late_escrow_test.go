package history

import (
	"testing"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestLookupMayMissOnlyAnEscrowAboveTheKnownHeight(t *testing.T) {
	for escrowHeight, expectedCount := range map[uint64]int{sealedHeight: 1, sealedHeight + 1: 0} {
		c := newSealedChecker()
		c.knownHeights = []uint64{sealedHeight}
		c.model.escrows[sealedKey] = &escrow{event: &api.TransferEvent{Height: escrowHeight}, isOpen: true}
		key := &api.TransferKey{From: sealedKey.from, Id: sealedKey.id}
		c.checkLookupReceipt(c.addCall(&api.GetTransfersRequest{}, nil), key, &api.Receipt{Status: api.Status_STATUS_NOT_FOUND})
		if count := len(c.Violations[RuleRealTime]); count != expectedCount {
			t.Errorf("an escrow at height %d gives %d violations, expected %d", escrowHeight, count, expectedCount)
		}
	}
}
