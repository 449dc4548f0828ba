package index

import "math/bits"

const (
	// maxRadixBits keeps the counters and write positions of one sorting pass in the processor's cache.
	maxRadixBits = 10
	// maxInsertionSortEntries is the size up to which insertion sort is faster than another pass.
	maxInsertionSortEntries = 16
)

// sortEntries writes source to destination in stable order of Key. It is a most-significant-digit radix
// sort whose digit adapts to the range of the keys. It overwrites source, which has the same length.
func sortEntries(source, destination []Entry) {
	if len(source) <= maxInsertionSortEntries {
		copy(destination, source)
		sortByInsertion(destination)
		return
	}
	lowest, highest := source[0].Key, source[0].Key
	for index := range source {
		lowest, highest = min(lowest, source[index].Key), max(highest, source[index].Key)
	}
	shift := max(0, bits.Len64(highest-lowest)-min(maxRadixBits, bits.Len(uint(len(source)))))
	var counters [1 << maxRadixBits]uint32
	offsets := counters[:(highest-lowest)>>shift+1]
	for index := range source {
		offsets[(source[index].Key-lowest)>>shift]++
	}
	var start uint32
	for digit, count := range offsets {
		offsets[digit] = start
		start += count
	}
	for index := range source {
		offset := &offsets[(source[index].Key-lowest)>>shift]
		destination[*offset] = source[index]
		*offset++
	}
	if shift == 0 {
		return
	}
	start = 0
	for _, end := range offsets {
		if bucket := destination[start:end]; len(bucket) > maxInsertionSortEntries {
			sortEntries(source[:copy(source, bucket)], bucket)
		} else if len(bucket) > 1 {
			sortByInsertion(bucket)
		}
		start = end
	}
}

func sortByInsertion(entries []Entry) {
	for next := 1; next < len(entries); next++ {
		for index := next; index > 0 && entries[index].Key < entries[index-1].Key; index-- {
			entries[index], entries[index-1] = entries[index-1], entries[index]
		}
	}
}
