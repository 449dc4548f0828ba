package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// A table file holds its pages, one fence per page, and then the blocks of its filter and of its bitmap. Each of these units ends
// with a checksum, which is verified on every use. Padding before the fences aligns the blocks.
//
//	fence: the page's first Key (8) and Number (8) | page offset (8) | page size (4) | checksum (4)
const (
	fenceBytes    = 32
	checksumBytes = 4
)

// TableInfo describes an immutable sorted file. The caller persists it. A large merge writes its output as
// consecutive tables, its parts, which have the same Level and range of numbers.
type TableInfo struct {
	Name string
	Size int64
	// Level is 0 for a flushed memtable and one more than its inputs' for a merged table.
	Level            int
	EntryCount       int
	FilterBlockCount int
	FirstNumber      uint64
	LastNumber       uint64
	KeyRanges        KeyRanges
	// PartCount is the number of parts that the table's merge wrote, or 0 if it wrote one file.
	PartCount int `json:",omitempty"`
	// TrimCount distinguishes the output of TrimTables from an input with the same range of numbers.
	TrimCount int `json:",omitempty"`
	// BitmapKeyLimit is 0 unless the table has a bitmap of the keys below it. BitmapRanges has the indexes of its blocks.
	BitmapKeyLimit uint64     `json:",omitempty"`
	BitmapRanges   []KeyRange `json:",omitempty"`
}

// countBlocks returns the number of the filter's and the bitmap's blocks.
func (i *TableInfo) countBlocks() int { return i.FilterBlockCount + countBitmapBlocks(i.BitmapRanges) }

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

// addSorted adds keys in ascending order.
func (r *KeyRanges) addSorted(keys []uint64) {
	hashedStart, _ := slices.BinarySearch(keys, HashedKeyBit)
	for _, part := range [2][]uint64{keys[:hashedStart], keys[hashedStart:]} {
		if len(part) > 0 {
			r.add(part[0])
			r.add(part[len(part)-1])
		}
	}
}

func (r *KeyRanges) addRanges(other KeyRanges) {
	for index := range r {
		r[index] = KeyRange{First: min(r[index].First, other[index].First), Last: max(r[index].Last, other[index].Last)}
	}
}

func (r *KeyRanges) overlaps(keys KeyRange) bool {
	return slices.ContainsFunc(r[:], func(held KeyRange) bool { return max(held.First, keys.First) <= min(held.Last, keys.Last) })
}

type table struct {
	TableInfo
	path                      string
	mapping                   *disk.Mapping
	seed                      uint64
	pageCount                 int
	fenceOffset, filterOffset int
	// isReserved is set while the table is an input of a merge or a trim. Its tree's mutex guards it.
	isReserved bool
}

func formatTableName(treeName string, info TableInfo, partIndex int) string {
	name := fmt.Sprintf("%s-%d-%d", treeName, info.FirstNumber, info.LastNumber)
	if info.TrimCount > 0 {
		name += fmt.Sprintf("-%d", info.TrimCount)
	}
	if partIndex > 0 {
		name += fmt.Sprintf(".%d", partIndex)
	}
	return name + ".run"
}

func computeTableSeed(treeSeed uint64, name string) uint64 {
	return treeSeed ^ xxhash.Sum64String(name)
}

func newUnmappedTable(path string, seed uint64, info TableInfo) (*table, error) {
	t := &table{TableInfo: info, path: path, seed: computeTableSeed(seed, info.Name)}
	t.pageCount = (info.EntryCount + pageEntries - 1) / pageEntries
	t.filterOffset = int(info.Size) - info.countBlocks()*filterBlockBytes
	t.fenceOffset = t.filterOffset - t.pageCount*fenceBytes
	if t.fenceOffset <= 0 || t.filterOffset <= t.fenceOffset || t.filterOffset > int(info.Size) {
		return nil, disk.NewCorruptionError("%s: %d entries and %d blocks do not fit in %d bytes",
			t.path, info.EntryCount, info.countBlocks(), info.Size)
	}
	return t, nil
}

func openTable(fs vfs.FS, directory string, seed uint64, info TableInfo) (*table, error) {
	t, err := newUnmappedTable(fs.PathJoin(directory, info.Name), seed, info)
	if err == nil {
		t.mapping, err = disk.MapFile(fs, t.path, info.Size)
	}
	if err == nil && info.FilterBlockCount > 0 {
		// Otherwise each false positive of the filter would read megabytes around one page.
		t.mapping.DisableReadahead(t.fenceOffset)
	}
	return t, err
}

// readUnit returns size bytes at offset after verifying the checksum at their end.
func (t *table) readUnit(offset, size int) ([]byte, error) {
	data := t.mapping.Data
	if offset < 0 || size > len(data)-offset {
		return nil, disk.NewCorruptionError("%s has no %d bytes at offset %d", t.path, size, offset)
	}
	unit := t.mapping.Slice(offset, size)
	return unit, t.checkUnit(unit, offset)
}

