package index

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/pollard-pay/pollard/internal/store/disk"
)

const (
	// A merge turns this many runs of one level into one run of the next. A wide merge rewrites entries less
	// often, but leaves more runs, and a lookup of a hashed key probes every run.
	mergeWidth          = 8
	hashedKeyMergeWidth = 4
	// These bound a merge's duration and its temporary disk space, at about 1 GB and 8 GB.
	maxMergeEntries          = 64 << 20
	maxHashedKeyMergeEntries = 512 << 20
	// defaultMaxRunEntries bounds the memory for the filter and the fences of a merge's output, at about 160 MB.
	defaultMaxRunEntries = 64 << 20
)

// groupParts returns the parts of each flush's or merge's output.
func groupParts(runs []*run) (groups [][]*run) {
	for start, end := 0, 1; end <= len(runs); end++ {
		if end == len(runs) || runs[end].FirstNumber != runs[start].FirstNumber {
			groups, start = append(groups, runs[start:end]), end
		}
	}
	return groups
}

// selectMergeInputs returns the oldest groups of the lowest level that has enough for a merge, or nil.
func (t *Tree) selectMergeInputs() (selected [][]*run) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	width, maxEntries := mergeWidth, maxMergeEntries
	if slices.ContainsFunc(t.runs, (*run).hasHashedKeys) {
		width, maxEntries = hashedKeyMergeWidth, maxHashedKeyMergeEntries
	}
	for groups := groupParts(t.runs); len(groups) >= width; groups = groups[1:] {
		inputs, level := groups[:width], groups[0][0].Level
		if level == inputs[width-1][0].Level && countEntries(slices.Concat(inputs...)) <= maxEntries && (selected == nil || level < selected[0][0].Level) {
			selected = inputs
		}
	}
	return selected
}

func countEntries(runs []*run) (count int) {
	for _, r := range runs {
		count += r.EntryCount
	}
	return count
}

// NeedsMerge reports whether MergeRuns has work to do.
func (t *Tree) NeedsMerge() bool { return t.selectMergeInputs() != nil }

// MergeRuns merges some runs into new, synced files. It blocks. Its Edit must be applied before the next call.
func (t *Tree) MergeRuns(ctx context.Context) (Edit, error) {
	groups := t.selectMergeInputs()
	if groups == nil {
		return Edit{}, nil
	}
	inputs := slices.Concat(groups...)
	edit := Edit{removed: inputs}
	info := RunInfo{Level: inputs[0].Level + 1, FirstNumber: inputs[0].FirstNumber, LastNumber: inputs[len(inputs)-1].LastNumber}
	source, err := newMerger(groups)
	entryCount := countEntries(inputs)
	partCount := (entryCount-1)/t.options.maxRunEntries + 1
	if partCount > 1 {
		info.PartCount = partCount
	}
	for remaining := entryCount; remaining > 0 && err == nil; remaining -= info.EntryCount {
		info.EntryCount = remaining / (partCount - len(edit.added))
		var part *run
		part, err = t.writeRun(info, len(edit.added), func(writer *runWriter) error {
			return disk.GuardReads(inputs, func() error { return source.copyEntries(ctx, writer, info.EntryCount) })
		})
		edit.added = append(edit.added, part)
	}
	return edit, err
}

// mergeCursor iterates over the entries of one group.
type mergeCursor struct {
	// The next page is pageIndex of parts[0]. parts is empty after the last page.
	parts     []*run
	pageIndex int
	position  int
	values    pageValues
}

func (c *mergeCursor) loadNextPage() error {
	current := c.parts[0]
	if c.pageIndex == 0 {
		current.mapping.EnableReadahead()
	}
	var next page
	if err := current.readPage(c.pageIndex, &next); err != nil {
		return err
	}
	next.decode(&c.values)
	if c.pageIndex, c.position = c.pageIndex+1, 0; c.pageIndex == current.pageCount {
		c.parts, c.pageIndex = c.parts[1:], 0
	}
	return nil
}

// merger compares keys only: its inputs are ordered by Number, and the first of equal keys is taken.
type merger struct {
	cursors []*mergeCursor
	// keys has the current key of each cursor.
	keys []uint64
}

func newMerger(groups [][]*run) (*merger, error) {
	m := new(merger)
	return m, disk.GuardReads(groups, func() error {
		for _, parts := range groups {
			cursor := &mergeCursor{parts: parts}
			if err := cursor.loadNextPage(); err != nil {
				return err
			}
			m.cursors, m.keys = append(m.cursors, cursor), append(m.keys, cursor.values.columns[keyColumn][0])
		}
		return nil
	})
}

// copyEntries passes the next count entries to writer.
func (m *merger) copyEntries(ctx context.Context, writer *runWriter, count int) error {
	for range count {
		selected := findMinimum(m.keys)
		cursor := m.cursors[selected]
		columns, position := &cursor.values.columns, cursor.position
		writer.addEntry(columns[0][position], columns[1][position], columns[2][position], columns[3][position])
		if cursor.position++; cursor.position == cursor.values.count {
			if len(cursor.parts) == 0 {
				m.cursors, m.keys = slices.Delete(m.cursors, selected, selected+1), slices.Delete(m.keys, selected, selected+1)
				continue
			}
			if err := cmp.Or(ctx.Err(), writer.err, cursor.loadNextPage()); err != nil {
				return err
			}
		}
		m.keys[selected] = columns[keyColumn][cursor.position]
	}
	return nil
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
