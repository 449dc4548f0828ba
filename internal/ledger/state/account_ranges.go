package state

import (
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

// accountRange says that generation created the accounts from firstIndex up to the next range.
type accountRange struct {
	firstIndex uint64
	generation block.Generation
}

// accountRangeBytes is the size of an encoded accountRange.
const accountRangeBytes = 16

// accountRanges has one element for each generation above 0 that has created an account on the shard, in
// ascending order. Copies of a state share the elements, which are therefore never modified.
type accountRanges []accountRange

// getGeneration returns the generation that created the account at index.
func (r accountRanges) getGeneration(index uint64) block.Generation {
	for position := len(r) - 1; position >= 0; position-- {
		if index >= r[position].firstIndex {
			return r[position].generation
		}
	}
	return 0
}

// addAccount returns the ranges after generation has created the account at index, the new last one.
func (r accountRanges) addAccount(index uint64, generation block.Generation) accountRanges {
	if r.getGeneration(index) == generation {
		return r
	}
	return append(slices.Clip(r), accountRange{firstIndex: index, generation: generation})
}

func (r accountRanges) appendEncoding(buffer []byte) []byte {
	for _, element := range r {
		buffer = appendWords(buffer, element.firstIndex, uint64(element.generation))
	}
	return buffer
}

func readAccountRanges(reader *codec.Reader, count uint64) (ranges accountRanges) {
	if count > uint64(block.MaxGeneration) {
		reader.Failf("account range count is %d, above the limit of %d", count, block.MaxGeneration)
		return nil
	}
	for ; count > 0 && reader.Err() == nil; count-- {
		ranges = append(ranges, accountRange{
			firstIndex: readWord(reader, "first account index", MaxAccountCount),
			generation: block.Generation(readWord(reader, "generation", uint64(block.MaxGeneration))),
		})
	}
	return ranges
}

// GetAccountID returns the ID of the account at index.
func (s *summary) GetAccountID(index uint64) block.AccountID {
	if index < block.FirstSystemIndex {
		return s.ranges.getGeneration(index).NewAccountID(s.shard, index, s.shardCount)
	}
	number, position := locateUpperIndex(index)
	return s.getUpperRange(number).generations.getGeneration(position).NewAccountID(s.shard, index, s.shardCount)
}

// HasAccount reports whether the account has been created on this shard. It is false for a system account.
func (s *summary) HasAccount(id block.AccountID) bool {
	index := id.Index(s.shardCount)
	return s.hasIndex(index) && s.GetAccountID(index) == id
}

func (s *summary) hasIndex(index uint64) bool {
	return index < s.accountCount || s.GetAssetTotals(block.GetIndexAsset(index)).HasIndex(index)
}

// findAccount returns the index of a created account or a system account of this shard.
func (s *summary) findAccount(id block.AccountID) (uint64, error) {
	index := id.Index(s.shardCount)
	if !s.hasIndex(index) && !block.IsSystemIndex(index) || s.GetAccountID(index) != id {
		return 0, fmt.Errorf("account %d does not exist on shard %d", id, s.shard)
	}
	return index, nil
}
