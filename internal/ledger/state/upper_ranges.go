package state

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/merkle"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// The indexes from block.FirstSystemIndex on form the upper ranges, each with an array and a tree of its own. Range 0 has the
// system accounts, and range a the accounts of asset a. A state has the ranges up to the last one that a block has accessed. One
// without any has the root and the encoding of Format4. See journal/assets.md.

// systemRange grows when a block first accesses a system account. Until then that account is initialSystemAccount.
const systemRange = 0

var initialSystemAccount = Account{Treasury: true}

// balanceSums has the sum of an asset's positive balances on the shard, and that of its debts. Neither exceeds block.MaxAmount.
type balanceSums struct{ totalMoney, totalDebt uint64 }

// upperRange is the part of a summary that describes one upper range.
type upperRange struct {
	accountCount uint64
	// generations counts from the range's first index.
	generations accountRanges
	// balanceSums is that of the asset with the range's number, with its system accounts. It is zero in systemRange.
	balanceSums
}

// locateUpperIndex returns the range of an index from block.FirstSystemIndex on, and the position in its array.
func locateUpperIndex(index uint64) (number int, position uint64) {
	offset := index - block.FirstSystemIndex
	return int(min(offset/block.AssetIndexCount, block.MaxAssetCount)), offset % block.AssetIndexCount
}

// getUpperRange returns an empty range if the state lacks that number.
func (s *summary) getUpperRange(number int) upperRange {
	if number >= len(s.upperRanges) {
		return upperRange{}
	}
	return s.upperRanges[number]
}

// clone returns a summary that later changes of s do not affect.
func (s *summary) clone() summary {
	clone := *s
	clone.upperRanges = slices.Clone(s.upperRanges)
	return clone
}

// getSums requires that an account of asset has been loaded.
func (s *summary) getSums(asset block.AssetID) *balanceSums {
	if asset == block.GenesisAsset {
		return &s.balanceSums
	}
	return &s.upperRanges[asset].balanceSums
}

// GetAssetTotals returns the shard's totals of asset.
func (s *summary) GetAssetTotals(asset block.AssetID) block.AssetTotals {
	if asset == block.GenesisAsset {
		return block.AssetTotals{AccountCount: s.accountCount, Money: s.totalMoney, Debt: s.totalDebt}
	}
	described := s.getUpperRange(int(asset))
	return block.AssetTotals{AccountCount: described.accountCount, Money: described.totalMoney, Debt: described.totalDebt}
}

// ListAssets returns the totals of every asset.
func (s *summary) ListAssets() block.ShardAssets {
	assets := make(block.ShardAssets, max(len(s.upperRanges), 1))
	for asset := range assets {
		assets[asset] = s.GetAssetTotals(block.AssetID(asset))
	}
	return assets
}

func (r *upperRange) appendDimensions(buffer []byte) []byte {
	return r.generations.appendEncoding(appendWords(buffer, r.accountCount, uint64(len(r.generations))))
}

func (r *upperRange) decodeDimensions(reader *codec.Reader) {
	r.accountCount = readWord(reader, "account count of a range", block.AssetIndexCount)
	r.generations = readAccountRanges(reader, readWord(reader, "generation count", math.MaxUint64))
}

// appendUpperRanges appends nothing if there are none. The summary's long record has their number.
func (s *summary) appendUpperRanges(buffer []byte) []byte {
	for _, described := range s.upperRanges {
		buffer = appendWords(described.appendDimensions(buffer), described.totalMoney, described.totalDebt)
	}
	return buffer
}

// decodeUpperRanges follows decodeLongRecord.
func (s *summary) decodeUpperRanges(reader *codec.Reader) {
	for number := range s.upperRanges {
		described := &s.upperRanges[number]
		described.decodeDimensions(reader)
		described.totalMoney, described.totalDebt = readWord(reader, "total money", block.MaxAmount), readWord(reader, "total debt", block.MaxAmount)
	}
}

// hashDimensions commits to the range's accounts, whose tree has root.
func (r *upperRange) hashDimensions(root merkle.Hash) block.Hash {
	return sha256.Sum256(r.appendDimensions(append(append(make([]byte, 0, 64), domainUpperRange), root[:]...)))
}

// listRangeHashes returns the result of hashDimensions for each upper range. roots starts with the roots of their trees.
func (s *summary) listRangeHashes(roots []merkle.Hash) (hashes []byte) {
	for number := range s.upperRanges {
		hash := s.upperRanges[number].hashDimensions(roots[number])
		hashes = append(hashes, hash[:]...)
	}
	return hashes
}

// hashUpperRanges returns the end of the state root's preimage for a result of listRangeHashes.
func hashUpperRanges(rangeHashes []byte) []byte {
	if len(rangeHashes) == 0 {
		return nil
	}
	hash := sha256.Sum256(append([]byte{domainUpperRanges}, rangeHashes...))
	return hash[:]
}

// addUpperArray appends an array without records, which is as complete or partial as the other arrays.
func (s *State) addUpperArray() *recordArray {
	array := &recordArray{leafFormat: s.accounts.leafFormat, isRecording: s.accounts.isRecording}
	switch {
	case s.accounts.base != nil:
		array.base, array.salts = &recordArray{leafFormat: array.leafFormat}, nil
	case s.accounts.positions != nil:
		array.positions = map[uint32]uint32{}
		fallthrough
	default:
		array.salts = newSaltGenerator(s.saltKey, firstUpperSaltDomain+len(s.upperArrays), s.shard)
	}
	s.upperArrays = append(s.upperArrays, array)
	return array
}

// addUpperRanges gives the state every range up to number.
func (s *State) addUpperRanges(number int) {
	for len(s.upperRanges) <= number {
		s.upperRanges = append(s.upperRanges, upperRange{})
	}
	for len(s.upperArrays) <= number {
		s.addUpperArray()
	}
}

// accessUpperRecord sets the fields of update that locate its account, which must exist.
func (s *State) accessUpperRecord(update *accountUpdate) {
	number, position := locateUpperIndex(update.index)
	update.asset = block.GetIndexAsset(update.index)
	s.addUpperRanges(int(update.asset))
	update.array = s.upperArrays[number]
	for system := &s.upperRanges[systemRange]; number == systemRange && system.accountCount <= position; system.accountCount++ {
		initialSystemAccount.EncodeShort().write(update.array.accessRecord(uint32(system.accountCount)))
	}
	update.record = update.array.accessRecord(uint32(position))
}

// getUpperAccount is GetAccount for an index from block.FirstSystemIndex on.
func (s *State) getUpperAccount(index uint64) Account {
	switch number, position := locateUpperIndex(index); {
	case position < s.getUpperRange(number).accountCount:
		return s.readAccount(s.upperArrays[number], position)
	case block.IsSystemIndex(index):
		return initialSystemAccount
	}
	return Account{}
}
