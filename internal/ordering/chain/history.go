package chain

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// GetColdHeight returns the height up to which nodes and orderers may have deleted their data.
func GetColdHeight(config *wire.Config) block.Height {
	return block.Height(config.GetHistory().GetColdHeight())
}

// checkHistoryChange keeps deletion within what the location is known to hold.
func (v *View) checkHistoryChange(next *wire.Config) error {
	history := next.GetHistory()
	coldHeight, snapshot := history.GetColdHeight(), history.GetSnapshot()
	switch previous := v.Config.GetHistory().GetColdHeight(); {
	case coldHeight < previous:
		return fmt.Errorf("cold_height decreases from %d to %d", previous, coldHeight)
	case coldHeight > snapshot.GetHeight() || snapshot.GetHeight() > history.GetVerifiedHeight() || history.GetVerifiedHeight() > uint64(v.Height):
		return fmt.Errorf("cold_height %d, the snapshot's height %d, verified_height %d and the chain's height %d do not ascend",
			coldHeight, snapshot.GetHeight(), history.GetVerifiedHeight(), v.Height)
	case coldHeight > next.GetArchivedHeight():
		return fmt.Errorf("cold_height %d is above archived_height %d", coldHeight, next.GetArchivedHeight())
	case coldHeight > 0 && len(history.GetColdParentHash()) != len(block.Hash{}):
		return fmt.Errorf("cold_parent_hash has %d bytes, expected %d", len(history.GetColdParentHash()), len(block.Hash{}))
	case snapshot != nil && len(snapshot.GetShards()) != len(v.Shards):
		return fmt.Errorf("the snapshot has %d shards, expected %d", len(snapshot.GetShards()), len(v.Shards))
	}
	return nil
}
