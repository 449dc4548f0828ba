// Package ledgertime keeps one orderer's ledger time. All wall clocks can be wrong together, and a timestamp on the chain
// cannot be undone, so ledger time follows the orderers' monotonic clocks and approaches their wall clocks cautiously.
// The package is pure. docs/ledger-time.md has the rules that users see, and journal/ledger-time.md the reasons.
//
// A difference of over MaxOffset from the wall clocks of an ordering majority is a pending step, whose StepoutInterval starts
// again if the clocks step again. Either time may be right meanwhile, so nothing permanent is decided by an expiry between the
// two. A pending forward step is treated so too, because an unnoticed freeze of all orderers looks the same.
//
// If ledger time is ahead, the ordering leader records that lead on the chain at once. An operation that has expired only by
// the lead is refused as unavailable, with the cause clock_lead. So are the capture and the void of such a hold, which stays
// open, a debit that lacks only held money on that hold's shard, and the calls of such a token. A real lead ends after
// StepoutInterval plus twice its size.
//
// Restarted orderers take the time from another orderer, or else from a node that answers within peerTimeout, which keeps the
// error within MaxOffset. If those reports seem to be over 2 s old, an orderer waits up to 6 s for newer ones, and then starts
// from the earliest possible time. A node that was suspended refuses whatever may have expired until a new heartbeat arrives.
package ledgertime

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

const (
	// MaxOffset is the largest difference between two clocks that is not a step.
	MaxOffset = 2 * time.Second
	// StepoutInterval is how long a step of the wall clocks must last before ledger time follows it.
	StepoutInterval = 15 * time.Minute
	// slewDivisor limits the correction of a small offset to 500 ppm.
	slewDivisor = 2000
	// slowdownDivisor makes ledger time run at half speed to follow a backward step.
	slowdownDivisor = 2
	// tolerance is the difference below which two clocks agree. It exceeds the slowdown between two heartbeats, which
	// the orderers would otherwise undo for each other.
	tolerance = 50 * time.Millisecond
	// leadMargin is added to a recorded lead, so that jitter needs no new record.
	leadMargin = 500 * time.Millisecond
	// maxRestartGap is the longest stop of the whole cluster for which the wall clocks are believed at once.
	maxRestartGap = time.Hour
	// maxStartDelay limits how much of a difference between clocks a start attributes to slow messages.
	maxStartDelay = 10 * time.Second
	// peerTimeout is how long a majority of restarted orderers waits for a running process that confirms their wall clocks.
	peerTimeout = time.Second
	// maxUpdateInterval keeps a pause of this process from counting as time in which it has observed the clocks.
	maxUpdateInterval = 500 * time.Millisecond
	// maxSampleInterval does the same for a node. It spans two heartbeats.
	maxSampleInterval = 100 * time.Millisecond
)

// Reading is what one orderer has reported.
type Reading struct {
	// LedgerTime is 0 if the orderer has none yet. LoggedTime is the newest one on its disk, or 0 on a new chain.
	WallTime, LedgerTime, LoggedTime block.Timestamp
	Step                             Step
	// MaxLag is the orderer's GetMaxLag.
	MaxLag time.Duration
	// The report was made at least MinAge and at most MaxAge ago.
	MinAge, MaxAge time.Duration
}

// Sample is a ledger time and the monotonic time at which it was valid. The zero value is unset.
type Sample struct {
	LedgerTime block.Timestamp
	At         time.Time
}

// Extrapolate returns the ledger time at the monotonic time now, or 0 if the sample is unset.
func (s Sample) Extrapolate(now time.Time) block.Timestamp {
	if s.LedgerTime == 0 {
		return 0
	}
	return s.LedgerTime + block.Timestamp(now.Sub(s.At).Microseconds())
}

// MergeReport returns the sample that follows s once report has arrived. The report's delay is unknown and can only make
// it too low, so it slows the estimate to half speed at most. A gap in the reports counts only up to lead, the lead on
// the chain: without one, ledger time cannot have run at half speed meanwhile.
func (s Sample) MergeReport(report Sample, lead time.Duration) Sample {
	if s.LedgerTime != 0 {
		elapsed := report.At.Sub(s.At)
		slowdown := min(elapsed, maxSampleInterval)/slowdownDivisor + min(elapsed/slowdownDivisor, lead)
		report.LedgerTime = max(report.LedgerTime, s.Extrapolate(report.At.Add(-slowdown)))
	}
	return report
}

