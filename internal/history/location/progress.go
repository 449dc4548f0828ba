package location

import (
	"context"
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// Progress is what a location shows of one generation of a chain.
type Progress struct {
	// FinalHeight is a height that the generation has reached. The location may lack those blocks.
	FinalHeight block.Height
	// UploadedHeight is that of the last block in the location, and UploadedGeneration, which may be another one, has written its manifest.
	UploadedHeight     block.Height
	UploadedGeneration block.Generation
	// ChainHash is the hexadecimal one at UploadedHeight if the generation has written the last manifest, and otherwise "".
	ChainHash string
	// Successor is a generation that has replaced it, or 0. LastGeneration is the greatest one in use.
	Successor, LastGeneration block.Generation
}

// ReadProgress makes several reads. With an error, the result still has what the others have shown. A location that is empty or has another
// chain is an error too: it shows nothing of the blocks that the right one may have.
func ReadProgress(ctx context.Context, objects objectstore.Store, chainID string, generation block.Generation) (progress Progress, _ error) {
	last, successorErr := FindLastSuccessor(ctx, objects, chainID, generation)
	if last != generation {
		progress.Successor = last
	}
	head, err := Open(ctx, objects)
	if err == nil && head.ChainID != chainID {
		err = fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", objects, head.ChainID, chainID)
	}
	if err != nil {
		return progress, errors.Join(successorErr, err)
	}
	progress.UploadedHeight, progress.UploadedGeneration, progress.LastGeneration = head.Height, head.GetGeneration(), head.LastGeneration
	progress.FinalHeight, err = head.ReadBacklog(ctx, generation)
	switch owner := head.GetGeneration(); {
	case owner == generation:
		progress.FinalHeight, progress.ChainHash = max(progress.FinalHeight, head.Height), head.ChainHash
	case owner > generation && head.Owner != nil:
		progress.Successor = max(progress.Successor, owner)
	}
	return progress, errors.Join(successorErr, err)
}
