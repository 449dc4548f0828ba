package state

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/freelist"
)

var bodyDecoders freelist.List[block.BodyDecoder]

// FollowBlock is ReplayBlock for an ordered block, whose header a prover has checked. It compares only the state root, which
// shows whether this Builder's state is right. The caller has compared the hash of encodedBody with the header.
func (b *Builder) FollowBlock(header *block.Header, encodedBody []byte) error {
	decoder := bodyDecoders.Get()
	defer bodyDecoders.Put(decoder)
	closed, err := b.executeBody(decoder, encodedBody)
	if err != nil {
		return err
	}
	defer blockChangesPool.Put(closed.changes)
	closed.updateTrees(false)
	b.tip.setSummary(closed.summary)
	b.tip.number, b.tip.hash = header.Number, header.Hash()
	header = closed.Body.GetEffectiveHeader(header)
	if b.tip.root != header.NewRoot {
		return fmt.Errorf("the state root after block %d of shard %d is %s, but its header has %s", header.Number, header.Shard, b.tip.root, header.NewRoot)
	}
	return nil
}
