package callserver

import (
	"bytes"
	"io"
	"net/http"
)

// requestBody is the body of an http.Request. The exchange's mutex guards its fields.
type requestBody struct {
	exchange *exchange
	buffer   bytes.Buffer
	// err follows the content of buffer.
	err error
	// consumedBytes have left buffer, and are not yet returned to the window. It is negative while the handler
	// reads what a Receiver had buffered, which was returned then.
	consumedBytes int
	readState     readState
	deadline      deadlineTimer
}

type readState uint8

const (
	readNone      readState = iota // The handler has not read.
	readStarted                    // It has, and the loop does not know.
	readAnnounced                  // The loop knows.
)

func (b *requestBody) initialize(e *exchange, call *Call) {
	b.exchange, b.consumedBytes = e, -len(call.body)
	if len(call.body) > 0 {
		b.buffer, call.body = *bytes.NewBuffer(call.body), nil
	}
	if call.hasRequestEnded {
		b.err = io.EOF
	}
	if call.receiver != nil || !call.expectsContinue() {
		b.readState = readAnnounced
	}
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	e := b.exchange
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if b.readState == readNone {
		b.readState = readStarted
		e.postSync()
	}
	for b.buffer.Len() == 0 && b.err == nil {
		e.changed.Wait()
	}
	if b.buffer.Len() == 0 {
		return 0, b.err
	}
	count, _ := b.buffer.Read(buffer)
	b.consumedBytes += count
	if b.buffer.Len() == 0 && b.err != nil {
		b.buffer = bytes.Buffer{}
	}
	if b.consumedBytes >= maxFrameBytes || b.consumedBytes > 0 && b.buffer.Len() == 0 {
		e.postSync()
	}
	return count, nil
}

// Close discards the rest of the body, and ends a blocked Read.
func (b *requestBody) Close() error {
	b.exchange.mutex.Lock()
	defer b.exchange.mutex.Unlock()
	b.close()
	if b.consumedBytes > 0 {
		b.exchange.postSync()
	}
	return nil
}

func (b *requestBody) close() {
	b.consumedBytes += b.buffer.Len()
	b.buffer, b.err = bytes.Buffer{}, http.ErrBodyReadAfterClose
	b.exchange.changed.Broadcast()
}

// fail ends the body with err, unless it has ended. The caller holds the mutex.
func (b *requestBody) fail(err error) {
	if b.err == nil {
		b.err = err
		b.exchange.changed.Broadcast()
	}
}

// takeProgress returns what the handler has done since the last call. The caller holds the mutex.
func (b *requestBody) takeProgress() (consumedBytes int, isFirstRead bool) {
	consumedBytes, isFirstRead = max(b.consumedBytes, 0), b.readState == readStarted
	b.consumedBytes -= consumedBytes
	if isFirstRead {
		b.readState = readAnnounced
	}
	return consumedBytes, isFirstRead
}

// appendData runs on the loop, and reports whether the handler can still read data.
func (b *requestBody) appendData(data []byte) bool {
	b.exchange.mutex.Lock()
	defer b.exchange.mutex.Unlock()
	if b.err != nil {
		return false
	}
	b.buffer.Write(data)
	b.exchange.changed.Broadcast()
	return true
}

// endData runs on the loop.
func (b *requestBody) endData() {
	b.exchange.mutex.Lock()
	defer b.exchange.mutex.Unlock()
	b.fail(io.EOF)
}
