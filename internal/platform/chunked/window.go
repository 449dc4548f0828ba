package chunked

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

const (
	// targetDelay is the queue that downloads may keep in front of other messages and disk writes.
	targetDelay = 10 * time.Millisecond
	// A long link gets one part in jitterDivisor of its time in addition, since its delay varies without any queue.
	jitterDivisor   = 4
	maxWindowChunks = 64
	// Between regions a chunk may also be late by jitterFactor times the mean difference between consecutive chunks, up to
	// maxJitterDelay. A standing queue adds nothing to that difference. Each sample weighs one part in jitterSampleCount.
	jitterFactor, jitterSampleCount = 3, 8
	maxJitterDelay                  = 60 * time.Millisecond
	// minDownloadCount downloads are admitted before the window has grown, since each first waits seconds for its source's snapshot.
	minDownloadCount = 8
	// Sources whose round trips differ by less than roundTripResolution count as equally near.
	roundTripResolution = 20 * time.Millisecond
	// One chunk at a time still takes half of a link that other messages need. So after a chunk that was late without another
	// in front of it, its source pauses for pauseRatio times that delay, up to maxPause.
	pauseRatio = 4
	maxPause   = 250 * time.Millisecond
	// MaxChunkScale is the highest result of ComputeChunkScale.
	MaxChunkScale = 8
	// The fastest of scaleSampleCount chunks decides each correction of the scale.
	scaleSampleCount = 8
)

// Window limits the chunks that a process's downloads have in progress: from each source, which protects that source's
// link, and in total, which protects the process's own link and disk. A limit grows while a chunk takes less than
// targetDelay longer than its source's fastest one, and shrinks otherwise. So it fills a long or fast link, and keeps a
// short queue before a slow link or disk. See journal/pacing.md.
//
// The zero Window is ready for use, from any loop.
type Window struct {
	mutex   sync.Mutex
	total   chunkLimit
	sources map[string]*sourceState
	waiters []*chunk
}

type sourceState struct {
	chunkLimit
	// minTime is the time of the fastest full chunk.
	minTime time.Duration
	// isCongested means that the last chunk without another in front of it was late.
	isCongested bool
	// roundTrip is the argument of SetRoundTrip.
	roundTrip time.Duration
	// lastTime is the time of the last full chunk, and jitter the mean difference between two consecutive ones.
	lastTime, jitter time.Duration
	// extraScale corrects computeScale. recentMinTime is the least time of the recentCount chunks since its last adjustment.
	extraScale, recentCount int
	recentMinTime           time.Duration
}

// getAllowedDelay returns the time by which a chunk may exceed minTime.
func (s *sourceState) getAllowedDelay() time.Duration { return targetDelay + s.minTime/jitterDivisor }

// recordChunk takes the time of a full chunk.
func (s *sourceState) recordChunk(elapsed time.Duration) (isLate bool) {
	// A larger difference may be that between two scales on a link that has become slow.
	if difference := (elapsed - s.lastTime).Abs(); s.roundTrip > 0 && s.lastTime > 0 && difference <= maxJitterDelay {
		s.jitter += (difference - s.jitter) / jitterSampleCount
	}
	s.lastTime, s.minTime = elapsed, min(elapsed, cmp.Or(s.minTime, elapsed))
	s.recentCount, s.recentMinTime = s.recentCount+1, min(elapsed, cmp.Or(s.recentMinTime, elapsed))
	if s.recentCount == scaleSampleCount {
		s.adjustScale(s.recentMinTime - s.minTime)
		s.recentCount, s.recentMinTime = 0, 0
	}
	return elapsed-s.minTime > s.getAllowedDelay()+min(jitterFactor*s.jitter, maxJitterDelay)
}

// getScaleDelay returns the time that a larger chunk may add. The rest of the allowed delay is left for jitter.
func (s *sourceState) getScaleDelay() time.Duration { return s.getAllowedDelay() * 3 / 4 }

// getTransmissionTime returns an upper bound for a chunk of the usual size, which includes the fixed costs of a request.
func (s *sourceState) getTransmissionTime() time.Duration {
	return max(s.minTime-s.roundTrip, time.Millisecond)
}

func (s *sourceState) computeScale() int {
	if s.roundTrip == 0 || s.minTime == 0 || s.isCongested {
		return 1
	}
	return min(1+int(s.getScaleDelay()/s.getTransmissionTime())+s.extraScale, MaxChunkScale)
}

// adjustScale takes the delay that the present scale has added. On busy machines that is far less than getTransmissionTime predicts.
func (s *sourceState) adjustScale(delay time.Duration) {
	switch scale := s.computeScale(); {
	case s.isCongested || s.roundTrip == 0:
		s.extraScale = 0
	case delay > s.getScaleDelay():
		s.extraScale = max(s.extraScale-1, 0)
	case scale == 1 && delay <= s.getScaleDelay()/2 && s.getTransmissionTime() <= s.getAllowedDelay(),
		scale > 1 && scale < MaxChunkScale && delay+delay/time.Duration(scale-1) <= s.getScaleDelay():
		s.extraScale++
	}
}

type chunk struct {
	source   *sourceState
	priority Priority
	start    func()
	// isFirst is set if the source had no other chunk in progress at the start.
	isFirst bool
}

// chunkLimit is one chunk more than extraChunks.
type chunkLimit struct {
	extraChunks    float64
	activeCount    int
	downloadCounts [priorityCount]int
}

// Priority is a download's class. The chunks of one class take equal turns.
type Priority int

// The priorities. A download waits for no download of a later one, and is not admitted beside one of an earlier one.
const (
	Foreground Priority = iota
	Background
	priorityCount
)

