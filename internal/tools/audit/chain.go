package audit

import (
	"cmp"
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// orderedBlock is a block on its way through the checks.
type orderedBlock struct {
	raw    *pollardv1.RawBlock
	entry  block.Entry
	policy *wire.Config
	// shardAuditor.checkBlock sets these.
	consumed   []block.ConsumedSegment
	outbox     block.Outbox
	rejections []*block.Operation
	err        error
}

// mayLackProof reports whether the block is in a range that a restore has recorded.
func (b *orderedBlock) mayLackProof() bool {
	return uint64(b.entry.Height) <= b.policy.GetLastUnprovenHeight()
}

// isUnproven reports whether the block's proof was lost before a restore. Such a block gets every other check.
func (b *orderedBlock) isUnproven() bool { return b.mayLackProof() && len(b.raw.GetProof()) == 0 }

func (a *auditor) replayChain(ctx context.Context) error {
	for blocks, err := range IterateBlocks(ctx, a.source, uint64(a.chain.height)+1, a.height) {
		if err != nil {
			return err
		}
		if err := a.checkBatch(ctx, blocks); err != nil {
			return err
		}
		a.reportProgress("Verifying blocks", uint64(a.chain.height), a.height)
	}
	return nil
}

// checkBatch checks consecutive blocks: their links in order, then each shard's own in parallel, and
// then what crosses shards in order.
func (a *auditor) checkBatch(ctx context.Context, rawBlocks []*pollardv1.RawBlock) error {
	blocks, shardBlocks := make([]orderedBlock, len(rawBlocks)), make([][]*orderedBlock, len(a.shards))
	for index, raw := range rawBlocks {
		ordered, err := a.chain.extendChain(raw, len(a.shards))
		if err != nil {
			return fmt.Errorf("height %d: %w", a.chain.height+1, err)
		}
		blocks[index] = ordered
		shardBlocks[ordered.entry.Header.Shard] = append(shardBlocks[ordered.entry.Header.Shard], &blocks[index])
	}
	err := runInParallel(ctx, len(a.shards), nil, func(shard int) error {
		for _, ordered := range shardBlocks[shard] {
			ordered.err = a.shards[shard].checkBlock(ordered)
			if ordered.err != nil {
				break
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Errors are reported from here, so that the lowest height is named whichever shard failed first.
	for index := range blocks {
		ordered := &blocks[index]
		if ordered.err == nil {
			ordered.err = cmp.Or(a.delivery.checkBlock(ordered), a.rejections.checkBlock(ordered))
		}
		if ordered.err != nil {
			return fmt.Errorf("height %d: %w", ordered.entry.Height, ordered.err)
		}
	}
	return nil
}

// chainChecker holds the end of the chain that has been checked so far.
type chainChecker struct {
	height    block.Height
	timestamp block.Timestamp
	hash      block.Hash
	policy    *wire.Config
	// unprovenRanges ascend.
	unprovenRanges []HeightRange
}

func (c *chainChecker) extendChain(raw *pollardv1.RawBlock, shardCount int) (orderedBlock, error) {
	entry, err := block.DecodeEntry(raw.GetEntry())
	if err != nil {
		return orderedBlock{}, err
	}
	switch hash := block.ExtendChainHash(c.hash, entry.Height, entry.Timestamp, entry.Header.Hash()); {
	case entry.Height != c.height+1:
		err = fmt.Errorf("the entry has height %d", entry.Height)
	case entry.ChainHash != hash:
		err = fmt.Errorf("chain hash is %s, expected %s", entry.ChainHash, hash)
	case entry.Timestamp < c.timestamp:
		err = fmt.Errorf("ordering time %d is before the previous height's, %d", entry.Timestamp, c.timestamp)
	case int(entry.Header.Shard) >= shardCount:
		err = fmt.Errorf("shard %d does not exist", entry.Header.Shard)
	case len(raw.GetConfig()) > 0:
		c.policy = new(wire.Config)
		err = proto.Unmarshal(raw.GetConfig(), c.policy)
	}
	if err != nil {
		return orderedBlock{}, err
	}
	c.height, c.timestamp, c.hash = entry.Height, entry.Timestamp, entry.ChainHash
	ordered := orderedBlock{raw: raw, entry: entry, policy: c.policy}
	if ordered.isUnproven() {
		c.addUnprovenHeight(uint64(entry.Height))
	}
	return ordered, nil
}

func (c *chainChecker) addUnprovenHeight(height uint64) {
	if last := len(c.unprovenRanges) - 1; last >= 0 && c.unprovenRanges[last].Last+1 == height {
		c.unprovenRanges[last].Last = height
	} else {
		c.unprovenRanges = append(c.unprovenRanges, HeightRange{First: height, Last: height})
	}
}
