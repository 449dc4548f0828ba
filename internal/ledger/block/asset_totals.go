package block

import (
	"encoding/binary"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// AssetTotals describes one asset on one shard. Money and Debt include its system accounts, and AccountCount does not.
type AssetTotals struct {
	AccountCount uint64
	// Money is the sum of the positive balances, and Debt that of what overdrawn accounts owe.
	Money, Debt uint64
}

// HasIndex reports whether index is that of one of the created accounts, if t describes the asset of index.
func (t AssetTotals) HasIndex(index uint64) bool {
	return index-GetIndexAsset(index).GetFirstIndex() < t.AccountCount
}

// AssetChanges lists the new totals of each asset but GenesisAsset whose totals a block changed, in ascending order of
// assets. It is their encoding, so that headers stay comparable.
type AssetChanges string

const maxAssetChangesBytes = MaxAssetCount * (1 + 3*binary.MaxVarintLen64)

// Append returns the list with one more asset, which must be above its last one.
func (c AssetChanges) Append(asset AssetID, totals AssetTotals) AssetChanges {
	return c + AssetChanges(appendUvarints(nil, uint64(asset), totals.AccountCount, totals.Money, totals.Debt))
}

// Visit calls visit for each listed asset. It stops at a malformed one, which Read refuses.
func (c AssetChanges) Visit(visit func(AssetID, AssetTotals)) { _ = c.decode(visit) }

func (c AssetChanges) decode(visit func(AssetID, AssetTotals)) error {
	if c == "" {
		return nil
	}
	reader := codec.NewReader([]byte(c))
	for previous := GenesisAsset; reader.Offset() < len(c) && reader.Err() == nil; {
		asset := AssetID(reader.ReadBounded("asset", MaxAssetCount-1))
		totals := AssetTotals{AccountCount: uint64(reader.ReadBounded("account count", AssetIndexCount)), Money: reader.ReadUvarint(), Debt: reader.ReadUvarint()}
		if asset <= previous || max(totals.Money, totals.Debt) > MaxAmount {
			reader.Failf("asset %d with the totals %+v follows asset %d", asset, totals, previous)
		}
		previous = asset
		if reader.Err() == nil {
			visit(asset, totals)
		}
	}
	return reader.Err()
}

// ReadAssetChanges reads a result of codec.AppendString.
func ReadAssetChanges(reader *codec.Reader) AssetChanges {
	changes := AssetChanges(reader.ReadBytes("asset bytes", maxAssetChangesBytes))
	if err := changes.decode(func(AssetID, AssetTotals) {}); err != nil {
		reader.Failf("asset totals: %w", err)
	}
	return changes
}

// VisitAssets calls visit with the totals of GenesisAsset, and then with each of Assets.
func (h *Header) VisitAssets(visit func(AssetID, AssetTotals)) {
	visit(GenesisAsset, AssetTotals{AccountCount: h.AccountCount, Money: h.TotalMoney, Debt: h.TotalDebt})
	h.Assets.Visit(visit)
}

// ShardAssets has the totals of each asset on one shard, by AssetID. It may end before an asset whose totals are zero. Its
// holders share it, so its elements are never modified.
type ShardAssets []AssetTotals

// Get returns the totals of asset.
func (s ShardAssets) Get(asset AssetID) AssetTotals {
	if int(asset) >= len(s) {
		return AssetTotals{}
	}
	return s[asset]
}

// CountAccounts returns the number of created accounts of all assets.
func (s ShardAssets) CountAccounts() (count uint64) {
	for _, totals := range s {
		count += totals.AccountCount
	}
	return count
}

// HasIndex reports whether the account at index has been created.
func (s ShardAssets) HasIndex(index uint64) bool { return s.Get(GetIndexAsset(index)).HasIndex(index) }

// ApplyHeader returns the totals after the shard's next block.
func (s ShardAssets) ApplyHeader(header *Header) ShardAssets {
	next := append(make(ShardAssets, 0, max(len(s), 1)), s...)
	header.VisitAssets(next.setTotals)
	return next
}

// ApplyChanges is ApplyHeader for the assets of changes alone. It returns s if there are none.
func (s ShardAssets) ApplyChanges(changes AssetChanges) ShardAssets {
	if changes == "" {
		return s
	}
	next := append(ShardAssets(nil), s...)
	changes.Visit(next.setTotals)
	return next
}

func (s *ShardAssets) setTotals(asset AssetID, totals AssetTotals) {
	*s = append(*s, make(ShardAssets, max(int(asset)+1-len(*s), 0))...)
	(*s)[asset] = totals
}

// ListChangesFrom returns the changes that lead from previous to s.
func (s ShardAssets) ListChangesFrom(previous ShardAssets) (changes AssetChanges) {
	for asset := GenesisAsset + 1; int(asset) < len(s); asset++ {
		if s[asset] != previous.Get(asset) {
			changes = changes.Append(asset, s[asset])
		}
	}
	return changes
}
