package location

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Reclaim makes cluster the owner again. It discards the blocks that restored clusters have ordered by themselves, for
// credits in flight and expired holds, and fails if one has a client's operation.
func (h *Head) Reclaim(ctx context.Context, cluster Cluster) (*Head, error) {
	base := h
	for err := base.CheckContinuation(cluster); err != nil && !errors.Is(err, ErrTakenOver); err = base.CheckContinuation(cluster) {
		if !errors.Is(err, errDiverged) || !base.IsOwnedByOther(cluster.Generation) || base.Number == 1 {
			return nil, err
		}
		previous, err := OpenManifest(ctx, h.objects, base.Number-1)
		if err == nil {
			err = base.checkNoClientOperation(ctx, previous.Height+1)
		}
		if err != nil {
			return nil, err
		}
		base = previous
	}
	restores := maps.Clone(h.Restores)
	for generation, height := range restores {
		restores[generation] = min(height, base.Height)
	}
	return h.Amend(ctx, func(next *Manifest) {
		*next = base.Manifest
		next.Owner, next.LastGeneration, next.Restores = &cluster.Generation, h.LastGeneration, restores
		next.IsProbe, next.Nonce, next.Uploader, next.UploaderHost = false, "", "", ""
		next.PendingSnapshot, next.Settings.ConfigVersion = "", 0
	})
}

// checkNoClientOperation reads the blocks from height first on.
func (h *Head) checkNoClientOperation(ctx context.Context, first block.Height) error {
	var decoder block.BodyDecoder
	for raw, err := range h.ReadBlocks(ctx, first, h.Height) {
		if err != nil {
			return err
		}
		body, err := decoder.Decode(raw.GetBody())
		if err != nil {
			return err
		}
		if slices.ContainsFunc(body.Operations, func(operation block.Operation) bool { return operation.Kind != block.KindExpireHold }) {
			return fmt.Errorf("%s has a client's operation of generation %d that this cluster lacks: their histories have diverged, so it stays fenced",
				h.objects, *h.Owner)
		}
	}
	return nil
}
