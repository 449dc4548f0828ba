package replica

import "github.com/pollard-pay/pollard/internal/ledger/block"

// catchUp counts the replica while it opens its store or replays blocks. That takes the node's cores and bulk connections, so
// meanwhile no shard returns to the node, and it starts to copy no history. See journal/returning-nodes.md.
type catchUp struct {
	env     *environment
	storage *storage
	// isActive is this replica's part of Options.CatchUpCount.
	isActive bool
	// progressTick is the last tick at which the store was opening, was current or had a new tip, which was tipNumber.
	progressTick int
	tipNumber    block.Number
}

// tick counts a replica only while it advances, so that one without a source delays no other shard.
func (c *catchUp) tick() {
	isOpening := c.storage.store == nil && c.storage.damage == nil
	isBehind := c.storage.store != nil && c.storage.countMissingBlocks() > maxEligibleLag
	if tipNumber := c.storage.tip.Header.Number; !isBehind || tipNumber != c.tipNumber {
		c.progressTick, c.tipNumber = c.env.ticks, tipNumber
	}
	c.setActive(isOpening || isBehind && c.env.ticks-c.progressTick < waitTicks)
}

func (c *catchUp) setActive(isActive bool) {
	switch {
	case isActive && !c.isActive:
		c.env.CatchUpCount.Add(1)
	case !isActive && c.isActive:
		c.env.CatchUpCount.Add(-1)
	}
	c.isActive = isActive
}

func (e *environment) isNodeCatchingUp() bool { return e.CatchUpCount.Load() > 0 }
