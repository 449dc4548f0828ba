package chain

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// checkDebt keeps a shard's debt within its limit, on which the absence of overflow in every sum of money rests.
func (s *State) checkDebt(asset block.AssetID, debt uint64) error {
	if debt == 0 {
		return nil
	}
	if limit := s.getDebtLimit(asset); debt > limit {
		return fmt.Errorf("%w: total debt of asset %d is %d, above the shard's limit of %d", ErrInvalid, asset, debt, limit)
	}
	return nil
}

func (s *State) getDebtLimit(asset block.AssetID) uint64 {
	if asset != block.GenesisAsset {
		return block.ComputeDebtLimit(0, len(s.Shards))
	}
	if s.debtLimit == 0 {
		s.debtLimit = block.ComputeDebtLimit(s.computeSupply(), len(s.Shards))
	}
	return s.debtLimit
}

// computeSupply adds up all money of block.GenesisAsset, since a snapshot does not record the supply. The sum is the same at every height.
func (s *State) computeSupply() (supply uint64) {
	for shard := range s.Shards {
		supply += s.Shards[shard].TotalMoney - s.Shards[shard].TotalDebt
		for _, segment := range s.inboxes[shard] {
			supply += segment.amounts.genesis
		}
	}
	return supply
}
