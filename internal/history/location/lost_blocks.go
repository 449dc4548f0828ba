package location

import (
	"context"
	"errors"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// CopyChainState returns the orderers' state after the last block, with every inbox.
func (w *Writer) CopyChainState() (*chain.Snapshot, error) {
	return chain.DecodeSnapshot(w.state.Encode())
}

// ReadUnlistedBody returns the body of entry from a chunk above the head's height, or nil if none has it. It returns no substitute.
func (h *Head) ReadUnlistedBody(ctx context.Context, entry *block.Entry) ([]byte, error) {
	lister := heightLister{objects: h.objects, group: "blocks"}
	listed, err := lister.listObjects(ctx, h.Height+1, entry.Height)
	if err != nil {
		return nil, err
	}
	for _, object := range slices.Backward(listed) {
		chunk, blocks, _, err := readUnlistedChunk(ctx, h.objects, object)
		if errors.Is(err, ErrDamaged) || err == nil && chunk.Last < entry.Height {
			continue
		} else if err != nil {
			return nil, err
		}
		if body := blocks[entry.Height-chunk.First].GetBody(); !block.IsSubstitute(body) && block.HashBody(body) == entry.Header.BodyHash {
			return body, nil
		}
	}
	return nil, nil
}
