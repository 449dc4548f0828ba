package eventloop

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"time"
)

// Process is the production Runtime: one goroutine per loop, on the machine's clock.
type Process struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// NewProcess returns a runtime whose loops stop when ctx ends or a loop fails.
func NewProcess(ctx context.Context) *Process {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Process{ctx: ctx, cancel: cancel}
}

// Context ends when the process stops. context.Cause returns the error that was passed to Fail.
func (p *Process) Context() context.Context { return p.ctx }

// NewLoop starts a loop. name labels it in CPU profiles.
func (p *Process) NewLoop(name string) Loop {
	loop := &goroutineLoop{process: p, wakeup: make(chan struct{}, 1)}
	context.AfterFunc(p.ctx, loop.wake)
	go pprof.Do(p.ctx, pprof.Labels("loop", name), func(context.Context) { loop.run() })
	return loop
}

type goroutineLoop struct {
	process *Process
	wakeup  chan struct{}

	mutex sync.Mutex
	// tasks has no limit of its own: each producer limits the requests that it has in flight.
	tasks []func()
}

func (l *goroutineLoop) Now() time.Time      { return time.Now() }
func (l *goroutineLoop) WallTime() time.Time { return time.Now().Round(0) }
func (l *goroutineLoop) Random() uint64      { return rand.Uint64() }
func (l *goroutineLoop) Fail(err error)      { l.process.cancel(err) }

func (l *goroutineLoop) Post(task func()) {
	l.mutex.Lock()
	l.tasks = append(l.tasks, task)
	isFirst := len(l.tasks) == 1
	l.mutex.Unlock()
	if isFirst {
		l.wake()
	}
}

func (l *goroutineLoop) AfterFunc(delay time.Duration, task func()) func() {
	cancelled := false
	timer := time.AfterFunc(delay, func() {
		l.Post(func() {
			if !cancelled {
				task()
			}
		})
	})
	return func() {
		cancelled = true
		timer.Stop()
	}
}

func (l *goroutineLoop) Go(work, done func()) {
	go func() {
		work()
		if done != nil {
			l.Post(done)
		}
	}()
}

func (l *goroutineLoop) wake() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

func (l *goroutineLoop) run() {
	var batch []func()
	for l.process.ctx.Err() == nil {
		<-l.wakeup
		l.mutex.Lock()
		batch, l.tasks = l.tasks, batch[:0]
		l.mutex.Unlock()
		for index, task := range batch {
			if l.process.ctx.Err() != nil {
				return
			}
			task()
			batch[index] = nil
		}
	}
}
