package index

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"sync"
	"weak"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// The cold part of a tree is a list of spans in an object store, each of which covers consecutive blocks.
//
// A span of level 0 has the entries of one export. Entries are written once, because nothing in the object store is ever
// deleted. Instead, each spanFanOut spans of one level become the children of a span of the next, whose table is a
// summary: for each bucket of keys, a bitmap of the children that have it. A lookup thus takes two requests per level,
// for the descriptor and for one chunk, and skips the spans without its key, however the key ranges overlap. The list
// has under spanFanOut spans per level. See journal/cold-history.md.
const (
	spanFanOut = 16
	// maxSummaryInputEntries bounds the duration of the export that writes a summary. Larger spans get no parent.
	maxSummaryInputEntries = 512 << 20
)

// Span refers to the descriptor of the entries of the blocks FirstNumber to LastNumber.
type Span struct {
	Name string
	Extent
	Level                   int `json:",omitempty"`
	FirstNumber, LastNumber uint64
	// LastHeight is the global height of block LastNumber.
	LastHeight uint64
	// KeyRanges bound the entries of all descendants. EntryCount is the size of the span's own table.
	KeyRanges  KeyRanges
	EntryCount int
	// IsLost marks a lost span, which lacks the entries of the keys below LostKeyLimit. See lost_span.go.
	IsLost       bool   `json:",omitempty"`
	LostKeyLimit uint64 `json:",omitempty"`
}

type spanDescriptor struct {
	Children []Span `json:",omitempty"`
	Table    coldTable
	// Attachments are Export.Attachments.
	Attachments []string `json:",omitempty"`
}

// Cold says which entries a tree reads from Spans: those up to Number whose key is below KeyLimit. Neither ever decreases.
type Cold struct {
	Number, KeyLimit uint64
	// Spans cover the blocks from 1 to at least Number, with all keys.
	Spans []Span
}

// getLastNumber returns the last block whose entries of key are cold, or 0.
func (c *Cold) getLastNumber(key uint64) uint64 {
	if key >= c.KeyLimit {
		return 0
	}
	return c.Number
}

// coldClient is one job's or one request's access to the objects.
type coldClient struct {
	ctx     context.Context
	options *Options
	// descriptors maps names to functions that load a descriptor once.
	descriptors sync.Map
}

var errLocalOnly = NewUnavailableError("the read is limited to local files")

func (c *coldClient) writeObject(span *Span, kind string, data []byte) (string, error) {
	prefix := fmt.Sprintf("%s%s-%d-%d-%s", c.options.ObjectPrefix, c.options.Name, span.FirstNumber, span.LastNumber, kind)
	name, err := c.options.Objects.WriteObject(c.ctx, prefix, data)
	return name, wrapObjectError(prefix, err)
}

func (c *coldClient) readExtent(name string, extent Extent) ([]byte, error) {
	data, err := c.options.Objects.ReadRange(c.ctx, name, int64(extent.Offset), extent.Size, extent.verifyData)
	return data, wrapObjectError(name, err)
}

// decodedDescriptors lets the operations of a batch, each of which has its own client, share one decoding. A name has
// the hash of its content.
var decodedDescriptors, _ = lru.New[string, weak.Pointer[spanDescriptor]](4096) // The size is positive.

// readDescriptor returns a descriptor that the caller must not modify.
func (c *coldClient) readDescriptor(span *Span) (*spanDescriptor, error) {
	if !span.HasTable() {
		return nil, span.newLostError()
	}
	data, err := c.readExtent(span.Name, span.Extent)
	if err != nil {
		return nil, err
	}
	reference, _ := decodedDescriptors.Get(span.Name)
	descriptor := reference.Value()
	if descriptor == nil {
		descriptor = new(spanDescriptor)
		if err := json.Unmarshal(data, descriptor); err != nil {
			return nil, wrapObjectError(span.Name, err)
		}
		decodedDescriptors.Add(span.Name, weak.Make(descriptor))
	}
	return descriptor, nil
}

// getDescriptor is readDescriptor, and keeps the result for the client's later calls.
func (c *coldClient) getDescriptor(span *Span) (*spanDescriptor, error) {
	if c == nil {
		return nil, errLocalOnly
	}
	if span.IsMissing() {
		return nil, NewUnavailableError("this replica has not yet copied the history up to block %d", span.LastNumber)
	}
	load, _ := c.descriptors.LoadOrStore(span.Name, sync.OnceValues(func() (*spanDescriptor, error) { return c.readDescriptor(span) }))
	return load.(func() (*spanDescriptor, error))()
}

// writeSpan uploads the table and the descriptor of span, and completes it.
func (c *coldClient) writeSpan(span *Span, descriptor spanDescriptor, source pageSource) (err error) {
	if descriptor.Table, err = c.writeColdTable(span, source); err != nil {
		return err
	}
	data, err := json.Marshal(descriptor)
	if err == nil {
		span.Extent = Extent{Size: len(data), Checksum: xxhash.Sum64(data)}
		span.Name, err = c.writeObject(span, "span", data)
	}
	return err
}

