package location

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// An I/O error may be a bad sector, or an outage that will pass. So a repair takes the blocks of such a chunk or page from elsewhere, but
// never records them as lost, and leaves the chunk's file alone.

func isIOError(err error) bool { return errors.Is(err, syscall.EIO) }

// refuseLossAfterIOError returns an error if an unreadable object may have the heights from first to last.
func (r *Repair) refuseLossAfterIOError(first, last block.Height) error {
	if r.ioErr == nil {
		return nil
	}
	return fmt.Errorf("%w, and no other source has the heights %d to %d. If that error is permanent, move the file out of the location, and repeat the repair",
		r.ioErr, first, last)
}

// writeReadableChunk is writeChunk, but after an I/O error it picks a name that the unreadable object does not have.
func (r *Repair) writeReadableChunk(ctx context.Context, chunk *Span, blocks []*pollardv1.RawBlock) error {
	prefix := formatHeightPrefix("blocks", uint64(chunk.First))
	if r.ioErr != nil {
		prefix += fmt.Sprintf("-%d", r.stored.Number)
	}
	return writeChunkWithPrefix(ctx, r.objects, prefix, chunk, blocks)
}
