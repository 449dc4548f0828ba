package block

import "testing"

func TestAccountIDShowsItsAsset(t *testing.T) {
	for _, shardCount := range []int{1, 3, MaxShardCount} {
		for _, shard := range []ShardID{0, ShardID(shardCount - 1)} {
			for asset := range AssetID(MaxAssetCount) {
				for _, generation := range []Generation{0, GetMaxGeneration(shardCount)} {
					for _, index := range []uint64{asset.GetFirstIndex(), asset.GetFirstIndex() + asset.GetMaxAccountCount() - 1} {
						if id := generation.NewAccountID(shard, index, shardCount); id.Asset(shardCount) != asset || id.IsSystem(shardCount) || id >= 1<<53 {
							t.Fatalf("account %d at index %d of %d shards has asset %d, expected an ordinary account of asset %d", id, index, shardCount, id.Asset(shardCount), asset)
						}
					}
				}
				overflow := NewOverflowAccountID(shard, asset, shardCount)
				for _, id := range []AccountID{overflow, overflow + AccountID(shardCount)} {
					if id.Asset(shardCount) != asset || !id.IsSystem(shardCount) || id.Shard(shardCount) != shard {
						t.Fatalf("account %d of %d shards has asset %d, expected a system account of asset %d", id, shardCount, id.Asset(shardCount), asset)
					}
				}
				if id := Generation(1).NewAccountID(shard, asset.GetOverflowIndex(), shardCount); id.IsSystem(shardCount) {
					t.Fatalf("account %d of generation 1 is a system account", id)
				}
			}
		}
	}
}
