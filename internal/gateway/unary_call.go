package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// maxRetainedBufferBytes limits the buffer that a pipeline keeps between responses.
const maxRetainedBufferBytes = 64 << 10

// callState only increases.
type callState uint8

const (
	// stateReceiving waits for the body.
	stateReceiving callState = iota
	// stateServing waits for the handler. The call is not answered meanwhile, even after a cancellation, so the handler may use
	// the body and take memory.
	stateServing
	// stateDelayed has its outcome, and waits because its token wastes too much.
	stateDelayed
	// stateAnswered waits for ReleaseCall, and has no transport.
	stateAnswered
)

// unaryCall is one call in a pipeline, and its callserver.Receiver. Its fields belong to the loop, except that the handler
// sets hasRequest and the outcome before it calls complete.
type unaryCall struct {
	callContext
	pipeline  *pipeline
	transport serverCall
	policy    *policy
	protocol  *framing.Protocol
	startTime time.Time
	openIndex int

	state      callState
	isAdmitted bool
	// hasRequest is set once the handler has a request, and so may have had an effect.
	hasRequest bool
	// announcedBytes is the Content-Length, or 0. reservedBytes covers that and receivedBytes.
	announcedBytes, receivedBytes, reservedBytes int64
	// collector is set while an inline handler waits for receipts.
	collector *submission.Collector

	// The outcome is err, or else encoded, or else response.
	err      error
	encoded  *callserver.Response
	response any
}

// ReserveBody implements callserver.Receiver.
func (c *unaryCall) ReserveBody(byteCount int) {
	c.receivedBytes += int64(byteCount)
	addedBytes := max(c.announcedBytes, c.receivedBytes) - c.reservedBytes
	c.reservedBytes += addedBytes
	// Many callers read no response until they have sent the whole request, which only the fallback lets them do.
	if c.reservedBytes > int64(admission.MaxRequestBytes+c.protocol.GetFramingBytes()) {
		c.passToFallback()
		return
	}
	err := c.admission.ReserveRequest(int(addedBytes))
	if err == nil {
		err = c.admission.CheckSurge(c)
	}
	if err != nil {
		c.refuse(err)
	}
}

// ReceiveBody implements callserver.Receiver.
func (c *unaryCall) ReceiveBody(body []byte) {
	message, isWellFormed := c.protocol.CutMessage(body)
	switch {
	case !isWellFormed:
		c.passToFallback()
	case !c.deadline.IsZero() && !c.pipeline.loop.Now().Before(c.deadline):
		c.refuse(context.DeadlineExceeded)
	case c.policy.startInline != nil && len(message) <= admission.SmallRequestBytes && c.policy.startInline(c, message):
		c.state = stateServing
		c.transport.DropRequest()
	default:
		c.startGoroutine(message)
	}
}

// CancelCall implements callserver.Receiver. A deadline is that of the collector or of the delay.
func (c *unaryCall) CancelCall(error) { c.interrupt() }

// ReleaseCall implements callserver.Receiver.
func (c *unaryCall) ReleaseCall(cause error) {
	if errors.Is(cause, callserver.ErrSendTimeout) {
		c.pipeline.gateway.admission.CountLimit(admission.CauseSendTimeout)
	}
	c.admission.End()
	c.pipeline.removeCall(c)
}

func (c *unaryCall) passToFallback() {
	c.takeTransport().ServeHTTP(c.pipeline.fallback)
}

// takeTransport returns the transport for the call's one answer. The server then reuses it for another caller, who must
// not get a second answer of this call.
func (c *unaryCall) takeTransport() serverCall {
	transport := c.transport
	c.state, c.transport = stateAnswered, nil
	return transport
}

// interrupt ends whatever the call waits for.
func (c *unaryCall) interrupt() {
	c.cancel()
	switch c.state {
	case stateReceiving:
		c.refuse(context.Canceled)
	case stateServing:
		if c.collector != nil {
			c.collector.Stop()
		}
	case stateDelayed:
		c.respond()
	case stateAnswered:
	}
}

// decodeRequest is the first step of every handler.
func (c *unaryCall) decodeRequest(message []byte, request any) error {
	if err := requestLimits.Unmarshal(c, c.protocol.Codec, message, request); err != nil {
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
			return refusal
		}
		return connect.Errorf(connect.CodeInvalidArgument, "unmarshal message: %v", err)
	}
	err := c.pipeline.gateway.checkRequest(c, c.policy)
	c.hasRequest = err == nil
	return err
}

// encodeResponse returns response in the call's protocol. Its body overwrites buffer.
func (c *unaryCall) encodeResponse(buffer []byte, response any) (callserver.Response, error) {
	if c.mayBeReplay {
		c.policy.hideRefusals(response)
	}
	return c.protocol.BuildResponse(buffer, response)
}

// complete is the last step of every handler. Any goroutine may call it.
func (c *unaryCall) complete(response any, err error) {
	c.response, c.err = response, err
	c.pipeline.loop.Post(c.finish)
}

// refuse fails a call that has no handler.
func (c *unaryCall) refuse(err error) {
	c.err = err
	c.transport.DropRequest()
	c.finish()
}

// finish accounts for the outcome, and sends it now or after the token's delay.
func (c *unaryCall) finish() {
	g, now := c.pipeline.gateway, c.pipeline.loop.Now()
	if c.isAdmitted {
		c.err = c.policy.explainError(cmp.Or(c.err, c.policy.checkResponse(c)), c.caller, c.hasRequest)
		c.policy.duration.Observe(now.Sub(c.startTime).Seconds())
	}
	if c.err != nil {
		c.response, c.encoded = nil, nil
		c.err = g.recordFailure(c.policy, &c.admission, c.err, c.announcedBytes, c.mayBeReplay)
	}
	if delay := c.admission.TakeDelay(c); delay > 0 && !c.isCanceled.Load() {
		c.state = stateDelayed
		c.transport.SetDeadline(now.Add(delay))
	} else {
		c.respond()
	}
}

func (c *unaryCall) respond() {
	p := c.pipeline
	var response callserver.Response
	if c.encoded != nil {
		response = *c.encoded
		defer encodedResponses.Put(c.encoded)
	} else if c.err == nil {
		response, c.err = c.encodeResponse(p.buffer, c.response)
		if cap(response.Body) <= maxRetainedBufferBytes {
			p.buffer = response.Body
		}
	}
	if c.err != nil {
		response = p.errors.BuildResponse(c.protocol, c.err)
	}
	// The node may still refer to the call's context, and must stop working for it.
	c.cancel()
	c.response, c.encoded, c.collector = nil, nil, nil
	c.takeTransport().Respond(response)
}
