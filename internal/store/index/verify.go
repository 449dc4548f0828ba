package index

import "github.com/pollard-pay/pollard/internal/store/disk"

// RunVerifier checks every checksum of a run file, in steps.
type RunVerifier struct {
	run  *run
	read disk.RangeReader
	// pageIndex and filterIndex are those of the next page and filter block.
	pageIndex, filterIndex int
}

// NewRunVerifier returns a verifier for the file that read reads. seed is its tree's Options.Seed.
func NewRunVerifier(read disk.RangeReader, seed uint64, info RunInfo) (*RunVerifier, error) {
	r, err := newUnmappedRun(info.Name, seed, info)
	return &RunVerifier{run: r, read: read}, err
}

// VerifyNext verifies about stepBytes, which must be at least the size of a page.
func (v *RunVerifier) VerifyNext(stepBytes int) (isDone bool, err error) {
	r := v.run
	if v.pageIndex < r.pageCount {
		err = v.verifyPages(stepBytes)
	} else {
		count := min(stepBytes/filterBlockBytes, r.FilterBlockCount-v.filterIndex)
		_, err = v.readUnits(r.filterOffset+v.filterIndex*filterBlockBytes, count, filterBlockBytes)
		v.filterIndex += count
	}
	return v.pageIndex == r.pageCount && v.filterIndex == r.FilterBlockCount, err
}

func (v *RunVerifier) verifyPages(stepBytes int) error {
	// These fences cover stepBytes unless an entry takes less than 4 bytes.
	count := min(stepBytes/(4*pageEntries), v.run.pageCount-v.pageIndex)
	fences, err := v.readUnits(v.run.fenceOffset+v.pageIndex*fenceBytes, count, fenceBytes)
	if err != nil {
		return err
	}
	start, size := getPageExtent(fences)
	if start < 0 || size > min(stepBytes, v.run.fenceOffset-start) {
		return disk.NewCorruptionError("%s: page %d has offset %d and %d bytes", v.run.path, v.pageIndex, start, size)
	}
	pages, err := v.read(int64(start), min(stepBytes, v.run.fenceOffset-start))
	for ; err == nil && len(fences) > 0; fences = fences[fenceBytes:] {
		offset, size := getPageExtent(fences)
		if size > len(pages) {
			break
		}
		err = v.run.checkUnit(pages[:size], offset)
		pages, v.pageIndex = pages[size:], v.pageIndex+1
	}
	return err
}

// readUnits reads and verifies count consecutive units of unitBytes each.
func (v *RunVerifier) readUnits(offset, count, unitBytes int) ([]byte, error) {
	data, err := v.read(int64(offset), count*unitBytes)
	for start := 0; err == nil && start < len(data); start += unitBytes {
		err = v.run.checkUnit(data[start:][:unitBytes], offset+start)
	}
	return data, err
}
