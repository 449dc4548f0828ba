package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const probePollInterval = 250 * time.Millisecond

// takeover gets a restore its generation, and fences the old cluster. The probe runs while the data is rebuilt, and
// the location changes hands only afterwards, so a restore that fails or is refused stops nothing.
type takeover struct {
	// head is the newest one that the restore knows, and has the blocks that it restores.
	head       *location.Head
	generation block.Generation
	shardCount int
	// isExplicit allows for a location that cannot be written.
	isExplicit bool
	// isProbed means that the location has an owner, and has accepted the probe.
	isProbed bool
	warn     func(string)
}

// beginTakeover chooses the generation, and probes the owner if the location has one.
func beginTakeover(ctx context.Context, options *Options, shardCount int) (_ *takeover, err error) {
	t := &takeover{head: options.Head, shardCount: shardCount, isExplicit: options.Generation != 0, warn: options.Warn}
	if t.generation, err = t.head.ChooseGeneration(options.Generation, shardCount); err != nil || t.head.Owner == nil {
		return t, err
	}
	probe, err := t.head.Probe(ctx)
	if err == nil {
		t.head, t.isProbed = probe, true
	}
	return t, t.explainWriteError(err)
}

func (t *takeover) newLiveError() error {
	return fmt.Errorf("a live cluster or another restore is writing to %s: stop every process of that cluster first, or pass --read-only for a copy that takes no payments",
		t.head.Objects())
}

func (t *takeover) explainWriteError(err error) error {
	switch {
	case errors.Is(err, location.ErrConflict):
		return t.newLiveError()
	case err == nil || t.isExplicit && !t.isProbed:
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

// finish returns the head that records the generation, or nil if the location cannot be written.
func (t *takeover) finish(ctx context.Context, snapshot *wire.HistorySnapshot) (*location.Head, error) {
	head, err := t.head.TakeOver(ctx, t.generation, snapshot)
	// Without an owner, the other writer is a backup or another restore, and neither is an obstacle.
	for errors.Is(err, location.ErrConflict) && t.head.Owner == nil {
		if t.head, err = t.head.Refresh(ctx); err != nil {
			return nil, err
		}
		if t.head.Owner != nil {
			return nil, t.newLiveError()
		}
		if !t.isExplicit {
			t.generation = 0
		}
		if t.generation, err = t.head.ChooseGeneration(t.generation, t.shardCount); err != nil {
			return nil, err
		}
		head, err = t.head.TakeOver(ctx, t.generation, snapshot)
	}
	if fatal := t.explainWriteError(err); fatal != nil || err == nil {
		return head, fatal
	}
	t.warn(fmt.Sprintf("The location does not record generation %d, and the old cluster is not fenced: %v", t.generation, err))
	return nil, nil
}
