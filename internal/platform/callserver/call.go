package callserver

import (
	"container/list"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"
)

// headersTooLarge is the body of the status 431.
var headersTooLarge = fmt.Sprintf("the request's headers are larger than the limit of %d bytes", maxHeaderBytes)

// The causes that a Receiver gets.
var (
	ErrCanceled         = errors.New("the caller has canceled the call, or its connection has ended")
	ErrDeadlineExceeded = errors.New("the call's deadline has passed")
	ErrSendTimeout      = errors.New("the caller does not read the response")
)

// Field is a header or a trailer. Its name is in lower case.
type Field = hpack.HeaderField

// Response is a complete response.
type Response struct {
	Status int
	// Header needs no date. It gets a content-length unless Trailer has fields.
	Header  []Field
	Body    []byte
	Trailer []Field
}

// getContentLength returns -1 if the response has no such header.
func (r *Response) getContentLength() int64 {
	if len(r.Trailer) > 0 {
		return -1
	}
	return int64(len(r.Body))
}

// Receiver takes the body of a call. Its methods run on the call's loop, never inside a method of Call, and must not block.
type Receiver interface {
	// ReserveBody precedes the buffering of byteCount more bytes. The receiver limits the body by answering the call.
	ReserveBody(byteCount int)
	// ReceiveBody gets the whole body, which is valid until DropRequest or ReleaseCall. The server keeps no reference to a body above 4 KiB.
	ReceiveBody(body []byte)
	// CancelCall reports ErrCanceled, at most once and with no body after it, or ErrDeadlineExceeded. The call still needs its
	// answer. It can be concurrent with a Respond on another goroutine.
	CancelCall(cause error)
	// ReleaseCall is the last callback, and follows Respond or ServeHTTP. cause is ErrCanceled or ErrSendTimeout if the
	// response was discarded, and otherwise nil.
	ReleaseCall(cause error)
}

// Call is one request and its response. Its owner must answer it exactly once, with Respond, Shed or ServeHTTP, and must not
// use it afterwards. The exported fields are read-only. Their strings may be kept.
type Call struct {
	// Path includes the query.
	Method, Path string
	// Header has no pseudo-headers, and no host.
	Header []Field
	// ContentLength is -1 if it is unknown.
	ContentLength int64
	ProtoMajor    int

	connection *connection
	authority  string
	protoMinor int

	// isAnswered is set by Respond. Until the loop takes the call from its inbox, output belongs to the caller of Respond.
	isAnswered atomic.Bool
	output     output

	// The remaining fields belong to the loop. At most one of receiver and exchange is set.
	receiver Receiver
	exchange *exchange
	// The call is recycled once isDetached and isOwnerDone are both set.
	isDetached, isOwnerDone bool
	// failure is why the call was canceled, or nil.
	failure error
	// refusal is set if the call is about to become a shedStream.
	refusal *Refusal

	body            []byte
	receivedBytes   int64
	hasRequestEnded bool
	isBodyDropped   bool
	startTime       time.Time
	// receiveWindow is how many more bytes of the body the peer may send.
	receiveWindow int
	// deadlinePosition counts from 1 in deadlineBucket, or in the loop's heap if that is nil. It is 0 without a deadline.
	deadlinePosition int
	deadlineBucket   *deadlineBucket

	phase responsePhase
	// blockTime is when output began to wait for the peer, or zero.
	blockTime time.Time
	stream    http2Stream
}

type responsePhase uint8

const (
	phaseNone   responsePhase = iota // The loop has no response yet.
	phaseHeader                      // The header is next.
	phaseBody                        // The header is sent.
	phaseEnded
)

// output is the part of a response that is not sent yet.
type output struct {
	status          int
	header, trailer []Field
	// contentLength is negative if the response has no such header.
	contentLength int64
	data          []byte
	// isLast means that only the trailer follows data.
	isLast bool
	// storage is reused for data.
	storage []byte
	// pooled is nil, or the owner of the memory of header, trailer and storage.
	pooled *responseBuffers
}

// http2Stream is the state of a call on an HTTP/2 connection.
type http2Stream struct {
	id uint32
	// headerBytes and heldBytes are the call's parts of the sums of those names.
	headerBytes, heldBytes int
	heldKind               heldKind
	sendWindow             int64
	// unreturnedBytes are consumed, but not yet announced in a WINDOW_UPDATE frame.
	unreturnedBytes int
	// lingerTime is when lingerTimeout last started for a request that continues after its response, or zero.
	lingerTime time.Time
	// waiting is the call's element in the connection's queue, or nil.
	waiting *list.Element
}

var callPool = sync.Pool{New: func() any { return new(Call) }}

