package genesis

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"
)

// hashPartitions are sorted in parallel to find duplicates.
const hashPartitions = 256

// duplicate names a row that repeats a reference, and the row that it repeats.
type duplicate struct{ original, repeated uint32 }

// findDuplicate returns the first row that repeats a reference, in any Unicode form. It releases the hashes.
func (t *table) findDuplicate() (_ duplicate, found bool) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	duplicates := make([]duplicate, hashPartitions)
	for partition := range duplicates {
		group.Go(func() error {
			duplicates[partition] = t.searchPartition(partition)
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	first := slices.MinFunc(duplicates, func(a, b duplicate) int { return cmp.Compare(a.repeated, b.repeated) })
	return first, first.repeated < t.rowCount
}

// searchPartition returns the partition's first duplicate. Without one, repeated is rowCount.
func (t *table) searchPartition(partition int) duplicate {
	hashes := make([]uint64, 0, t.rowCount/hashPartitions*17/16)
	for _, current := range t.chunks {
		for _, hash := range current.hashes[partition] {
			hashes = append(hashes, hash+uint64(current.firstRow))
		}
		current.hashes[partition] = nil
	}
	slices.Sort(hashes)
	first := duplicate{repeated: t.rowCount}
	for position, later := range hashes {
		for earlier := position - 1; earlier >= 0 && hashes[earlier]>>32 == later>>32 && uint32(later) < first.repeated; earlier-- {
			_, earlierReference := t.getRow(uint32(hashes[earlier]))
			if _, laterReference := t.getRow(uint32(later)); bytes.Equal(norm.NFC.Bytes(earlierReference), norm.NFC.Bytes(laterReference)) {
				first = duplicate{original: uint32(hashes[earlier]), repeated: uint32(later)}
			}
		}
	}
	return first
}
