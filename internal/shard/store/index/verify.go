package index

import "github.com/pollard-pay/pollard/internal/platform/disk"

// TableVerifier checks every checksum of a table file, in steps.
type TableVerifier struct {
	table *table
	read  disk.RangeReader
	// pageIndex and filterIndex are those of the next page, and of the next block of the filter or the bitmap.
	pageIndex, filterIndex int
}

// NewTableVerifier returns a verifier for the file that read reads. seed is its tree's Options.Seed.
func NewTableVerifier(read disk.RangeReader, seed uint64, info TableInfo) (*TableVerifier, error) {
	t, err := newUnmappedTable(info.Name, seed, info)
	return &TableVerifier{table: t, read: read}, err
}

// VerifyNext verifies about stepBytes, which must be at least the size of a page.
func (v *TableVerifier) VerifyNext(stepBytes int) (isDone bool, err error) {
	t := v.table
	if v.pageIndex < t.pageCount {
		err = v.verifyPages(stepBytes)
	} else {
		count := min(stepBytes/filterBlockBytes, t.countBlocks()-v.filterIndex)
		_, err = v.readUnits(t.filterOffset+v.filterIndex*filterBlockBytes, count, filterBlockBytes)
		v.filterIndex += count
	}
	return v.pageIndex == t.pageCount && v.filterIndex == t.countBlocks(), err
}

func (v *TableVerifier) verifyPages(stepBytes int) error {
	// These fences cover stepBytes unless an entry takes less than 4 bytes.
	count := min(stepBytes/(4*pageEntries), v.table.pageCount-v.pageIndex)
	fences, err := v.readUnits(v.table.fenceOffset+v.pageIndex*fenceBytes, count, fenceBytes)
	if err != nil {
		return err
	}
	start, size := getPageExtent(fences)
	if start < 0 || size > min(stepBytes, v.table.fenceOffset-start) {
		return disk.NewCorruptionError("%s: page %d has offset %d and %d bytes", v.table.path, v.pageIndex, start, size)
	}
	pages, err := v.read(int64(start), min(stepBytes, v.table.fenceOffset-start))
	for ; err == nil && len(fences) > 0; fences = fences[fenceBytes:] {
		offset, size := getPageExtent(fences)
		if size > len(pages) {
			break
		}
		err = v.table.checkUnit(pages[:size], offset)
		pages, v.pageIndex = pages[size:], v.pageIndex+1
	}
	return err
}

// readUnits reads and verifies count consecutive units of unitBytes each.
func (v *TableVerifier) readUnits(offset, count, unitBytes int) ([]byte, error) {
	data, err := v.read(int64(offset), count*unitBytes)
	for start := 0; err == nil && start < len(data); start += unitBytes {
		err = v.table.checkUnit(data[start:][:unitBytes], offset+start)
	}
	return data, err
}
