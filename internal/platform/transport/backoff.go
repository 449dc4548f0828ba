package transport

import (
	"errors"
	"net"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
)

const maxDoublingCount = 3

// timeoutBackoff is the ProgressTimer that a queue's goroutines share. With fixed timeouts, processes that are short of CPU
// abandon every handshake, and the repeated handshakes keep them short of CPU. It never delays a dial.
type timeoutBackoff struct {
	mutex sync.Mutex
	timer detector.ProgressTimer
}

func (b *timeoutBackoff) scaleTimeout(initial time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.timer.GetTimeout(initial)
}

// noteError ignores any err that is not a timeout.
func (b *timeoutBackoff) noteError(err error) {
	if cause, ok := errors.AsType[net.Error](err); ok && cause.Timeout() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.timer.MaxDoublingCount = maxDoublingCount
		b.timer.Expire()
	}
}

// noteFailedDial undoes one doubling. The kernel answers a dial for a slow process too, so this peer is unreachable instead.
func (b *timeoutBackoff) noteFailedDial() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.timer.UndoExpiry()
}

func (b *timeoutBackoff) noteAcknowledgement(waitTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.timer.ObserveWait(waitTime, waitTime <= silenceTimeout/2)
}
