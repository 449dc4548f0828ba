package ledgertest

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// SecondAsset is the only asset besides block.GenesisAsset that has accounts. Asset 1 stays empty.
const SecondAsset block.AssetID = 2

func (m *model) countAccounts(shard block.ShardID, asset block.AssetID) (count int) {
	for id, account := range m.accounts {
		if id.Shard(m.shardCount) == shard && account.Asset == asset && !id.IsSystem(m.shardCount) {
			count++
		}
	}
	return count
}

func (m *model) getAccountID(shard block.ShardID, asset block.AssetID, position int) block.AccountID {
	return block.NewAccountID(shard, asset.GetFirstIndex()+uint64(position), m.shardCount)
}

func (m *model) hasForeignPayee(operation *block.Operation) bool {
	isForeign := func(leg block.Leg) bool {
		return leg.To != 0 && m.accounts[leg.To].Asset != operation.From.Asset(m.shardCount)
	}
	return isForeign(block.Leg{To: operation.To}) || slices.ContainsFunc(operation.GetDetails().Legs, isForeign)
}

// drawAsset returns SecondAsset once in period calls, if the format has assets.
func (g *requestGenerator) drawAsset(period int) block.AssetID {
	if g.model.format >= block.Format5 && g.draw(period) == 1 {
		return SecondAsset
	}
	return block.GenesisAsset
}

// drawAccount returns an account of block.GenesisAsset if the shard has none of asset.
func (g *requestGenerator) drawAccount(shard block.ShardID, asset block.AssetID) block.AccountID {
	if g.model.countAccounts(shard, asset) == 0 {
		asset = block.GenesisAsset
	}
	return g.model.getAccountID(shard, asset, g.draw(g.model.countAccounts(shard, asset)))
}
