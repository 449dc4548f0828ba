package backend

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// maxFenceWait bounds the wait of a call for the node's first read of its history location.
	maxFenceWait      = 3 * time.Second
	fencePollInterval = 10 * time.Millisecond
)

var errFenced = connect.NewError(connect.CodeFailedPrecondition,
	"a restored cluster has taken this ledger over, or its backup has final blocks that this cluster lacks, so this one accepts no operations")

// GetGeneration returns the value of a response's generation field.
func (l *Ledger) GetGeneration() uint32 { return uint32(l.Chain.View().Generation()) }

// CheckGeneration returns an error if height, which the caller learned in generation, means something else now. A nil
// generation requires nothing.
func (l *Ledger) CheckGeneration(generation *uint32, height uint64) error {
	view := l.Chain.View()
	if generation == nil || view.SharesHeight(block.Generation(*generation), block.Height(height)) {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "height %d of generation %d was lost in a restore: the cluster runs generation %d",
		height, *generation, view.Generation())
}

// CheckWritable returns an error if the cluster must accept no operation, because another one may spend the same money.
func (l *Ledger) CheckWritable() error {
	switch view := l.Chain.View(); {
	case view.Generation() == block.ReadOnlyGeneration:
		return connect.NewError(connect.CodeFailedPrecondition, "this cluster is a read-only copy, and accepts no operations")
	case view.Config.GetHistory().GetIsFenced():
		return errFenced
	}
	return nil
}

// WaitUntilWritable is CheckWritable, but first lets a node that has just started or resumed look for a takeover. It also
// waits while the node knows of a cause for fencing that the chain lacks, since a reclaim may just have overruled that.
func (l *Ledger) WaitUntilWritable(ctx context.Context) error {
	for waitTime := time.Duration(0); ; waitTime += fencePollInterval {
		if err := l.CheckWritable(); err != nil || l.GetFenceState == nil || l.Chain.View().Config.GetHistory() == nil {
			return err
		}
		switch isUnchecked, hasCause := l.GetFenceState(); {
		case hasCause && !isUnchecked && waitTime >= maxFenceWait:
			return errFenced
		case !hasCause && (!isUnchecked || waitTime >= maxFenceWait):
			return nil
		case ctx.Err() != nil || waitTime >= maxFenceWait:
			return connect.NewError(connect.CodeUnavailable, "this node has not yet checked its history location for a takeover")
		}
		time.Sleep(fencePollInterval)
	}
}
