package gateway

import (
	"context"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/rpc"
)

// readCurrentHeight returns a height that includes everything that was ordered before the call.
func (g *Gateway) readCurrentHeight(ctx context.Context) (block.Height, error) {
	height, err := rpc.Await(ctx, g.chain.ReadIndex)
	if err != nil {
		return 0, err
	}
	// A replica answers most cheaply at its newest height.
	return max(height, g.chain.View().Height), nil
}

// reachHeight returns the node's newest height, which is at least minimum. It needs an ordering majority
// only if the node has not yet seen minimum. field names minimum in an error.
func (g *Gateway) reachHeight(ctx context.Context, field string, minimum uint64) (block.Height, error) {
	if height := g.chain.View().Height; uint64(height) >= minimum {
		return height, nil
	}
	height, err := g.readCurrentHeight(ctx)
	if err == nil && uint64(height) < minimum {
		return 0, connect.Errorf(connect.CodeOutOfRange, "%s %d is in the future: the chain is at height %d", field, minimum, height)
	}
	return height, err
}

// resolveHeight returns the height of a read: the requested one, or else a linearizable one.
func (g *Gateway) resolveHeight(ctx context.Context, requested *uint64) (block.Height, error) {
	if requested == nil {
		return g.readCurrentHeight(ctx)
	}
	_, err := g.reachHeight(ctx, "height", *requested)
	return block.Height(*requested), err
}
