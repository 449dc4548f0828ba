package orderer

import (
	"errors"
	"syscall"
	"time"

	"github.com/pollard-pay/pollard/internal/ordering/storage"
)

const (
	// minReadErrorTicks (3 s) is how long reads must keep failing with EIO before the data counts as damaged.
	minReadErrorTicks = 120
	// readErrorMemoryTicks without such an error show that the earlier ones were transient.
	readErrorMemoryTicks = int(time.Minute / tickInterval)
)

// readErrorFilter tells a bad sector from a short outage of the disk. An outage of shared storage reaches all orderers
// at once, and they must not all discard intact data.
type readErrorFilter struct {
	// damageTick is 0 before the first error.
	damageTick, lastErrorTick int
	isRetrying                bool
}

// isTransientReadError records cause, and reports whether it is an EIO that has not lasted yet.
func (e *environment) isTransientReadError(cause error) bool {
	if !errors.Is(cause, storage.ErrCorrupt) || !errors.Is(cause, syscall.EIO) {
		return false
	}
	filter := &e.readErrors
	if filter.damageTick == 0 || e.tickCount-filter.lastErrorTick > readErrorMemoryTicks {
		filter.damageTick = e.tickCount + e.drawTicks(minReadErrorTicks)
		e.logger.Warn("a read has failed; the data counts as damaged if reads keep failing", "error", cause)
	}
	filter.lastErrorTick = e.tickCount
	return e.tickCount < filter.damageTick
}

// retryRead repeats one failed read at a time. Its success shows that the errors so far were transient.
func (c *chainStore) retryRead(read func() error) {
	if c.readErrors.isRetrying {
		return
	}
	c.readErrors.isRetrying = true
	c.loop.AfterFunc(backgroundTicks*tickInterval, func() {
		var err error
		c.loop.Go(func() { err = read() }, func() {
			c.readErrors.isRetrying = false
			if err == nil {
				c.readErrors.damageTick = 0
			} else {
				c.handleReadError(err, read)
			}
		})
	})
}
