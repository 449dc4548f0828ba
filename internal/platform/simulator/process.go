package simulator

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// StartTime is the calendar time of a correct clock at simulated time 0.
var StartTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// DefaultMaxWorkDelay is about the time of an fsync on a healthy disk.
	DefaultMaxWorkDelay = time.Millisecond
	// maxWakeupDelay is the longest time that an idle loop takes to start a task. The delay varies the
	// interleaving of one process's loops.
	maxWakeupDelay = 50 * time.Microsecond
	// workUnitTime is what one unit of Loop.RecordWork keeps a loop busy.
	workUnitTime = time.Microsecond
)

// Process is one start of a simulated process. It implements eventloop.Runtime.
type Process struct {
	// MaxWorkDelay bounds the random time before the work of Loop.Go runs. Raise it for a slow disk.
	MaxWorkDelay time.Duration
	// SyncDelay is added to that time for each fsync of the work.
	SyncDelay time.Duration
	// MaxTaskTime bounds a random time for which each task keeps its loop busy. Raise it for a slow CPU.
	MaxTaskTime time.Duration
	// CoreCount, unless 0, is the number of cores that the loops share. By default each loop has its own.
	CoreCount int
	// WallOffset is the error of the calendar clock. It may change at any time.
	WallOffset time.Duration
	// ClockRate is the speed of the process's clocks and timers, 1 by default. Set it before NewLoop.
	ClockRate float64
	// ForbidsDiskOnLoop makes a disk access from a task of a loop panic.
	ForbidsDiskOnLoop bool
	// OnFail, if set, is called when a loop's Fail stops the process.
	OnFail func(error)

	scheduler *Scheduler
	// origin is random, so that comparing the monotonic times of two processes gives nonsense.
	origin    time.Time
	isStopped bool
	isPaused  bool
	isInTask  bool
	syncCount int
	deferred  []func() // the events that became due during the pause
	err       error
	// suspendedTime is what the monotonic clock has missed before suspendedAt, which is nil unless it stands still.
	suspendedTime time.Duration
	suspendedAt   *time.Duration
	cpu           cpuState
}

// NewProcess returns a running process.
func (s *Scheduler) NewProcess() *Process {
	origin := StartTime.Add(s.DrawDuration(0, 1000*time.Hour))
	return &Process{MaxWorkDelay: DefaultMaxWorkDelay, ClockRate: 1, scheduler: s, origin: origin}
}

// NewLoop returns a new loop of the process.
func (p *Process) NewLoop(string) eventloop.Loop { return &loop{process: p} }

// Kill stops the process for good: no further task, timer or work starts.
func (p *Process) Kill() { p.isStopped, p.deferred = true, nil }

// IsStopped reports whether the process was killed or has failed.
func (p *Process) IsStopped() bool { return p.isStopped }

// Err returns the error that a loop passed to Fail, or nil.
func (p *Process) Err() error { return p.err }

// Pause suspends the process like SIGSTOP. Its clocks keep running and its messages queue up.
func (p *Process) Pause() { p.isPaused = true }

// Suspend is Pause for a suspended machine, whose monotonic clock and timers stop too.
func (p *Process) Suspend() {
	p.isPaused = true
	if p.suspendedAt == nil {
		p.suspendedAt = new(p.getElapsed())
	}
}

// ReadSuspendedTime returns the total duration of the suspends that have ended.
func (p *Process) ReadSuspendedTime() time.Duration { return p.suspendedTime }

// IsPaused reports whether the process is paused.
func (p *Process) IsPaused() bool { return p.isPaused }

// Resume ends a pause. Half of the time the overdue events run in random order, since a real process
// may see an expired timer before an older message.
func (p *Process) Resume() {
	var maxDelay time.Duration
	if p.scheduler.DrawBool(0.5) {
		maxDelay = time.Millisecond
	}
	p.isPaused = false
	p.releaseDeferred(maxDelay)
	p.suspendedTime, p.suspendedAt = p.getElapsed()-p.getMonotonicElapsed(), nil
}

func (p *Process) releaseDeferred(maxDelay time.Duration) {
	for _, task := range p.deferred {
		p.AfterFunc(p.scheduler.DrawDuration(0, maxDelay), task)
	}
	p.deferred = nil
}

// AfterFunc runs task in the process but on none of its loops, as a request's goroutine would.
func (p *Process) AfterFunc(delay time.Duration, task func()) { p.scheduler.schedule(delay, p, task) }

