package history

import (
	"context"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// A marker is a recorded payment that a scenario sends at a chosen moment. It is forced, so it is never rejected,
// and no client of the workload resends or cancels it. Its payer sends nothing else: an earlier debit that awaits ordering
// would keep the marker from being accepted while the provers are paused.

// SubmitMarker sends a new marker from an account of shard, and waits for its acceptance. If the call fails, the receipt has only the marker's key.
func (w *Workload) SubmitMarker(ctx context.Context, node int, shard uint32) (*api.Receipt, error) {
	return w.sendMarker(ctx, node, shard, newID())
}

// ResendMarker sends the marker of an earlier receipt again.
func (w *Workload) ResendMarker(ctx context.Context, node int, marker *api.Receipt) (*api.Receipt, error) {
	return w.sendMarker(ctx, node, marker.Shard, marker.Id)
}

func (w *Workload) sendMarker(ctx context.Context, node int, shard uint32, id string) (*api.Receipt, error) {
	shardCount := min(w.record.ShardCount, maxShards)
	marker := &api.Transfer{Id: id, From: w.markerPayers[shard], To: w.accounts[shardCount+uint64(shard)], Amount: 1, Force: true}
	return w.SubmitTransfer(ctx, node, api.Wait_WAIT_ACCEPTED, marker)
}

// LookUpMarker records a lookup with the epoch of the marker's pending receipt. It returns nil if the call fails.
func (w *Workload) LookUpMarker(ctx context.Context, node int, marker *api.Receipt) *api.Receipt {
	receipts, err := w.lookUpTransfers(ctx, node, []*api.Transfer{{Id: marker.Id, From: marker.From}})
	if err != nil {
		return nil
	}
	return receipts[0]
}
