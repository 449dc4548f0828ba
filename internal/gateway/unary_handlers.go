package gateway

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// inlineHandler starts a small call on the loop, and never blocks. It returns false if the call needs a goroutine. Otherwise
// c.complete follows once.
type inlineHandler func(c *unaryCall, message []byte) (isStarted bool)

// listInlineHandlers returns the handlers of the procedures that callers use once for each payment.
func listInlineHandlers(service ledgerService) map[string]inlineHandler {
	return map[string]inlineHandler{
		pollardv1connect.LedgerServiceGetAccountsProcedure:  newReadHandler(service.StartGetAccounts),
		pollardv1connect.LedgerServiceGetTransfersProcedure: newReadHandler(service.StartGetTransfers),
		pollardv1connect.LedgerServiceCreateTransfersProcedure: newInlineHandler(func(c *unaryCall, request *pollardv1.CreateTransfersRequest) (isStarted bool) {
			c.collector, isStarted = service.StartCreateTransfers(c, request, func(response *pollardv1.CreateTransfersResponse, err error) { c.complete(response, err) })
			if c.collector != nil {
				c.transport.SetDeadline(c.pipeline.loop.Now().Add(c.collector.Timeout))
			}
			return isStarted
		}),
	}
}

func newInlineHandler[Request any](start func(*unaryCall, *Request) (isStarted bool)) inlineHandler {
	return func(c *unaryCall, message []byte) bool {
		request := new(Request)
		if err := c.decodeRequest(message, request); err != nil {
			c.complete(nil, err)
			return true
		}
		c.hasRequest = start(c, request)
		return c.hasRequest
	}
}

func newReadHandler[Request, Response any](start func(context.Context, *Request, func(*Response, error))) inlineHandler {
	return newInlineHandler(func(c *unaryCall, request *Request) bool {
		start(c, request, func(response *Response, err error) { c.complete(response, err) })
		return true
	})
}

// startGoroutine runs the blocking form of the call's method. It decodes and encodes there too, so the loop only copies the bytes.
func (c *unaryCall) startGoroutine(message []byte) {
	if err := c.admission.ReserveGoroutine(); err != nil {
		c.refuse(err)
		return
	}
	c.state = stateServing
	stream := &unaryStream{call: c, message: message}
	go func() {
		rpc.GrowStack()
		c.Done() // From here on, Err also reports the deadline.
		c.complete(nil, stream.runHandler())
	}()
}

// encodedResponses has the *callserver.Response of calls on goroutines, for the capacity of their bodies.
var encodedResponses = sync.Pool{New: func() any { return new(callserver.Response) }}

// unaryStream is the connect.ServerStream of a unaryCall on a goroutine.
type unaryStream struct {
	call    *unaryCall
	message []byte
}

func (s *unaryStream) runHandler() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	return s.call.pipeline.gateway.ledgerMethods.Call(s.call, s.call.policy.procedure, nil, s)
}

func (s *unaryStream) Receive(request any) error {
	message := s.message
	s.message = nil
	return s.call.decodeRequest(message, request)
}

func (*unaryStream) SendHeaders() error { return nil }

func (s *unaryStream) Send(response any) error {
	encoded := encodedResponses.Get().(*callserver.Response)
	var err error
	*encoded, err = s.call.encodeResponse(encoded.Body, response)
	s.call.encoded = encoded
	return err
}
