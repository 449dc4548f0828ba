package location

import (
	"context"
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// Progress is what a location shows of one generation of a chain.
type Progress struct {
	// FinalHeight is a height that the generation has reached. The location may lack those blocks.
	FinalHeight block.Height
	// UploadedHeight is that of the last block in the location, of any generation.
	UploadedHeight block.Height
	// ChainHash is the hexadecimal one at UploadedHeight if the generation has written the last manifest, and otherwise "".
	ChainHash string
	// Successor is a generation that has replaced it, or 0. LastGeneration is the greatest one in use.
	Successor, LastGeneration block.Generation
}

// ReadProgress makes several reads. With an error, the result still has what the others have shown.
func ReadProgress(ctx context.Context, objects objectstore.Store, chainID string, generation block.Generation) (progress Progress, _ error) {
	last, successorErr := FindLastSuccessor(ctx, objects, chainID, generation)
	if last != generation {
		progress.Successor = last
	}
	head, err := OpenOrEmpty(ctx, objects)
	if err != nil || !head.IsEmpty() && head.ChainID != chainID {
		return progress, errors.Join(successorErr, err)
	}
	progress.UploadedHeight, progress.LastGeneration = head.Height, head.LastGeneration
	progress.FinalHeight, err = head.ReadBacklog(ctx, generation)
	switch owner := head.GetGeneration(); {
	case owner == generation:
		progress.FinalHeight, progress.ChainHash = max(progress.FinalHeight, head.Height), head.ChainHash
	case owner > generation && head.Owner != nil:
		progress.Successor = max(progress.Successor, owner)
	}
	return progress, errors.Join(successorErr, err)
}
