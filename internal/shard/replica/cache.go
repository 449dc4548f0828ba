package replica

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// blockCache keeps bodies in memory until they are committed or excluded. A commit therefore reads no disk, and any
// replica can adopt, or supply, the blocks of a leader that has failed.
type blockCache struct {
	env     *environment
	storage *storage
	blocks  []*cachedBlock
}

type cachedBlock struct {
	// id has no Hash unless header is set. A body that arrived during catch-up has no header.
	id       chain.BlockID
	header   *block.Header
	bodyHash block.Hash
	body     []byte
}

func newSealedBlock(header *block.Header, body []byte) *cachedBlock {
	return &cachedBlock{id: chain.NewBlockID(header), header: header, bodyHash: header.BodyHash, body: body}
}

func (b *cachedBlock) newMessage(requiresAcknowledgement bool) *wire.BlockBody {
	return &wire.BlockBody{Shard: uint32(b.header.Shard), Header: b.header.AppendEncoding(nil), Body: b.body, RequiresAcknowledgement: requiresAcknowledgement}
}

// add ignores a block that is far ahead of the store. If that is ordered, its body is read back from the disk.
func (c *blockCache) add(added *cachedBlock) {
	switch existing := c.findByBody(added.bodyHash); {
	case existing != nil && added.header != nil:
		// bodyHash is not rewritten: a queued acknowledgement refers to it.
		existing.id, existing.header = added.id, added.header
	case existing == nil && added.id.Number <= c.storage.tip.Header.Number+maxCachedBlocks:
		c.blocks = append(c.blocks, added)
	}
}

func (c *blockCache) find(predicate func(*cachedBlock) bool) *cachedBlock {
	if index := slices.IndexFunc(c.blocks, predicate); index >= 0 {
		return c.blocks[index]
	}
	return nil
}

func (c *blockCache) findByBody(bodyHash block.Hash) *cachedBlock {
	return c.find(func(cached *cachedBlock) bool { return cached.bodyHash == bodyHash })
}

func (c *blockCache) findByHeader(hash block.Hash) *cachedBlock {
	return c.find(func(cached *cachedBlock) bool { return cached.header != nil && cached.id.Hash == hash })
}

func (c *blockCache) removeObsolete() {
	c.blocks = slices.DeleteFunc(c.blocks, func(cached *cachedBlock) bool {
		return cached.id.Number <= c.storage.tip.Header.Number || c.env.getStatus().IsExcluded(cached.id.Epoch, cached.id.Number)
	})
}

// listUnordered returns the blocks that extend the ordered tip without a gap.
func (c *blockCache) listUnordered() *wire.BlockList {
	parentHash := c.env.getStatus().Hash
	list := &wire.BlockList{ParentHash: slices.Clone(parentHash[:])}
	for len(list.Blocks) < chain.MaxAdoptedBlocks {
		next := c.find(func(cached *cachedBlock) bool { return cached.header != nil && cached.header.ParentHash == parentHash })
		if next == nil {
			break
		}
		list.Blocks, parentHash = append(list.Blocks, next.id.Encode()), next.id.Hash
	}
	return list
}
