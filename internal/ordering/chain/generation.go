package chain

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Generation returns the generation of the running cluster.
func (v *View) Generation() block.Generation {
	if generations := v.Config.GetGenerations(); len(generations) > 0 {
		return block.Generation(generations[len(generations)-1].GetNumber())
	}
	return 0
}

// GetAccountID returns the ID that the account at index has, or that it would get from the running cluster.
func (v *View) GetAccountID(shard block.ShardID, index uint64) block.AccountID {
	for _, generation := range slices.Backward(v.Config.GetGenerations()) {
		if !block.IsSystemIndex(index) && index >= getFirstIndex(generation, block.GetIndexAsset(index), shard) {
			return block.Generation(generation.GetNumber()).NewAccountID(shard, index, len(v.Shards))
		}
	}
	return block.NewAccountID(shard, index, len(v.Shards))
}

// getFirstIndex returns the index of the first account of asset that generation has created on shard, or would have.
func getFirstIndex(generation *wire.Generation, asset block.AssetID, shard block.ShardID) uint64 {
	switch {
	case asset == block.GenesisAsset:
		return generation.GetAccountCounts()[shard]
	case int(asset) > len(generation.GetAssets()):
		return asset.GetFirstIndex()
	}
	return asset.GetFirstIndex() + generation.GetAssets()[asset-1].GetAccountCounts()[shard]
}

// IsValidAccountID reports whether id names an account of this history, or one that it may still create. It is false
// for 0 and for an ID that was issued in a lost history. A forced recovery changes the answer for an account that does not exist yet.
func (v *View) IsValidAccountID(id block.AccountID) bool {
	return v.GetAccountID(id.Shard(len(v.Shards)), id.Index(len(v.Shards))) == id
}

// GenerationAccounts has, for each shard, the indexes of the accounts of one asset that one generation has created, or those of
// the system accounts. An element of EndIndexes is the first index after them.
type GenerationAccounts struct {
	Generation block.Generation
	// Asset is block.GenesisAsset for the system accounts.
	Asset                    block.AssetID
	FirstIndexes, EndIndexes []uint64
}

// ListGenerationAccounts covers every account of this history, in ascending order of IDs. The running generation's elements end
// where their assets' indexes do.
func (v *View) ListGenerationAccounts() (list []GenerationAccounts) {
	assetCount, generations := 1, v.Config.GetGenerations()
	for shard := range v.Shards {
		assetCount = max(assetCount, len(v.Shards[shard].assets))
	}
	repeatIndex := func(index uint64) []uint64 { return slices.Repeat([]uint64{index}, len(v.Shards)) }
	for position := range len(generations) + 1 {
		for asset := range block.AssetID(assetCount) {
			next := GenerationAccounts{Asset: asset, FirstIndexes: repeatIndex(asset.GetFirstIndex()), EndIndexes: repeatIndex(asset.GetFirstIndex() + asset.GetMaxAccountCount())}
			for shard := range block.ShardID(len(v.Shards)) {
				if position > 0 {
					next.Generation, next.FirstIndexes[shard] = block.Generation(generations[position-1].GetNumber()), getFirstIndex(generations[position-1], asset, shard)
				}
				if position < len(generations) {
					next.EndIndexes[shard] = getFirstIndex(generations[position], asset, shard)
				}
			}
			list = append(list, next)
			if position == 0 && asset == block.GenesisAsset && GetActiveVersion(v.Config) >= version.V5 {
				list = append(list, GenerationAccounts{FirstIndexes: repeatIndex(block.FirstSystemIndex), EndIndexes: repeatIndex(block.AssetID(assetCount).GetOverflowIndex())})
			}
		}
	}
	return list
}

// SharesHeight reports whether this history has the block of generation at height. A client's height needs IsHeightConfirmed.
func (v *View) SharesHeight(generation block.Generation, height block.Height) bool {
	sharedHeight, isKnown := v.GetSharedHeight(generation)
	return isKnown && height <= sharedHeight
}

// GetSharedHeight returns the greatest height that means the same in this history as it did in generation. The running
// generation shares every height.
func (v *View) GetSharedHeight(generation block.Generation) (_ block.Height, isKnown bool) {
	var ancestor block.Generation
	for _, successor := range v.Config.GetGenerations() {
		if ancestor == generation {
			return block.Height(successor.GetParentHeight()), true
		}
		for _, sibling := range successor.GetSiblings() {
			if block.Generation(sibling.GetNumber()) == generation {
				return block.Height(sibling.GetParentHeight()), true
			}
		}
		ancestor = block.Generation(successor.GetNumber())
	}
	return math.MaxUint64, ancestor == generation
}

// StartGeneration makes the state the first one of generation, with config. It modifies config, whose Generations must be
// those of the state, or of the backup from which that was replayed.
func (s *State) StartGeneration(generation block.Generation, config *wire.Config) {
	started := &wire.Generation{Number: uint32(generation), ParentHeight: uint64(s.Height)}
	started.UnconfirmedHeightCount = countUnconfirmedHeights(config.GetGenerations(), uint64(s.Height))
	s.Config = config
	for shard := range s.Shards {
		s.startVacantEpoch(block.ShardID(shard), generation.FirstEpoch())
		status := &s.Shards[shard]
		started.AccountCounts = append(started.AccountCounts, status.AccountCount)
		for asset := 1; asset < len(status.assets); asset++ {
			if asset > len(started.Assets) {
				started.Assets = append(started.Assets, &wire.AssetAccountCounts{AccountCounts: make([]uint64, len(s.Shards))})
			}
			started.Assets[asset-1].AccountCounts[shard] = status.assets[asset].AccountCount
		}
	}
	ancestors := slices.DeleteFunc(config.GetGenerations(), func(later *wire.Generation) bool { return later.GetParentHeight() > uint64(s.Height) })
	config.Generations = append(ancestors, started)
}

// RecordSiblings follows StartGeneration. restores has the height of each earlier restore of the backup. Those that the
// restored blocks do not name have had no block in it, or none up to the restored height.
func (s *State) RecordSiblings(restores map[block.Generation]block.Height) {
	started := s.Config.GetGenerations()[len(s.Config.GetGenerations())-1]
	for _, generation := range slices.Sorted(maps.Keys(restores)) {
		if !s.SharesHeight(generation, 0) {
			started.Siblings = append(started.Siblings, &wire.Generation{Number: uint32(generation), ParentHeight: uint64(min(restores[generation], s.Height))})
		}
	}
}

func checkGenerationsKept(before, after *wire.Config) error {
	if !slices.EqualFunc(before.GetGenerations(), after.GetGenerations(), func(a, b *wire.Generation) bool { return proto.Equal(a, b) }) {
		return fmt.Errorf("generations change from %v to %v, but only a restore or a forced recovery may change them", before.GetGenerations(), after.GetGenerations())
	}
	return nil
}
