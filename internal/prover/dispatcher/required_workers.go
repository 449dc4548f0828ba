package dispatcher

import "time"

// blockRateWindow is the time constant of the moving average of sealed blocks per second.
const blockRateWindow = 10 * time.Second

// updateRequiredWorkers runs on each tick. The result is the number of workers that one proof for each block would keep busy.
// Unlike the number of busy workers, it does not depend on the size of the pool, so an autoscaler can follow it.
func (d *Dispatcher) updateRequiredWorkers(elapsed time.Duration) {
	d.recentBlockCount *= max(0, 1-elapsed.Seconds()/blockRateWindow.Seconds())
	proofSeconds := d.config.GetProofTime().Seconds() * d.poolSlowdown
	d.metrics.requiredWorkers.Set(d.recentBlockCount / blockRateWindow.Seconds() * proofSeconds)
}
