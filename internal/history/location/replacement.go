package location

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

// maxReplacementAttempts limits the races for the next manifest with an uploader, which writes one each second.
const maxReplacementAttempts = 30

// CommitReplacements is Commit for a location that a cluster goes on extending. The writer must have all blocks of its head
// again, some of them in other chunks. It returns a manifest that lists those, and is otherwise the newest one.
func (w *Writer) CommitReplacements(ctx context.Context) (*Head, error) {
	head, spans, height := w.head, w.Next.Spans, w.Next.Height
	// Without a chain state, the manifest is of format 1, whose chunks the first upload lists anew.
	if head.ChainState == "" || height != head.Height || slices.Equal(spans, head.Spans) {
		return head, nil
	}
	for range maxReplacementAttempts {
		var err error
		if head, err = head.Refresh(ctx); err != nil {
			return nil, err
		}
		// Only the cluster may answer a probe.
		if head.IsProbe || head.Height < height || head.LastGeneration != w.head.LastGeneration {
			break
		}
		for chunk, err := range head.ListChunks(ctx, height+1, head.Height) {
			if err == nil && chunk.First != height+1 {
				err = fmt.Errorf("%w: the chunks up to height %d have changed", ErrConflict, chunk.Last)
			}
			if err == nil {
				spans, err = appendSpan(ctx, head.objects, spans, chunk)
			}
			if err != nil {
				return nil, err
			}
			height = chunk.Last
		}
		if next, err := head.Amend(ctx, func(next *Manifest) { next.Spans, next.RelistedManifest = spans, head.Number+1 }); !errors.Is(err, ErrConflict) {
			return next, err
		}
	}
	return nil, ErrConflict
}
