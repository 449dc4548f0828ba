package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// pacer calls release after each request, but at most once per interval. A request after a longer pause does not wait.
type pacer struct {
	loop     eventloop.Loop
	interval time.Duration
	release  func()

	// isScheduled is set while a timer waits to call release.
	isScheduled atomic.Bool
	mutex       sync.Mutex
	releaseTime time.Time
}

// requestRelease is safe for concurrent use.
func (p *pacer) requestRelease(now time.Time) {
	if p.isScheduled.Load() {
		return
	}
	p.mutex.Lock()
	delay := p.releaseTime.Add(p.interval).Sub(now)
	isDue := delay <= 0
	switch {
	case isDue:
		p.releaseTime = now
	case !p.isScheduled.Swap(true):
		p.loop.AfterFunc(delay, p.handleTimer)
	}
	p.mutex.Unlock()
	if isDue {
		p.release()
	}
}

func (p *pacer) handleTimer() {
	p.mutex.Lock()
	p.releaseTime = p.loop.Now()
	p.isScheduled.Store(false)
	p.mutex.Unlock()
	p.release()
}
