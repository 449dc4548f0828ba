package query

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// findLoss returns the recorded loss that has changed the shard's balances at the reader's height, or nil. That includes the heights
// before the shard's own first lost block, at which it may have had incoming credits that are lost.
func (r *reader) findLoss() *wire.BlockLoss {
	for _, loss := range r.view.Losses {
		if loss.GetShard() == uint32(r.view.Shard) && uint64(r.height) >= loss.GetFirstHeight() && uint64(r.number) <= loss.GetLastNumber() {
			return loss
		}
	}
	return nil
}

// checkLosses returns an answer or an error if request would show other balances than it did before a loss.
func (r *reader) checkLosses(request *wire.ShardQuery) (*wire.ShardAnswer, error) {
	switch loss := r.findLoss(); {
	case loss == nil:
	case request.GetAccounts() == nil && request.GetAccountRange() == nil && request.GetTotals() == nil && request.GetStatement() == nil && request.GetAccountPath() == nil:
	case uint64(r.view.Number) == loss.GetLastNumber():
		return nil, fmt.Errorf("the shard has had no block since the loss of blocks %d to %d", loss.GetFirstNumber(), loss.GetLastNumber())
	default:
		return &wire.ShardAnswer{LostBlocks: fmt.Sprintf("shard %d has lost blocks, so it has no balances from height %d until its block %d",
			r.view.Shard, loss.GetFirstHeight(), loss.GetLastNumber()+1)}, nil
	}
	return nil, nil
}
