package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
)

// sendTimeout ends a call whose caller has stopped reading, so that it cannot hold memory for ever.
const sendTimeout = 30 * time.Second

// isOversized recognizes Connect's error for its read limit, which has no type of its own and the code of a temporary overload.
func isOversized(err error) bool {
	return connect.CodeOf(err) == connect.CodeResourceExhausted && strings.Contains(err.Error(), "larger than configured max")
}

// guardedStream applies the rules of call_rules.go to each message.
type guardedStream struct {
	connect.ServerStream
	ctx         context.Context
	gateway     *Gateway
	policy      *policy
	exchange    *exchange
	mayBeReplay bool
	// hasRequest is set once the handler of a unary call has its request.
	hasRequest bool
}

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
	err := s.gateway.checkRequest(s.ctx, s.policy)
	if !s.policy.isStream {
		s.hasRequest = err == nil
	}
	return err
}

func (s *guardedStream) Send(message any) error {
	if err := s.policy.checkResponse(s.ctx); err != nil {
		return err
	}
	if s.mayBeReplay {
		s.policy.hideRefusals(message)
	}
	if !s.policy.isStream {
		admission.WaitForDelay(s.ctx)
	}
	hasTimedOut, err := s.exchange.sendWithTimeout(s.gateway.sendTimeout, func() error { return s.ServerStream.Send(message) })
	if hasTimedOut {
		s.gateway.admission.CountLimit(admission.CauseSendTimeout)
		return connect.Errorf(connect.CodeDeadlineExceeded, "the caller has not read a response for %s", s.gateway.sendTimeout)
	}
	return err
}
