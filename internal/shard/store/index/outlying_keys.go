package index

import (
	"slices"
	"sort"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// maxOutlyingSpans bounds the result of SplitMissingSpan, and so the manifest and the cost of each duplicate check.
const maxOutlyingSpans = 256

// SplitMissingSpan takes the tree's result of NewMissingSpan, and returns spans with the same entries but narrower ranges: the keys
// without HashedKeyBit from firstKey on get one span for each aligned run of runKeys. So a few outliers make few other keys unavailable. It blocks.
func (t *Tree) SplitMissingSpan(missing Span, firstKey, runKeys uint64) ([]Span, error) {
	t.mutex.RLock()
	tables, cold := t.tables, t.cold
	t.mutex.RUnlock()
	if firstKey == 0 || cold.getLastNumber(firstKey) > 0 {
		return []Span{missing}, nil // The tables lack some of those keys.
	}
	// rest has the keys for which no span is left.
	runs, rest := []KeyRanges{}, emptyKeyRanges
	err := disk.GuardReads(tables, func() error {
		for _, source := range tables {
			for next, last := firstKey, source.KeyRanges[0].Last; source.FirstNumber <= missing.LastNumber && next <= last; {
				key, err := source.findKeyFrom(next)
				if err != nil {
					return err
				}
				if len(runs) == maxOutlyingSpans {
					rest.addRanges(KeyRanges{{First: key, Last: last}, emptyKeyRanges[1]})
					break
				}
				next = key - key%runKeys + runKeys
				if run := (KeyRanges{{First: next - runKeys, Last: next - 1}, emptyKeyRanges[1]}); !slices.Contains(runs, run) {
					runs = append(runs, run)
				}
			}
		}
		return nil
	})
	missing.KeyRanges[0].Last = min(missing.KeyRanges[0].Last, firstKey-1)
	spans := []Span{missing}
	for _, missing.KeyRanges = range append(runs, rest) {
		spans = append(spans, missing)
	}
	return spans, err
}

// findKeyFrom returns the table's lowest key from first on, which must exist.
func (t *table) findKeyFrom(first uint64) (uint64, error) {
	pageIndex, err := t.findPage(Query{Key: first})
	for current := new(page); err == nil && pageIndex < t.pageCount; pageIndex++ {
		if err = t.readPage(pageIndex, current); err != nil {
			break
		}
		keys := &current.columns[keyColumn]
		if position := sort.Search(current.count, func(index int) bool { return keys.getValue(index) >= first }); position < current.count {
			return keys.getValue(position), nil
		}
	}
	if err != nil {
		return 0, err
	}
	return 0, disk.NewCorruptionError("%s has no key from %d on, but its range ends at %d", t.path, first, t.KeyRanges[0].Last)
}

// mayContain reports whether key may have a cold entry with a Number above number.
func (c *Cold) mayContain(key, number uint64) bool {
	if number >= c.getLastNumber(key) {
		return false
	}
	for index := range c.Spans {
		if c.Spans[index].KeyRanges.contains(key) {
			return true
		}
	}
	return false
}
