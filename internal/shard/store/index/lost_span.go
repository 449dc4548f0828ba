package index

import (
	"context"
	"errors"
	"math"
	"slices"
)

// A lost span stands for blocks whose exported entries are gone, in this tree or in the other tree of the same store. It is of
// level 0 and never gets a parent, so the span lists of both trees can be cut there. Each read of a key that it may have had fails.
//
//	Name == ""                   every entry is lost
//	Name != "", LostKeyLimit > 0 its table has the keys from LostKeyLimit, which a replica had kept
//	Name != "", LostKeyLimit = 0 its table is complete

// NewLostSpan returns a span without entries. original, if not nil, is the span that it replaces, and limits the keys that fail.
func NewLostSpan(firstNumber, lastNumber, lastHeight uint64, original *Span) Span {
	lost := Span{
		FirstNumber: firstNumber, LastNumber: lastNumber, LastHeight: lastHeight, IsLost: true, LostKeyLimit: math.MaxUint64,
		KeyRanges: KeyRanges{{Last: HashedKeyBit - 1}, {First: HashedKeyBit, Last: math.MaxUint64}},
	}
	if original != nil {
		lost.KeyRanges = original.KeyRanges
	}
	return lost
}

// NarrowKeyRanges limits the ranges of s, if it has no table, to those that a consecutive list of other spans has for its blocks.
// It does nothing unless others cover those blocks. No time bounds the keys, since an ID may be dated after its block.
func (s *Span) NarrowKeyRanges(others []Span) {
	if s.HasTable() || len(others) == 0 || others[0].FirstNumber > s.FirstNumber || GetLastNumber(others) < s.LastNumber {
		return
	}
	bounds := emptyKeyRanges
	for _, other := range others {
		if other.FirstNumber <= s.LastNumber && s.FirstNumber <= other.LastNumber {
			bounds.addRanges(other.KeyRanges)
		}
	}
	for part, bound := range bounds {
		narrowed := KeyRange{First: max(s.KeyRanges[part].First, bound.First), Last: min(s.KeyRanges[part].Last, bound.Last)}
		if narrowed.First > narrowed.Last {
			narrowed = emptyKeyRanges[part]
		}
		s.KeyRanges[part] = narrowed
	}
}

// HasTable is false for a span of which every entry is lost.
func (s *Span) HasTable() bool { return s.LostKeyLimit != math.MaxUint64 }

// checkKeys returns an error if the span may have lost an entry of keys.
func (s *Span) checkKeys(keys KeyRange) error {
	if keys.First < s.LostKeyLimit && s.KeyRanges.overlaps(KeyRange{First: keys.First, Last: min(keys.Last, s.LostKeyLimit-1)}) {
		return s.newLostError()
	}
	return nil
}

// findLastLoss returns the last of spans that may have lost an entry of query, or nil.
func findLastLoss(spans []Span, query *rangeQuery) *Span {
	for index := len(spans) - 1; index >= 0; index-- {
		if span := &spans[index]; span.IsLost && query.overlaps(span) && span.checkKeys(query.keys) != nil {
			return span
		}
	}
	return nil
}

func (s *Span) newLostError() error {
	return NewUnavailableError("the shard's history from its block %d to its block %d, up to height %d, is lost", s.FirstNumber, s.LastNumber, s.LastHeight)
}

// TrimLostSpans returns the spans from which an export by a tree with cold blocks up to coldNumber, at coldHeight, continues. They
// reach that block, and no lost span passes it.
func TrimLostSpans(spans []Span, coldNumber, coldHeight uint64) []Span {
	var original *Span
	if end := slices.IndexFunc(spans, func(span Span) bool { return span.IsLost && span.LastNumber > coldNumber }); end >= 0 {
		original, spans = &spans[end], spans[:end]
	}
	spans = slices.Clone(spans)
	if last := GetLastNumber(spans); last < coldNumber {
		spans = append(spans, NewLostSpan(last+1, coldNumber, coldHeight, original))
	}
	return spans
}

// ExportLocalEntries gives each span without a table the entries that the tree keeps for cold blocks. convert may change their
// values. It requires WithContext, and blocks.
func (t *Tree) ExportLocalEntries(spans []Span, convert func(*Entry), pace Pace) error {
	for index := range spans {
		span := &spans[index]
		if span.HasTable() {
			continue
		}
		keyRanges, keyLimit := span.KeyRanges, t.GetCold().KeyLimit
		if keyLimit == math.MaxUint64 {
			return errors.New("the replica has no entries of its cold blocks")
		}
		err := t.writeLeaf(span, nil, pace, func(cold *Cold) bool { return cold.KeyLimit == keyLimit }, func(entry *Entry) bool {
			convert(entry)
			return entry.Key >= keyLimit
		})
		if err != nil {
			return err
		}
		// keyLimit is that of a time, so the hashed keys are all in the table.
		if lost := (KeyRange{First: keyRanges[0].First, Last: min(keyRanges[0].Last, keyLimit-1)}); keyLimit > 0 && lost.First <= lost.Last {
			span.KeyRanges.addRanges(KeyRanges{lost, emptyKeyRanges[1]})
		}
		span.LostKeyLimit = keyLimit
	}
	return nil
}

// AppendSpan returns spans with leaf, a span of level 0, at the end. It writes the parents that are then due, and blocks.
func AppendSpan(ctx context.Context, options Options, spans []Span, leaf Span) ([]Span, error) {
	tree, err := Open(options, nil, Cold{})
	if err != nil {
		return nil, err
	}
	return tree.WithContext(ctx).client.appendSpan(spans, leaf, ctx.Err)
}

// ReadChildren returns the children of span, after checking its descriptor. It blocks.
func ReadChildren(ctx context.Context, objects Objects, span *Span) ([]Span, error) {
	descriptor, err := readUncachedDescriptor(ctx, objects, span)
	if err != nil {
		return nil, err
	}
	return descriptor.Children, nil
}

// VerifyLeaf reads back a span of level 0 that has a table, and returns its attachments, which it reads too. It blocks.
func VerifyLeaf(ctx context.Context, objects Objects, span *Span) ([]string, error) {
	client := &coldClient{ctx: ctx, options: &Options{Objects: objects}}
	descriptor, err := client.verifySpan(span, func(Entry) {})
	if err != nil {
		return nil, err
	}
	for _, name := range descriptor.Attachments {
		if _, err := objects.ReadObject(ctx, name); err != nil {
			return nil, wrapObjectError(name, err)
		}
	}
	return descriptor.Attachments, nil
}
