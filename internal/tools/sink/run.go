package sink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
)

const (
	// TransactionTimeout bounds Destination.Open, and each commit but that of a Loss, which may move any number of rows.
	TransactionTimeout = time.Minute
	meanRetryDelay     = 500 * time.Millisecond
)

// Options are the parameters of Run.
type Options struct {
	Ledger      *client.Client
	Destination Destination
	// FromHeight is the first height of a destination without a checkpoint. 0 means 1.
	FromHeight      uint64
	IncludeRejected bool
	// AcceptedLosses has the name of each Loss that the operator has reconciled.
	AcceptedLosses []string
	// StartTimeout bounds the retries before the first commit, so that a wrong address is an error. Later ones have no bound.
	StartTimeout time.Duration
	Metrics      *Metrics
	Logger       *slog.Logger
}

type runner struct {
	Options
	// epoch is 0 until this process has committed its Checkpoint.Epoch.
	epoch uint64

	session Session
	// checkpoint is the stored one.
	checkpoint Checkpoint
	commitTime time.Time
	assets     assetCache
}

// Run copies the feed until ctx ends, and then returns nil. Otherwise it returns a *Loss, a PermanentError, or the last error
// within StartTimeout.
func Run(ctx context.Context, options Options) error {
	r, startDeadline := &runner{Options: options}, time.Now().Add(options.StartTimeout)
	for {
		err := r.runSession(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if r.isPermanent(err) || r.epoch == 0 && time.Now().After(startDeadline) {
			return err
		}
		r.Logger.Warn("retrying", "error", err)
		// The jitter separates two sinks that start together, and so end each other's sessions.
		select {
		case <-time.After(meanRetryDelay/2 + rand.N(meanRetryDelay)):
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *runner) isPermanent(err error) bool {
	if permanent, isPermanent := errors.AsType[PermanentError](err); isPermanent {
		return !permanent.IsAccessError || r.epoch == 0
	}
	code := connect.CodeOf(err)
	return errors.As(err, new(*Loss)) || code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}

// runSession always returns an error. Every retry starts here, from the stored checkpoint, so an unknown outcome needs no other handling.
func (r *runner) runSession(ctx context.Context) error {
	chain, err := r.Ledger.GetChain(ctx, nil)
	if err != nil {
		return fmt.Errorf("read the ledger's chain: %w", err)
	}
	genesis, err := evidence.DecodeGenesis(chain.GetGenesis())
	if err != nil {
		return PermanentError{Cause: err}
	}
	r.assets = assetCache{ledger: r.Ledger, shardCount: int(genesis.GetShardCount())}
	openContext, cancel := context.WithTimeout(ctx, TransactionTimeout)
	defer cancel()
	r.session, r.checkpoint, err = r.Destination.Open(openContext)
	if err != nil {
		return fmt.Errorf("open the destination: %w", err)
	}
	defer r.session.Close()
	if err := r.claimDestination(ctx, chain); err != nil {
		return err
	}
	r.Logger.Info("following the feed", "from_height", r.checkpoint.Height+1, "epoch", r.epoch)
	for {
		err := r.copyFeed(ctx)
		if loss, isLoss := errors.AsType[*Loss](err); isLoss && slices.Contains(r.AcceptedLosses, loss.Name) {
			r.Logger.Warn("accepting a loss", "name", loss.Name, "from_height", loss.FromHeight)
			err = r.commit(ctx, Transaction{Loss: loss, Checkpoint: loss.next})
		}
		if err != nil {
			return err
		}
	}
}

// claimDestination commits the epoch of this process, unless the checkpoint has it.
func (r *runner) claimDestination(ctx context.Context, chain *pollardv1.GetChainResponse) error {
	checkpoint := r.checkpoint
	if checkpoint.ChainID == "" {
		firstHeight := max(r.FromHeight, 1)
		if firstHeight > chain.GetHeight()+1 {
			return PermanentError{Cause: fmt.Errorf("--from-height %d is above the ledger's next height, %d", firstHeight, chain.GetHeight()+1)}
		}
		checkpoint = Checkpoint{ChainID: chain.GetChainId(), FirstHeight: firstHeight, Height: firstHeight - 1, Generation: chain.GetGeneration()}
	}
	switch err := checkChain(checkpoint, chain); {
	case err != nil:
		return err
	case r.epoch != 0 && checkpoint.Epoch > r.epoch:
		return PermanentError{Cause: fmt.Errorf("a newer sink has taken over the destination: its epoch is %d, and this process has %d", checkpoint.Epoch, r.epoch)}
	case r.epoch != 0 && checkpoint.Epoch == r.epoch:
		return nil
	}
	checkpoint.Epoch++
	if err := r.commit(ctx, Transaction{Checkpoint: checkpoint}); err != nil {
		return err
	}
	r.epoch = checkpoint.Epoch
	return nil
}

func (r *runner) commit(ctx context.Context, transaction Transaction) error {
	if transaction.Loss == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, TransactionTimeout)
		defer cancel()
	}
	if err := r.session.Commit(ctx, transaction); err != nil {
		return fmt.Errorf("commit %d events up to height %d: %w", len(transaction.Events), transaction.Checkpoint.Height, err)
	}
	r.checkpoint, r.commitTime = transaction.Checkpoint, time.Now()
	r.Metrics.eventCount.Add(float64(len(transaction.Events)))
	return nil
}
