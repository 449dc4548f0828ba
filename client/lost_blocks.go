package client

import (
	"context"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// Loss identifies blocks that an operator has discarded. The shard's events from FirstHeight on are replaced.
type Loss struct {
	Shard       uint32
	FirstHeight uint64
}

// LostBlocksError ends WatchTransfersUntilLoss.
type LostBlocksError struct{ Loss }

func (e *LostBlocksError) Error() string {
	return fmt.Sprintf("shard %d has lost blocks: undo the events from height %d on, and watch again from that height with this loss in acknowledgedLosses",
		e.Shard, e.FirstHeight)
}

// WatchTransfersUntilLoss is WatchTransfers, but returns a *LostBlocksError at an event of KindLostBlocks that is not in
// acknowledgedLosses. handle does not get that response, so a stored cursor stays before the loss.
func (c *Client) WatchTransfersUntilLoss(ctx context.Context, request *pollardv1.WatchTransfersRequest, acknowledgedLosses []Loss,
	handle func(*pollardv1.WatchTransfersResponse) error,
) error {
	return c.WatchTransfers(ctx, request, func(response *pollardv1.WatchTransfersResponse) error {
		// A loss is always the first event of its response.
		if events := response.GetEvents(); len(events) > 0 && events[0].GetLoss() != nil {
			loss := Loss{Shard: events[0].GetLoss().GetShard(), FirstHeight: events[0].GetLoss().GetFirstHeight()}
			if !slices.Contains(acknowledgedLosses, loss) {
				return &LostBlocksError{loss}
			}
		}
		return handle(response)
	})
}
