package index

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/platform/parallel"
)

const (
	// A scan that may end early starts with minScanWidth concurrent requests, and doubles them in each round.
	minScanWidth = 16
	maxScanWidth = 128
	// maxConcurrentKeys limits the keys of one FindEntries call that are read from the cold part at a time.
	maxConcurrentKeys = 32
	// maxUnsummarizedChildren is the number of candidate children that cost no more to read than their summary.
	maxUnsummarizedChildren = 2
)

// rangeQuery selects the entries in keys whose Number is from first to last.
type rangeQuery struct {
	keys         KeyRange
	first, last  uint64
	isDescending bool
}

func (q *rangeQuery) overlaps(span *Span) bool {
	return max(q.first, span.FirstNumber) <= min(q.last, span.LastNumber) && span.KeyRanges.overlaps(q.keys)
}

// selectSpans returns the steps for the spans that overlap the query and whose bit is set in bitmap, if that is not nil.
func (q *rangeQuery) selectSpans(spans []Span, bitmap *uint64) (steps []scanStep) {
	for index := range spans {
		if q.overlaps(&spans[index]) && (bitmap == nil || *bitmap>>index&1 != 0) {
			steps = append(steps, scanStep{span: &spans[index]})
		}
	}
	return steps
}

// scanStep is a part of a scan's result. A span expands to spans or chunks, and a chunk to entries.
type scanStep struct {
	span *Span
	// object holds extent, if the step is a chunk.
	object  string
	extent  Extent
	entries []Entry
	err     error
}

func (s *scanStep) needsRequest() bool { return s.span != nil || s.object != "" }

// scanSpans visits the entries of query by span, and within one by key. It returns false once visit has. Each round expands
// the first width steps concurrently. An error counts only once the scan reaches its step.
func (c *coldClient) scanSpans(spans []Span, query rangeQuery, width int, visit func(Entry) bool) (bool, error) {
	steps := query.selectSpans(spans, nil)
	if query.isDescending {
		slices.Reverse(steps)
	}
	for len(steps) > 0 {
		if steps[0].needsRequest() {
			steps, width = c.expandSteps(steps, &query, width), min(2*width, maxScanWidth)
			continue
		}
		if steps[0].err != nil {
			return false, steps[0].err
		}
		for _, entry := range steps[0].entries {
			if !visit(entry) {
				return false, nil
			}
		}
		steps = steps[1:]
	}
	return true, nil
}

func (c *coldClient) expandSteps(steps []scanStep, query *rangeQuery, width int) []scanStep {
	if c == nil {
		return []scanStep{{err: errLocalOnly}}
	}
	var expansions [][]scanStep
	var selected []int
	for index := 0; index < len(steps) && len(selected) < width; index++ {
		expansions = append(expansions, steps[index:index+1])
		if steps[index].needsRequest() {
			selected = append(selected, index)
		}
	}
	_ = parallel.ForEach(len(selected), width, func(position int) error { // Each step keeps its own error.
		expansion, err := c.expandStep(&steps[selected[position]], query)
		if err != nil {
			expansion = []scanStep{{err: err}}
		} else if query.isDescending {
			slices.Reverse(expansion)
		}
		expansions[selected[position]] = expansion
		return nil
	})
	return slices.Concat(append(expansions, steps[len(expansions):])...)
}

func (c *coldClient) expandStep(step *scanStep, query *rangeQuery) (steps []scanStep, _ error) {
	if step.span == nil {
		entries, err := c.readChunk(step.object, step.extent, query)
		if query.isDescending {
			slices.Reverse(entries)
		}
		return []scanStep{{entries: entries}}, err
	}
	if err := step.span.checkKeys(query.keys); err != nil {
		return nil, err
	}
	descriptor, err := c.getDescriptor(step.span)
	if err != nil {
		return nil, err
	}
	source := &descriptor.Table
	if step.span.Level == 0 {
		for _, selected := range source.selectChunks(query) {
			steps = append(steps, scanStep{object: source.Objects[selected.ObjectIndex], extent: selected.Extent})
		}
		return steps, nil
	}
	bucket := c.options.GetBucket(query.keys.First)
	steps = query.selectSpans(descriptor.Children, nil)
	if len(steps) <= maxUnsummarizedChildren || bucket != c.options.GetBucket(query.keys.Last) {
		return steps, nil
	}
	var bitmap uint64
	summaryQuery := rangeQuery{keys: KeyRange{First: bucket, Last: bucket}}
	// A summary has each key once, so only the last candidate can hold it.
	if chunks := source.selectChunks(&summaryQuery); len(chunks) > 0 {
		last := &chunks[len(chunks)-1]
		var entries []Entry
		if entries, err = c.readChunk(source.Objects[last.ObjectIndex], last.Extent, &summaryQuery); len(entries) > 0 {
			bitmap = entries[0].Values[0]
		}
	}
	return query.selectSpans(descriptor.Children, &bitmap), err
}

// readChunk returns a chunk's entries of query, in ascending order.
func (c *coldClient) readChunk(object string, extent Extent, query *rangeQuery) (entries []Entry, _ error) {
	data, err := c.readExtent(object, extent)
	for current := new(page); err == nil && len(data) > 0; {
		if data, err = current.parseFromChunk(data); err != nil || current.columns[keyColumn].getValue(current.count-1) < query.keys.First {
			continue
		}
		for position := range current.count {
			if entry := current.getEntry(position); entry.Key > query.keys.Last {
				return entries, nil
			} else if entry.Key >= query.keys.First && query.first <= entry.Number && entry.Number <= query.last {
				entries = append(entries, entry)
			}
		}
	}
	return entries, err
}

// visitCold visits the cold entries of the search's keys. cold is s.cold: a goroutine that took it from s would
// move every search to the heap.
func (s *keySearch) visitCold(client *coldClient, cold *Cold, reportLoss func(keyIndex int, err error)) error {
	var queries []rangeQuery
	var keyIndexes []int
	for keyIndex, key := range s.keys {
		if cold.getLastNumber(key) == 0 {
			continue
		}
		query := rangeQuery{keys: KeyRange{First: key, Last: key}, last: cold.Number}
		if lost := findLastLoss(cold.Spans, &query); lost != nil && reportLoss != nil {
			reportLoss(keyIndex, lost.newLostError())
			query.first = lost.LastNumber + 1
		}
		queries, keyIndexes = append(queries, query), append(keyIndexes, keyIndex)
	}
	if len(keyIndexes) == 0 {
		return nil
	}
	found, limit := make([][]Entry, len(keyIndexes)), maxConcurrentKeys
	if client == nil {
		limit = 1
	}
	err := parallel.ForEach(len(keyIndexes), limit, func(position int) error {
		_, err := client.scanSpans(cold.Spans, queries[position], maxScanWidth, func(entry Entry) bool {
			found[position] = append(found[position], entry)
			return true
		})
		return err
	})
	for position := 0; position < len(found) && err == nil; position++ {
		for _, entry := range found[position] {
			s.visitEntry(keyIndexes[position], entry)
		}
	}
	return err
}
