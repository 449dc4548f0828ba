package history

import (
	"math"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// The cap on a shard's unordered blocks in docs/architecture.md is those of two proof times plus backlogMargin.
const (
	blockInterval = 250 * time.Millisecond
	backlogMargin = 25
	// Slow ordering raises the cap, at most to maxDelayedBlocks. A read waits for the same round trip and disk write, and
	// takes over slowReadTime before the cap on age lets a backlog reach the normal cap on blocks.
	maxDelayedBlocks = 49
	slowReadTime     = 300 * time.Millisecond
)

// findSlowOrderingStart returns the start of the first slow read, or the greatest duration.
func (c *checker) findSlowOrderingStart() time.Duration {
	start := time.Duration(math.MaxInt64)
	for _, call := range c.record.Calls {
		if _, isRead := call.Request.Message.(*api.GetAccountsRequest); isRead && call.End-call.Start > slowReadTime {
			start = min(start, call.Start)
		}
	}
	return start
}

// checkStatuses verifies the chain hash, the money and the backlogs that each node reports.
func (c *checker) checkStatuses() {
	slowOrderingStart := c.findSlowOrderingStart()
	for call, status := range selectResponses[*api.GetStatusResponse](c.record) {
		if expected := c.blocks[status.Height].GetChainHash(); status.Height >= c.record.OpeningHeight && status.ChainHash != expected {
			c.reportViolation(RuleChain, "%v: height %d has chain hash %q, expected %q", call, status.Height, status.ChainHash, expected)
		}
		maxUnorderedBlocks := uint32(2*time.Duration(status.ProofTimeMicros)*time.Microsecond/blockInterval) + backlogMargin
		if call.End > slowOrderingStart {
			maxUnorderedBlocks = max(maxUnorderedBlocks, maxDelayedBlocks)
		}
		money := status.InTransit
		for _, shard := range status.Shards {
			money += shard.TotalMoney - shard.TotalDebt
			if shard.UnorderedBlocks > maxUnorderedBlocks {
				c.reportViolation(RuleBacklog, "%v: shard %d has %d unordered blocks, expected at most %d", call, shard.Shard, shard.UnorderedBlocks, maxUnorderedBlocks)
			}
		}
		// A node reports height 0 until it has reached the chain.
		if status.Height > 0 && money != c.record.Supply {
			c.reportViolation(RuleSupply, "%v: the shards and the credits in transit hold %d, expected %d", call, money, c.record.Supply)
		}
	}
}
