package dispatcher

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/prover"
)

// link limits the jobs that are on their way to one prover. A job holds a witness of up to megabytes, so the network can
// saturate before the workers do. Jobs would then queue in it, time out and be sent again. The window works like TCP's.
type link struct {
	// roundTrip and delay both measure the time from a demand to its answer.
	roundTrip detector.Latency
	delay     detector.DelayEstimator
	// deliveryTime is the moving average of the time from sending a job to its first report.
	deliveryTime time.Duration
	// undeliveredCount counts the attempts without a report. It may exceed 1 by extraWindow.
	undeliveredCount, extraWindow int
}

func (l *link) recordRoundTrip(elapsed time.Duration) {
	elapsed = min(elapsed, prover.MaxLinkDelay)
	l.roundTrip.Observe(elapsed)
	l.delay.Observe(elapsed)
}

// getDistance returns the round trip, which is 0 within one region.
func (l *link) getDistance() time.Duration { return l.roundTrip.Get().Truncate(distanceStep) }

// getJitter returns how much longer than usual a message may take.
func (l *link) getJitter() time.Duration {
	return min(l.delay.GetTimeout(0)-l.delay.GetMean(), prover.MaxLinkDelay)
}

func (l *link) hasRoom() bool { return l.undeliveredCount <= l.extraWindow }

// recordDelivery accounts for a job's first report, which came after elapsed.
func (l *link) recordDelivery(elapsed time.Duration) {
	l.undeliveredCount = max(l.undeliveredCount-1, 0)
	l.deliveryTime += (min(elapsed, maxDeliveryTime) - l.deliveryTime) / 4
	if elapsed > l.roundTrip.Get()+prover.OfferTimeout {
		l.extraWindow /= 2
	} else {
		l.extraWindow = min(l.extraWindow+1, maxDemandRuns)
	}
}

// recordLoss accounts for a job that had no report after elapsed.
func (l *link) recordLoss(elapsed time.Duration) {
	l.deliveryTime, l.extraWindow = min(max(l.deliveryTime, elapsed), maxDeliveryTime), l.extraWindow/2
}

func (d *Dispatcher) recordDelivery(prover *remoteProver, elapsed time.Duration) {
	prover.link.recordDelivery(elapsed)
	d.metrics.deliverySeconds.Observe(elapsed.Seconds())
	if d.getDetour(prover) == 0 {
		d.deliveryTime += (min(elapsed, maxDeliveryTime) - d.deliveryTime) / deliveryTimeSamples
	}
}

func (d *Dispatcher) countUndeliveredJobs() (count int) {
	for _, prover := range d.provers {
		count += prover.link.undeliveredCount
	}
	return count
}

// getDeliveryTimeout allows twice the usual time, and the time of the jobs that precede a on this node's link. A duplicate
// would queue behind them too. See journal/saturated-node-link.md.
func (d *Dispatcher) getDeliveryTimeout(a *attempt) time.Duration {
	sharedTime := min(time.Duration(2+a.precedingCount)*d.deliveryTime, 2*maxDeliveryTime)
	return max(2*a.prover.link.deliveryTime, 2*a.prover.link.roundTrip.Get(), sharedTime)
}
