package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

// A run file holds its pages, one fence per page, and then its filter blocks. Each of these units ends
// with a checksum, which is verified on every use. Padding before the fences aligns the filter blocks.
//
//	fence: the page's first Key (8) and Number (8) | page offset (8) | page size (4) | checksum (4)
const (
	fenceBytes    = 32
	checksumBytes = 4
)

// RunInfo describes an immutable sorted file. The caller persists it. A large merge writes its output as
// consecutive runs, its parts, which have the same Level and range of numbers.
type RunInfo struct {
	Name string
	Size int64
	// Level is 0 for a flushed memtable and one more than its inputs' for a merged run.
	Level            int
	EntryCount       int
	FilterBlockCount int
	FirstNumber      uint64
	LastNumber       uint64
	KeyRanges        KeyRanges
	// PartCount is the number of parts that the run's merge wrote, or 0 if it wrote one file.
	PartCount int `json:",omitempty"`
}

// KeyRange is an inclusive range. It is empty if First exceeds Last.
type KeyRange struct{ First, Last uint64 }

func (r KeyRange) contains(key uint64) bool { return r.First <= key && key <= r.Last }

// KeyRanges bound a set's keys without and with HashedKeyBit.
type KeyRanges [2]KeyRange

var emptyKeyRanges = KeyRanges{{First: math.MaxUint64}, {First: math.MaxUint64}}

func (r *KeyRanges) contains(key uint64) bool { return r[key/HashedKeyBit].contains(key) }

func (r *KeyRanges) add(key uint64) {
	keyRange := &r[key/HashedKeyBit]
	if key < keyRange.First {
		keyRange.First = key
	}
	if key > keyRange.Last {
		keyRange.Last = key
	}
}

type run struct {
	RunInfo
	path                      string
	mapping                   *disk.Mapping
	seed                      uint64
	pageCount                 int
	fenceOffset, filterOffset int
}

func formatRunName(treeName string, info RunInfo, partIndex int) string {
	name := fmt.Sprintf("%s-%d-%d", treeName, info.FirstNumber, info.LastNumber)
	if partIndex > 0 {
		name += fmt.Sprintf(".%d", partIndex)
	}
	return name + ".run"
}

func computeRunSeed(treeSeed uint64, name string) uint64 { return treeSeed ^ xxhash.Sum64String(name) }

func newUnmappedRun(path string, seed uint64, info RunInfo) (*run, error) {
	r := &run{RunInfo: info, path: path, seed: computeRunSeed(seed, info.Name)}
	r.pageCount = (info.EntryCount + pageEntries - 1) / pageEntries
	r.filterOffset = int(info.Size) - info.FilterBlockCount*filterBlockBytes
	r.fenceOffset = r.filterOffset - r.pageCount*fenceBytes
	if r.fenceOffset <= 0 || r.filterOffset <= r.fenceOffset || r.filterOffset > int(info.Size) {
		return nil, disk.NewCorruptionError("%s: %d entries and %d filter blocks do not fit in %d bytes",
			r.path, info.EntryCount, info.FilterBlockCount, info.Size)
	}
	return r, nil
}

func openRun(fs vfs.FS, directory string, seed uint64, info RunInfo) (*run, error) {
	r, err := newUnmappedRun(fs.PathJoin(directory, info.Name), seed, info)
	if err == nil {
		r.mapping, err = disk.MapFile(fs, r.path, info.Size)
	}
	if err == nil && info.FilterBlockCount > 0 {
		// Otherwise each false positive of the filter would read megabytes around one page.
		r.mapping.DisableReadahead(r.fenceOffset)
	}
	return r, err
}

// readUnit returns size bytes at offset after verifying the checksum at their end.
func (r *run) readUnit(offset, size int) ([]byte, error) {
	data := r.mapping.Data
	if offset < 0 || size > len(data)-offset {
		return nil, disk.NewCorruptionError("%s has no %d bytes at offset %d", r.path, size, offset)
	}
	unit := data[offset : offset+size]
	return unit, r.checkUnit(unit, offset)
}

