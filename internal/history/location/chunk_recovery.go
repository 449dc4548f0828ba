package location

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// RecoverChunks is ListChunks for a repair, from height first to h.Height. For a damaged page that starts at or below
// maxPageHeight, it yields the intact chunks at that page's heights, and a span for each gap between them. The name
// of a gap has no hash, so ReadChunk reports it as missing. The caller must check the blocks against the chain.
func (h *Head) RecoverChunks(ctx context.Context, first, maxPageHeight block.Height) iter.Seq2[Span, error] {
	return h.walkSpans(ctx, first, h.Height, func(ctx context.Context, page Span) ([]Span, error) {
		children, err := h.readPage(ctx, page)
		if !errors.Is(err, ErrDamaged) || page.First > maxPageHeight {
			return children, err
		}
		chunks, err := h.listIntactChunks(ctx, page)
		return h.insertGaps(page, selectChunks(chunks)), err
	})
}

// listIntactChunks returns the chunks within the heights of page, ordered by First. They may overlap, since a writer that loses
// the race for a manifest leaves its own. It omits those of a history that a restore has replaced.
func (h *Head) listIntactChunks(ctx context.Context, page Span) (chunks []Span, _ error) {
	listings, stateHeight := map[string][]string{}, h.getChainStateHeight()
	var newestGeneration block.Generation
	for first := page.First; first <= page.Last; first++ {
		names, err := listObjectsAt(ctx, h.objects, listings, "blocks", first)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			chunk := Span{Name: name, First: first}
			entry, err := readChunkEnd(ctx, h.objects, &chunk)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
			generation := entry.Header.Epoch.Generation()
			if err != nil || generation < newestGeneration || !h.mayBeOfOwner(generation, chunk.Last) {
				continue
			}
			if generation > newestGeneration {
				newestGeneration, chunks = generation, slices.DeleteFunc(chunks, func(older Span) bool { return older.Last >= first })
			}
			if chunk.Last <= page.Last && (stateHeight < first || stateHeight >= chunk.Last) {
				chunks = append(chunks, chunk)
			}
		}
	}
	return chunks, nil
}

// mayBeOfOwner reports whether the owner's history may have a block of generation at height. The other elements of h.Restores
// prove nothing, since a reclaim may have overruled them.
func (h *Head) mayBeOfOwner(generation block.Generation, height block.Height) bool {
	if h.Owner == nil || generation == *h.Owner {
		return true
	}
	restoredHeight, isRestored := h.Restores[*h.Owner]
	return generation < *h.Owner && (!isRestored || height <= restoredHeight)
}

// getChainStateHeight returns the height in the name ChainState, or 0. The writers of earlier releases need a chunk to end there.
func (h *Head) getChainStateHeight() block.Height {
	var millions, units block.Height
	_, _ = fmt.Sscanf(h.ChainState, "chain/%d/%d-", &millions, &units)
	return millions*1e6 + units
}

// selectChunks returns the disjoint subset of chunks, which are ordered by First, that has the most blocks.
func selectChunks(chunks []Span) (selected []Span) {
	// blockCounts[index] is the size of the best subset of chunks[index:].
	blockCounts, successors := make([]int, len(chunks)+1), make([]int, len(chunks))
	for index, chunk := range slices.Backward(chunks) {
		successor := index + 1
		for successor < len(chunks) && chunks[successor].First <= chunk.Last {
			successor++
		}
		successors[index], blockCounts[index] = successor, max(blockCounts[index+1], chunk.countBlocks()+blockCounts[successor])
	}
	for index := 0; index < len(chunks); {
		if blockCounts[index] == blockCounts[index+1] {
			index++
		} else {
			selected, index = append(selected, chunks[index]), successors[index]
		}
	}
	return selected
}

// insertGaps returns spans for all heights of page: chunks, which are disjoint and ordered, and the gaps between them.
func (h *Head) insertGaps(page Span, chunks []Span) (spans []Span) {
	next, stateHeight := page.First, h.getChainStateHeight()
	appendGap := func(last block.Height) {
		for _, end := range []block.Height{min(stateHeight, last), last} {
			if next <= end {
				spans, next = append(spans, Span{Name: formatHeightPrefix("blocks", uint64(next)), First: next, Last: end}), end+1
			}
		}
	}
	for _, chunk := range chunks {
		appendGap(chunk.First - 1)
		spans, next = append(spans, chunk), chunk.Last+1
	}
	appendGap(page.Last)
	return spans
}
