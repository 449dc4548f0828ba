package callserver

import "sync"

// A call has the buffers of its request and of its response only while it uses them. So one that waits for seconds holds neither,
// and the next call finds them in the cache. See journal/cost-of-a-waiting-call.md.

const (
	// Buffers of up to maxRetainedBytes and lists of up to maxRetainedFields are reused.
	maxRetainedBytes  = 4 << 10
	maxRetainedFields = 32
	// maxRetainedBuffers covers the requests that a loop receives at one time.
	maxRetainedBuffers = 256
)

// requestBuffers are empty. They belong to a loop.
type requestBuffers struct {
	headers bufferStack[Field]
	bodies  bufferStack[byte]
}

// takeBuffers leaves call without a header and a body.
func (b *requestBuffers) takeBuffers(call *Call) {
	b.headers.push(recycleFields(call.Header))
	b.bodies.push(recycleBytes(call.body))
	call.Header, call.body = nil, nil
}

type bufferStack[T any] [][]T

func (s *bufferStack[T]) push(buffer []T) {
	if cap(buffer) > 0 && len(*s) < maxRetainedBuffers {
		*s = append(*s, buffer)
	}
}

// pop returns nil if the stack is empty.
func (s *bufferStack[T]) pop() (buffer []T) {
	if lastIndex := len(*s) - 1; lastIndex >= 0 {
		buffer = (*s)[lastIndex]
		(*s)[lastIndex], *s = nil, (*s)[:lastIndex]
	}
	return buffer
}

// responseBuffers are empty.
type responseBuffers struct {
	header, trailer []Field
	storage         []byte
}

var responseBufferPool = sync.Pool{New: func() any { return new(responseBuffers) }}

func (o *output) acquireBuffers() {
	o.pooled = responseBufferPool.Get().(*responseBuffers)
	o.header, o.trailer, o.storage = o.pooled.header, o.pooled.trailer, o.pooled.storage
}

func (o *output) releaseBuffers() {
	if o.pooled != nil {
		*o.pooled = responseBuffers{recycleFields(o.header), recycleFields(o.trailer), recycleBytes(o.storage)}
		responseBufferPool.Put(o.pooled)
	}
}

func recycleFields(fields []Field) []Field {
	if cap(fields) > maxRetainedFields {
		return nil
	}
	clear(fields)
	return fields[:0]
}

func recycleBytes(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}
