package callserver

import (
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"
)

// A write returns before it is sent if the unsent bytes stay within a limit. That grows with what the peer has already
// taken, from minBufferedBytes to maxBufferedBytes: a long stream needs no round trip to the loop for each message.
const minBufferedBytes, maxBufferedBytes = 4 << 10, 64 << 10

// responseWriter is the http.ResponseWriter of an exchange. It supports http.ResponseController.
type responseWriter struct {
	exchange *exchange

	// These fields belong to the handler. Those that moveOutput reads are final before isFlushed is set.
	header http.Header
	isHead bool
	// status is 0 before WriteHeader, which sets the next three fields.
	status       int
	fields       []Field
	trailerNames []string
	// contentLength is negative if it is unknown.
	contentLength int64
	writtenBytes  int64

	// The exchange's mutex guards the remaining fields. The loop sends buffered, then borrowed, then trailer.
	buffered []byte
	// borrowed is the argument of a Write that waits.
	borrowed        []byte
	borrowing       borrowState
	trailer         []Field
	takenBytes      int
	isFlushed       bool
	isHeaderTaken   bool
	isFinished      bool
	isDetached      bool
	hasHandlerEnded bool
	hasTimedOut     bool
	deadline        deadlineTimer
}

type borrowState uint8

const (
	borrowNone    borrowState = iota
	borrowOffered             // The loop has not taken borrowed yet.
	borrowSending             // It is the call's output.data.
)

func (w *responseWriter) Header() http.Header { return w.header }

// WriteHeader ignores informational statuses.
func (w *responseWriter) WriteHeader(status int) {
	if w.status != 0 || status < http.StatusOK {
		return
	}
	w.status, w.contentLength = status, -1
	if length, err := strconv.ParseUint(w.header.Get("Content-Length"), 10, 63); err == nil {
		w.contentLength = int64(length)
	}
	for _, names := range w.header["Trailer"] {
		for name := range strings.SplitSeq(names, ",") {
			w.trailerNames = append(w.trailerNames, http.CanonicalHeaderKey(strings.TrimSpace(name)))
		}
	}
	w.fields = make([]Field, 0, len(w.header)+1)
	for name, values := range w.header {
		if !strings.HasPrefix(name, http.TrailerPrefix) {
			w.fields = appendValues(w.fields, name, values)
		}
	}
}

func appendValues(fields []Field, name string, values []string) []Field {
	name = strings.ToLower(name)
	for _, value := range values {
		fields = append(fields, Field{Name: name, Value: value})
	}
	return fields
}

func (w *responseWriter) hasBodylessStatus() bool {
	return w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.hasBodylessStatus() {
		return 0, http.ErrBodyNotAllowed
	} else if w.contentLength >= 0 && w.writtenBytes+int64(len(data)) > w.contentLength {
		return 0, http.ErrContentLength
	}
	e := w.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if _, hasType := w.header["Content-Type"]; !hasType && !w.isFlushed && w.writtenBytes == 0 && len(data) > 0 {
		w.fields = append(w.fields, Field{Name: "content-type", Value: http.DetectContentType(data)})
	}
	w.writtenBytes += int64(len(data))
	switch err := w.checkWritable(); {
	case err != nil:
		return 0, err
	case w.isHead:
	case len(w.buffered)+len(data) <= min(max(w.takenBytes, minBufferedBytes), maxBufferedBytes):
		w.buffered = append(w.buffered, data...)
	default:
		w.borrowed, w.borrowing, w.isFlushed = data, borrowOffered, true
		e.postSync()
		for w.borrowing != borrowNone && !w.isDetached {
			e.changed.Wait()
		}
		w.borrowed = nil
		if w.borrowing != borrowNone {
			return 0, w.checkWritable()
		}
	}
	return len(data), nil
}

func (w *responseWriter) checkWritable() error {
	switch {
	case w.hasTimedOut:
		return os.ErrDeadlineExceeded
	case w.isDetached || w.hasHandlerEnded:
		return ErrCanceled
	}
	return nil
}

// Flush is FlushError without the error.
func (w *responseWriter) Flush() { _ = w.FlushError() }

// FlushError starts to send what was written, and does not wait for the peer.
func (w *responseWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.exchange.mutex.Lock()
	defer w.exchange.mutex.Unlock()
	w.isFlushed = true
	w.exchange.postSync()
	return w.checkWritable()
}

// EnableFullDuplex does nothing, since a handler can always read after it has written.
func (w *responseWriter) EnableFullDuplex() error { return nil }

// SetReadDeadline fails the reads of the body from deadline on.
func (w *responseWriter) SetReadDeadline(deadline time.Time) error {
	body := &w.exchange.request
	w.exchange.setDeadline(&body.deadline, deadline, func() { body.fail(os.ErrDeadlineExceeded) })
	return nil
}

// SetWriteDeadline aborts the call at deadline.
func (w *responseWriter) SetWriteDeadline(deadline time.Time) error {
	w.exchange.setDeadline(&w.deadline, deadline, func() {
		w.hasTimedOut, w.exchange.isAborted = true, true
		w.exchange.postSync()
	})
	return nil
}

// finish follows the handler's return. It reports whether the body has the length that the header announces.
func (w *responseWriter) finish() bool {
	w.WriteHeader(http.StatusOK)
	if w.writtenBytes < w.contentLength && !w.isHead && !w.hasBodylessStatus() {
		return false
	}
	var trailer []Field
	for _, name := range w.trailerNames {
		trailer = appendValues(trailer, name, w.header[name])
	}
	for key, values := range w.header {
		if name, isTrailer := strings.CutPrefix(key, http.TrailerPrefix); isTrailer {
			trailer = appendValues(trailer, name, values)
		}
	}
	w.exchange.mutex.Lock()
	defer w.exchange.mutex.Unlock()
	if !w.isFlushed && w.contentLength < 0 && len(trailer) == 0 && !w.hasBodylessStatus() && (!w.isHead || w.writtenBytes > 0) {
		w.contentLength = w.writtenBytes
	}
	w.trailer, w.isFlushed, w.isFinished = trailer, true, !w.exchange.isAborted
	return true
}

// moveOutput runs on the loop once o.data is sent. It moves the next part of the response to o, and reports whether there is one.
func (w *responseWriter) moveOutput(o *output) (hasMoved bool) {
	w.exchange.mutex.Lock()
	defer w.exchange.mutex.Unlock()
	if !w.isFlushed {
		return false
	}
	if !w.isHeaderTaken {
		o.status, o.header, o.contentLength = w.status, append(o.header, w.fields...), w.contentLength
		w.isHeaderTaken, hasMoved = true, true
	}
	switch {
	case len(w.buffered) > 0:
		o.storage, w.buffered = w.buffered, o.storage[:0]
		o.data = o.storage
	case w.borrowing == borrowOffered:
		o.data, w.borrowing = w.borrowed, borrowSending
	case w.borrowing == borrowSending:
		o.data, w.borrowing = nil, borrowNone
		w.exchange.changed.Broadcast()
	}
	w.takenBytes = min(w.takenBytes+len(o.data), maxBufferedBytes)
	if w.isFinished {
		o.trailer, o.isLast = append(o.trailer, w.trailer...), true
	}
	return hasMoved || len(o.data) > 0 || o.isLast
}
