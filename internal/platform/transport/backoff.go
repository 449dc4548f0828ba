package transport

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	maxDoublingCount = 3
	// recoveryTime of acknowledgements, each within half of silenceTimeout, restores the initial timeouts.
	recoveryTime = 10 * time.Second
)

// timeoutBackoff doubles the timeouts of a queue's connections each time that one expires. With fixed timeouts, processes
// that are short of CPU abandon every handshake, and the repeated handshakes keep them short of CPU.
// It never delays a dial.
type timeoutBackoff struct {
	mutex         sync.Mutex
	doublingCount int
	// healthyTime is the sum of the waits for acknowledgements since the last long one.
	healthyTime time.Duration
}

func (b *timeoutBackoff) scaleTimeout(initial time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return initial << b.doublingCount
}

// noteError ignores any err that is not a timeout.
func (b *timeoutBackoff) noteError(err error) {
	if cause, ok := errors.AsType[net.Error](err); ok && cause.Timeout() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.doublingCount, b.healthyTime = min(b.doublingCount+1, maxDoublingCount), 0
	}
}

// noteFailedDial undoes one doubling. The kernel answers a dial for a slow process too, so this peer is unreachable instead.
func (b *timeoutBackoff) noteFailedDial() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.doublingCount = max(b.doublingCount-1, 0)
}

func (b *timeoutBackoff) noteAcknowledgement(waitTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.healthyTime += waitTime; waitTime > silenceTimeout/2 {
		b.healthyTime = 0
	} else if b.healthyTime >= recoveryTime {
		b.doublingCount = 0
	}
}
