package gateway

import (
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
)

// The limits of the public API, which docs/api.md states.
const (
	// MaxBatchSize limits the elements of one request. It equals the capacity of one proof.
	MaxBatchSize = 8192
	// MaxRequestBytes holds MaxBatchSize transfers as indented JSON, each with the longest reference.
	MaxRequestBytes = 4 << 20
	// defaultListedBlocks and maxListedBlocks size a page of ListBlocks.
	defaultListedBlocks = 100
	maxListedBlocks     = 1000

	// defaultSubmitTimeout applies without a deadline. It covers a failover and several 3 s proofs.
	defaultSubmitTimeout = 30 * time.Second
	maxSubmitTimeout     = 2 * time.Minute
	// maxReadTimeout covers a failover of either kind.
	maxReadTimeout = 5 * time.Second
	// maxTokenStaleness is how long a node that is cut off from the orderers goes on submitting. It could still
	// reach the shards' leaders, and would not see a token's revocation.
	maxTokenStaleness = 10 * time.Second
	// reportTimeout is the time after which GetStatus calls a node unreachable.
	reportTimeout = time.Second
	// refusalRetryAfter is one block interval, after which some open operations have completed.
	refusalRetryAfter = 250 * time.Millisecond

	// Work in flight is measured in operations, which hold about 250 bytes each. A call's goroutine and
	// buffers hold as much as callWeight operations.
	callWeight = 32
	// maxSubmitWeight covers 1,000,000 transfers/s, or 30,000 single calls a second, on one node for the
	// 4 s that a 3 s proof can take end to end.
	maxSubmitWeight = 4 << 20
	// maxReadWeight limits balance reads and lookups. At 120,000 single reads a second, those that wait
	// maxReadTimeout for one unavailable shard of 64 take less than a third of it.
	maxReadWeight = 1 << 20
	// maxOpenQueries limits all other unary reads, which may hold whole blocks.
	maxOpenQueries = 512
	// maxOpenStreams limits the submit streams, and separately the read streams.
	maxOpenStreams = 1024
	// maxOpenAdminCalls is separate, so that an operator can act on an overloaded node.
	maxOpenAdminCalls = 256
	// maxTokenRefreshes limits the calls with an unknown token that wait for the newest configuration.
	maxTokenRefreshes = 256
	// maxUnsentReceipts is the number of unread receipts from which a stream reads no further batch.
	maxUnsentReceipts = 8 * MaxBatchSize
	// maxQuotedBytes limits a caller's text in an error message.
	maxQuotedBytes = 64
)

// capacity bounds work in flight. It refuses instead of queueing.
type capacity struct {
	name  string
	limit int64
	used  atomic.Int64
}

func (c *capacity) tryAcquire(weight int) bool {
	if c.used.Add(int64(weight)) > c.limit {
		c.release(weight)
		return false
	}
	return true
}

func (c *capacity) release(weight int) { c.used.Add(-int64(weight)) }

func (c *capacity) newError() error {
	return connect.Errorf(connect.CodeResourceExhausted, "this node is at its limit of open %s: retry later", c.name)
}

func checkBatchSize(field string, size int) error {
	if size == 0 || size > MaxBatchSize {
		return connect.Errorf(connect.CodeInvalidArgument, "%s has %d elements, expected 1 to %d", field, size, MaxBatchSize)
	}
	return nil
}
