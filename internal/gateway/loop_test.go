package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/congestion"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// fakeLoop has a goroutine only while it has tasks, so a test may create it outside the synctest bubble that uses it.
type fakeLoop struct {
	eventloop.Loop
	mutex sync.Mutex
	// tasks starts with the running one.
	tasks []func()
}

func (*fakeNode) GetForwardMeter() *congestion.Meter      { return nil }
func (*recordingNode) GetForwardMeter() *congestion.Meter { return nil }

func (*fakeNode) NewLoop(string) eventloop.Loop      { return new(fakeLoop) }
func (*recordingNode) NewLoop(string) eventloop.Loop { return new(fakeLoop) }

func (*fakeLoop) Now() time.Time { return time.Now() }
func (*fakeLoop) Random() uint64 { return rand.Uint64() }
func (*fakeLoop) RecordWork(int) {}

func (l *fakeLoop) Post(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.tasks = append(l.tasks, task)
	if len(l.tasks) == 1 {
		go l.runTasks(task)
	}
}

func (l *fakeLoop) runTasks(task func()) {
	for task != nil {
		task()
		l.mutex.Lock()
		l.tasks, task = l.tasks[1:], nil
		if len(l.tasks) > 0 {
			task = l.tasks[0]
		}
		l.mutex.Unlock()
	}
}

func (l *fakeLoop) AfterFunc(delay time.Duration, task func()) (cancel func()) {
	isCancelled := false
	timer := time.AfterFunc(delay, func() {
		l.Post(func() {
			if !isCancelled {
				task()
			}
		})
	})
	return func() {
		isCancelled = true
		timer.Stop()
	}
}
