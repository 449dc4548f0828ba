// Package chunked has the two ends of a transfer that is larger than one message. The receiver requests one chunk
// at a time, which is the flow control, and repeats a request that gets no answer. Users supply the messages.
// All methods and callbacks of one transfer run on one event loop.
package chunked

import (
	"time"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
)

// DownloadOptions configures a Download. Cursor identifies a chunk, and its zero value the first one.
type DownloadOptions[Cursor comparable] struct {
	Loop eventloop.Loop
	// RequestChunk sends one request.
	RequestChunk func(id uint64, cursor Cursor)
	// RetryInterval is the wait before a request is repeated.
	RetryInterval time.Duration
	// OnTimeout runs when one chunk has not arrived within Timeout. The download has then ended.
	Timeout   time.Duration
	OnTimeout func()
}

// Download is the receiving end of one transfer.
type Download[Cursor comparable] struct {
	options DownloadOptions[Cursor]
	id      uint64
	cursor  Cursor
	// cancelRetry is nil unless the download waits for the chunk at cursor.
	cancelRetry func()
	isCancelled bool
}

// StartDownload requests the first chunk.
func StartDownload[Cursor comparable](options DownloadOptions[Cursor]) *Download[Cursor] {
	d := &Download[Cursor]{options: options, id: options.Loop.Random()}
	d.sendRequest(0)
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
	if d.cursor = cursor; !d.isCancelled {
		d.sendRequest(0)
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

// sendRequest counts retry intervals instead of reading the clock, so that a pause of this process causes no timeout.
func (d *Download[Cursor]) sendRequest(waitTime time.Duration) {
	if waitTime >= d.options.Timeout {
		d.Cancel()
		d.options.OnTimeout()
		return
	}
	d.cancelRetry = d.options.Loop.AfterFunc(d.options.RetryInterval, func() { d.sendRequest(waitTime + d.options.RetryInterval) })
	d.options.RequestChunk(d.id, d.cursor)
}
