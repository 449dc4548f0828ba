package index

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// PebbleTree is Tree on a Pebble database without a write-ahead log, for the comparison in
// journal/indexes.md. Checkpoints and Remove do not cover its directory, and it is never closed.
type PebbleTree struct{ database *pebble.DB }

var openPebbleTrees sync.Map

// OpenPebble opens the database beside options.Directory.
func OpenPebble(options Options, _ []RunInfo) (*PebbleTree, error) {
	path := options.Directory + "." + options.Name
	if tree, isOpen := openPebbleTrees.Load(path); isOpen {
		return tree.(*PebbleTree), nil
	}
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "pollard.index", func(key []byte) int { return min(8, len(key)) }
	settings := &pebble.Options{
		FS: options.FS, Comparer: &comparer, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest,
		CacheSize: 128 << 20, MemTableSize: 8 << 20, MemTableStopWritesThreshold: 4, L0CompactionThreshold: 8, L0StopWritesThreshold: 24,
	}
	if options.HasFilter {
		settings.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	}
	database, err := pebble.Open(path, settings)
	if err != nil {
		return nil, err
	}
	tree := &PebbleTree{database: database}
	openPebbleTrees.Store(path, tree)
	return tree, nil
}

func appendWords(buffer []byte, first, second uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, first), second)
}

func readPebbleEntry(iterator *pebble.Iterator) Entry {
	key, value, read := iterator.Key(), iterator.Value(), binary.BigEndian.Uint64
	return Entry{Key: read(key), Number: read(key[8:]), Values: [2]uint64{read(value), read(value[8:])}}
}

// AddEntries is Tree.AddEntries.
func (t *PebbleTree) AddEntries(entries []Entry) {
	sorted := make([]Entry, 2*len(entries)) // Sorted batches insert faster into the skiplist.
	sortEntries(entries, sorted[:len(entries)], sorted[len(entries):])
	batch := t.database.NewBatchWithSize(40 * len(entries))
	for position, entry := range sorted[:len(entries)] {
		operation := batch.SetDeferred(18, 16)
		_ = binary.BigEndian.AppendUint16(appendWords(operation.Key[:0], entry.Key, entry.Number), uint16(position))
		appendWords(operation.Value[:0], entry.Values[0], entry.Values[1])
		_ = operation.Finish()
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		panic(err)
	}
}

// FindEntries is Tree.FindEntries.
func (t *PebbleTree) FindEntries(keys []uint64) (matches []Match, _ error) {
	iterator, err := t.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	prefix := make([]byte, 8)
	for keyIndex, key := range keys {
		binary.BigEndian.PutUint64(prefix, key)
		for isValid := iterator.SeekPrefixGE(prefix); isValid; isValid = iterator.Next() {
			matches = append(matches, Match{KeyIndex: keyIndex, Entry: readPebbleEntry(iterator)})
		}
	}
	return matches, iterator.Close()
}

func (t *PebbleTree) scanRange(lower, upper []byte, isDescending bool, visit func(Entry) bool) error {
	iterator, err := t.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: append(upper, 0xff, 0xff, 0)})
	if err != nil {
		return err
	}
	start, advance := iterator.First, iterator.Next
	if isDescending {
		start, advance = iterator.Last, iterator.Prev
	}
	for isValid := start(); isValid && visit(readPebbleEntry(iterator)); {
		isValid = advance()
	}
	return iterator.Close()
}

// ScanEntries is Tree.ScanEntries.
func (t *PebbleTree) ScanEntries(query Query, visit func(Entry) bool) error {
	return t.scanRange(appendWords(nil, query.Key, query.First), appendWords(nil, query.Key, query.Last), query.IsDescending, visit)
}

// VisitSince is Tree.VisitSince.
func (t *PebbleTree) VisitSince(keys KeyRange, first uint64, visit func(Entry)) error {
	return t.scanRange(appendWords(nil, keys.First, 0), appendWords(nil, keys.Last, math.MaxUint64), true, func(entry Entry) bool {
		if entry.Number >= first {
			visit(entry)
		}
		return true
	})
}

// FreezeMemtable does nothing.
func (t *PebbleTree) FreezeMemtable(float64) {}

// FlushMemtable makes all entries durable.
func (t *PebbleTree) FlushMemtable() (Edit, error) { return Edit{}, t.database.Flush() }

// NeedsMerge is false, since Pebble schedules its own compactions.
func (t *PebbleTree) NeedsMerge() bool { return false }

// IsCompacting lets a benchmark wait for Pebble's background work.
func (t *PebbleTree) IsCompacting() bool { return t.database.Metrics().Compact.NumInProgress > 0 }

// MergeRuns does nothing.
func (t *PebbleTree) MergeRuns(context.Context) (Edit, error) { return Edit{}, nil }

// ApplyEdit does nothing.
func (t *PebbleTree) ApplyEdit(Edit) []RunInfo { return nil }
