package location

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// spansPerPage is the fan-out of the tree of spans. A chunk a second makes it 5 levels deep in a year, and a manifest
// then has about 70 spans.
const spansPerPage = 32

// Span names the object that holds the blocks from First to Last: at Level 0 a chunk, and above it a page that lists
// spansPerPage spans of the next lower level. A manifest holds the spans that are not yet in a page, so an upload
// writes few bytes, and a read by height follows one path.
type Span struct {
	Name        string
	Level       int `json:",omitempty"`
	First, Last block.Height
	// LastTime is the time at which Last was ordered.
	LastTime block.Timestamp
	// Size is that of a chunk with an offset table. It is 0 for a chunk of format 1.
	Size int `json:",omitempty"`
	// TableChecksum is that of the chunk's offset table, which ties a range read to this object. It is 0 if that was listed before cluster version 4.
	TableChecksum uint32 `json:",omitempty"`
	// IsLost marks a span of level 0 that has no object. Its LastTime may be too early. End is set if the cluster knew it.
	IsLost bool     `json:",omitempty"`
	End    ChainEnd `json:",omitzero"`
}

// appendSpan returns spans with chunk at the end, and writes the pages that are then full.
func appendSpan(ctx context.Context, objects objectstore.Store, spans []Span, chunk Span) ([]Span, error) {
	spans = append(slices.Clip(spans), chunk)
	for level := 0; len(spans) >= spansPerPage && spans[len(spans)-spansPerPage].Level == level; level++ {
		start := len(spans) - spansPerPage
		page := Span{Level: level + 1, First: spans[start].First, Last: chunk.Last, LastTime: chunk.LastTime}
		var err error
		if page.Name, err = writeJSON(ctx, objects, formatHeightPrefix("pages", uint64(page.First)), spans[start:]); err != nil {
			return nil, err
		}
		spans = append(spans[:start], page)
	}
	return spans, nil
}

// pageReader returns the spans that a span above level 0 lists.
type pageReader func(context.Context, Span) ([]Span, error)

func (h *Head) readPage(ctx context.Context, page Span) (spans []Span, err error) {
	err = readJSON(ctx, h.objects, page.Name, &spans)
	return spans, err
}

// ListChunks yields, in order, the chunks that hold the heights from first to last. An error ends the sequence.
func (h *Head) ListChunks(ctx context.Context, first, last block.Height) iter.Seq2[Span, error] {
	return h.walkSpans(ctx, first, last, h.readPage)
}

func (h *Head) walkSpans(ctx context.Context, first, last block.Height, readPage pageReader) iter.Seq2[Span, error] {
	return func(yield func(Span, error) bool) {
		if last > h.Height {
			yield(Span{}, fmt.Errorf("height %d is above the backup's height of %d", last, h.Height))
			return
		}
		for pending, next := h.Spans, max(first, 1); next <= last; {
			if len(pending) == 0 || pending[0].First > next {
				yield(Span{}, newDamageError(h.objects, FormatManifestName(h.Number), "it lists no chunk with height %d", next))
				return
			}
			span := pending[0]
			pending = pending[1:]
			switch {
			case span.Last < next:
			case span.Level > 0:
				children, err := readPage(ctx, span)
				if err != nil {
					yield(Span{}, err)
					return
				}
				pending = slices.Concat(children, pending)
			case !yield(span, nil):
				return
			default:
				next = span.Last + 1
			}
		}
	}
}
