package location

import (
	"context"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const movesDirectory = "moves"

// Move says that the cluster of Generation uses the location Target from ConfigVersion on. It is no manifest, which a
// replication of the former location to Target would put in the place of the cluster's own.
type Move struct {
	Generation    block.Generation
	ConfigVersion uint64
	Target        string
}

// RecordMove stores move in the location that the cluster has left.
func (h *Head) RecordMove(ctx context.Context, move Move) error {
	prefix := fmt.Sprintf("%s/%07d-%020d", movesDirectory, move.Generation, move.ConfigVersion)
	_, err := writeJSON(h.anchorWrites(ctx), h.objects, prefix, move)
	return err
}

// FindMoveTarget returns the location to which the cluster has moved since it wrote h, or "".
func (h *Head) FindMoveTarget(ctx context.Context) (string, error) {
	children, err := h.objects.ListChildren(ctx, movesDirectory)
	if err != nil {
		return "", fmt.Errorf("list %s/%s: %w", h.objects, movesDirectory, err)
	}
	for _, name := range slices.Backward(children.ListNames()) {
		var move Move
		if _, err := fmt.Sscanf(name, "%d-%d-", &move.Generation, &move.ConfigVersion); err != nil {
			continue // Other files are ignored.
		}
		// The ConfigVersion of a manifest without an uploader may be another generation's.
		hasUploadedSince := h.GetGeneration() == move.Generation && h.Uploader != "" && h.Settings.ConfigVersion >= move.ConfigVersion
		if h.GetGeneration() > move.Generation || hasUploadedSince {
			break
		}
		err := readJSON(ctx, h.objects, movesDirectory+"/"+name, &move)
		return move.Target, err
	}
	return "", nil
}