// checkUnit verifies the checksum at the end of unit, which was read at offset.
func (r *run) checkUnit(unit []byte, offset int) error {
	end := len(unit) - checksumBytes
	if end < 0 || disk.ComputeChecksum(r.seed+uint64(offset), unit[:end]) != binary.LittleEndian.Uint32(unit[end:]) {
		return disk.NewCorruptionError("%s: checksum mismatch in %d bytes at offset %d", r.path, len(unit), offset)
	}
	return nil
}

func getPageExtent(fence []byte) (offset, size int) {
	return int(binary.LittleEndian.Uint64(fence[16:])), int(binary.LittleEndian.Uint32(fence[24:]))
}

func (r *run) readFence(index int) ([]byte, error) {
	return r.readUnit(r.fenceOffset+index*fenceBytes, fenceBytes)
}

func (r *run) readPage(index int, result *page) error {
	fence, err := r.readFence(index)
	if err != nil {
		return err
	}
	data, err := r.readUnit(getPageExtent(fence))
	if err == nil && !result.parse(data) {
		return disk.NewCorruptionError("%s: page %d is malformed", r.path, index)
	}
	return err
}

func (r *run) hasHashedKeys() bool { return r.KeyRanges[1].First <= r.KeyRanges[1].Last }

// findPage returns the page in which query starts. The search reads fences unverified. Its result is right
// if the two fences around it are intact: the upper one is verified here, and the lower one by readPage.
func (r *run) findPage(query Query) (int, error) {
	upper := sort.Search(r.pageCount, func(index int) bool {
		fence := r.mapping.Data[r.fenceOffset+index*fenceBytes:]
		return query.isAboveStart(binary.LittleEndian.Uint64(fence), binary.LittleEndian.Uint64(fence[8:]))
	})
	_, err := r.readFence(min(upper, r.pageCount-1))
	return max(upper-1, 0), err
}

// scanEntries visits the run's entries that match query. It returns false once visit has.
func (r *run) scanEntries(query Query, visit func(Entry) bool) (bool, error) {
	if query.First > r.LastNumber || query.Last < r.FirstNumber || !r.KeyRanges.contains(query.Key) {
		return true, nil
	}
	pageIndex, err := r.findPage(query)
	if err != nil {
		return false, err
	}
	var current page
	if err := r.readPage(pageIndex, &current); err != nil {
		return false, err
	}
	position, step := sort.Search(current.count, func(index int) bool {
		return query.isAboveStart(current.columns[keyColumn].getValue(index), current.columns[numberColumn].getValue(index))
	}), 1
	if query.IsDescending {
		position, step = position-1, -1
	}
	for {
		for ; position >= 0 && position < current.count; position += step {
			entry := current.getEntry(position)
			if entry.Key != query.Key || entry.Number < query.First || entry.Number > query.Last {
				return true, nil
			}
			if !visit(entry) {
				return false, nil
			}
		}
		if pageIndex += step; pageIndex < 0 || pageIndex == r.pageCount {
			return true, nil
		}
		if err := r.readPage(pageIndex, &current); err != nil {
			return false, err
		}
		if position = 0; query.IsDescending {
			position = current.count - 1
		}
	}
}

// visitSince visits the entries in keys with a Number of at least first, in descending order.
func (r *run) visitSince(keys KeyRange, first uint64, visit func(Entry)) error {
	if r.LastNumber < first {
		return nil
	}
	pageIndex, err := r.findPage(Query{Key: keys.Last, Last: r.LastNumber, IsDescending: true})
	if err != nil {
		return err
	}
	for current := new(page); pageIndex >= 0; pageIndex-- {
		if err := r.readPage(pageIndex, current); err != nil {
			return err
		}
		for position := current.count - 1; position >= 0; position-- {
			if entry := current.getEntry(position); entry.Key < keys.First {
				return nil
			} else if entry.Key <= keys.Last && entry.Number >= first {
				visit(entry)
			}
		}
	}
	return nil
}
