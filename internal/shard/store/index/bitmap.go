package index

import "slices"

// Every table has nearly the whole range of accounts, so a read of a dormant one would search all of them, each on pages that nothing
// else keeps in the cache. A bitmap has one bit for each key below Options.BitmapKeyLimit, in blocks like those of a filter. It leaves
// out long runs of empty blocks, such as those between two assets' accounts. See journal/dormant-statements.md.
const (
	bitmapBlockKeys    = (filterBlockBytes - checksumBytes) * 8
	maxBitmapGapBlocks = 1024
	// A table has a bitmap only if that takes at most half a byte for each entry. Smaller tables are few and recent.
	minEntriesPerBitmapBlock = 2 * filterBlockBytes
)

// bitmapBuilder collects the bitmap of ascending keys.
type bitmapBuilder struct {
	keyLimit      uint64
	maxBlockCount int
	// ranges is TableInfo.BitmapRanges, and blocks has their content.
	ranges []KeyRange
	blocks []byte
}

// addKeys discards the bitmap for good once it is too large.
func (b *bitmapBuilder) addKeys(keys []uint64) {
	for _, key := range keys {
		if key >= b.keyLimit {
			return
		}
		if index := key / bitmapBlockKeys; len(b.ranges) == 0 || index > b.ranges[len(b.ranges)-1].Last {
			b.appendBlocks(index)
			if len(b.blocks) > b.maxBlockCount*filterBlockBytes {
				*b = bitmapBuilder{}
				return
			}
		}
		bit := key % bitmapBlockKeys
		b.blocks[len(b.blocks)-filterBlockBytes+int(bit/8)] |= 1 << (bit % 8)
	}
}

// appendBlocks makes the block with index the last one.
func (b *bitmapBuilder) appendBlocks(index uint64) {
	count := uint64(1)
	if last := len(b.ranges) - 1; last >= 0 && index-b.ranges[last].Last <= maxBitmapGapBlocks {
		count, b.ranges[last].Last = index-b.ranges[last].Last, index
	} else {
		b.ranges = append(b.ranges, KeyRange{First: index, Last: index})
	}
	b.blocks = append(b.blocks, make([]byte, count*filterBlockBytes)...)
}

func countBitmapBlocks(ranges []KeyRange) (count int) {
	for _, indexes := range ranges {
		count += int(indexes.Last-indexes.First) + 1
	}
	return count
}

// isInBitmap requires a table with a bitmap, and a key below its limit.
func (t *table) isInBitmap(key uint64) (bool, error) {
	index, bit := key/bitmapBlockKeys, key%bitmapBlockKeys
	position := slices.IndexFunc(t.BitmapRanges, func(indexes KeyRange) bool { return indexes.contains(index) })
	if position < 0 {
		return false, nil
	}
	blockIndex := t.FilterBlockCount + countBitmapBlocks(t.BitmapRanges[:position]) + int(index-t.BitmapRanges[position].First)
	defer t.mapping.StartRead().FinishOperation()
	block, err := t.readUnit(t.filterOffset+blockIndex*filterBlockBytes, filterBlockBytes)
	return err == nil && block[bit/8]>>(bit%8)&1 != 0, err
}