// Export selects the blocks that ExportEntries uploads.
type Export struct {
	// Previous are the spans of all earlier blocks.
	Previous               []Span
	LastNumber, LastHeight uint64
	// LocalKeys, if not nil, has the keys whose entries are left out.
	LocalKeys *KeyRange
	// Convert is called with each other entry, in order, and may change its values.
	Convert func(*Entry)
	// Attachments are names that FindSpan returns.
	Attachments []string
	Pace        Pace
}

// GetLastNumber returns the last block that spans cover, or 0.
func GetLastNumber(spans []Span) uint64 {
	if len(spans) == 0 {
		return 0
	}
	return spans[len(spans)-1].LastNumber
}

// ExportEntries uploads the entries of the blocks after export.Previous, and returns the spans of all blocks up to
// export.LastNumber. It requires WithContext, and blocks.
func (t *Tree) ExportEntries(export Export) ([]Span, error) {
	span := Span{FirstNumber: GetLastNumber(export.Previous) + 1, LastNumber: export.LastNumber, LastHeight: export.LastHeight}
	err := t.writeLeaf(&span, export.Attachments, export.Pace, func(cold *Cold) bool { return cold.Number < span.FirstNumber }, func(entry *Entry) bool {
		if export.LocalKeys != nil && export.LocalKeys.contains(entry.Key) {
			return false
		}
		export.Convert(entry)
		return true
	})
	if err != nil {
		return nil, err
	}
	return t.client.appendSpan(export.Previous, span, export.Pace)
}

// writeLeaf uploads those local entries of span's blocks that keep accepts, and completes span. isLocal reports whether a tree
// with that cold part still has all of them.
func (t *Tree) writeLeaf(span *Span, attachments []string, pace Pace, isLocal func(*Cold) bool, keep func(*Entry) bool) error {
	t.mutex.RLock()
	tables, cold := t.tables, t.cold
	recent := make([]Entry, t.frozen.count+t.active.count)
	t.frozen.copyEntries(recent[:t.frozen.count])
	t.active.copyEntries(recent[t.frozen.count:])
	t.mutex.RUnlock()
	if !isLocal(cold) {
		return NewUnavailableError("the export starts at block %d, but the blocks up to %d are cold", span.FirstNumber, cold.Number)
	}
	var sources []pageSource
	for _, parts := range groupParts(tables) {
		if parts[0].LastNumber >= span.FirstNumber {
			sources = append(sources, newTableSource(parts, pace))
		}
	}
	sorted := make([]Entry, len(recent))
	sortEntries(recent, sorted)
	sources = append(sources, newSliceSource(sorted))
	for index, source := range sources {
		sources[index] = source.filterEntries(func(entry *Entry) bool { return span.FirstNumber <= entry.Number && entry.Number <= span.LastNumber })
	}
	return disk.GuardReads(tables, func() error {
		merged, err := newMerger(sources)
		if err != nil {
			return err
		}
		return t.client.writeSpan(span, spanDescriptor{Attachments: attachments}, pageSource(merged.readPage).filterEntries(func(entry *Entry) bool {
			entry.LocalValue = 0
			return keep(entry)
		}))
	})
}

// appendSpan returns previous with span at the end, and writes the parents that are then due.
func (c *coldClient) appendSpan(previous []Span, span Span, pace Pace) (_ []Span, err error) {
	spans := append(slices.Clone(previous), span)
	for first := len(spans) - spanFanOut; err == nil && first >= 0 && needsParent(spans[first:]); first = len(spans) - spanFanOut {
		span, err = c.writeParent(spans[first:], pace)
		spans = append(spans[:first], span)
	}
	return spans, err
}

func needsParent(spans []Span) bool {
	entryCount := 0
	for _, span := range spans {
		entryCount += span.EntryCount
		if span.Level != spans[0].Level || span.IsLost {
			return false
		}
	}
	return entryCount <= maxSummaryInputEntries
}

func (c *coldClient) writeParent(children []Span, pace Pace) (Span, error) {
	last := &children[len(children)-1]
	parent := Span{Level: last.Level + 1, FirstNumber: children[0].FirstNumber, LastNumber: last.LastNumber, LastHeight: last.LastHeight}
	sources := make([]pageSource, len(children))
	for index := range children {
		descriptor, err := c.readDescriptor(&children[index])
		if err != nil {
			return parent, err
		}
		var previous Entry
		sources[index] = c.newColdSource(&descriptor.Table, descriptor.Table.Chunks, pace).filterEntries(func(entry *Entry) (isNew bool) {
			*entry = Entry{Key: c.options.GetBucket(entry.Key), Values: [2]uint64{1 << index}}
			isNew, previous = *entry != previous, *entry
			return isNew
		})
	}
	merged, err := newMerger(sources)
	if err == nil {
		err = c.writeSpan(&parent, spanDescriptor{Children: children}, combineBitmaps(merged))
	}
	for _, child := range children {
		parent.KeyRanges.addRanges(child.KeyRanges)
	}
	return parent, err
}

