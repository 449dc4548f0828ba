package backend

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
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
		if err := l.CheckWritable(); err != nil {
			return err
		}
		switch isUnchecked, hasCause := l.getLocationState(); {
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

// NewFenceCheck returns the receipt.Options.CheckFence of a submission that WaitUntilWritable has admitted.
func (l *Ledger) NewFenceCheck() func() (isHeld, isFenced bool) {
	// A check of the location that has outlasted maxFenceWait must not hold the submission again.
	wasUnchecked, _ := l.getLocationState()
	return func() (isHeld, isFenced bool) {
		isUnchecked, hasCause := l.getLocationState()
		return hasCause || isUnchecked && !wasUnchecked, l.CheckWritable() != nil
	}
}

// getLocationState is GetFenceState, or false for a cluster without a history location.
func (l *Ledger) getLocationState() (isUnchecked, hasCause bool) {
	if l.GetFenceState == nil || l.Chain.View().Config.GetHistory() == nil {
		return false, false
	}
	return l.GetFenceState()
}

// HideFencedOutcomes makes the last receipt of each executed operation unknown if the node would admit no operation now,
// because a restored cluster may lack it. getLast returns the receipt at an index below count, or nil if that is not a last one.
func (l *Ledger) HideFencedOutcomes(ctx context.Context, count int, getLast func(index int) *receipt.Receipt) {
	if isUnchecked, hasCause := l.getLocationState(); !isUnchecked && !hasCause && l.CheckWritable() == nil {
		return
	}
	// The timeout leaves time to send the response before the deadline of ctx.
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, 2*maxFenceWait))
	defer cancel()
	checkWritable := sync.OnceValue(func() error { return l.WaitUntilWritable(ctx) })
	for index := range count {
		if answer := getLast(index); answer != nil && (answer.Status.IsOrdered() || answer.Status.IsPending()) && checkWritable() != nil {
			*answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
		}
	}
}
