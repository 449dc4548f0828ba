package location

import (
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// Truncate returns h without its blocks above height, for HandOver. It ends earlier at an unreadable chunk above snapshot, which must
// end within height. substitutions are those up to height. It may write a chunk and pages, but no manifest.
func (h *Head) Truncate(ctx context.Context, snapshot *wire.HistorySnapshot, height block.Height, substitutions Substitutions) (_ *Head, err error) {
	w := &Writer{head: h}
	w.setBase(h.Manifest)
	if err := w.loadSnapshotState(ctx, snapshot, height); err != nil {
		return nil, err
	}
	if w.Next.Spans, err = h.truncateSpans(ctx, w.state.Height); err != nil {
		return nil, err
	}
	for read := range h.readChunks(ctx, w.Next.getListedHeight()+1, height) {
		if IsUnreadable(read.err) && uint64(w.Next.getListedHeight()) >= GetEndHeight(snapshot) {
			break
		} else if read.err != nil {
			return nil, read.err
		}
		chunk, blocks := read.chunk, read.blocks
		if chunk.Last > height {
			chunk = Span{First: chunk.First, Last: height}
			blocks = blocks[:chunk.countBlocks()]
			if err := writeChunk(ctx, h.objects, &chunk, blocks); err != nil {
				return nil, err
			}
		}
		if err := w.AdoptChunk(ctx, chunk, blocks[w.state.Height+1-chunk.First:]); err != nil {
			return nil, err
		}
	}
	truncated := *h
	truncated.Manifest = w.Next
	truncated.Substitutions = substitutions
	truncated.LostRanges = slices.DeleteFunc(slices.Clone(h.LostRanges), func(lost LostRange) bool { return lost.First > truncated.Height })
	return &truncated, nil
}
