package submission

import (
	"context"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// A parser may wait for the orderers or a shard before it refuses an element. The other elements wait with it, and so do the
// later batches of a stream. An element whose wait ends early is refused temporarily.

const (
	// A stream whose parser has waited for longer than slowParseTime does not let it wait again for parsePauseFactor times as long.
	slowParseTime    = 100 * time.Millisecond
	parsePauseFactor = 10
)

// computeParseTimeout leaves half of the call's time to the elements that pass.
func computeParseTimeout(ctx context.Context) time.Duration {
	return rpc.ComputeTimeout(ctx, defaultSubmitTimeout) / 2
}

// newViewChecker returns the checker of a parser.
func (s *Service) newViewChecker(ctx context.Context) *backend.ViewChecker {
	return s.ledger.NewViewChecker(ctx).WithTimeout(computeParseTimeout(ctx))
}

// parseThrottle keeps the waits of one stream's parsers from adding up.
type parseThrottle struct{ pauseEnd time.Time }

// limitWaits returns the context of the parsers of a batch with timeout, and a function that ends it and returns the time that they took.
func (t *parseThrottle) limitWaits(ctx context.Context, timeout time.Duration) (context.Context, func() time.Duration) {
	startTime := time.Now()
	if startTime.Before(t.pauseEnd) {
		timeout = 0
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	return ctx, func() time.Duration {
		cancel()
		elapsed := time.Since(startTime)
		if elapsed > slowParseTime {
			t.pauseEnd = time.Now().Add(parsePauseFactor * elapsed)
		}
		return elapsed
	}
}
