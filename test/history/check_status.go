package history

import (
	"slices"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// No shard may have over maxUnorderedBlocks, the bound of P6. While ordering is fast, a shard that fills no blocks stays within those
// of two proof times plus backlogMargin.
const (
	blockInterval = 250 * time.Millisecond
	backlogMargin = 25
	// Slow ordering raises the cap, at most to maxUnorderedBlocks. A read waits for the same round trip and disk write, and
	// takes over slowReadTime before the cap on age lets a backlog reach the normal cap on blocks.
	maxUnorderedBlocks = 49
	slowReadTime       = 300 * time.Millisecond
	// SlowdownMemory is the time after which a node has forgotten slow ordering.
	SlowdownMemory = 30 * time.Second
)

// hasSlowRead reports whether a slow read overlaps the time from start to end.
func (c *checker) hasSlowRead(start, end time.Duration) bool {
	return slices.ContainsFunc(c.record.Calls, func(call *Call) bool {
		_, isRead := call.Request.Message.(*api.GetAccountsRequest)
		return isRead && call.End-call.Start > slowReadTime && call.Start < end && call.End > start
	})
}

// checkStatuses verifies the chain hash, the money and the backlogs that each node reports.
func (c *checker) checkStatuses() {
	// A backlog outlasts the cap that allowed it, so the caps count since the shard last had a normal one.
	normalBacklogTimes := map[uint32]time.Duration{}
	for call, status := range selectResponses[*api.GetStatusResponse](c.record) {
		if expected := c.blocks[status.Height].GetChainHash(); status.Height >= c.record.OpeningHeight && status.ChainHash != expected {
			c.reportViolation(RuleChain, "%v: height %d has chain hash %q, expected %q", call, status.Height, status.ChainHash, expected)
		}
		normalCap := uint32(2*time.Duration(status.ProofTimeMicros)*time.Microsecond/blockInterval) + backlogMargin
		money := status.InTransit
		for _, shard := range status.Shards {
			money += shard.TotalMoney - shard.TotalDebt
			blockLimit := normalCap
			if shard.UnorderedBlocks > normalCap && c.hasSlowRead(normalBacklogTimes[shard.Shard]-SlowdownMemory, call.End) {
				blockLimit = maxUnorderedBlocks
			}
			// A node also reports 0 if the shard's leader does not answer.
			if shard.UnorderedBlocks > 0 && shard.UnorderedBlocks <= normalCap {
				normalBacklogTimes[shard.Shard] = call.Start
			}
			if shard.UnorderedBlocks > blockLimit {
				c.reportViolation(RuleBacklog, "%v: shard %d has %d unordered blocks, expected at most %d", call, shard.Shard, shard.UnorderedBlocks, blockLimit)
			}
		}
		// A node reports height 0 until it has reached the chain.
		if status.Height > 0 && money != c.record.Supply {
			c.reportViolation(RuleSupply, "%v: the shards and the credits in transit hold %d, expected %d", call, money, c.record.Supply)
		}
	}
}
