// Package index is a log-structured multimap for data that is derived from a block log. Entries are
// fixed-size, arrive in block order and are never updated or deleted, so a tree needs no write-ahead log,
// tombstones or sequence numbers. It starts no goroutine: the caller schedules flushes and merges, and
// persists the list of runs.
package index

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

// HashedKeyBit is set in keys whose other bits are uniformly distributed. A run keeps a separate range
// for the remaining keys, so hashed keys do not stop time-ordered ones from skipping it.
const HashedKeyBit uint64 = 1 << 63

// Entry is one element of a tree. Entries are ordered by Key, and then by insertion.
type Entry struct {
	Key uint64
	// Number is the block that added the entry.
	Number uint64
	Values [2]uint64
}

// Match is an entry for the key at KeyIndex of a FindEntries call.
type Match struct {
	KeyIndex int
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
	// HasFilter gives each run a Bloom filter. FindEntries requires it.
	HasFilter bool
	// MemtableEntries is the expected size of a memtable at its flush.
	MemtableEntries int
	// maxRunEntries is defaultMaxRunEntries if it is 0.
	maxRunEntries int
}

// Tree is a memtable and a list of immutable sorted runs. It is safe for concurrent use.
type Tree struct {
	options Options

	// mutex guards the fields below. It is never held during I/O.
	mutex  sync.RWMutex
	active memtable
	frozen memtable // constant during a flush, and otherwise empty
	runs   []*run   // oldest first; replaced, never modified
}

// Edit is the result of a flush or a merge, which takes effect in ApplyEdit.
type Edit struct {
	added   []*run
	removed []*run
}

// Open opens a tree that consists of runs. It reads none of their data.
func Open(options Options, runs []RunInfo) (*Tree, error) {
	options.maxRunEntries = cmp.Or(options.maxRunEntries, defaultMaxRunEntries)
	tree := &Tree{options: options, active: newMemtable(options.MemtableEntries), frozen: newMemtable(options.MemtableEntries)}
	for _, info := range runs {
		r, err := openRun(options.FS, options.Directory, options.Seed, info)
		if err != nil {
			return nil, err
		}
		tree.runs = append(tree.runs, r)
	}
	return tree, nil
}

// AddEntries copies the entries of one block, whose Number exceeds all earlier ones, to the memtable.
func (t *Tree) AddEntries(entries []Entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.active.addEntries(entries)
}

// FindEntries returns all entries of keys. The entries of one key are in insertion order.
func (t *Tree) FindEntries(keys []uint64) ([]Match, error) {
	var recent []Match
	var entries []Entry
	t.mutex.RLock()
	runs := t.runs
	for _, table := range [...]*memtable{&t.frozen, &t.active} {
		if table.count == 0 {
			continue
		}
		for keyIndex, key := range keys {
			entries = table.appendEntries(entries[:0], key, 0, math.MaxUint64)
			for _, entry := range entries {
				recent = append(recent, Match{KeyIndex: keyIndex, Entry: entry})
			}
		}
	}
	t.mutex.RUnlock()
	matches, err := findInRuns(runs, keys)
	return append(matches, recent...), err
}

// PrefetchFilters starts to read into the page cache the filters and fences that each lookup of a hashed
// key needs. It blocks.
func (t *Tree) PrefetchFilters(ctx context.Context) error {
	t.mutex.RLock()
	runs := t.runs
	t.mutex.RUnlock()
	for index := len(runs) - 1; index >= 0 && ctx.Err() == nil; index-- {
		if r := runs[index]; r.hasHashedKeys() {
			r.mapping.Prefetch(r.fenceOffset)
		}
	}
	return ctx.Err()
}

// ScanEntries visits the entries that match query, in its order, until visit returns false.
func (t *Tree) ScanEntries(query Query, visit func(Entry) bool) error {
	recent := make([]Entry, 0, 4)
	t.mutex.RLock()
	runs := t.runs
	recent = t.frozen.appendEntries(recent, query.Key, query.First, query.Last)
	recent = t.active.appendEntries(recent, query.Key, query.First, query.Last)
	t.mutex.RUnlock()
	return disk.GuardReads(runs, func() (err error) {
		// In ascending order, the sources are the runs and then the recent entries.
		sourceCount, shouldContinue := len(runs)+len(recent), true
		for step := 0; step < sourceCount && shouldContinue; step++ {
			source := step
			if query.IsDescending {
				source = sourceCount - 1 - step
			}
			if source < len(runs) {
				shouldContinue, err = runs[source].scanEntries(query, visit)
			} else {
				shouldContinue = visit(recent[source-len(runs)])
			}
		}
		return err
	})
}

// VisitSince visits every entry in keys whose Number is at least first. One key's entries come newest first.
// visit must not block.
func (t *Tree) VisitSince(keys KeyRange, first uint64, visit func(Entry)) error {
	t.mutex.RLock()
	runs := t.runs
	for _, table := range [...]*memtable{&t.active, &t.frozen} {
		for count := table.count; count > 0 && table.getEntry(count-1).Number >= first; count-- {
			if entry := table.getEntry(count - 1); keys.contains(entry.Key) {
				visit(*entry)
			}
		}
	}
	t.mutex.RUnlock()
	return disk.GuardReads(runs, func() (err error) {
		for index := len(runs) - 1; index >= 0 && err == nil; index-- {
			err = runs[index].visitSince(keys, first, visit)
		}
		return err
	})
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
	info := RunInfo{EntryCount: count, FirstNumber: frozen.getEntry(0).Number, LastNumber: frozen.getEntry(frozen.count - 1).Number}
	output, err := t.writeRun(info, 0, func(writer *runWriter) error {
		for index := range sorted {
			entry := &sorted[index]
			writer.addEntry(entry.Key, entry.Number, entry.Values[0], entry.Values[1])
		}
		return nil
	})
	return Edit{added: []*run{output}}, err
}

// ApplyEdit replaces the frozen memtable or a merge's inputs with the new run, and returns all runs.
func (t *Tree) ApplyEdit(edit Edit) []RunInfo {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(edit.removed) > 0 {
		start := slices.Index(t.runs, edit.removed[0])
		t.runs = slices.Concat(t.runs[:start], edit.added, t.runs[start+len(edit.removed):])
	} else if edit.added != nil {
		t.runs = append(slices.Clip(t.runs), edit.added...)
		t.frozen.removeEntries()
	}
	infos := make([]RunInfo, len(t.runs))
	for index, r := range t.runs {
		infos[index] = r.RunInfo
	}
	return infos
}
