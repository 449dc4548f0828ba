package chain

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// adoptBlocks claims shard 0's next epoch with blocks, and requires that expectedCount of them are kept.
func (c *testChain) adoptBlocks(expectedCount int, blocks ...block.RunBlock) {
	c.t.Helper()
	claim := newClaim(0, uint64(c.state.Shards[0].Epoch), "node-2", 1)
	list := &wire.BlockList{ParentHash: blocks[0].Header.ParentHash[:]}
	for index := range blocks {
		list.Blocks = append(list.Blocks, NewBlockID(&blocks[index].Header).Encode())
	}
	claim.GetEpochClaim().Adopted = list
	c.expectEvents(claim, 1)
	if len(c.state.Shards[0].Adopted) != expectedCount {
		c.t.Fatalf("the claim adopted %v, expected %d blocks", c.state.Shards[0].Adopted, expectedCount)
	}
}

// buildNext returns a block of shard 0's current epoch that extends parent.
func (c *testChain) buildNext(parent block.RunBlock) block.RunBlock {
	status := c.state.Shards[0]
	status.setTip(&parent.Header, parent.Header.Hash())
	return c.buildSuccessor(0, status, nil, 1)
}

func (c *testChain) expectExcluded(candidate block.RunBlock, expected bool) {
	c.t.Helper()
	if header := candidate.Header; c.state.Shards[0].IsExcluded(header.Epoch, header.Number) != expected {
		c.t.Errorf("IsExcluded of block %d of epoch %d is %t", header.Number, header.Epoch, !expected)
	}
}

func TestAdoptedBlocksAreOrderedBeforeThoseOfTheNewEpoch(t *testing.T) {
	c := newTestChain(t)
	blocks := c.buildBlocks(3, 10)
	c.adoptBlocks(2, blocks[:2]...)
	c.expectExcluded(blocks[1], false)
	c.expectExcluded(blocks[2], true)
	c.expectRefusal("a block that skips the adopted ones", newRun(c.buildBlock(0, nil, 1)), ErrConflict)
	c.expectRefusal("a run with an excluded block", newRun(blocks...), ErrConflict)
	c.expectEvents(newRun(blocks[0]), 1)
	c.expectEvents(newRun(blocks[1], c.buildNext(blocks[1])), 2)
}

func TestClaimIsTrimmedToTheTipThatMovedMeanwhile(t *testing.T) {
	c := newTestChain(t)
	blocks := c.buildBlocks(4, 10)
	c.expectEvents(newRun(blocks[:2]...), 2)
	c.adoptBlocks(2, blocks...)
	c.adoptBlocks(0, blocks[0])
}

func TestExcludedBlockNeverReturns(t *testing.T) {
	c := newTestChain(t)
	blocks := c.buildBlocks(3, 10)
	c.adoptBlocks(2, blocks[:2]...)
	own := c.buildNext(blocks[1])
	c.adoptBlocks(3, blocks[0], blocks[1], own)
	c.adoptBlocks(2, blocks...)
	c.adoptBlocks(2, blocks[0], blocks[1], own)
	c.expectExcluded(own, true)
	c.expectEvents(newRun(blocks[:2]...), 2)
	c.expectRefusal("an excluded block of the first epoch", newRun(blocks[2]), ErrConflict)
	c.expectRefusal("an excluded block of the second epoch", newRun(own), ErrConflict)
}

func TestClaimAdoptsNothingAcrossAGap(t *testing.T) {
	c := newTestChain(t)
	c.adoptBlocks(0, c.buildBlocks(2, 10)[1])
}

func TestClaimWithTooManyBlocksIsRefused(t *testing.T) {
	claim := newClaim(0, 1, "node-2", 1)
	claim.GetEpochClaim().Adopted = &wire.BlockList{Blocks: make([]*wire.BlockID, MaxAdoptedBlocks+1)}
	newTestChain(t).expectRefusal("a long list", claim, ErrInvalid)
}