// checkUnit verifies the checksum at the end of unit, which was read at offset.
func (t *table) checkUnit(unit []byte, offset int) error {
	end := len(unit) - checksumBytes
	if end < 0 || disk.ComputeChecksum(t.seed+uint64(offset), unit[:end]) != binary.LittleEndian.Uint32(unit[end:]) {
		return disk.NewCorruptionError("%s: checksum mismatch in %d bytes at offset %d", t.path, len(unit), offset)
	}
	return nil
}

func getPageExtent(fence []byte) (offset, size int) {
	return int(binary.LittleEndian.Uint64(fence[16:])), int(binary.LittleEndian.Uint32(fence[24:]))
}

func (t *table) readFence(index int) ([]byte, error) {
	return t.readUnit(t.fenceOffset+index*fenceBytes, fenceBytes)
}

func (t *table) readPage(index int, result *page) error {
	defer t.mapping.StartRead().FinishOperation()
	fence, err := t.readFence(index)
	if err != nil {
		return err
	}
	data, err := t.readUnit(getPageExtent(fence))
	if err == nil && !result.parse(data) {
		return disk.NewCorruptionError("%s: page %d is malformed", t.path, index)
	}
	return err
}

// loadPages is disk.Mapping.Load for up to count pages from index. readPage verifies what it relies on.
func (t *table) loadPages(index, count int) {
	defer t.mapping.StartRead().FinishOperation()
	start, _ := getPageExtent(t.mapping.Data[t.fenceOffset+index*fenceBytes:])
	last, size := getPageExtent(t.mapping.Data[t.fenceOffset+(min(index+count, t.pageCount)-1)*fenceBytes:])
	size += last - start
	if size > 0 && size <= count*maxPageBytes {
		t.mapping.Load(start, size)
	}
}

func (t *table) hasHashedKeys() bool { return t.KeyRanges[1].First <= t.KeyRanges[1].Last }

// findPage returns the page in which query starts. The search reads fences unverified. Its result is right
// if the two fences around it are intact: the upper one is verified here, and the lower one by readPage.
func (t *table) findPage(query Query) (int, error) {
	defer t.mapping.StartRead().FinishOperation()
	upper := sort.Search(t.pageCount, func(index int) bool {
		fence := t.mapping.Data[t.fenceOffset+index*fenceBytes:]
		return query.isAboveStart(binary.LittleEndian.Uint64(fence), binary.LittleEndian.Uint64(fence[8:]))
	})
	_, err := t.readFence(min(upper, t.pageCount-1))
	return max(upper-1, 0), err
}

// scanEntries visits the table's entries that match query. It returns false once visit has.
func (t *table) scanEntries(query Query, visit func(Entry) bool) (bool, error) {
	if query.First > t.LastNumber || query.Last < t.FirstNumber {
		return true, nil
	}
	if isCandidate, err := t.mayContain(query.Key); !isCandidate {
		return err == nil, err
	}
	pageIndex, err := t.findPage(query)
	if err != nil {
		return false, err
	}
	if query.Key >= HashedKeyBit {
		t.loadPages(pageIndex, 1) // A filter's false positives are spread over all pages, so this one is rarely cached.
	}
	var current page
	if err := t.readPage(pageIndex, &current); err != nil {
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
		pageIndex += step
		if pageIndex < 0 || pageIndex == t.pageCount {
			return true, nil
		}
		if err := t.readPage(pageIndex, &current); err != nil {
			return false, err
		}
		position = 0
		if query.IsDescending {
			position = current.count - 1
		}
	}
}

// countKeysFrom returns the number of entries whose key is at least first.
func (t *table) countKeysFrom(first uint64) (int, error) {
	if !t.KeyRanges.overlaps(KeyRange{First: first, Last: math.MaxUint64}) {
		return 0, nil
	}
	if !t.KeyRanges.overlaps(KeyRange{Last: first - 1}) {
		return t.EntryCount, nil
	}
	var current page
	pageIndex, err := t.findPage(Query{Key: first})
	if err == nil {
		err = t.readPage(pageIndex, &current)
	}
	position := sort.Search(current.count, func(index int) bool { return current.columns[keyColumn].getValue(index) >= first })
	return t.EntryCount - pageIndex*pageEntries - position, err
}

// visitRange visits the entries in keys with a Number from first to last, in descending order.
func (t *table) visitRange(keys KeyRange, first, last uint64, visit func(Entry)) error {
	if t.LastNumber < first || t.FirstNumber > last || !t.KeyRanges.overlaps(keys) {
		return nil
	}
	pageIndex, err := t.findPage(Query{Key: keys.Last, Last: t.LastNumber, IsDescending: true})
	if err != nil {
		return err
	}
	for current := new(page); pageIndex >= 0; pageIndex-- {
		if err := t.readPage(pageIndex, current); err != nil {
			return err
		}
		for position := current.count - 1; position >= 0; position-- {
			if entry := current.getEntry(position); entry.Key < keys.First {
				return nil
			} else if entry.Key <= keys.Last && entry.Number >= first && entry.Number <= last {
				visit(entry)
			}
		}
	}
	return nil
}
