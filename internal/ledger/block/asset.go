package block

import "fmt"

// An account has one asset for ever, and its index shows which. So a payer's shard knows a payee's asset without asking:
//
//	0 to 2^30 - 1                 the accounts of the genesis asset
//	2^30 + 2a, and the next one   the overflow and the escrow account of asset a
//	2^30 + a * 2^24, and on       the accounts of asset a, from 1 to 63
//
// Overflow and escrow accounts are system accounts. They exist on every shard from Format5 on, in generation 0, without a
// creation. See journal/assets.md.

// AssetID identifies a currency or another unit. The chain's configuration has its code and scale.
type AssetID uint8

const (
	// GenesisAsset is the asset of the opening balances, and of every account before Format5.
	GenesisAsset AssetID = 0
	// MaxAssetCount includes GenesisAsset.
	MaxAssetCount = 64
	// FirstSystemIndex is the first index after those of GenesisAsset.
	FirstSystemIndex = 1 << (accountIndexBits - 1)
	// AssetIndexCount is the number of indexes of each other asset.
	AssetIndexCount = FirstSystemIndex / MaxAssetCount
	// SystemAccountsPerAsset counts the overflow and the escrow account.
	SystemAccountsPerAsset = 2

	systemIndexCount = SystemAccountsPerAsset * MaxAssetCount
)

// GetFirstIndex returns the index of the asset's first created account on each shard.
func (a AssetID) GetFirstIndex() uint64 {
	if a == GenesisAsset {
		return 0
	}
	return FirstSystemIndex + uint64(a)*AssetIndexCount
}

// GetMaxAccountCount returns the number of accounts of the asset that one shard can create.
func (a AssetID) GetMaxAccountCount() uint64 {
	if a == GenesisAsset {
		return FirstSystemIndex
	}
	return AssetIndexCount
}

// GetOverflowIndex returns the index of the asset's overflow account. The escrow account has the next one.
func (a AssetID) GetOverflowIndex() uint64 {
	return FirstSystemIndex + SystemAccountsPerAsset*uint64(a)
}

// NewOverflowAccountID returns the account that receives what exceeds the incoming limits of the shard's accounts of asset.
func NewOverflowAccountID(shard ShardID, asset AssetID, shardCount int) AccountID {
	return NewAccountID(shard, asset.GetOverflowIndex(), shardCount)
}

// IsSystemIndex reports whether index is that of an overflow or an escrow account.
func IsSystemIndex(index uint64) bool { return index-FirstSystemIndex < systemIndexCount }

// GetIndexAsset returns the asset of the account at index. It is GenesisAsset for an index that no account can have.
func GetIndexAsset(index uint64) AssetID {
	switch {
	case index < FirstSystemIndex || index >= 1<<accountIndexBits:
		return GenesisAsset
	case IsSystemIndex(index):
		return AssetID((index - FirstSystemIndex) / SystemAccountsPerAsset)
	}
	return AssetID((index - FirstSystemIndex) / AssetIndexCount)
}

// isBelowSystemAccounts needs no division. It is true for the genesis asset's accounts of generation 0.
func (id AccountID) isBelowSystemAccounts(shardCount int) bool {
	return uint64(id) <= FirstSystemIndex*uint64(shardCount)
}

// Asset returns the account's asset, whether or not the account exists.
func (id AccountID) Asset(shardCount int) AssetID {
	if id.isBelowSystemAccounts(shardCount) {
		return GenesisAsset
	}
	return GetIndexAsset(id.Index(shardCount))
}

// IsSystem reports whether id names an overflow or an escrow account.
func (id AccountID) IsSystem(shardCount int) bool {
	return !id.isBelowSystemAccounts(shardCount) && IsSystemIndex((uint64(id)-1)/uint64(shardCount))
}

// HasOnlyGenesisAccounts is a quick test that most operations pass. If it is true, the operation names no system account and no
// account of another asset than GenesisAsset.
func (o *Operation) HasOnlyGenesisAccounts(shardCount int) bool {
	return max(o.From, o.To).isBelowSystemAccounts(shardCount) && (o.Details == nil || len(o.Details.Legs) == 0)
}

// FindSystemAccount returns the first system account that the request names but must not, with the API's name of its field, or 0.
// Only a release, a return and their cancellation may be from an overflow account.
func (o *Operation) FindSystemAccount(shardCount int) (field string, _ AccountID) {
	switch {
	case o.From.IsSystem(shardCount) && (!o.From.IsOverflow(shardCount) || !o.Kind.ResolvesDiversion() && o.Kind != KindCancel):
		return "from", o.From
	case o.To.IsSystem(shardCount):
		return "to", o.To
	}
	for index, leg := range o.GetDetails().Legs {
		if leg.To.IsSystem(shardCount) {
			return fmt.Sprintf("credits[%d].to", index), leg.To
		}
	}
	return "", 0
}

// FindForeignPayee returns the first payee of the request that has another asset than From, or 0.
func (o *Operation) FindForeignPayee(shardCount int) AccountID {
	asset := o.From.Asset(shardCount)
	if o.To != 0 && o.To.Asset(shardCount) != asset {
		return o.To
	}
	for _, leg := range o.GetDetails().Legs {
		if leg.To.Asset(shardCount) != asset {
			return leg.To
		}
	}
	return 0
}
