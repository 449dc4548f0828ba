package chain

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A shard without a majority elects no leader, so nobody can report which of its blocks may still be ordered. A repair needs
// no such report. One configuration change names the tip that a majority of the new replicas has, replaces the replicas and ends
// the epoch, which excludes every block above that tip. See journal/shard-repair.md.

// RecordShardRepair makes the change of config, a copy of the current configuration, a repair of shard at tipNumber.
func RecordShardRepair(config *wire.Config, shard block.ShardID, tipNumber block.Number) {
	if nextVersion := config.GetVersion() + 1; config.GetLastRepairs().GetConfigVersion() != nextVersion {
		config.LastRepairs = &wire.ShardRepairs{ConfigVersion: nextVersion, TipNumbers: map[uint32]uint64{}}
	}
	config.LastRepairs.TipNumbers[uint32(shard)] = uint64(tipNumber)
}

// getRepairedTips returns the shards that the change from the view's configuration to next repairs.
func (v *View) getRepairedTips(next *wire.Config) map[uint32]uint64 {
	if next.GetLastRepairs().GetConfigVersion() != v.Config.GetVersion()+1 {
		return nil
	}
	return next.GetLastRepairs().GetTipNumbers()
}

func (v *View) checkShardRepairs(next *wire.Config) error {
	tips := v.getRepairedTips(next)
	if !proto.Equal(v.Config.GetLastRepairs(), next.GetLastRepairs()) && (len(tips) == 0 || GetActiveVersion(v.Config) < version.V5) {
		return fmt.Errorf("%w: last_repairs is {%v}, expected a shard, config_version %d and cluster version %d",
			ErrInvalid, next.GetLastRepairs(), v.Config.GetVersion()+1, version.V5)
	}
	for _, shard := range slices.Sorted(maps.Keys(tips)) {
		if int(shard) >= len(v.Shards) {
			return fmt.Errorf("%w: last_repairs has shard %d, but the chain has %d shards", ErrInvalid, shard, len(v.Shards))
		}
		if added := subtractNames(next.GetPlacements()[shard].GetReplicas(), ListHosts(v.Config, block.ShardID(shard))); len(added) > 0 {
			return fmt.Errorf("%w: shard %d: %v must be learners before they become replicas", ErrInvalid, shard, added)
		}
		if number := v.Shards[shard].Number; uint64(number) != tips[shard] {
			return fmt.Errorf("%w: the repair of shard %d is for block %d, but its tip is block %d", ErrConflict, shard, tips[shard], number)
		}
	}
	return nil
}

// setConfig enters next, which follows the view's configuration, and ends the epochs that its change ends.
func (v *View) setConfig(next *wire.Config) {
	tips, previousGeneration, previous := v.getRepairedTips(next), v.Generation(), v.Config
	v.Config = next
	v.applyBlockLosses(previous)
	for shard := range v.Shards {
		if generation := v.Generation(); generation != previousGeneration {
			v.startVacantEpoch(block.ShardID(shard), generation.FirstEpoch())
		} else if _, isRepaired := tips[uint32(shard)]; isRepaired {
			v.startVacantEpoch(block.ShardID(shard), v.Shards[shard].Epoch+1)
		}
	}
}

// startVacantEpoch excludes every unordered block of shard. Only epoch 0 may lack a leader, so the epoch goes to a start of the
// preferred leader that never ran.
func (v *View) startVacantEpoch(shard block.ShardID, epoch block.Epoch) {
	status := &v.Shards[shard]
	status.Epoch, status.Leader, status.Incarnation, status.Adopted = epoch, v.Config.GetPlacements()[shard].GetReplicas()[0], 0, nil
}
