package backend

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// This file is the gateway's part of the fence of cluster version 4, whose orderers go on ordering blocks after a takeover.
// From version 5 on, GetFenceState reports nothing and no configuration has IsFenced.

const (
	// maxFenceWait bounds the wait of a call for the node's first read of its history location.
	maxFenceWait      = 3 * time.Second
	fencePollInterval = 10 * time.Millisecond
)

var errFenced = connect.NewError(connect.CodeFailedPrecondition,
	"a restored cluster has taken this ledger over, or its backup has final blocks that this cluster lacks, so this one accepts no operations")

// waitForFenceCheck is CheckWritable, but first lets a node that has just started or resumed look for a takeover. It also
// waits while the node knows of a cause for fencing that the chain lacks, since a reclaim may just have overruled that.
func (l *Ledger) waitForFenceCheck(ctx context.Context) error {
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

// MayBeFenced reports whether the node knows of a fence, or has yet to rule one out. If not, HideFencedOutcomes does nothing.
func (l *Ledger) MayBeFenced() bool {
	isUnchecked, hasCause := l.getLocationState()
	return isUnchecked || hasCause || l.Chain.View().Config.GetHistory().GetIsFenced()
}

// HideFencedOutcomes makes the last receipt of each executed operation unknown if the node would admit no operation now,
// because a restored cluster may lack it. getLast returns the receipt at an index below count, or nil if that is not a last one.
func (l *Ledger) HideFencedOutcomes(ctx context.Context, count int, getLast func(index int) *receipt.Receipt) {
	if !l.MayBeFenced() {
		return
	}
	// The timeout leaves time to send the response before the deadline of ctx.
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, 2*maxFenceWait))
	defer cancel()
	checkWritable := sync.OnceValue(func() error { return l.waitForFenceCheck(ctx) })
	for index := range count {
		if answer := getLast(index); answer != nil && (answer.Status.IsOrdered() || answer.Status.IsPending()) && checkWritable() != nil {
			*answer = receipt.Receipt{Status: receipt.StatusUnknown, Shard: answer.Shard}
		}
	}
}