// combineBitmaps yields one entry per key, whose first value is the union of that key's.
func combineBitmaps(source *merger) pageSource {
	var input pageValues
	position := 0
	return func(values *pageValues) error {
		for values.count = 0; ; position++ {
			if position == input.count {
				position = 0
				if source.isEmpty() {
					input.count = 0
					return nil
				}
				if err := source.readPage(&input); err != nil {
					return err
				}
			}
			switch entry := input.getEntry(position); {
			case values.count > 0 && values.columns[keyColumn][values.count-1] == entry.Key:
				values.columns[firstValueColumn][values.count-1] |= entry.Values[0]
			case values.count == pageEntries:
				return nil
			default:
				values.appendEntry(&entry)
			}
		}
	}
}

// FindSpan returns the first span of level 0 that satisfies isAtOrAfter, and its attachments. The last span must satisfy it.
func (t *Tree) FindSpan(isAtOrAfter func(Span) bool) (Span, []string, error) {
	for spans := t.GetCold().Spans; ; {
		span := spans[slices.IndexFunc(spans, isAtOrAfter)]
		descriptor, err := t.client.getDescriptor(&span)
		if err != nil {
			return span, nil, err
		}
		spans = descriptor.Children
		if span.Level == 0 {
			return span, descriptor.Attachments, nil
		}
	}
}

// VerifySpans reads back, without a cache, every object that spans add to verified. It checks that they continue verified
// without a gap, and visits the new entries.
func VerifySpans(ctx context.Context, objects Objects, spans, verified []Span, visit func(Entry)) error {
	client, nextNumber := &coldClient{ctx: ctx, options: &Options{Objects: objects}}, uint64(1)
	var verifyList func([]Span) error
	verifyList = func(spans []Span) error {
		for _, span := range spans {
			if span.FirstNumber != nextNumber {
				return fmt.Errorf("span %s starts at block %d, expected %d", span.Name, span.FirstNumber, nextNumber)
			}
			if span.HasTable() && !slices.Contains(verified, span) {
				descriptor, err := client.verifySpan(&span, visit)
				if err == nil {
					err = verifyList(descriptor.Children)
				}
				if err != nil {
					return err
				}
			}
			nextNumber = span.LastNumber + 1
		}
		return nil
	}
	return verifyList(spans)
}

func (c *coldClient) verifySpan(span *Span, visit func(Entry)) (*spanDescriptor, error) {
	descriptor, err := readUncachedDescriptor(c.ctx, c.options.Objects, span)
	if err != nil {
		return nil, err
	}
	var values pageValues
	entryCount, source := 0, c.newColdSource(&descriptor.Table, descriptor.Table.Chunks, c.ctx.Err)
	for err = source(&values); err == nil && values.count > 0; err = source(&values) {
		for position := 0; position < values.count && span.Level == 0; position++ {
			visit(values.getEntry(position))
		}
		entryCount += values.count
	}
	if err == nil && (entryCount != span.EntryCount || span.Level > 0 && GetLastNumber(descriptor.Children) != span.LastNumber) {
		err = fmt.Errorf("span %s has %d entries and %d children, which do not match %+v", span.Name, entryCount, len(descriptor.Children), span)
	}
	return descriptor, err
}

// DownloadTables creates the files that a tree with cold needs if it has no later block: those of the keys from
// cold.KeyLimit. It syncs them, but not their directory.
func DownloadTables(ctx context.Context, options Options, cold Cold) ([]TableInfo, error) {
	options.SmallMergeEntries = math.MaxInt
	tree, err := Open(options, nil, cold)
	if err == nil {
		err = tree.WithContext(ctx).downloadSpans(cold.Spans)
	}
	if err != nil {
		return nil, err
	}
	return tree.ApplyEdit(Edit{}), nil
}

func (t *Tree) downloadSpans(spans []Span) error {
	query := rangeQuery{keys: KeyRange{First: t.cold.KeyLimit, Last: math.MaxUint64}, last: math.MaxUint64}
	for _, span := range spans {
		if !query.overlaps(&span) || t.cold.KeyLimit == math.MaxUint64 {
			continue
		}
		if err := span.checkKeys(query.keys); err != nil {
			return err
		}
		descriptor, err := t.client.readDescriptor(&span)
		if err == nil && span.Level > 0 {
			err = t.downloadSpans(descriptor.Children)
		} else if err == nil {
			err = t.downloadChunks(&span, &descriptor.Table, descriptor.Table.selectChunks(&query))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Tree) downloadChunks(span *Span, source *coldTable, chunks []chunk) error {
	info, pace := TableInfo{FirstNumber: span.FirstNumber, LastNumber: span.LastNumber}, t.client.ctx.Err
	for _, selected := range chunks {
		info.EntryCount += selected.EntryCount
	}
	entries := t.client.newColdSource(source, chunks, pace).filterEntries(func(entry *Entry) bool { return entry.Key >= t.cold.KeyLimit })
	edit, err := t.writeParts(info, []pageSource{entries})
	for ; err == nil && len(edit.added) > 0; edit, err = t.MergeTables(SmallMerge, pace) {
		t.ApplyEdit(edit)
		if err := t.removeFiles(edit.removed); err != nil {
			return err
		}
	}
	return err
}
