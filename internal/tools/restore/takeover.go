package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

const (
	probePollInterval = 250 * time.Millisecond
	liveClusterAdvice = "stop every process of that cluster first, or pass --read-only for a copy that takes no payments"
	// The attempts to write the takeover span 15 s. After an interruption, they continue for takeoverGracePeriod.
	maxTakeoverAttempts = 6
	takeoverGracePeriod = 10 * time.Second
)

// takeover gets a restore its generation, and fences the old cluster. The probe runs while the data is rebuilt, and
// the location changes hands only once every process's data is durable, so a restore that fails or is refused stops nothing.
type takeover struct {
	// head is the newest one that the restore knows, and has the blocks that it restores.
	head       *location.Head
	generation block.Generation
	shardCount int
	// isExplicit allows for a location that cannot be written.
	isExplicit bool
	// isProbed means that the location has an owner, and has accepted the probe.
	isProbed bool
	// mayHaveFenced means that the manifest which changes the owner may have been written.
	mayHaveFenced bool
	warn          func(string)
}

// beginTakeover chooses the generation, and probes the owner if the location has one.
func beginTakeover(ctx context.Context, options *Options, shardCount int) (_ *takeover, err error) {
	t := &takeover{head: options.Head, shardCount: shardCount, isExplicit: options.Generation != 0, warn: options.Warn}
	if t.generation, err = t.head.ChooseGeneration(options.Generation, shardCount); err != nil || t.head.Owner == nil {
		return t, err
	}
	if err := location.CheckConditionalWrites(ctx, t.head.Objects()); errors.Is(err, location.ErrUnconditionalWrites) {
		return nil, fmt.Errorf("%w, or restore from a copy of its objects", err)
	} else if err != nil && !objectstore.IsWriteProtected(err) {
		return nil, t.explainWriteError(err)
	}
	probe, err := t.head.Probe(ctx)
	if probe != nil {
		t.head, t.isProbed = probe, true
	}
	return t, t.explainWriteError(err)
}

func (t *takeover) newLiveError() error {
	return fmt.Errorf("a live cluster or another restore is writing to %s: %s", t.head.Objects(), liveClusterAdvice)
}

func (t *takeover) explainWriteError(err error) error {
	switch {
	case errors.Is(err, location.ErrConflict):
		return t.newLiveError()
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w; a restore writes a few small objects there, which record its generation and fence the old cluster: "+
			"free some space, or stop the old cluster yourself and restore from a copy with --generation", err)
	case t.isProbed || !objectstore.IsWriteProtected(err):
		return err
	case t.isExplicit:
		t.warn(fmt.Sprintf("The location does not record generation %d, and the old cluster is not fenced: %v", t.generation, err))
		return nil
	default:
		return fmt.Errorf("record generation %d: %w; for a location that cannot be written, pass --generation with a number that no restore of this ledger has had",
			t.generation, err)
	}
}

// waitForSilence returns an error if the owner writes a manifest within location.ProbeTimeout.
func (t *takeover) waitForSilence(ctx context.Context) error {
	for deadline := time.Now().Add(location.ProbeTimeout); t.head.Owner != nil; time.Sleep(probePollInterval) {
		isLast := time.Now().After(deadline)
		switch newest, err := t.head.Refresh(ctx); {
		case err != nil || ctx.Err() != nil:
			return errors.Join(err, context.Cause(ctx))
		case newest.Number != t.head.Number:
			return t.newLiveError()
		case isLast:
			return nil
		}
	}
	return nil
}

// changeOwner fences the old cluster. The probe must have been written.
func (t *takeover) changeOwner(ctx context.Context, restored location.RestoredCluster) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	// A failed write may have fenced the old cluster, so neither an error nor an interruption ends this step at once.
	writeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(takeoverGracePeriod, cancel) })()
	restored.Nonce = rand.Text()
	for attempt := 1; ; attempt++ {
		_, err := t.head.TakeOver(writeContext, t.generation, restored)
		isConflict := errors.Is(err, location.ErrConflict)
		if err == nil || isConflict || attempt == maxTakeoverAttempts || writeContext.Err() != nil {
			t.mayHaveFenced = !isConflict || attempt > 1
			return t.explainWriteError(err)
		}
		time.Sleep(probePollInterval << attempt)
	}
}

// recordGeneration is for a location without an owner, and may choose another generation.
func (t *takeover) recordGeneration(ctx context.Context, restored location.RestoredCluster) error {
	_, err := t.head.TakeOver(ctx, t.generation, restored)
	// The other writer is a backup or another restore, and neither is an obstacle.
	for errors.Is(err, location.ErrConflict) {
		if t.head, err = t.head.Refresh(ctx); err != nil {
			return err
		}
		if t.head.Owner != nil {
			return t.newLiveError()
		}
		if !t.isExplicit {
			t.generation = 0
		}
		if t.generation, err = t.head.ChooseGeneration(t.generation, t.shardCount); err != nil {
			return err
		}
		_, err = t.head.TakeOver(ctx, t.generation, restored)
	}
	return t.explainWriteError(err)
}

// checkOldClusterStopped returns an error if a node that may accept operations answers at an address that the backup
// records. That also finds a cluster that no probe reaches.
func (r *restorer) checkOldClusterStopped(ctx context.Context) error {
	endpoints := slices.Concat(r.Head.Endpoints, liveness.ListEndpoints(r.state.Config))
	// The nodes may have moved after the restored height.
	if recent, err := r.Head.ReadChainState(ctx, r.Head.ChainState); err == nil {
		endpoints = append(endpoints, liveness.ListEndpoints(recent.Config)...)
	} else if !errors.Is(err, location.ErrDamaged) {
		return err
	}
	if live := liveness.FindWritable(ctx, endpoints, r.Head.ChainID); len(live) > 0 {
		return fmt.Errorf("a live cluster of this ledger answers at %s: %s", strings.Join(live, ", "), liveClusterAdvice)
	}
	return context.Cause(ctx)
}
