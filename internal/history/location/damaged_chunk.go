package location

import (
	"context"
	"errors"
	"syscall"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// IsUnreadable reports whether err is damage, or an I/O error such as that of a bad sector. The latter may pass, so it allows
// a reader to use another copy, but never to record a loss.
func IsUnreadable(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, syscall.EIO) }

// CheckChunks reads the chunks of the heights from first to last, and passes the lost ranges. It returns the height up to which
// they are intact. If that is below last, the error says why, and wraps ErrDamaged unless a read has failed.
func (h *Head) CheckChunks(ctx context.Context, first, last block.Height, progress func(block.Height)) (intactHeight block.Height, _ error) {
	intactHeight = first - 1
	for read := range h.readChunks(ctx, first, last) {
		if read.err != nil && !read.chunk.IsLost || ctx.Err() != nil {
			return intactHeight, errors.Join(read.err, context.Cause(ctx))
		}
		intactHeight = min(read.chunk.Last, last)
		progress(intactHeight)
	}
	return last, nil
}
