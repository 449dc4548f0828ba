package loadgen

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/client"
)

// windowCloseInterval bounds the uncompressed histograms, which take about 200 KB each.
const windowCloseInterval = 10 * time.Second

// batch is the transfers of one SDK call.
type batch struct {
	transfers []transferState
	openCount int
	// knownHeight had been reported as ordered before the batch was submitted.
	knownHeight uint64
}

type transferState struct {
	payment
	// epoch, number and succeeded are from the pending receipt. epoch is 0 if there is none.
	epoch, number           uint64
	succeeded               bool
	wasAccepted, wasRefused bool
}

// recorder turns receipts into Measurements and passes them to the checks.
type recorder struct {
	mutex sync.Mutex
	*Measurements
	checker
	followUps
	openTransferCount, openCallCount int
	// allCounts includes the warm-up, and recentLatency is reset by each line of progress.
	allCounts     Counts
	recentLatency histogram
	// intervalLatency belongs to Timeline[intervalIndex].
	intervalIndex   int
	intervalLatency histogram
	// openWindows has the latencies that are not yet in Windows, by index. It was last emptied at windowsClosedAt.
	openWindows     map[int]*histogram
	windowsClosedAt time.Duration
	encoders        sync.WaitGroup
	lastOutcome     time.Duration
	lastAcceptances []time.Duration
	windowStart     time.Duration
	// unresolved holds the transfers that timed out.
	unresolved []payment
	// onFinal is called under mutex for each transfer that became final.
	onFinal func(transfer *payment, height uint64)
}

// lock returns the current offset, which never decreases from one call to the next.
func (r *recorder) lock() time.Duration {
	r.mutex.Lock()
	now := time.Since(r.StartedAt)
	if index := int(min(now/r.TimelineInterval, maxTimelineIntervals)); index > r.intervalIndex {
		r.closeInterval()
		r.intervalIndex = index
	}
	if now-r.windowsClosedAt >= windowCloseInterval {
		r.closeWindows()
		r.windowsClosedAt = now
	}
	return now
}

func (r *recorder) closeInterval() {
	index := r.intervalIndex
	r.encodeInBackground(r.intervalLatency, func() *histogramParts { return &r.getInterval(index).FinalLatencies })
	r.intervalLatency = histogram{}
}

// closeWindows moves the open windows to Windows. A later latency of the same window starts another part.
func (r *recorder) closeWindows() {
	for index, latency := range r.openWindows {
		r.encodeInBackground(*latency, func() *histogramParts { return r.getWindow(index) })
	}
	clear(r.openWindows)
}

// encodeInBackground compresses latency, which keeps memory flat. getTarget is called under mutex.
func (r *recorder) encodeInBackground(latency histogram, getTarget func() *histogramParts) {
	r.encoders.Go(func() {
		encoded, _ := latency.MarshalText() // Encoding into memory does not fail.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		target := getTarget()
		*target = append(*target, string(encoded))
	})
}

func (r *recorder) recordWindowLatency(state *transferState, latency time.Duration) {
	index := int((state.offset - r.Warmup) / windowLength)
	window := r.openWindows[index]
	if window == nil {
		window = new(histogram)
		r.openWindows[index] = window
	}
	window.record(latency)
}

// addCounts adds one transfer's events to the totals of the run and of its shard, unless it belongs to the warm-up.
func (r *recorder) addCounts(events *Counts, shard int, state *transferState) {
	if state.offset >= r.Warmup {
		r.add(events)
		r.Shards[shard].add(events)
	}
	r.allCounts.add(events)
	r.getInterval(r.intervalIndex).add(events)
}

func (r *recorder) getShard(account uint64) int { return int(account % uint64(len(r.Shards))) }

// bindPayments completes the captures and refunds among due.
func (r *recorder) bindPayments(due []payment) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range due {
		r.bindPayment(&due[index])
	}
}

// recordSubmission returns false if the batch must be skipped.
func (r *recorder) recordSubmission(b *batch) bool {
	now := r.lock()
	defer r.mutex.Unlock()
	admitted := r.openTransferCount+len(r.unresolved) < maxOpenTransfers && r.openCallCount < maxOpenCalls
	events := Counts{Skipped: 1}
	if admitted {
		events = Counts{Offered: 1}
		b.openCount, b.knownHeight = len(b.transfers), r.knownHeight
		r.openTransferCount += b.openCount
		r.openCallCount++
	}
	firstOffset := now
	for index := range b.transfers {
		state := &b.transfers[index]
		shard := r.getShard(state.from)
		r.addCounts(&events, shard, state)
		firstOffset = min(firstOffset, state.offset)
		if admitted && state.offset >= r.Warmup && shard != r.getShard(state.to) {
			r.CrossShardCount++
		}
	}
	if admitted && firstOffset >= r.Warmup {
		r.CallCount++
		r.ScheduleLag.record(now - firstOffset)
	}
	return admitted
}

func (r *recorder) recordFailedAttempt(cause string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.FailedAttempts.addCause(cause, 1)
}

// recordFailedReads runs under mutex.
func (r *recorder) recordFailedReads(cause string, count int) {
	r.FailedReadCount += int64(count)
	r.ReadFailures.addCause(cause, int64(count))
}

func (r *recorder) recordUpdates(b *batch, updates []client.Update) {
	now := r.lock()
	defer r.mutex.Unlock()
	for index := range updates {
		r.recordUpdate(b, &updates[index], now)
		if updates[index].Last {
			r.openTransferCount--
			b.openCount--
		}
	}
	if b.openCount == 0 {
		r.openCallCount--
	}
}

