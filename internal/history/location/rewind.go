package location

import (
	"context"
	"errors"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// OpenWriterFromSnapshot is OpenWriter for a location whose verified manifest or newest chain state is damaged. It replays
// the chunks after the newest intact snapshot of config's history, or after the genesis. The writer keeps the chunks up
// to the archived height, and then those up to the verified height that precede the first damaged one. The error wraps
// ErrDamaged if it would have to drop a height that the nodes have deleted.
func OpenWriterFromSnapshot(ctx context.Context, head *Head, config *wire.Config) (*Writer, error) {
	history, archivedHeight := config.GetHistory(), block.Height(config.GetArchivedHeight())
	lastHeight := min(max(block.Height(history.GetVerifiedHeight()), archivedHeight), head.Height)
	base, err := head.findIntactManifest(ctx, history.GetVerifiedManifest(), lastHeight)
	if err != nil {
		return nil, err
	}
	w := &Writer{head: head}
	w.setBase(head.Manifest)
	w.Next.PendingSnapshot = "" // It may cover heights above lastHeight.
	if err := w.loadSnapshotState(ctx, history.GetSnapshot(), lastHeight); err != nil {
		return nil, err
	}
	if w.Next.Spans, err = base.truncateSpans(ctx, w.state.Height); err != nil {
		return nil, err
	}
	for read := range base.readChunks(ctx, w.state.Height+1, lastHeight) {
		// A chunk that starts at or below the state's height cannot be dropped without leaving a gap.
		if errors.Is(read.err, ErrDamaged) && w.state.Height >= archivedHeight && w.Next.getListedHeight() == w.state.Height {
			break
		} else if read.err != nil {
			return nil, read.err
		}
		if err := w.AdoptChunk(ctx, read.chunk, read.blocks[w.state.Height+1-read.chunk.First:]); err != nil {
			return nil, err
		}
	}
	if listedHeight := w.Next.getListedHeight(); listedHeight != w.state.Height {
		return nil, newDamageError(head.objects, FormatManifestName(base.Number), "its chunks end at height %d, expected %d", listedHeight, w.state.Height)
	}
	return w, nil
}

// findIntactManifest returns the first intact manifest from verifiedNumber that has minHeight, or else h. Among those
// with the verified chunks, it lists the fewest unverified pages. It skips the manifests that a repair has superseded.
func (h *Head) findIntactManifest(ctx context.Context, verifiedNumber uint64, minHeight block.Height) (*Head, error) {
	first := max(verifiedNumber, h.RelistedManifest)
	for number := first; verifiedNumber != 0 && number < min(h.Number, first+maxDamagedManifests); number++ {
		switch candidate, err := OpenManifest(ctx, h.objects, number); {
		case err == nil && candidate.Height >= minHeight:
			return candidate, nil
		case err != nil && !errors.Is(err, ErrDamaged):
			return nil, err
		}
	}
	return h, nil
}

// loadSnapshotState sets the writer to the newest intact chain state of at most maxHeight among snapshot, which may be
// nil, its predecessors and the genesis. It leaves Next.Spans unchanged.
func (w *Writer) loadSnapshotState(ctx context.Context, snapshot *wire.HistorySnapshot, maxHeight block.Height) (err error) {
	for {
		if snapshot == nil || snapshot.GetChainState() != "" && block.Height(snapshot.GetHeight()) <= maxHeight {
			if w.state, err = w.head.ReadChainState(ctx, snapshot.GetChainState()); err == nil {
				w.Next.Height, w.Next.ChainHash = w.state.Height, w.state.ChainHash.String()
				w.Next.ChainState, w.Next.Weight = snapshot.GetChainState(), snapshot.GetWeight()
				return nil
			} else if snapshot == nil || !errors.Is(err, ErrDamaged) {
				return err
			}
		}
		if snapshot.GetPrevious() == "" {
			snapshot = nil
		} else if snapshot, err = w.head.ReadSnapshot(ctx, snapshot.GetPrevious()); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
}

// truncateSpans returns the spans of h's chunks that end at or below height. It reads only the pages that cross height.
func (h *Head) truncateSpans(ctx context.Context, height block.Height) (kept []Span, err error) {
	for spans := h.Spans; ; {
		index := slices.IndexFunc(spans, func(span Span) bool { return span.Last > height })
		if index < 0 {
			return append(kept, spans...), nil
		}
		kept = append(kept, spans[:index]...)
		if spans[index].Level == 0 || spans[index].First > height {
			return kept, nil
		}
		if spans, err = h.readPage(ctx, spans[index]); err != nil {
			return nil, err
		}
	}
}

func (m *Manifest) getListedHeight() block.Height {
	if len(m.Spans) == 0 {
		return 0
	}
	return m.Spans[len(m.Spans)-1].Last
}

// DropInvalidPendingSnapshot clears Next.PendingSnapshot if that is damaged or does not continue Next.Snapshot. No
// read-back would accept it, and no other snapshot starts while it is listed.
func (w *Writer) DropInvalidPendingSnapshot(ctx context.Context) error {
	if w.Next.PendingSnapshot == "" {
		return nil
	}
	pending, err := w.head.ReadSnapshot(ctx, w.Next.PendingSnapshot)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if err != nil || pending.GetPrevious() != w.Next.Snapshot {
		w.Next.PendingSnapshot = ""
	}
	return nil
}
