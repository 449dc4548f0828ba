package audit

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	// batchBlocks is the number of heights that are checked together: about a second of a busy chain,
	// and at most 80 MB of typical full blocks.
	batchBlocks = 256
	// prefetchBatches is the number of batches that are downloaded ahead, concurrently.
	prefetchBatches = 4
)

// BlockSource lists from 1 to limit consecutive blocks. It is safe for concurrent use.
type BlockSource interface {
	ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error)
}

// sharedSource is a BlockSource whose concurrent calls share one token's limits.
type sharedSource struct {
	source BlockSource
	mutex  sync.RWMutex
}

// ListRawBlocks repeats a call that ends with resource_exhausted once, with no concurrent call. The others may have used
// the whole rate limit until its timeout.
func (s *sharedSource) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	s.mutex.RLock()
	blocks, err := s.source.ListRawBlocks(ctx, fromHeight, limit)
	s.mutex.RUnlock()
	if err == nil || connect.CodeOf(err) != connect.CodeResourceExhausted {
		return blocks, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.ListRawBlocks(ctx, fromHeight, limit)
}

type fetchResult struct {
	blocks []*pollardv1.RawBlock
	err    error
}

// IterateBlocks yields the unverified blocks from firstHeight to lastHeight, in batches and in order.
// An error is the last element.
func IterateBlocks(ctx context.Context, source BlockSource, firstHeight, lastHeight uint64) iter.Seq2[[]*pollardv1.RawBlock, error] {
	return func(yield func([]*pollardv1.RawBlock, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		shared := &sharedSource{source: source}
		var fetches []chan fetchResult
		for next := firstHeight; next <= lastHeight || len(fetches) > 0; fetches = fetches[1:] {
			for len(fetches) <= prefetchBatches && next <= lastHeight {
				first, count, result := next, min(batchBlocks, lastHeight-next+1), make(chan fetchResult, 1)
				go func() { result <- fetchBlocks(ctx, shared, first, int(count)) }()
				fetches, next = append(fetches, result), next+count
			}
			if fetched := <-fetches[0]; !yield(fetched.blocks, fetched.err) || fetched.err != nil {
				return
			}
		}
	}
}

func fetchBlocks(ctx context.Context, source BlockSource, first uint64, count int) (result fetchResult) {
	for len(result.blocks) < count {
		from, limit := first+uint64(len(result.blocks)), count-len(result.blocks)
		blocks, err := source.ListRawBlocks(ctx, from, uint32(limit))
		if err == nil && (len(blocks) == 0 || len(blocks) > limit) {
			err = fmt.Errorf("the response has %d blocks, expected 1 to %d", len(blocks), limit)
		}
		if err != nil {
			return fetchResult{err: fmt.Errorf("read blocks from height %d: %w", from, err)}
		}
		result.blocks = append(result.blocks, blocks...)
	}
	return result
}
