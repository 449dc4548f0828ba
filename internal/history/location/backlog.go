package location

import (
	"context"
	"fmt"
	"strconv"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// formatBacklogDirectory holds objects whose names alone say that generation has reached those heights.
func formatBacklogDirectory(generation block.Generation) string {
	return fmt.Sprintf("backlog/%07d", generation)
}

// RecordBacklog notes that the blocks of generation are final up to finalHeight, unless an earlier note is still above the location's height.
// So a restore knows that the location lacks blocks that may survive elsewhere. It returns the noted height.
func (h *Head) RecordBacklog(ctx context.Context, generation block.Generation, finalHeight block.Height) (block.Height, error) {
	if noted, err := h.ReadBacklog(ctx, generation); err != nil || noted > h.Height {
		return noted, err
	}
	name := fmt.Sprintf("%s/%020d", formatBacklogDirectory(generation), finalHeight)
	if err := h.objects.WriteObject(ctx, name, []byte(name)); err != nil {
		return 0, fmt.Errorf("write %s/%s: %w", h.objects, name, err)
	}
	return finalHeight, nil
}

// ReadFinalHeight returns the greatest height that the location knows its newest generation to have reached. It may lack those blocks.
func (h *Head) ReadFinalHeight(ctx context.Context) (block.Height, error) {
	noted, err := h.ReadBacklog(ctx, h.GetGeneration())
	return max(h.Height, h.Restores[h.GetGeneration()], noted), err
}

// ReadBacklog returns the greatest noted height, or 0.
func (h *Head) ReadBacklog(ctx context.Context, generation block.Generation) (height block.Height, _ error) {
	directory := formatBacklogDirectory(generation)
	children, err := h.objects.ListChildren(ctx, directory)
	if err != nil {
		return 0, fmt.Errorf("list %s/%s: %w", h.objects, directory, err)
	}
	for name := range children {
		if noted, err := strconv.ParseUint(name, 10, 63); err == nil {
			height = max(height, block.Height(noted))
		}
	}
	return height, nil
}
