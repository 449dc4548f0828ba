package chain

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// checkDebt keeps a shard's debt within its limit, on which the absence of overflow in every sum of money rests.
func (s *State) checkDebt(header *block.Header) error {
	if header.TotalDebt == 0 {
		return nil
	}
	if s.debtLimit == 0 {
		s.debtLimit = block.ComputeDebtLimit(s.computeSupply(), len(s.Shards))
	}
	if header.TotalDebt > s.debtLimit {
		return fmt.Errorf("%w: total debt is %d, above the shard's limit of %d", ErrInvalid, header.TotalDebt, s.debtLimit)
	}
	return nil
}

// computeSupply adds up all money, since a snapshot does not record the supply. The sum is the same at every height.
func (s *State) computeSupply() (supply uint64) {
	for shard := range s.Shards {
		supply += s.Shards[shard].TotalMoney - s.Shards[shard].TotalDebt
		for _, segment := range s.inboxes[shard] {
			supply += segment.amount
		}
	}
	return supply
}
