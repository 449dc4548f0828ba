package gateway

import (
	"context"

	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// readLivenessState returns the node's answer to a restore.
func (g *Gateway) readLivenessState(ctx context.Context) liveness.State {
	state := liveness.State{IsWritable: g.ledger.ConfirmWritable(ctx)}
	state.Progress = &liveness.Progress{Generation: (&chain.View{Config: g.ledger.GetConfig()}).Generation()}
	if view := g.ledger.Chain.View(); view != nil {
		state.Progress.Height = &view.Height
	}
	return state
}
