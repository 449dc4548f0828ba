package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
)

// sendTimeout ends a call whose caller has stopped reading, so that it cannot hold memory for ever.
const sendTimeout = 30 * time.Second

var errOversized = connect.Errorf(connect.CodeInvalidArgument, "the request is larger than the limit of %d bytes: split the batch", admission.MaxRequestBytes)

// isOversized recognizes Connect's error for its read limit, which has no type of its own and the code of a temporary overload.
func isOversized(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted && strings.Contains(err.Error(), "larger than configured max")
}

// guardedStream checks the token again for each message, since any time can pass between the headers of
// a call, its request and its response.
type guardedStream struct {
	connect.ServerStream
	ctx      context.Context
	gateway  *Gateway
	policy   *policy
	exchange *exchange
	// hasRequest is set once the handler of a unary call has its request.
	hasRequest bool
}

// Receive passes no request once the token is revoked or the node stops serving.
func (s *guardedStream) Receive(message any) error {
	if err := s.ServerStream.Receive(message); err != nil {
		if isOversized(err) {
			s.exchange.discardRequest()
			return errOversized
		}
		// Connect reports a refusal by the codec's limits as a decoding error.
		if refusal, isRefusal := errors.AsType[*connect.Error](errors.Unwrap(err)); isRefusal {
			return refusal
		}
		return err
	}
	if s.policy.needsCurrentConfig {
		if _, err := s.gateway.ledger.ReadCurrentHeight(s.ctx); err != nil {
			return err
		}
	}
	if err := auth.CheckCaller(s.ctx); err != nil {
		return err
	}
	s.hasRequest = !s.policy.isStream
	return s.gateway.checkServingMethod(s.policy.method)
}

// explainError replaces the error of a unary handler whose token has ended during the call.
func (s *guardedStream) explainError(err error) error {
	switch cause := context.Cause(s.ctx); {
	case err == nil || cause == nil || connect.CodeOf(cause) != connect.CodeUnauthenticated:
		return err
	case s.hasRequest && !s.policy.class.IsRead():
		return auth.ErrInterrupted
	default:
		return cause
	}
}

// Send passes nothing once the token is revoked, except the response of a unary call that may have had
// an effect: "unauthenticated" would state that it had none.
func (s *guardedStream) Send(message any) error {
	if s.policy.isStream || s.policy.class.IsRead() {
		if err := auth.CheckCaller(s.ctx); err != nil {
			return err
		}
	}
	hasTimedOut, err := s.exchange.sendWithTimeout(s.gateway.sendTimeout, func() error { return s.ServerStream.Send(message) })
	if hasTimedOut {
		s.gateway.admission.CountLimit(admission.CauseSendTimeout)
		return connect.Errorf(connect.CodeDeadlineExceeded, "the caller has not read a response for %s", s.gateway.sendTimeout)
	}
	return err
}
