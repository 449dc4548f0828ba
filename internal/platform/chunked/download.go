// Package chunked has the two ends of a transfer that is larger than one message. The receiver requests one chunk
// at a time, which is the flow control. Users supply the messages. All methods and callbacks of one transfer run on one event loop.
//
// No timeout tells a lost chunk from one on a slow link. So the receiver of a late chunk sends a probe, which the sender
// answers on the connection that carries the chunks. Only if that answer comes first is the chunk requested again.
package chunked

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// DownloadOptions configures a Download. Cursor identifies a chunk, and its zero value the first one.
type DownloadOptions[Cursor comparable] struct {
	Loop eventloop.Loop
	// RequestChunk sends one request, which is a probe unless probeNumber is 0.
	RequestChunk func(id uint64, cursor Cursor, probeNumber uint64)
	// RetryInterval is the wait before each probe.
	RetryInterval time.Duration
	// OnTimeout runs when one chunk has not arrived within Timeout. The download has then ended.
	Timeout   time.Duration
	OnTimeout func()
	// Timer outlives the download, and doubles Timeout for the next one. Its owner resets it after a complete download.
	Timer *detector.ProgressTimer
}

// Download is the receiving end of one transfer.
type Download[Cursor comparable] struct {
	options DownloadOptions[Cursor]
	id      uint64
	cursor  Cursor
	// requestCount excludes probes, which carry it as their number.
	requestCount uint64
	// cancelRetry is nil unless the download waits for the chunk at cursor.
	cancelRetry func()
	isCancelled bool
}

// StartDownload requests the first chunk.
func StartDownload[Cursor comparable](options DownloadOptions[Cursor]) *Download[Cursor] {
	d := &Download[Cursor]{options: options, id: options.Loop.Random()}
	d.RequestNext(d.cursor)
	return d
}

// IsExpected reports whether the download waits for this chunk.
func (d *Download[Cursor]) IsExpected(id uint64, cursor Cursor) bool {
	return d.cancelRetry != nil && id == d.id && cursor == d.cursor
}

// AcceptChunk reports whether the chunk is expected. If so, the download accepts no other chunk and cannot time out
// until RequestNext, so the caller may process the chunk off the loop. The last chunk needs no further call.
func (d *Download[Cursor]) AcceptChunk(id uint64, cursor Cursor) bool {
	if !d.IsExpected(id, cursor) {
		return false
	}
	d.stopWaiting()
	return true
}

// RequestNext requests the chunk at cursor, unless the download was cancelled.
func (d *Download[Cursor]) RequestNext(cursor Cursor) {
	d.cursor = cursor
	if !d.isCancelled {
		d.scheduleProbe(d.options.RetryInterval)
		d.sendRequest()
	}
}

// HandleProbeReply requests the expected chunk again if the reply shows that it was lost.
func (d *Download[Cursor]) HandleProbeReply(id, probeNumber uint64) {
	if d.IsExpected(id, d.cursor) && probeNumber == d.requestCount {
		d.sendRequest()
	}
}

// Cancel ends the download.
func (d *Download[Cursor]) Cancel() {
	d.isCancelled = true
	d.stopWaiting()
}

func (d *Download[Cursor]) stopWaiting() {
	if d.cancelRetry != nil {
		d.cancelRetry()
		d.cancelRetry = nil
	}
}

func (d *Download[Cursor]) sendRequest() {
	d.requestCount++
	d.options.RequestChunk(d.id, d.cursor, 0)
}

// scheduleProbe counts retry intervals instead of reading the clock, so that a pause of this process causes no timeout.
func (d *Download[Cursor]) scheduleProbe(waitTime time.Duration) {
	d.cancelRetry = d.options.Loop.AfterFunc(d.options.RetryInterval, func() {
		if waitTime >= d.options.Timer.GetTimeout(d.options.Timeout) {
			d.options.Timer.Expire()
			d.Cancel()
			d.options.OnTimeout()
			return
		}
		d.scheduleProbe(waitTime + d.options.RetryInterval)
		d.options.RequestChunk(d.id, d.cursor, d.requestCount)
	})
}
