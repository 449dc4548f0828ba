package orderer

import (
	"log/slog"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// tickInterval is the unit of all timeouts. They count ticks, not elapsed time, so that a pause of this
	// process does not expire them.
	tickInterval = 25 * time.Millisecond
	// heartbeatTicks is the interval of heartbeats to orderers and to nodes.
	heartbeatTicks = 2
	// backgroundTicks (200 ms) is the interval of work for which finality does not wait.
	backgroundTicks = 8
)

// environment is what all parts of one member share.
type environment struct {
	loop    *stoppableLoop
	network wire.Network
	logger  *slog.Logger
	metrics *metrics
	tuning  Tuning
	// fail ends the member.
	fail       func(error)
	tickCount  int
	readErrors readErrorFilter
}

// drawNonce returns a random number other than 0.
func (e *environment) drawNonce() uint64 { return e.loop.Random() | 1 }

// drawTicks returns from minimum to twice as many ticks, so that the orderers do not act at once.
func (e *environment) drawTicks(minimum int) int {
	return minimum + int(e.loop.Random()%uint64(minimum))
}

// runOffLoop runs work off the loop and then done on it. An error ends the member instead.
func (e *environment) runOffLoop(work func() error, done func()) {
	var err error
	e.loop.Go(func() { err = work() }, func() {
		if err != nil {
			e.fail(err)
		} else {
			done()
		}
	})
}

// stoppableLoop drops the callbacks of a member that has been replaced.
type stoppableLoop struct {
	eventloop.Loop
	// isStopped belongs to the loop.
	isStopped bool
}

func (l *stoppableLoop) guardTask(task func()) func() {
	return func() {
		if !l.isStopped {
			task()
		}
	}
}

func (l *stoppableLoop) Post(task func())      { l.Loop.Post(l.guardTask(task)) }
func (l *stoppableLoop) PostShort(task func()) { l.Loop.PostShort(l.guardTask(task)) }
func (l *stoppableLoop) Go(work, done func())  { l.Loop.Go(work, l.guardTask(done)) }
func (l *stoppableLoop) AfterFunc(delay time.Duration, task func()) func() {
	return l.Loop.AfterFunc(delay, l.guardTask(task))
}
