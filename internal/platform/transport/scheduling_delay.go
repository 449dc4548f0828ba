package transport

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// schedulingSteps is the number of waits for a core that a dial, a handshake or an acknowledgement may take at both ends.
const schedulingSteps = 8

// The byte of an acknowledgement has the receiver's scheduling delay in its low 7 bits. Its high bit distinguishes it from duplicateNotice.
const (
	acknowledgementBit    = 0x80
	acknowledgedDelayUnit = 64 * time.Millisecond
)

// schedulingDelay is how long the goroutines of a process wait for a core. No connection is blamed for that time, since
// its replacement would cost that process a handshake.
type schedulingDelay struct {
	stepDelay atomic.Int64
	// estimator belongs to run.
	estimator detector.DelayEstimator
}

// run measures the delay of this process.
func (d *schedulingDelay) run(ctx context.Context) {
	for {
		now := time.Now()
		dueTime := now.Add(eventloop.ComputeTickDelay(now, pingInterval/2))
		select {
		case <-ctx.Done():
			return
		case <-time.After(dueTime.Sub(now)):
		}
		// A timer's goroutine runs ahead of the queue in which those of the connections wait.
		runtime.Gosched()
		d.observeDelay(time.Since(dueTime))
	}
}

// observeDelay limits sample to the present estimate. Lasting delays double that with each tick, and one long pause only once.
func (d *schedulingDelay) observeDelay(sample time.Duration) {
	d.estimator.Observe(min(sample, d.estimator.GetTimeout(pingInterval)))
	d.stepDelay.Store(int64(detector.NewStepDelay(d.estimator.GetTimeout(0))))
}

func (d *schedulingDelay) widenTimeout(timeout time.Duration) time.Duration {
	return detector.StepDelay(d.stepDelay.Load()).GetTimeout(timeout, schedulingSteps)
}

func (d *schedulingDelay) encodeAcknowledgement() byte {
	return acknowledgementBit | byte(d.stepDelay.Load()/int64(acknowledgedDelayUnit))
}

func (d *schedulingDelay) decodeAcknowledgement(value byte) {
	d.stepDelay.Store(int64(value&^acknowledgementBit) * int64(acknowledgedDelayUnit))
}