// ComputeOffset returns how far wallTime is ahead of ledgerTime, or 0 if ledgerTime is.
func ComputeOffset(wallTime time.Time, ledgerTime block.Timestamp) time.Duration {
	if ledgerTime == 0 {
		return 0
	}
	return wallTime.Sub(ledgerTime.Time())
}

// Clock is one orderer's ledger time. Every parameter named now is a monotonic time.
type Clock struct {
	// Majority is the number of orderers whose wall clocks can move ledger time.
	Majority int

	// value is the ledger time at updatedAt, or zero before the start.
	value, updatedAt time.Time
	step             Step
	// maxLead is how far ledger time may be ahead of the wall clocks.
	maxLead time.Duration
	lag     lag
	// startError is how much too low ledger time may still be because all reports at its start were slow.
	startError time.Duration
	// The remaining fields matter only before the start.
	nodeSample                     Sample
	nodeLag, startWait, reportWait time.Duration
	maxReportDelay, nodeRoundTrip  time.Duration
}

// GetTime returns the ledger time, or 0 before the start.
func (c *Clock) GetTime(now time.Time) block.Timestamp {
	return Sample{block.NewTimestamp(c.value), c.updatedAt}.Extrapolate(now)
}

// GetStep returns the pending step.
func (c *Clock) GetStep() Step { return c.step }

// ReviseLead returns the lead that the chain should have instead of recorded. It changes only on evidence: missing or
// delayed reports neither start a lead nor end one.
func (c *Clock) ReviseLead(recorded time.Duration) time.Duration {
	switch minLead := -c.step.Size; {
	case minLead > recorded:
		return minLead + leadMargin
	case minLead <= 0 && c.maxLead <= MaxOffset:
		return 0
	case c.maxLead+2*leadMargin < recorded:
		return c.maxLead + leadMargin
	}
	return recorded
}

// ObserveNode takes the ledger time and the maxLag of a node, which outlast a restart of all orderers.
func (c *Clock) ObserveNode(sample Sample, maxLag time.Duration) {
	if sample.LedgerTime > c.nodeSample.Extrapolate(sample.At) {
		c.nodeSample, c.nodeLag = sample, maxLag
	}
}

// ObserveNodeRoundTrip takes the time from a request to a node's report. The highest report counts, so the shortest round
// trip bounds how much too low it is.
func (c *Clock) ObserveNodeRoundTrip(roundTrip time.Duration) {
	roundTrip = max(roundTrip, time.Microsecond)
	if c.nodeRoundTrip == 0 || roundTrip < c.nodeRoundTrip {
		c.nodeRoundTrip = roundTrip
	}
}

// Update advances the clock. own needs only WallTime and LoggedTime, and peers are the other orderers' recent reports.
func (c *Clock) Update(now time.Time, own Reading, peers []Reading) {
	elapsed := now.Sub(c.updatedAt)
	own.LedgerTime, c.updatedAt = c.GetTime(now), now
	if own.LedgerTime != 0 {
		c.value = c.value.Add(elapsed)
	}
	switch readings := append([]Reading{own}, peers...); {
	case len(readings) < c.Majority:
		c.step, c.maxLead, c.reportWait = Step{}, offsetLimit, 0
	case own.LedgerTime == 0:
		c.start(readings, min(elapsed, maxUpdateInterval))
	default:
		c.adjust(readings, min(elapsed, maxUpdateInterval))
	}
	if logged := own.LoggedTime.Time(); !c.value.IsZero() && c.value.Before(logged) {
		c.value = logged
	}
}

