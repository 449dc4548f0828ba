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
	// maxRunEntries bounds a merge's duration, its temporary disk space (about 1 GB) and the memory for
	// its filter and fences (about 160 MB).
	maxRunEntries = 64 << 20
)

// selectMergeInputs returns the oldest runs of the lowest level that has enough for a merge, or nil.
func (t *Tree) selectMergeInputs() []*run {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var selected []*run
	width := mergeWidth
	if slices.ContainsFunc(t.runs, func(r *run) bool { return r.KeyRanges[1].First <= r.KeyRanges[1].Last }) {
		width = hashedKeyMergeWidth
	}
	for start := 0; start+width <= len(t.runs); start++ {
		inputs := t.runs[start : start+width]
		level := inputs[0].Level
		if level == inputs[width-1].Level && countEntries(inputs) <= maxRunEntries && (selected == nil || level < selected[0].Level) {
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

// MergeRuns merges some runs into a new, synced file. It blocks. Its Edit must be applied before the next call.
func (t *Tree) MergeRuns(ctx context.Context) (Edit, error) {
	inputs := t.selectMergeInputs()
	if inputs == nil {
		return Edit{}, nil
	}
	info := RunInfo{
		Level: inputs[0].Level + 1, EntryCount: countEntries(inputs),
		FirstNumber: inputs[0].FirstNumber, LastNumber: inputs[len(inputs)-1].LastNumber,
	}
	output, err := t.writeRun(info, func(writer *runWriter) error {
		return disk.GuardReads(inputs, func() error { return mergeEntries(ctx, inputs, writer) })
	})
	return Edit{added: output, removed: inputs}, err
}

// mergeCursor iterates over a run's entries.
type mergeCursor struct {
	run       *run
	pageIndex int // of the next page
	position  int
	values    pageValues
}

func (c *mergeCursor) loadNextPage() error {
	var next page
	if err := c.run.readPage(c.pageIndex, &next); err != nil {
		return err
	}
	next.decode(&c.values)
	c.pageIndex, c.position = c.pageIndex+1, 0
	return nil
}

// mergeEntries compares keys only: inputs are ordered by Number, and the first of equal keys is taken.
func mergeEntries(ctx context.Context, inputs []*run, writer *runWriter) error {
	cursors, keys := make([]*mergeCursor, len(inputs)), make([]uint64, len(inputs))
	for index, input := range inputs {
		cursors[index] = &mergeCursor{run: input}
		if err := cursors[index].loadNextPage(); err != nil {
			return err
		}
		keys[index] = cursors[index].values.columns[keyColumn][0]
	}
	for len(cursors) > 0 {
		selected := findMinimum(keys)
		cursor := cursors[selected]
		columns, position := &cursor.values.columns, cursor.position
		writer.addEntry(columns[0][position], columns[1][position], columns[2][position], columns[3][position])
		if cursor.position++; cursor.position == cursor.values.count {
			if cursor.pageIndex == cursor.run.pageCount {
				cursors, keys = slices.Delete(cursors, selected, selected+1), slices.Delete(keys, selected, selected+1)
				continue
			}
			if err := cmp.Or(ctx.Err(), writer.err, cursor.loadNextPage()); err != nil {
				return err
			}
		}
		keys[selected] = columns[keyColumn][cursor.position]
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
