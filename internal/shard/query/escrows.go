package query

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// listEscrowPayers answers an EscrowsQuery. An escrow that is in the inbox at the reader's height is found there. Any other keeps
// its slot until it ends, so the scan of the newest state need not be atomic.
func (r *reader) listEscrowPayers(payers []uint64) ([]uint64, error) {
	if len(payers) > MaxQueryKeys {
		return nil, fmt.Errorf("escrows query has %d payers, above the limit of %d", len(payers), MaxQueryKeys)
	}
	hasEscrow := make(map[block.AccountID]bool)
	for _, payer := range payers {
		hasEscrow[block.AccountID(payer)] = false
	}
	markPayer := func(payer block.AccountID) {
		if _, isListed := hasEscrow[payer]; isListed {
			hasEscrow[payer] = true
		}
	}
	err := r.visitIncoming(func(segment block.InboxSegment) {
		for index := range segment.Credits {
			if credit := &segment.Credits[index]; credit.Kind == block.KindEscrow {
				markPayer(credit.From)
			}
		}
	})
	if err == nil {
		err = r.view.Store.VisitEscrowPayers(markPayer)
	}
	return slices.DeleteFunc(slices.Clone(payers), func(payer uint64) bool { return !hasEscrow[block.AccountID(payer)] }), err
}
