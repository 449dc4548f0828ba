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
	// groups maps the name of loops to their *loopGroup.
	groups sync.Map
}

// NewProcess returns a runtime whose loops stop when ctx ends or a loop fails.
func NewProcess(ctx context.Context) *Process {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Process{ctx: ctx, cancel: cancel}
}

// Context ends when the process stops. context.Cause returns the error that was passed to Fail.
func (p *Process) Context() context.Context { return p.ctx }

// NewLoop starts a loop. name labels it in CPU profiles, and selects the loops with which it shares short tasks' threads.
func (p *Process) NewLoop(name string) Loop {
	ctx := pprof.WithLabels(p.ctx, pprof.Labels("loop", name))
	group, _ := p.groups.LoadOrStore(name, &loopGroup{ctx: ctx, idleWorkers: make(chan struct{})})
	loop := &goroutineLoop{process: p, group: group.(*loopGroup), wakeup: make(chan struct{}, 1)}
	context.AfterFunc(p.ctx, loop.wake)
	go loop.run()
	return loop
}

// loopGroup runs the short tasks of the loops with one name.
type loopGroup struct {
	ctx         context.Context
	idleWorkers chan struct{}

	mutex sync.Mutex
	// waitingLoops have short tasks, and wait for a worker.
	waitingLoops []*goroutineLoop
}

// addLoop wakes a worker for the first waiting loop. Others join until that worker gets a thread.
func (g *loopGroup) addLoop(loop *goroutineLoop) {
	g.mutex.Lock()
	g.waitingLoops = append(g.waitingLoops, loop)
	isFirst := len(g.waitingLoops) == 1
	g.mutex.Unlock()
	if isFirst {
		select {
		case g.idleWorkers <- struct{}{}:
		default:
			go g.runWorker()
		}
	}
}

// runWorker stays for later loops, which reuse its grown stack. A busy worker owns a loop, which bounds their number.
func (g *loopGroup) runWorker() {
	pprof.SetGoroutineLabels(g.ctx)
	for {
		g.runWaitingLoops()
		select {
		case <-g.idleWorkers:
		case <-g.ctx.Done():
			return
		}
	}
}

func (g *loopGroup) runWaitingLoops() {
	g.mutex.Lock()
	loops := g.waitingLoops
	g.waitingLoops = nil
	g.mutex.Unlock()
	for _, loop := range loops {
		loop.runTasks()
	}
}

type goroutineLoop struct {
	process *Process
	group   *loopGroup
	wakeup  chan struct{}

	mutex sync.Mutex
	// tasks has no limit of its own: each producer limits the requests that it has in flight.
	tasks []func()
	// isRunning is set while a goroutine owns the loop and batch.
	isRunning bool
	batch     []func()
}

func (l *goroutineLoop) Now() time.Time      { return time.Now() }
func (l *goroutineLoop) WallTime() time.Time { return time.Now().Round(0) }
func (l *goroutineLoop) Random() uint64      { return rand.Uint64() }
func (l *goroutineLoop) RecordWork(int)      {}
func (l *goroutineLoop) Fail(err error)      { l.process.cancel(err) }

func (l *goroutineLoop) Post(task func()) {
	if l.queueTask(task) {
		l.wake()
	}
}

func (l *goroutineLoop) PostShort(task func()) {
	if l.queueTask(task) {
		l.group.addLoop(l)
	}
}

// queueTask reports whether the loop is idle.
func (l *goroutineLoop) queueTask(task func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = append(l.tasks, task)
	return !l.isRunning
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
	pprof.SetGoroutineLabels(l.group.ctx)
	for l.process.ctx.Err() == nil {
		<-l.wakeup
		l.runTasks()
	}
}

// runTasks runs the queued tasks, unless another goroutine does. It leaves later ones to the loop's own goroutine.
func (l *goroutineLoop) runTasks() {
	l.mutex.Lock()
	if l.isRunning {
		l.mutex.Unlock()
		return
	}
	l.isRunning, l.batch, l.tasks = true, l.tasks, l.batch[:0]
	l.mutex.Unlock()
	for index, task := range l.batch {
		if l.process.ctx.Err() != nil {
			return
		}
		task()
		l.batch[index] = nil
	}
	l.mutex.Lock()
	l.isRunning = false
	hasTasks := len(l.tasks) > 0
	l.mutex.Unlock()
	if hasTasks {
		l.wake()
	}
}
