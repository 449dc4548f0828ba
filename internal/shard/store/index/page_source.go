package index

import (
	"math/bits"
	"slices"
)

// A pageSource yields sorted entries. Each call replaces the content of values, which is empty only after the last entry.
type pageSource func(values *pageValues) error

// Pace is called between the pages of a long job. It may block, and its error ends the job.
type Pace func() error

// loadedPages, about 250 KB, are loaded at a time.
const loadedPages = 128

// newTableSource reads the parts of one group. It must be called inside disk.GuardReads.
func newTableSource(parts []*table, pace Pace) pageSource {
	pageIndex := 0
	return func(values *pageValues) error {
		values.count = 0
		if len(parts) == 0 {
			return nil
		}
		current := parts[0]
		if pageIndex == 0 {
			current.mapping.EnableReadahead()
		}
		if pageIndex%loadedPages == 0 {
			current.loadPages(pageIndex, loadedPages)
		}
		var next page
		if err := current.readPage(pageIndex, &next); err != nil {
			return err
		}
		next.decode(values)
		pageIndex++
		if pageIndex == current.pageCount {
			parts, pageIndex = parts[1:], 0
		}
		return pace()
	}
}

func newSliceSource(sorted []Entry) pageSource {
	return func(values *pageValues) error {
		for values.count = 0; values.count < pageEntries && len(sorted) > 0; sorted = sorted[1:] {
			values.appendEntry(&sorted[0])
		}
		return nil
	}
}

// filterEntries yields the entries for which keep returns true. keep may change them within their order.
func (source pageSource) filterEntries(keep func(*Entry) bool) pageSource {
	var entry Entry
	return func(values *pageValues) error {
		for {
			if err := source(values); err != nil || values.count == 0 {
				return err
			}
			count := values.count
			values.count = 0
			for position := range count {
				entry = values.getEntry(position)
				if keep(&entry) {
					values.appendEntry(&entry)
				}
			}
			if values.count > 0 {
				return nil
			}
		}
	}
}

// merger compares keys only: its inputs are ordered by Number, and the first of equal keys is taken.
type merger struct {
	cursors []*mergeCursor
	// keys has the current key of each cursor.
	keys []uint64
}

type mergeCursor struct {
	source   pageSource
	position int
	values   pageValues
}

func newMerger(sources []pageSource) (*merger, error) {
	m := new(merger)
	for _, source := range sources {
		cursor := &mergeCursor{source: source}
		if err := source(&cursor.values); err != nil {
			return nil, err
		}
		if cursor.values.count > 0 {
			m.cursors, m.keys = append(m.cursors, cursor), append(m.keys, cursor.values.columns[keyColumn][0])
		}
	}
	return m, nil
}

func (m *merger) isEmpty() bool { return len(m.cursors) == 0 }

// readPage is a pageSource. All of its pages but the last are full.
func (m *merger) readPage(values *pageValues) error {
	for values.count = 0; values.count < pageEntries && !m.isEmpty(); {
		selected := findMinimum(m.keys)
		cursor := m.cursors[selected]
		if (cursor.position == 0 || values.count == 0) && m.precedesOthers(selected) {
			cursor.copyRest(values)
		} else {
			values.appendFrom(&cursor.values, cursor.position)
			cursor.position++
		}
		if cursor.position == cursor.values.count {
			if err := cursor.source(&cursor.values); err != nil {
				return err
			}
			cursor.position = 0
			if cursor.values.count == 0 {
				m.cursors, m.keys = slices.Delete(m.cursors, selected, selected+1), slices.Delete(m.keys, selected, selected+1)
				continue
			}
		}
		m.keys[selected] = cursor.values.columns[keyColumn][cursor.position]
	}
	return nil
}

// precedesOthers reports whether the whole page of the selected cursor is below the keys of all others. That is usual for
// time-ordered keys.
func (m *merger) precedesOthers(selected int) bool {
	values := &m.cursors[selected].values
	lastKey := values.columns[keyColumn][values.count-1]
	for index, key := range m.keys {
		if key <= lastKey && index != selected {
			return false
		}
	}
	return true
}

// copyRest appends as much of the cursor's page as fits into values.
func (c *mergeCursor) copyRest(values *pageValues) {
	count := min(c.values.count-c.position, pageEntries-values.count)
	for column := range columnCount {
		copy(values.columns[column][values.count:], c.values.columns[column][c.position:][:count])
	}
	c.position += count
	values.count += count
}

// findMinimum returns the index of the first smallest key. It has no data-dependent branch, which random
// keys would mispredict.
func findMinimum(keys []uint64) int {
	selected, smallest := uint64(0), keys[0]
	for index := 1; index < len(keys); index++ {
		difference, isSmaller := bits.Sub64(keys[index], smallest, 0)
		smallest += difference & -isSmaller
		selected ^= (selected ^ uint64(index)) & -isSmaller
	}
	return int(selected)
}
