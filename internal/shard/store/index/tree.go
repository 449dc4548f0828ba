// Package index is a log-structured multimap for data that is derived from a block log. Entries are
// fixed-size, arrive in block order and are never updated or deleted, so a tree needs no write-ahead log,
// tombstones or sequence numbers. The caller schedules flushes and merges, and persists the list of tables.
// Old entries can move to an object store (cold_span.go).
package index

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// HashedKeyBit is set in keys whose other bits are uniformly distributed. A table keeps a separate range
// for the remaining keys, so hashed keys do not stop time-ordered ones from skipping it.
const HashedKeyBit uint64 = 1 << 63

// Entry is one element of a tree. Entries are ordered by Key, and then by insertion.
type Entry struct {
	Key uint64
	// Number is the block that added the entry.
	Number uint64
	Values [2]uint64
	// LocalValue may differ between replicas, and is 0 in the cold part. Releases before cluster version 5 read only tables in which it is 0.
	LocalValue uint64
}

// match is an entry for the key at keyIndex of a FindEntries call.
type match struct {
	keyIndex int
	Entry
}

// Query selects the entries of Key whose Number is from First to Last.
type Query struct {
	Key, First, Last uint64
	IsDescending     bool
}

// isAboveStart reports whether an entry sorts after the boundary at which the scan starts.
func (q *Query) isAboveStart(key, number uint64) bool {
	if key != q.Key {
		return key > q.Key
	}
	if q.IsDescending {
		return number > q.Last
	}
	return number >= q.First
}

// Options configures a Tree.
type Options struct {
	FS        vfs.FS
	Directory string
	// Name is the prefix of the tree's file names.
	Name string
	// Seed is part of every checksum, so that another store's file fails verification.
	Seed uint64
	// HasFilter gives each table a Bloom filter. FindEntries requires it.
	HasFilter bool
	// BitmapKeyLimit gives each large table with a LocalValue a bitmap of the keys below it, which must be dense.
	BitmapKeyLimit uint64
	// MemtableEntries is the expected size of a memtable at its flush.
	MemtableEntries int
	// Objects holds the cold part, in objects whose names start with ObjectPrefix.
	Objects      Objects
	ObjectPrefix string
	// GetBucket maps the keys that tend to occur in the same blocks to one of them, and keeps their order. Summaries are
	// stored by bucket, so the function must never change.
	GetBucket func(key uint64) uint64
	// ChunkBytes is chunkBytes if it is 0.
	ChunkBytes int
	// SmallMergeEntries is the size of the largest SmallMerge.
	SmallMergeEntries int
	// maxTableEntries is defaultMaxTableEntries if it is 0.
	maxTableEntries int
}

// Tree is a memtable, a list of immutable sorted tables and a cold part. It is safe for concurrent use. A read that
// needs the cold part fails with ErrUnavailable, unless the Tree is a result of WithContext.
type Tree struct {
	*treeContent
	client *coldClient
}

type treeContent struct {
	options Options

	// mutex guards the fields below. It is never held during I/O.
	mutex  sync.RWMutex
	active memtable
	frozen memtable // constant during a flush, and otherwise empty
	tables []*table // oldest first; replaced, never modified
	cold   *Cold    // replaced, never modified
	// tableKeys bound the keys of all tables, so that a new time-ordered key skips them with one comparison.
	tableKeys KeyRanges
}

// Edit is the result of a flush, a merge or a trim, which takes effect in ApplyEdit.
type Edit struct {
	added   []*table
	removed []*table
}

// IsEmpty reports whether the edit changes nothing.
func (e *Edit) IsEmpty() bool { return len(e.added)+len(e.removed) == 0 }

// Open opens a tree that consists of tables. It reads none of their data.
func Open(options Options, tables []TableInfo, cold Cold) (*Tree, error) {
	options.ChunkBytes = cmp.Or(options.ChunkBytes, chunkBytes)
	options.maxTableEntries = cmp.Or(options.maxTableEntries, defaultMaxTableEntries)
	tree := &Tree{treeContent: &treeContent{
		options: options, active: newMemtable(options.MemtableEntries), frozen: newMemtable(options.MemtableEntries), cold: &cold,
		tableKeys: emptyKeyRanges,
	}}
	for _, info := range tables {
		current, err := openTable(options.FS, options.Directory, options.Seed, info)
		if err != nil {
			return nil, err
		}
		tree.tables = append(tree.tables, current)
		tree.tableKeys.addRanges(info.KeyRanges)
	}
	return tree, nil
}

