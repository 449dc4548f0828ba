package audit

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// rateLimitedSource lists one block per call. It refuses the first call for each height, and each call that overlaps another.
type rateLimitedSource struct {
	// refusedHeight is refused on every call.
	refusedHeight    uint64
	requestedHeights sync.Map
	openCallCount    atomic.Int32
}

func (s *rateLimitedSource) ListRawBlocks(_ context.Context, fromHeight uint64, _ uint32) ([]*pollardv1.RawBlock, error) {
	s.openCallCount.Add(1)
	defer s.openCallCount.Add(-1)
	runtime.Gosched()
	if _, isRepeated := s.requestedHeights.LoadOrStore(fromHeight, true); !isRepeated || s.openCallCount.Load() > 1 || fromHeight == s.refusedHeight {
		return nil, fmt.Errorf("%w: %w", context.DeadlineExceeded, connect.NewError(connect.CodeResourceExhausted, "the token is above its rate limit"))
	}
	return []*pollardv1.RawBlock{{Body: fmt.Append(nil, fromHeight)}}, nil
}

func TestDownloadRepeatsARateLimitedPageWithoutConcurrentCalls(t *testing.T) {
	const lastHeight = 7 * batchBlocks
	for refusedHeight, expectedCount := range map[uint64]int{0: lastHeight, batchBlocks + 2: batchBlocks} {
		var blockCount int
		var lastErr error
		for batch, err := range IterateBlocks(t.Context(), &rateLimitedSource{refusedHeight: refusedHeight}, 1, lastHeight) {
			lastErr = err
			for _, raw := range batch {
				blockCount++
				if string(raw.GetBody()) != fmt.Sprint(blockCount) {
					t.Fatalf("block %d has the body %q", blockCount, raw.GetBody())
				}
			}
		}
		if blockCount != expectedCount || (lastErr != nil) != (refusedHeight != 0) {
			t.Errorf("with refusedHeight %d, the download has %d blocks and the error %v, expected %d blocks", refusedHeight, blockCount, lastErr, expectedCount)
		}
	}
}