// start takes the time from the running orderers, or else from a node, or else from the log and the wall clocks.
func (c *Clock) start(readings []Reading, elapsed time.Duration) {
	origin := time.UnixMicro(0)
	if ledger := listOffsets(readings, origin, getLedgerTime); len(ledger) > 0 {
		median := findMedian(ledger)
		if !c.startAt(origin.Add(median.low), median.high-median.low, readings[0], elapsed) {
			return
		}
		for _, reading := range readings {
			c.lag.maxSize = max(c.lag.maxSize, reading.MaxLag)
		}
		c.adjust(readings, 0)
		return
	}
	nodeTime := c.nodeSample.Extrapolate(c.updatedAt)
	known := nodeTime
	var maxDelay time.Duration
	for _, reading := range readings {
		known, maxDelay = max(known, reading.LoggedTime), max(maxDelay, reading.MaxAge-reading.MinAge)
	}
	offsets := listOffsets(readings, known.Time(), getWallTime)
	gap := findQuorumRange(offsets, c.Majority)
	// Only this orderer's own reading has no delay, but one clock may not cause a step.
	if own := offsets[0].low; own > gap.low && own-gap.low <= min(maxDelay, MaxOffset) {
		gap.low = own
	}
	// A node's report may be as old as any that has been replaced since.
	c.maxReportDelay = max(c.maxReportDelay, maxDelay)
	isPlausible := known == 0 || gap.low >= -MaxOffset && gap.low <= MaxOffset+min(max(c.maxReportDelay, c.nodeRoundTrip), maxStartDelay)
	c.startWait += elapsed
	if c.startWait < peerTimeout && (!isPlausible || gap.high-gap.low > MaxOffset) {
		return
	}
	value := known.Time()
	if isPlausible || nodeTime == 0 && gap.low > 0 && gap.low <= maxRestartGap {
		value = value.Add(gap.low)
	}
	if !c.startAt(value, c.maxReportDelay, readings[0], elapsed) {
		return
	}
	c.lag.maxSize = c.nodeLag
	c.adjust(readings, 0)
}

// startAt sets the first ledger time to value, which delayed reports may have made up to maxDelay too low. If the own wall
// clock suggests that they have, it returns false until those reports have been replaced or have expired.
func (c *Clock) startAt(value time.Time, maxDelay time.Duration, own Reading, elapsed time.Duration) bool {
	if min(maxDelay, own.WallTime.Time().Sub(value)) > MaxOffset {
		c.reportWait += elapsed
		if c.reportWait < MaxReadingAge+peerTimeout {
			return false
		}
		c.startError = min(maxDelay, maxRestartGap)
	}
	c.value = value
	return true
}

func (c *Clock) adjust(readings []Reading, elapsed time.Duration) {
	wall := findQuorumRange(listOffsets(readings, c.value, getWallTime), c.Majority)
	offset := wall.clamp(0)
	c.maxLead = -wall.low
	c.trackStep(offset, readings, elapsed)
	var correction time.Duration
	switch {
	case c.step.Size == 0:
		correction = offsetRange{-elapsed / slewDivisor, elapsed / slewDivisor}.clamp(offset)
	case c.step.Age >= StepoutInterval, offset > 0 && offset <= c.startError:
		correction = max(offset, -elapsed/slowdownDivisor)
	}
	if ledger := listOffsets(readings, c.value, getLedgerTime); len(ledger) > 0 {
		correction = reconcileWithPeers(correction, ledger, wall)
	}
	c.value = c.value.Add(correction)
	c.startError = min(c.startError-max(correction, 0), wall.high-correction)
	if c.startError <= MaxOffset {
		c.startError = 0
	}
	c.trackLag(wall, correction)
}

// reconcileWithPeers keeps correction near the median ledger time, so that a minority of fast or slow monotonic clocks
// has no effect. One orderer that is far ahead prevails if the wall clocks confirm it: the others were suspended, or have
// yet to adopt a step.
func reconcileWithPeers(correction time.Duration, ledger []offsetRange, wall offsetRange) time.Duration {
	median := findMedian(ledger)
	agreed := offsetRange{median.low - tolerance, median.high + tolerance}.clamp(correction)
	if confirmed := min(max(correction, findQuorumRange(ledger, 1).low), wall.low); confirmed > agreed+MaxOffset/2 {
		return confirmed
	}
	return agreed
}

// trackStep restarts the age whenever the wall clocks step again. It takes a higher age from a peer that sees the same
// step, so a restart does not prolong the wait.
func (c *Clock) trackStep(offset time.Duration, readings []Reading, elapsed time.Duration) {
	switch {
	case c.step.isContinuedBy(offset):
		c.step = Step{offset, c.step.Age + elapsed}
	case offset.Abs() > MaxOffset:
		c.step = Step{Size: offset}
	default:
		c.step = Step{}
		return
	}
	for _, reading := range readings {
		if reading.Step.isContinuedBy(offset) {
			c.step.Age = max(c.step.Age, reading.Step.Age)
		}
	}
}
