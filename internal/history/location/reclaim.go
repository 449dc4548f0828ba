package location

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// ErrReclaimIncomplete means that a failed reclaim may have written its manifest.
var ErrReclaimIncomplete = errors.New("the reclaim may have fenced the restored cluster, and must be repeated")

// Reclaim makes cluster the owner again. It discards the blocks that restored clusters have ordered by themselves, for
// credits in flight and expired holds, and fails if one has a client's operation. check gets the result before that
// is written, and its error leaves the location unchanged.
func (h *Head) Reclaim(ctx context.Context, cluster Cluster, check func(*Head) error) (*Head, error) {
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
	planned := &Head{Manifest: base.Manifest, objects: h.objects}
	planned.Number, planned.Owner, planned.LastGeneration, planned.Restores = h.Number+1, &cluster.Generation, h.LastGeneration, restores
	planned.IsProbe, planned.Nonce, planned.Uploader, planned.UploaderHost = false, "", "", ""
	planned.PendingSnapshot, planned.Settings, planned.Endpoints = "", cluster.Settings, cluster.Endpoints
	if err := check(planned); err != nil {
		return nil, err
	}
	reclaimed, err := h.Amend(ctx, func(next *Manifest) { *next = planned.Manifest })
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrReclaimIncomplete, err)
	}
	return reclaimed, nil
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
