package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/history"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// Loss is a discontinuity of the feed. It stops the sink unless Options.AcceptedLosses has its Name.
type Loss struct {
	// Name differs for each loss, so that a flag that stays in a service's definition accepts no later one.
	Name string `json:"name"`
	// FromHeight is where the feed continues.
	FromHeight uint64 `json:"fromHeight,string"`

	description string
	// next is the checkpoint with which the sink continues.
	next Checkpoint
}

func (l *Loss) Error() string {
	return fmt.Sprintf("%s. After reconciling, pass --accept-loss %s to continue at height %d (see docs/sinks.md)", l.description, l.Name, l.FromHeight)
}

func newLoss(name, description string, next Checkpoint) *Loss {
	return &Loss{Name: name, FromHeight: next.Height + 1, description: description, next: next}
}

// moveTo returns the checkpoint from which the feed continues above height, as generation has it.
func (c Checkpoint) moveTo(height uint64, generation uint32) Checkpoint {
	c.Cursor, c.Height, c.Generation = "", height, generation
	return c
}

func formatShardLossName(event *pollardv1.LossEvent) string {
	return fmt.Sprintf("shard-%d-%d", event.GetShard(), event.GetFirstHeight())
}

// newShardLoss describes an event of KIND_LOST_BLOCKS that follows checkpoint.
func newShardLoss(event *pollardv1.LossEvent, checkpoint Checkpoint) *Loss {
	name, firstHeight := formatShardLossName(event), max(event.GetFirstHeight(), checkpoint.FirstHeight)
	description := fmt.Sprintf("shard %d has lost its blocks from height %d on", event.GetShard(), event.GetFirstHeight())
	if firstHeight <= checkpoint.Height {
		description += fmt.Sprintf(", so its delivered events of heights %d to %d may be wrong", firstHeight, checkpoint.Height)
	} else {
		description += ", of which no event was delivered"
	}
	next := checkpoint.moveTo(min(checkpoint.Height, firstHeight-1), checkpoint.Generation)
	next.AcceptedLosses = append(slices.Clone(next.AcceptedLosses), name)
	return newLoss(name, description, next)
}

// recoverFromRefusal handles a feed that refuses to continue from r.checkpoint. It returns nil if the caller can follow the feed
// again, because a restore has lost only heights without delivered events.
func (r *runner) recoverFromRefusal(ctx context.Context, refusal error) error {
	chain, err := r.Ledger.GetChain(ctx, nil)
	if err != nil {
		return err
	}
	checkpoint, generation := r.checkpoint, chain.GetGeneration()
	if err := checkChain(checkpoint, chain); err != nil {
		return err
	}
	if generation != checkpoint.Generation {
		sharedHeight, err := r.findSharedHeight(ctx, min(checkpoint.Height, chain.GetHeight()))
		if err != nil {
			return err
		}
		next := checkpoint.moveTo(sharedHeight, generation)
		next.FirstHeight = min(next.FirstHeight, sharedHeight+1)
		if firstLost := max(sharedHeight+1, checkpoint.FirstHeight); firstLost <= checkpoint.Height {
			return newLoss(fmt.Sprintf("restore-%d-%d", generation, sharedHeight+1), fmt.Sprintf(
				"the delivered heights %d to %d of generation %d are lost: a restore or recovery has started generation %d after height %d",
				firstLost, checkpoint.Height, checkpoint.Generation, generation, sharedHeight), next)
		}
		return r.commit(ctx, Transaction{Checkpoint: next})
	}
	if nextHeight := history.GetHeightAfterLoss(refusal); nextHeight != 0 {
		return newLoss(fmt.Sprintf("history-%d", nextHeight), fmt.Sprintf("the ledger's history has expired or is lost, so heights %d to %d cannot be delivered (%v)",
			checkpoint.Height+1, nextHeight-1, refusal), checkpoint.moveTo(nextHeight-1, generation))
	}
	return PermanentError{Cause: fmt.Errorf("the feed cannot continue above height %d: %w", checkpoint.Height, refusal)}
}

// findSharedHeight returns the greatest height up to limit that the cluster shares with the checkpoint's generation, or 0.
func (r *runner) findSharedHeight(ctx context.Context, limit uint64) (sharedHeight uint64, _ error) {
	for sharedHeight < limit {
		request := &pollardv1.GetChainRequest{Height: new(limit - (limit-sharedHeight)/2), Generation: &r.checkpoint.Generation}
		err := r.Ledger.Call(ctx, func(ctx context.Context, connection *connect.Client) error {
			_, err := pollardv1connect.NewLedgerServiceClient(connection).GetChain(ctx, request)
			return err
		})
		switch {
		case err == nil || connect.CodeOf(err) == connect.CodeDataLoss: // The generation is checked before the block is read.
			sharedHeight = request.GetHeight()
		case connect.CodeOf(err) == connect.CodeFailedPrecondition:
			limit = request.GetHeight() - 1
		default:
			return 0, err
		}
	}
	return sharedHeight, nil
}

// checkChain refuses a cluster whose events do not continue those of checkpoint.
func checkChain(checkpoint Checkpoint, chain *pollardv1.GetChainResponse) error {
	if checkpoint.ChainID != chain.GetChainId() {
		return PermanentError{Cause: fmt.Errorf("the destination has the events of another ledger: its chain ID is %s, and the cluster's is %s", checkpoint.ChainID, chain.GetChainId())}
	}
	// Such a copy lacks heights that are not lost, and expires holds that the live ledger may have captured.
	if readOnly := uint32(block.ReadOnlyGeneration); chain.GetGeneration() == readOnly && checkpoint.Generation != readOnly {
		return PermanentError{Cause: errors.New("the cluster is a read-only copy, and the destination has the events of the live ledger: use another destination")}
	}
	return nil
}