func (l *chunkLimit) isReached() bool { return l.activeCount > int(l.extraChunks) }

// countDownloads counts those of priority and of the earlier ones.
func (l *chunkLimit) countDownloads(priority Priority) (count int) {
	for _, downloadCount := range l.downloadCounts[:priority+1] {
		count += downloadCount
	}
	return count
}

// countMissingDownloads includes a spare one, which keeps the limit reached while another starts or ends.
func (l *chunkLimit) countMissingDownloads(priority Priority) int {
	return int(l.extraChunks) + 2 - l.countDownloads(priority)
}

// adjust changes the limit by one chunk per round trip, and raises it only while it is reached.
func (l *chunkLimit) adjust(isLate bool) {
	if step := 1 / (1 + l.extraChunks); isLate {
		l.extraChunks = max(l.extraChunks-step, 0)
	} else if l.isReached() {
		l.extraChunks = min(l.extraChunks+step, maxWindowChunks-1)
	}
}

// TryAdmitDownload reports whether the window needs another download to stay full, and then counts it until
// FinishDownload. More would only take turns: each would last longer, and its source might take it for abandoned.
//
// source is a candidate at which this download has failed least often, by failureCounts. Among those it is the nearest that lacks
// a download, and then the first that lacks the most, so each serves in proportion to its speed.
func (w *Window) TryAdmitDownload(priority Priority, candidates []string, failureCounts map[string]int) (source string, isAdmitted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	getRank := func(name string) []int {
		state := w.getSource(name)
		missingCount := state.countMissingDownloads(priority)
		return []int{failureCounts[name], -min(missingCount, 1), int(state.roundTrip / roundTripResolution), -missingCount}
	}
	source = slices.MinFunc(candidates, func(a, b string) int { return slices.Compare(getRank(a), getRank(b)) })
	state, hasRoom := w.getSource(source), w.total.countMissingDownloads(priority) > 0
	if priority == Foreground {
		hasRoom = hasRoom || w.total.countDownloads(priority) < minDownloadCount
	} else {
		hasRoom = hasRoom && w.total.countDownloads(Foreground) == 0
	}
	isAdmitted = hasRoom && state.countMissingDownloads(priority) > 0
	if isAdmitted {
		state.downloadCounts[priority]++
		w.total.downloadCounts[priority]++
	}
	return source, isAdmitted
}

// FinishDownload ends a download that TryAdmitDownload has admitted. A failure resets the source's limit, which would
// otherwise keep attracting downloads.
func (w *Window) FinishDownload(priority Priority, source string, hasFailed bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := w.getSource(source)
	if hasFailed {
		state.extraChunks = 0
	}
	state.downloadCounts[priority]--
	w.total.downloadCounts[priority]--
}

// SetRoundTrip takes at most the round trip to source, and 0 within a region.
func (w *Window) SetRoundTrip(source string, roundTrip time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.getSource(source).roundTrip = roundTrip
}

// ComputeChunkScale returns the multiple of the usual size that the next chunk from source should have. A download has one chunk
// in flight, so only larger ones let it fill a long link.
func (w *Window) ComputeChunkScale(source string) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getSource(source).computeScale()
}

// Start runs request on loop once the window has room for a chunk from source. The chunk counts until finish is called
// on loop, or for timeout. isFull says whether it has arrived with at least the usual size, so that its time is comparable.
func (w *Window) Start(loop eventloop.Loop, priority Priority, source string, timeout time.Duration, request func(finish func(isFull bool))) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	current := &chunk{source: w.getSource(source), priority: priority}
	current.start = func() {
		loop.Post(func() {
			startTime, isFinished := loop.Now(), false
			finish := func(isFull bool) {
				if !isFinished {
					isFinished = true
					w.finishChunk(loop, current, loop.Now().Sub(startTime), isFull)
				}
			}
			cancelTimeout := loop.AfterFunc(timeout, func() { finish(false) })
			request(func(isFull bool) {
				cancelTimeout()
				finish(isFull)
			})
		})
	}
	w.waiters = append(w.waiters, current)
	slices.SortStableFunc(w.waiters, func(a, b *chunk) int { return cmp.Compare(a.priority, b.priority) })
	w.startWaiters()
}

func (w *Window) finishChunk(loop eventloop.Loop, finished *chunk, elapsed time.Duration, isFull bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	source, isLate := finished.source, false
	if isFull {
		isLate = source.recordChunk(elapsed)
		if finished.isFirst {
			source.isCongested = isLate
		}
		source.adjust(isLate)
		w.total.adjust(isLate)
	}
	w.total.activeCount--
	if isLate && finished.isFirst {
		loop.AfterFunc(min(pauseRatio*(elapsed-source.minTime), maxPause), func() { w.endPause(source) })
	} else {
		source.activeCount--
	}
	w.startWaiters()
}

func (w *Window) endPause(source *sourceState) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	source.activeCount--
	w.startWaiters()
}

// getSource requires the mutex.
func (w *Window) getSource(name string) *sourceState {
	if w.sources == nil {
		w.sources = make(map[string]*sourceState)
	}
	if w.sources[name] == nil {
		w.sources[name] = new(sourceState)
	}
	return w.sources[name]
}

// startWaiters requires the mutex.
func (w *Window) startWaiters() {
	w.waiters = slices.DeleteFunc(w.waiters, func(next *chunk) bool {
		if w.total.isReached() || next.source.isReached() {
			return false
		}
		next.isFirst = next.source.activeCount == 0
		next.source.activeCount++
		w.total.activeCount++
		next.start()
		return true
	})
}
