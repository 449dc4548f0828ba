package history

import (
	"testing"
	"testing/synctest"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// incomingNode answers that an account has unconsumed credits.
type incomingNode struct{ backend.Node }

func (incomingNode) Query(_ block.ShardID, _ block.Height, _ *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	done(&wire.ShardAnswer{HasIncoming: true}, nil)
}

func TestEvidenceOfACreditThatASealLeftUnconsumedFailsForGood(t *testing.T) {
	// Below the last height, a later block may still have consumed the credit.
	for height, expected := range map[block.Height]connect.Code{8: connect.CodeUnavailable, 9: connect.CodeFailedPrecondition} {
		synctest.Test(t, func(t *testing.T) {
			view := &chain.View{Height: 9, Config: &wire.Config{Seal: new(wire.Seal)}, Shards: make([]chain.ShardStatus, 1)}
			service := NewService(&backend.Ledger{Node: incomingNode{}, Chain: restoredChain{view: view}, ShardCount: 1})
			if _, err := service.waitForAccountPath(t.Context(), 1, height); connect.CodeOf(err) != expected {
				t.Errorf("at height %d the error is %v, expected the code %v", height, err, expected)
			}
		})
	}
}