func (p *Process) runTask(task func()) {
	switch {
	case p.isStopped:
	case p.isPaused || p.cpu.isStalled:
		p.deferred = append(p.deferred, task)
	default:
		task()
	}
}

func (p *Process) getElapsed() time.Duration {
	return time.Duration(float64(p.scheduler.now) * p.ClockRate)
}

func (p *Process) getMonotonicElapsed() time.Duration {
	if p.suspendedAt != nil {
		return *p.suspendedAt - p.suspendedTime
	}
	return p.getElapsed() - p.suspendedTime
}

type loop struct {
	process *Process
	tasks   []func()
	// isScheduled is set while the scheduler has a call of runTasks, and work is what the running task has recorded.
	isScheduled bool
	work        int
}

func (l *loop) Now() time.Time { return l.process.origin.Add(l.process.getMonotonicElapsed()) }
func (l *loop) Random() uint64 { return l.process.scheduler.Random.Uint64() }

func (l *loop) WallTime() time.Time {
	return StartTime.Add(l.process.getElapsed() + l.process.WallOffset)
}

func (l *loop) PostShort(task func()) { l.Post(task) }

func (l *loop) Post(task func()) {
	l.tasks = append(l.tasks, task)
	if !l.isScheduled {
		l.isScheduled = true
		l.process.AfterFunc(l.process.scheduler.DrawDuration(time.Microsecond, maxWakeupDelay), l.runTasks)
	}
}

func (l *loop) RecordWork(count int) {
	l.work += count
	if l.work > eventloop.MaxTaskWork {
		panic(fmt.Sprintf("a task has recorded %d units of work, above the limit of %d", l.work, eventloop.MaxTaskWork))
	}
}

// runTasks runs the queued tasks. After one that records work, the loop is busy for that long.
func (l *loop) runTasks() {
	if len(l.tasks) > 0 && !l.process.waitForCore(l) {
		return
	}
	var busyTime time.Duration
	for count := len(l.tasks); count > 0 && busyTime == 0 && !l.process.isStopped; count-- {
		task := l.tasks[0]
		l.tasks[0], l.tasks = nil, l.tasks[1:]
		l.process.isInTask = true
		task()
		l.process.isInTask = false
		busyTime = time.Duration(l.work) * workUnitTime
		if l.process.MaxTaskTime > 0 {
			busyTime += l.process.scheduler.DrawDuration(0, l.process.MaxTaskTime)
		}
	}
	l.process.occupyCore(busyTime)
	l.work, l.isScheduled = 0, len(l.tasks) > 0 || busyTime > 0
	if l.isScheduled {
		l.process.AfterFunc(busyTime+l.process.scheduler.DrawDuration(time.Microsecond, maxWakeupDelay), l.runTasks)
	}
}

// checkDiskAccess is called for each operation on a disk that the process has mounted.
func (p *Process) checkDiskAccess(path string) {
	if p.ForbidsDiskOnLoop && p.isInTask {
		panic(fmt.Sprintf("a task of a loop has accessed %q", path))
	}
}

// startTimer runs task after delay on the monotonic clock.
func (p *Process) startTimer(delay time.Duration, task func()) {
	deadline, suspendedTime := p.getMonotonicElapsed()+delay, p.suspendedTime
	p.AfterFunc(time.Duration(float64(delay)/p.ClockRate), func() {
		if remaining := deadline - p.getMonotonicElapsed(); remaining > 0 && p.suspendedTime != suspendedTime {
			p.startTimer(remaining, task)
		} else {
			task()
		}
	})
}

func (l *loop) AfterFunc(delay time.Duration, task func()) func() {
	l.process.startTimer(delay, func() {
		l.Post(func() {
			if task != nil {
				task()
			}
		})
	})
	return func() { task = nil }
}

func (l *loop) Go(work, done func()) {
	process := l.process
	process.AfterFunc(process.scheduler.DrawDuration(0, process.MaxWorkDelay), func() {
		process.syncCount = 0
		work()
		switch syncTime := time.Duration(process.syncCount) * process.SyncDelay; {
		case done == nil:
		case syncTime > 0:
			l.AfterFunc(syncTime, done)
		default:
			l.Post(done)
		}
	})
}

func (l *loop) Fail(err error) {
	process := l.process
	if process.isStopped {
		return
	}
	process.Kill()
	process.err = err
	if process.OnFail != nil {
		process.OnFail(err)
	}
}
