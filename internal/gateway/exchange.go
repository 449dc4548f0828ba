package gateway

import (
	"context"
	"io"
	"iter"
	"net/http"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

// maxDiscardedBytes limits what is read of an oversized request beyond admission.MaxRequestBytes.
const maxDiscardedBytes = 64 << 20

// exchange is the transport's side of one call. As the request's body, it takes memory for each byte that it reads.
type exchange struct {
	ctx    context.Context
	call   *admission.Call
	body   io.ReadCloser
	writer http.ResponseWriter
	// announcedBytes is the Content-Length of a request with one message, until the first read reserves it.
	announcedBytes int64
	isReserved     bool
	// query is the query string of the request, which no method reads.
	query string
}

type exchangeKey struct{}

func (g *Gateway) startExchange(ctx context.Context) (context.Context, *exchange) {
	ctx, call := g.admission.NewCall(ctx)
	e := &exchange{ctx: ctx, call: call}
	return context.WithValue(ctx, exchangeKey{}, e), e
}

func getExchange(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// admitCall opens the call for token. The query string stays in memory like headers, and is charged as one of them.
func (e *exchange) admitCall(token admission.Token, class admission.Class, headers iter.Seq2[string, []string]) error {
	if e.query == "" {
		return e.call.Admit(token, class, headers)
	}
	return e.call.Admit(token, class, func(yield func(string, []string) bool) {
		if yield(":path", []string{e.query}) {
			headers(yield)
		}
	})
}

func (e *exchange) Read(buffer []byte) (int, error) {
	if e.announcedBytes > 0 && !e.isReserved {
		e.isReserved = true
		if err := e.call.ReserveRequest(int(min(e.announcedBytes, admission.MaxRequestBytes))); err != nil {
			return 0, err
		}
	}
	if err := e.call.CheckSurge(e.ctx); err != nil {
		return 0, err
	}
	count, err := e.body.Read(buffer)
	if !e.isReserved {
		if refusal := e.call.ReserveRequest(count); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}

// discardRequest lets the caller of a unary method finish its request. Many read no response until then, and would take
// the reset for a temporary fault.
func (e *exchange) discardRequest() {
	if e.announcedBytes != 0 { // It is -1 for an unknown length.
		_, _ = io.CopyN(io.Discard, e.body, maxDiscardedBytes) // The call fails in any case.
	}
}

// Close discards the rest of the request, and ends a blocked Read.
func (e *exchange) Close() error {
	if e.body == nil {
		return nil
	}
	return e.body.Close()
}

// sendWithTimeout runs send, and breaks the call if its caller has not taken the message after timeout.
func (e *exchange) sendWithTimeout(timeout time.Duration, send func() error) (hasTimedOut bool, err error) {
	aborted := make(chan struct{})
	timer := time.AfterFunc(timeout, func() {
		defer close(aborted)
		_ = http.NewResponseController(e.writer).SetWriteDeadline(time.Unix(1, 0)) // It fails only on a closed connection.
	})
	if err = send(); timer.Stop() {
		return false, err
	}
	// net/http forbids any use of the writer after the handler returns.
	<-aborted
	return true, err
}
