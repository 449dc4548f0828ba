package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/pollard-pay/pollard/internal/store/index"
)

// coresPerSlot gives each of the two kinds of maintenance an eighth of the cores, and at least one.
const coresPerSlot = 8

// Go has no priorities, so the stores of a process share a few slots for maintenance, which leaves the other
// cores to payments. Flushes free memory and therefore do not wait behind merges and snapshots.
var flushSlots, longJobSlots = newJobSlots(), newJobSlots()

// jobSlot is the right to run one job, and the memory that such jobs reuse.
type jobSlot struct{ sortBuffer []index.Entry }

func newJobSlots() chan *jobSlot {
	slots := make(chan *jobSlot, max(1, runtime.GOMAXPROCS(0)/coresPerSlot))
	for range cap(slots) {
		slots <- new(jobSlot)
	}
	return slots
}

// jobGroup runs a store's blocking work. It is used on the loop only.
type jobGroup struct {
	options *Options
	// ctx ends when the store closes or fails. Long jobs observe it, and no maintenance starts after it.
	ctx          context.Context
	cancel       context.CancelFunc
	runningCount int
	onIdle       func()
}

func newJobGroup(options *Options) *jobGroup {
	ctx, cancel := context.WithCancel(context.Background())
	return &jobGroup{options: options, ctx: ctx, cancel: cancel}
}

func (g *jobGroup) isStopped() bool { return g.ctx.Err() != nil }

// run runs work off the loop and, if it succeeds, done on the loop.
func (g *jobGroup) run(work func() error, done func()) {
	var err error
	g.runningCount++
	g.options.Loop.Go(func() { err = work() }, func() {
		if err == nil {
			done()
		} else {
			g.reportError(err)
		}
		g.runningCount--
		g.maybeNotifyIdle()
	})
}

// runInSlot is run for maintenance. It waits for a slot off the loop.
func (g *jobGroup) runInSlot(slots chan *jobSlot, work func(*jobSlot) error, done func()) {
	g.run(func() error {
		slot, err := g.acquireSlot(slots)
		if err != nil {
			return err
		}
		defer func() { slots <- slot }()
		return work(slot)
	}, done)
}

func (g *jobGroup) acquireSlot(slots chan *jobSlot) (*jobSlot, error) {
	if !g.isStopped() { // A select between two ready channels would make the simulation irreproducible.
		select {
		case slot := <-slots:
			return slot, nil
		case <-g.ctx.Done():
		}
	}
	return nil, g.ctx.Err()
}

func (g *jobGroup) reportError(err error) {
	wasStopped := g.isStopped()
	g.cancel()
	switch {
	case errors.Is(err, context.Canceled):
	case !errors.Is(err, ErrCorrupt) || g.options.OnError == nil:
		g.options.Loop.Fail(fmt.Errorf("store of shard %d: %w", g.options.Shard, err))
	case !wasStopped:
		g.options.OnError(err)
	}
}

func (g *jobGroup) stop(onIdle func()) {
	g.cancel()
	g.onIdle = onIdle
	g.maybeNotifyIdle()
}

func (g *jobGroup) maybeNotifyIdle() {
	if onIdle := g.onIdle; onIdle != nil && g.runningCount == 0 {
		g.onIdle = nil
		onIdle()
	}
}