// WithContext returns the same tree, with access to its cold part until ctx ends. It is meant for one request.
func (t *Tree) WithContext(ctx context.Context) *Tree {
	return &Tree{treeContent: t.treeContent, client: &coldClient{ctx: ctx, options: &t.options}}
}

// GetCold returns the current boundary of the cold part.
func (t *Tree) GetCold() Cold {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return *t.cold
}

// SetCold extends the cold part over blocks that the tables cover. TrimTables then frees their space.
func (t *Tree) SetCold(cold Cold) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cold = &cold
}

// AddEntries copies the entries of one block, whose Number exceeds all earlier ones, to the memtable.
func (t *Tree) AddEntries(entries []Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active.addEntries(entries)
}

// MarkCandidates sets isCandidate for each key that may have an entry with a Number above number. It reads no file.
func (t *Tree) MarkCandidates(keys []uint64, number uint64, isCandidate []bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var buffer [4]Entry
	for keyIndex, key := range keys {
		entries := t.frozen.appendEntries(buffer[:0], key, number+1, math.MaxUint64)
		isFound := t.cold.mayContain(key, number) || len(t.active.appendEntries(entries, key, number+1, math.MaxUint64)) > 0
		for index := len(t.tables) - 1; index >= 0 && !isFound && t.tableKeys.contains(key) && t.tables[index].LastNumber > number; index-- {
			isFound = t.tables[index].KeyRanges.contains(key)
		}
		isCandidate[keyIndex] = isFound
	}
}

// FindEntries visits the entries of keys, those of one key in insertion order. Once visit returns false, it
// skips that key's remaining entries.
func (t *Tree) FindEntries(keys []uint64, visit func(keyIndex int, entry Entry) bool) error {
	return t.FindEntriesAboveLoss(keys, nil, visit)
}

// FindEntriesAboveLoss is FindEntries, unless a lost span may have had an entry of a key. It then passes that span's error to
// reportLoss, before any visit, and visits only the key's entries of later blocks. A nil reportLoss makes it fail instead.
func (t *Tree) FindEntriesAboveLoss(keys []uint64, reportLoss func(keyIndex int, err error), visit func(keyIndex int, entry Entry) bool) error {
	var recent []match
	var entries []Entry
	t.mutex.RLock()
	tables, cold := t.tables, t.cold
	for _, memory := range [...]*memtable{&t.frozen, &t.active} {
		if memory.count == 0 {
			continue
		}
		for keyIndex, key := range keys {
			entries = memory.appendEntries(entries[:0], key, 0, math.MaxUint64)
			for _, entry := range entries {
				recent = append(recent, match{keyIndex: keyIndex, Entry: entry})
			}
		}
	}
	t.mutex.RUnlock()
	search := keySearch{keys: keys, cold: cold, visit: visit}
	if err := search.visitCold(t.client, cold, reportLoss); err != nil {
		return err
	}
	if err := search.visitTables(tables); err != nil {
		return err
	}
	for _, found := range recent {
		search.visitEntry(found.keyIndex, found.Entry)
	}
	return nil
}

// PrefetchFilters starts to read into the page cache the filters and fences that each lookup of a hashed
// key needs. It blocks.
func (t *Tree) PrefetchFilters(ctx context.Context) error {
	t.mutex.RLock()
	tables := t.tables
	t.mutex.RUnlock()
	for index := len(tables) - 1; index >= 0 && ctx.Err() == nil; index-- {
		if current := tables[index]; current.hasHashedKeys() {
			current.mapping.Prefetch(current.fenceOffset)
		}
	}
	return ctx.Err()
}