func (r *recorder) recordUpdate(b *batch, update *client.Update, now time.Duration) {
	state := &b.transfers[update.Index]
	shard, latency, isMeasured := r.getShard(state.from), now-state.offset, state.offset >= r.Warmup
	isOrdered := update.IsOrdered()
	isExecuted := isOrdered || update.IsPending()
	var events Counts
	// A node that fails reports no drop; the transfer is then executed again in a later epoch.
	if state.epoch != 0 && (update.Status == client.StatusDropped || isExecuted && update.Epoch != state.epoch) {
		events.Dropped, state.epoch = 1, 0
	}
	// An interface without pending receipts reports the acceptance with the outcome.
	if isExecuted && !state.wasAccepted {
		events.Accepted, state.wasAccepted = 1, true
		r.recordPause(&r.Shards[shard].LongestAcceptancePause, &r.lastAcceptances[shard], now)
		if isMeasured {
			r.AcceptedLatency.record(latency)
		}
	}
	switch {
	case isOrdered:
		r.recordPause(&r.LongestFinalityPause, &r.lastOutcome, now)
		if isNew := r.checkOutcome(state, &update.Receipt, b.knownHeight); !isNew {
			events.Duplicate = 1
		} else if update.Status == client.StatusRejected {
			events.Rejected = 1
		} else {
			events.Final = 1
			r.recordFinalLatency(shard, state, now)
			r.addFinal(&state.payment)
			r.onFinal(&state.payment, update.Height)
		}
	case update.Status == client.StatusRefused:
		// With retries, the last receipt after a timeout repeats a refusal that was already counted.
		if update.Last && state.wasRefused && update.RetryAfter > 0 {
			break
		}
		events.Refused = 1
		r.checkRefusal(state, &update.Receipt)
		if isMeasured {
			r.RefusalReasons[update.Reason]++
			if !state.wasRefused {
				r.RefusalLatency.record(latency)
			}
		}
		state.wasRefused = true
	case update.Last:
		events.Unknown = 1
		r.unresolved = append(r.unresolved, state.payment)
		// Otherwise an outage that outlasts the timeout would not show in the worst window.
		if isMeasured {
			r.recordWindowLatency(state, latency)
		}
	case isExecuted:
		state.epoch, state.number, state.succeeded = update.Epoch, update.Number, update.Status == client.StatusAccepted
	}
	r.addCounts(&events, shard, state)
}

func (r *recorder) recordFinalLatency(shard int, state *transferState, now time.Duration) {
	latency := now - state.offset
	r.intervalLatency.record(latency)
	r.recentLatency.record(latency)
	if r.windowStart == 0 {
		r.windowStart = max(now, r.Warmup)
	}
	if now >= r.windowStart && now < r.windowStart+r.Duration {
		r.WindowFinalCount++
	}
	if state.offset < r.Warmup {
		return
	}
	r.Shards[shard].FinalLatency.record(latency)
	r.recordWindowLatency(state, latency)
	if state.hot {
		r.HotLatency.record(latency)
	} else {
		r.OtherLatency.record(latency)
	}
	if state.kind != client.KindTransfer {
		r.FinalKinds[strings.ToLower(strings.TrimPrefix(state.kind.String(), "KIND_"))]++
	}
}

// recordPause measures the time between consecutive events, for an event after the warm-up.
func (r *recorder) recordPause(longest, previous *time.Duration, now time.Duration) {
	if *previous != 0 && now > r.Warmup && *previous < r.Warmup+r.Duration {
		*longest = max(*longest, now-max(*previous, r.Warmup))
	}
	*previous = now
}

// finishMeasurements is called after the last receipt.
func (r *recorder) finishMeasurements() {
	r.lock()
	r.closeInterval()
	r.closeWindows()
	// A pause that never ended lasts until the end of the schedule.
	end := r.Warmup + r.Duration
	r.lastOutcome = max(r.lastOutcome, 1)
	r.recordPause(&r.LongestFinalityPause, &r.lastOutcome, end)
	for index := range r.Shards {
		if shard := &r.Shards[index]; shard.Offered > 0 {
			r.lastAcceptances[index] = max(r.lastAcceptances[index], 1)
			r.recordPause(&shard.LongestAcceptancePause, &r.lastAcceptances[index], end)
			r.FinalLatency.merge(&shard.FinalLatency)
		}
	}
	r.mutex.Unlock()
	r.encoders.Wait()
}

// describeProgress returns one line about the time since the previous call, whose counts are in previous.
func (r *recorder) describeProgress(previous *Counts) string {
	now := r.lock()
	counts, latency, openCount, wrongCount := r.allCounts, r.recentLatency, r.openTransferCount, r.WrongCount
	r.recentLatency = histogram{}
	r.mutex.Unlock()
	line := fmt.Sprintf("%5.0fs  offered %8d  final %8d  p50 %7.1f ms  p99 %7.1f ms  open %8d  refused %d  dropped %d  wrong %d",
		now.Seconds(), counts.Offered-previous.Offered, counts.Final-previous.Final, latency.getPercentile(50),
		latency.getPercentile(99), openCount, counts.Refused-previous.Refused, counts.Dropped-previous.Dropped, wrongCount)
	*previous = counts
	return line
}
