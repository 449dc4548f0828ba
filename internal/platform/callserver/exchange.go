package callserver

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/connlimit"
	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// exchange joins a call to the goroutine of an http.Handler.
type exchange struct {
	loop *Loop
	// call belongs to the loop. It is nil once the call is recycled.
	call          *Call
	cancelContext context.CancelFunc

	// mutex guards isSyncPosted, isAborted, and the shared fields of request and response. changed is signaled with each change by the loop.
	mutex        sync.Mutex
	changed      sync.Cond
	isSyncPosted bool
	// isAborted asks the loop to reset the call.
	isAborted bool
	request   requestBody
	response  responseWriter
	// syncTask is synchronize, bound once.
	syncTask func()
}

type slotKey struct{}

// MarkAuthenticated is Call.MarkAuthenticated for the context of a request. It ignores a context from another server.
func MarkAuthenticated(ctx context.Context) {
	if slot, hasSlot := ctx.Value(slotKey{}).(*connlimit.Slot); hasSlot {
		slot.MarkAuthenticated()
	}
}

// IsExcess is Call.IsExcess for the context of a request.
func IsExcess(ctx context.Context) bool {
	slot, hasSlot := ctx.Value(slotKey{}).(*connlimit.Slot)
	return hasSlot && slot.IsExcess()
}

// ServeWith returns an Options.NewHandler that passes every call to handler.
func ServeWith(handler http.Handler) func(*Loop) Handler {
	return func(*Loop) Handler { return adapter{handler} }
}

type adapter struct{ handler http.Handler }

func (a adapter) StartCall(call *Call) { call.ServeHTTP(a.handler) }
func (adapter) FinishBatch()           {}

// ServeHTTP answers the call with handler, on a new goroutine. Only the loop may call it. The handler also
// reads the part of the body that the server has buffered for a Receiver: for a body above 4 KiB, only until ReceiveBody returns.
func (c *Call) ServeHTTP(handler http.Handler) {
	l := c.connection.loop
	l.deadlines.removeCall(c)
	request, err := c.buildRequest()
	if err != nil {
		c.refuse(http.StatusBadRequest, "the request's path is not valid")
		return
	}
	ctx, cancel := context.WithCancel(c.connection.getRequestContext())
	e := &exchange{loop: l, call: c, cancelContext: cancel}
	e.changed.L, e.syncTask = &e.mutex, e.synchronize
	e.request.initialize(e, c)
	e.response = responseWriter{exchange: e, header: http.Header{}, isHead: c.Method == http.MethodHead}
	c.releaseReceiver(nil)
	c.exchange = e
	if c.failure != nil {
		e.cancel()
	}
	if c.isDetached {
		e.detach()
	}
	request.Body, request.TLS = &e.request, c.connection.tlsState
	go e.runHandler(handler, request.WithContext(ctx))
}

func (c *Call) buildRequest() (*http.Request, error) {
	target, err := syntax.ParseRequestTarget(c.Path)
	if err != nil {
		return nil, err
	}
	request := &http.Request{
		Method: c.Method, URL: target, RequestURI: c.Path, Host: c.authority, ContentLength: c.ContentLength,
		Proto: "HTTP/2.0", ProtoMajor: c.ProtoMajor, ProtoMinor: c.protoMinor,
		Header: make(http.Header, len(c.Header)), RemoteAddr: c.connection.socket.RemoteAddr().String(),
	}
	if c.ProtoMajor == 1 {
		request.Proto = [...]string{"HTTP/1.0", "HTTP/1.1"}[min(c.protoMinor, 1)]
	}
	for _, field := range c.Header {
		request.Header.Add(field.Name, field.Value)
	}
	if cookies := request.Header["Cookie"]; len(cookies) > 1 {
		request.Header.Set("Cookie", strings.Join(cookies, "; "))
	}
	return request, nil
}

func (c *connection) getRequestContext() context.Context {
	if c.requestContext == nil {
		// Without ServerContextKey, httputil.ReverseProxy would end a truncated response as if it were complete.
		ctx := context.WithValue(context.Background(), http.ServerContextKey, new(http.Server))
		ctx = context.WithValue(ctx, http.LocalAddrContextKey, c.socket.LocalAddr())
		c.requestContext = context.WithValue(ctx, slotKey{}, c.slot)
		if c.secured != nil {
			c.tlsState = new(c.secured.ConnectionState())
		}
	}
	return c.requestContext
}

func (e *exchange) runHandler(handler http.Handler, request *http.Request) {
	isComplete := false
	defer func() {
		if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so.
			e.loop.logPanic(cause)
		}
		e.cancelContext()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.request.close()
		e.request.deadline.stop()
		e.response.deadline.stop()
		e.response.hasHandlerEnded, e.isAborted = true, e.isAborted || !isComplete
		e.postSync()
	}()
	handler.ServeHTTP(&e.response, request)
	isComplete = e.response.finish()
}

// postSync has the loop act on the shared fields. The caller holds mutex.
func (e *exchange) postSync() {
	if !e.isSyncPosted {
		e.isSyncPosted = true
		e.loop.Post(e.syncTask)
	}
}

// synchronize applies the handler's reads and writes to the call.
func (e *exchange) synchronize() {
	call := e.call
	if call == nil {
		return
	}
	e.mutex.Lock()
	consumedBytes, isFirstRead := e.request.takeProgress()
	isAborted, hasHandlerEnded := e.isAborted, e.response.hasHandlerEnded
	e.isSyncPosted = false
	e.mutex.Unlock()

	protocol := call.connection.protocol
	if consumedBytes > 0 {
		protocol.returnWindow(call, consumedBytes)
	}
	if isFirstRead && !call.isDetached && call.phase == phaseNone {
		protocol.requestBody(call)
	}
	switch {
	case call.isDetached || call.phase == phaseEnded:
	case isAborted:
		protocol.abortCall(call, ErrCanceled)
	case len(call.output.data) == 0 && !call.output.isLast && e.response.moveOutput(&call.output):
		call.phase = max(call.phase, phaseHeader)
		protocol.sendOutput(call)
	}
	if hasHandlerEnded && !call.isOwnerDone {
		call.finishOwner()
	}
}

// cancel ends the handler's context and its reads.
func (e *exchange) cancel() {
	e.cancelContext()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.request.fail(ErrCanceled)
}

// detach ends the handler's writes. The loop no longer uses its buffers.
func (e *exchange) detach() {
	e.call.output.data = nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.response.isDetached = true
	e.changed.Broadcast()
}

// deadlineTimer is a read or write deadline. The exchange's mutex guards it.
type deadlineTimer struct{ timer *time.Timer }

func (d *deadlineTimer) stop() {
	if d.timer != nil {
		d.timer.Stop()
		d.timer = nil
	}
}

// setDeadline runs expire at deadline, with mutex held. A zero deadline means none.
func (e *exchange) setDeadline(d *deadlineTimer, deadline time.Time, expire func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	d.stop()
	switch delay := time.Until(deadline); {
	case deadline.IsZero() || e.response.hasHandlerEnded:
	case delay <= 0:
		expire()
	default:
		var timer *time.Timer
		timer = time.AfterFunc(delay, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			if d.timer == timer {
				expire()
			}
		})
		d.timer = timer
	}
}