// ScanEntries visits the entries that match query, in its order, until visit returns false.
func (t *Tree) ScanEntries(query Query, visit func(Entry) bool) error {
	recent := make([]Entry, 0, 4)
	t.mutex.RLock()
	tables, cold := t.tables, t.cold
	recent = t.frozen.appendEntries(recent, query.Key, query.First, query.Last)
	recent = t.active.appendEntries(recent, query.Key, query.First, query.Last)
	t.mutex.RUnlock()
	coldNumber := cold.getLastNumber(query.Key)
	coldQuery := rangeQuery{keys: KeyRange{First: query.Key, Last: query.Key}, first: query.First, last: min(query.Last, coldNumber), isDescending: query.IsDescending}
	query.First = max(query.First, coldNumber+1)
	return disk.GuardReads(tables, func() (err error) {
		// In ascending order, the sources are the cold part, the tables and then the recent entries.
		sourceCount, shouldContinue := 1+len(tables)+len(recent), true
		for step := 0; step < sourceCount && shouldContinue; step++ {
			source := step
			if query.IsDescending {
				source = sourceCount - 1 - step
			}
			switch {
			case source > len(tables):
				shouldContinue = visit(recent[source-1-len(tables)])
			case source > 0:
				shouldContinue, err = tables[source-1].scanEntries(query, visit)
			case max(coldQuery.first, 1) <= coldQuery.last:
				shouldContinue, err = t.client.scanSpans(cold.Spans, coldQuery, minScanWidth, visit)
			}
		}
		return err
	})
}

// VisitRange visits every entry in keys whose Number is from first to last. One key's entries come newest first.
// keys must not span Cold.KeyLimit, and visit must not block.
func (t *Tree) VisitRange(keys KeyRange, first, last uint64, visit func(Entry)) error {
	t.mutex.RLock()
	tables, cold := t.tables, t.cold
	for _, memory := range [...]*memtable{&t.active, &t.frozen} {
		for count := memory.count; count > 0 && memory.getEntry(count-1).Number >= first; count-- {
			if entry := memory.getEntry(count - 1); keys.contains(entry.Key) && entry.Number <= last {
				visit(*entry)
			}
		}
	}
	t.mutex.RUnlock()
	coldNumber := cold.getLastNumber(keys.First)
	err := disk.GuardReads(tables, func() (err error) {
		for index := len(tables) - 1; index >= 0 && err == nil; index-- {
			err = tables[index].visitRange(keys, max(first, coldNumber+1), last, visit)
		}
		return err
	})
	if err == nil {
		query := rangeQuery{keys: keys, first: first, last: min(last, coldNumber), isDescending: true}
		_, err = t.client.scanSpans(cold.Spans, query, maxScanWidth, func(entry Entry) bool {
			visit(entry)
			return true
		})
	}
	return err
}

// FreezeMemtable starts a new memtable. The previous flush's Edit must have been applied.
func (t *Tree) FreezeMemtable() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.frozen, t.active = t.active, t.frozen
}

// FlushMemtable writes the frozen memtable to a new, synced file. It blocks. It sorts in buffer, which it
// grows if necessary.
func (t *Tree) FlushMemtable(buffer *[]Entry) (Edit, error) {
	t.mutex.RLock()
	frozen := t.frozen
	t.mutex.RUnlock()
	count := int(frozen.count)
	if count == 0 {
		return Edit{}, nil
	}
	if len(*buffer) < 2*count {
		*buffer = make([]Entry, 2<<bits.Len32(frozen.count))
	}
	sorted, unsorted := (*buffer)[:count], (*buffer)[count:2*count]
	frozen.copyEntries(unsorted)
	sortEntries(unsorted, sorted)
	info := TableInfo{EntryCount: count, FirstNumber: frozen.getEntry(0).Number, LastNumber: frozen.getEntry(frozen.count - 1).Number}
	output, err := t.writeTable(info, 0, newSliceSource(sorted))
	return Edit{added: []*table{output}}, err
}

// ApplyEdit replaces the frozen memtable or a merge's inputs with the new table, and returns all tables.
func (t *Tree) ApplyEdit(edit Edit) []TableInfo {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(edit.removed) > 0 {
		start := slices.Index(t.tables, edit.removed[0])
		later := slices.DeleteFunc(slices.Clone(t.tables[start:]), func(current *table) bool { return slices.Contains(edit.removed, current) })
		t.tables = slices.Concat(t.tables[:start], edit.added, later)
	} else if edit.added != nil {
		t.tables = append(slices.Clip(t.tables), edit.added...)
		t.frozen.removeEntries()
	}
	infos := make([]TableInfo, len(t.tables))
	for index, current := range t.tables {
		infos[index] = current.TableInfo
		t.tableKeys.addRanges(current.KeyRanges)
	}
	return infos
}
