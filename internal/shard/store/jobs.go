package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// coresPerSlot gives each kind of maintenance an eighth of the cores, and at least one.
const coresPerSlot = 8

// Go has no priorities, so the stores of a process share a few slots for maintenance, which leaves the other
// cores to payments. No job waits behind a much longer one: flushes free memory, small merges keep the tables few,
// and an export may wait for the location. Snapshots count as small jobs.
var flushSlots, smallJobSlots, largeJobSlots, exportSlots = newJobSlots(), newJobSlots(), newJobSlots(), newJobSlots()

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
	g.run(func() error { return g.holdSlot(slots, work) }, done)
}

// holdSlot blocks, and runs off the loop.
func (g *jobGroup) holdSlot(slots chan *jobSlot, work func(*jobSlot) error) error {
	if !g.isStopped() { // A select between two ready channels would make the simulation irreproducible.
		select {
		case slot := <-slots:
			defer func() { slots <- slot }()
			return work(slot)
		case <-g.ctx.Done():
		}
	}
	return g.ctx.Err()
}

func (g *jobGroup) reportError(err error) {
	wasStopped := g.isStopped()
	g.cancel()
	switch {
	case errors.Is(err, context.Canceled):
	case !errors.Is(err, ErrCorrupt) && !disk.IsResourceError(err) || g.options.OnError == nil:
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
