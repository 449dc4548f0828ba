package store

import (
	"math"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// For each block that creates accounts of an asset other than block.GenesisAsset, the history tree has an entry under
// firstAssetCountKey plus the asset, with their number before that block. blockInfo has the number for block.GenesisAsset.
const firstAssetCountKey = 2 * firstExtensionKey

// appendAssetCountEntries takes the state before the block of header.
func appendAssetCountEntries(entries []index.Entry, before *state.State, header *block.Header) []index.Entry {
	header.Assets.Visit(func(asset block.AssetID, totals block.AssetTotals) {
		if count := before.GetAssetTotals(asset).AccountCount; count != totals.AccountCount {
			entry := index.Entry{Key: firstAssetCountKey + uint64(asset), Number: uint64(header.Number)}
			entry.Values[0] = count
			entries = append(entries, entry)
		}
	})
	return entries
}

// CountAccountsAt returns the number of created accounts of asset after block number.
func (s *Store) CountAccountsAt(asset block.AssetID, number block.Number) (count uint64, err error) {
	isTip := false
	err = s.readState(number, func(state *state.State) {
		count, isTip = state.GetAssetTotals(asset).AccountCount, number == s.tip.Header.Number
	})
	switch {
	case err != nil || isTip:
		return count, err
	case asset == block.GenesisAsset:
		next, err := s.getBlockInfo(number + 1)
		return next.previousAccountCount, err
	}
	query := index.Query{Key: firstAssetCountKey + uint64(asset), First: uint64(number) + 1, Last: math.MaxUint64}
	err = s.trees[historyTree].ScanEntries(query, func(entry index.Entry) bool {
		count = entry.Values[0]
		return false
	})
	return count, err
}

// AccountSet has the created accounts after one block, for some assets, and all system accounts.
type AccountSet struct {
	// counts is indexed by asset. The bits of assets say which elements have been read.
	counts [block.MaxAssetCount]uint32
	assets uint64
}

// HasIndex requires an index of the argument of ReadAccountSet.
func (a *AccountSet) HasIndex(accountIndex uint64) bool {
	totals := block.AssetTotals{AccountCount: uint64(a.counts[block.GetIndexAsset(accountIndex)])}
	return totals.HasIndex(accountIndex) || block.IsSystemIndex(accountIndex)
}

// ReadAccountSet returns a set that tells which of indexes have an account after block number.
func (s *Store) ReadAccountSet(number block.Number, indexes ...uint64) (set AccountSet, _ error) {
	for _, accountIndex := range indexes {
		if asset := block.GetIndexAsset(accountIndex); set.assets&(1<<asset) == 0 {
			count, err := s.CountAccountsAt(asset, number)
			if err != nil {
				return AccountSet{}, err
			}
			set.counts[asset], set.assets = uint32(count), set.assets|1<<asset
		}
	}
	return set, nil
}

// findRangeEnd returns the first index from accountIndex on that has no account after block number, or that starts another asset's
// accounts.
func (s *Store) findRangeEnd(number block.Number, accountIndex uint64) (uint64, error) {
	if block.IsSystemIndex(accountIndex) {
		return block.FirstSystemIndex + block.SystemAccountsPerAsset*block.MaxAssetCount, nil
	}
	asset := block.GetIndexAsset(accountIndex)
	count, err := s.CountAccountsAt(asset, number)
	return max(asset.GetFirstIndex()+count, accountIndex), err
}
