package location

import (
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
)

const (
	referencePartPrefix = "genesis/references-"
	// concurrentReferenceParts hides the latency of the requests for the table's parts.
	concurrentReferenceParts = 32
)

// CopyReferenceParts writes the verified objects of names, which is the result of ListReferenceParts, to table.
func (h *Head) CopyReferenceParts(ctx context.Context, names []string, table io.Writer) error {
	for batch := range slices.Chunk(names, concurrentReferenceParts) {
		var reads errgroup.Group
		parts := make([][]byte, len(batch))
		for index, name := range batch {
			reads.Go(func() (err error) {
				parts[index], err = readObject(ctx, h.objects, name)
				return err
			})
		}
		err := reads.Wait()
		if err == nil {
			_, err = table.Write(slices.Concat(parts...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AddReferences lists the table of imported references, if a node without it has written h's origin and readPart, which is
// OriginSource.ReadReferences, returns one. The result is h, or a later head with another origin. Other writers may be active.
func (h *Head) AddReferences(ctx context.Context, readPart func(int) ([]byte, error)) (*Head, error) {
	origin, genesis, err := h.readOrigin(ctx)
	if err != nil || genesis.GetUniformBalance() != 0 || len(origin.References) > 0 {
		return h, err
	}
	completed := *origin
	if completed.References, err = writeParts(ctx, h.objects, referencePartPrefix, readPart); err != nil || len(completed.References) == 0 {
		return h, err
	}
	name, err := completed.write(ctx, h.objects)
	if err != nil {
		return h, err
	}
	for range maxCommitAttempts {
		switch newest, err := h.Refresh(ctx); {
		case err != nil:
			return h, err
		case newest.IsProbe || newest.LastGeneration != h.LastGeneration || newest.Owner != nil && h.IsOwnedByOther(*newest.Owner):
			return h, ErrConflict
		case newest.Origin != h.Origin:
			return newest, nil
		default:
			if next, err := newest.Amend(ctx, func(next *Manifest) { next.Origin = name }); !errors.Is(err, ErrConflict) {
				return next, err
			}
		}
	}
	return h, ErrConflict
}

// listIntactOriginReferences returns the parts of the table that h lists, or none if h is empty or its origin is damaged.
func (h *Head) listIntactOriginReferences(ctx context.Context) ([]string, error) {
	if h.IsEmpty() {
		return nil, nil
	}
	names, err := h.ListReferenceParts(ctx)
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return names, err
}