func newCall(c *connection, protoMajor int) *Call {
	call := callPool.Get().(*Call)
	c.loop.pacer.countCall(&c.pacingWindowNumber)
	call.connection, call.ProtoMajor, call.ContentLength = c, protoMajor, -1
	call.Header = c.loop.requestBuffers.headers.pop()
	call.startTime, call.receiveWindow = c.loop.now, c.loop.options.StreamWindowBytes
	return call
}

func (c *Call) recycle() {
	c.connection.loop.pacer.openCallCount--
	c.connection.loop.requestBuffers.takeBuffers(c)
	c.output.releaseBuffers()
	*c = Call{}
	callPool.Put(c)
}

// GetHeader returns the first value of the header with the lower-case name, or "".
func (c *Call) GetHeader(name string) string {
	for index := range c.Header {
		if c.Header[index].Name == name {
			return c.Header[index].Value
		}
	}
	return ""
}

// MarkAuthenticated keeps the limit of connections from closing the call's connection, unless IsExcess is true.
func (c *Call) MarkAuthenticated() { c.connection.slot.MarkAuthenticated() }

// IsExcess reports whether the call's connection is above the limit. The server closes such a connection after a response.
func (c *Call) IsExcess() bool { return c.connection.slot.IsExcess() }

// ReadBody passes the body to receiver. Only StartCall may call it.
func (c *Call) ReadBody(receiver Receiver) {
	c.receiver = receiver
	c.connection.protocol.requestBody(c)
}

// DropRequest frees the buffered body and discards the rest, without a further ReserveBody or ReceiveBody. An HTTP/2 peer gets no
// more window for it. The owner must not read Header afterwards. Only the loop may call it, after ReadBody.
func (c *Call) DropRequest() {
	// The response to an unfinished request depends on its header "expect".
	if c.hasRequestEnded {
		c.connection.loop.requestBuffers.takeBuffers(c)
	}
	c.body, c.isBodyDropped = nil, true
}

// SetDeadline replaces the time at which the receiver gets ErrDeadlineExceeded. Only the loop may call it, after ReadBody.
func (c *Call) SetDeadline(deadline time.Time) { c.connection.loop.deadlines.setDeadline(c, deadline) }

// Respond answers the call. Any goroutine may call it. It copies response and does not block. The rest of the
// request's body, if any, is discarded.
func (c *Call) Respond(response Response) {
	if c.isAnswered.Swap(true) {
		panic("callserver: a call was answered twice")
	}
	o := &c.output
	o.acquireBuffers()
	o.status, o.contentLength, o.isLast = response.Status, response.getContentLength(), true
	o.header, o.trailer = append(o.header, response.Header...), append(o.trailer, response.Trailer...)
	o.storage = append(o.storage, response.Body...)
	o.data = o.storage
	c.connection.loop.postAnswer(c)
}

func (c *Call) start() {
	if !c.connection.tunnelEnd.IsZero() {
		c.connection.endOldTunnel()
	}
	l := c.connection.loop
	l.runCallback(c.connection, func() { l.handler.StartCall(c) })
}

// isReceiving reports whether a receiver still expects the body.
func (c *Call) isReceiving() bool {
	return c.receiver != nil && c.failure == nil && !c.isBodyDropped && !c.isAnswered.Load()
}

// receiveData takes the next part of the body.
func (c *Call) receiveData(data []byte) {
	c.receivedBytes += int64(len(data))
	c.receiveWindow -= len(data)
	if c.isReceiving() {
		c.connection.loop.runCallback(c.connection, func() { c.receiver.ReserveBody(len(data)) })
	}
	switch {
	case c.isReceiving():
		c.appendBody(data)
		c.connection.protocol.returnWindow(c, len(data))
	case c.exchange == nil || !c.exchange.request.appendData(data):
		c.connection.protocol.discardData(c, len(data))
	}
}

// appendBody doubles the buffer, up to the announced length. The smaller steps of append would copy a large body five times.
func (c *Call) appendBody(data []byte) {
	if c.body == nil {
		c.body = c.connection.loop.requestBuffers.bodies.pop()
	}
	if size := len(c.body) + len(data); size > cap(c.body) {
		capacity := max(size, 2*cap(c.body))
		if c.ContentLength >= 0 {
			capacity = int(min(int64(capacity), c.ContentLength))
		}
		c.body = append(make([]byte, 0, capacity), c.body...)
	}
	c.body = append(c.body, data...)
}

func (c *Call) endRequest() {
	c.hasRequestEnded = true
	switch {
	case c.exchange != nil:
		c.exchange.request.endData()
	case c.isReceiving():
		c.connection.loop.runCallback(c.connection, func() { c.receiver.ReceiveBody(c.body) })
		if cap(c.body) > maxRetainedBytes {
			c.body = nil
		}
	}
}

// expectsContinue reports whether the peer may be waiting for the status 100 before it sends the body.
func (c *Call) expectsContinue() bool {
	return c.receivedBytes == 0 && c.ContentLength != 0 && !c.hasRequestEnded && strings.EqualFold(c.GetHeader("expect"), "100-continue")
}

func (c *Call) notifyReceiver(cause error) {
	if c.receiver != nil && !c.isAnswered.Load() {
		c.connection.loop.runCallback(c.connection, func() { c.receiver.CancelCall(cause) })
	}
}

// cancel tells the owner that the caller no longer waits.
func (c *Call) cancel(cause error) {
	if c.failure != nil {
		return
	}
	c.failure = cause
	if c.exchange != nil {
		c.exchange.cancel()
	} else {
		c.notifyReceiver(ErrCanceled)
	}
}

// sendAnswer continues Respond on the loop.
func (c *Call) sendAnswer() {
	c.connection.loop.deadlines.removeCall(c)
	c.phase = phaseHeader
	if !c.allowsBody(c.output.status) {
		c.output.data = nil
	}
	if !c.isDetached {
		c.connection.protocol.sendOutput(c)
	}
	c.finishOwner()
}

func (c *Call) allowsBody(status int) bool {
	return c.Method != http.MethodHead && status != http.StatusNoContent && status != http.StatusNotModified
}

// refuse answers a call that the handler does not get.
func (c *Call) refuse(status int, message string) {
	c.Respond(Response{Status: status, Header: []Field{{Name: "content-type", Value: "text/plain; charset=utf-8"}}, Body: []byte(message + "\n")})
}

// markBlocked notes that output waits for the peer.
func (c *Call) markBlocked() {
	if c.blockTime.IsZero() {
		c.blockTime = c.connection.loop.now
	}
}

// refillOutput follows the sending of output.data, and reports whether there is more to send.
func (c *Call) refillOutput() bool {
	c.blockTime = time.Time{}
	return c.exchange != nil && c.exchange.response.moveOutput(&c.output)
}

// endResponse follows the sending of the response's last byte.
func (c *Call) endResponse() {
	c.phase, c.blockTime = phaseEnded, time.Time{}
	c.releaseReceiver(nil)
}

func (c *Call) releaseReceiver(cause error) {
	if c.receiver != nil {
		c.connection.loop.releases = append(c.connection.loop.releases, release{receiver: c.receiver, cause: cause})
		c.receiver = nil
	}
}

// detach follows the removal of the call from its connection. cause applies if the response has not ended.
func (c *Call) detach(cause error) {
	if c.phase != phaseEnded {
		c.cancel(cause)
	}
	c.isDetached = true
	if c.exchange != nil {
		c.exchange.detach()
	}
	c.releaseIfDone()
}

func (c *Call) finishOwner() {
	if !c.isDetached {
		c.connection.protocol.holdAnswered(c)
	}
	c.isOwnerDone = true
	c.releaseIfDone()
}

func (c *Call) releaseIfDone() {
	if !c.isDetached || !c.isOwnerDone {
		return
	}
	c.connection.protocol.uncountCall(c)
	if c.exchange != nil {
		c.exchange.call = nil
	}
	c.releaseReceiver(c.failure)
	c.connection.loop.releases = append(c.connection.loop.releases, release{call: c})
}

// checkTimeouts aborts a call whose peer is too slow.
func (c *Call) checkTimeouts() {
	options := c.connection.loop.options
	sendTimeout := options.SendTimeout
	if !c.isOwnerDone {
		sendTimeout *= 2 // A running http.Handler may have a write deadline of its own.
	}
	isOpenEnded := c.ProtoMajor == 2 && c.exchange != nil && !c.isOwnerDone
	switch {
	case c.connection.hasExpired(c.blockTime, sendTimeout):
		c.connection.protocol.abortCall(c, ErrSendTimeout)
	case !c.hasRequestEnded && !isOpenEnded && c.connection.hasExpired(c.startTime, options.BodyTimeout):
		c.connection.protocol.abortCall(c, ErrCanceled)
	}
}

// connectionHeaders describe one HTTP/1.1 connection, and are an error in HTTP/2.
var connectionHeaders = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// isSendable excludes the fields of a response that would break its framing.
func isSendable(field *Field) bool {
	return httpguts.ValidHeaderFieldName(field.Name) && httpguts.ValidHeaderFieldValue(field.Value) &&
		field.Name != "content-length" && field.Name != "date" && !slices.Contains(connectionHeaders, field.Name)
}
