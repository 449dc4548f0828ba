package gateway

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
)

// This file has the rules of every call, in the order in which they apply. The pipeline and the interceptor both use them.

var (
	errExcess    = connect.NewError(connect.CodeResourceExhausted, "this node is at its limit of connections: retry later, on fewer connections or on another endpoint")
	errOversized = connect.Errorf(connect.CodeInvalidArgument, "the request is larger than the limit of %d bytes: split the batch", admission.MaxRequestBytes)
)

// callerConnection is the connection of a call.
type callerConnection interface {
	IsExcess() bool
	MarkAuthenticated()
}

// authorizeCaller returns the caller that authenticate finds, if that has one of the scopes of required. action names the call in an error.
func (g *Gateway) authorizeCaller(action string, required access, connection callerConnection, authenticate func() (*auth.Caller, error)) (*auth.Caller, error) {
	if err := g.checkServingMethod(action); err != nil {
		return nil, err
	}
	caller, err := authenticate()
	if err != nil {
		return nil, err
	}
	if connection.IsExcess() && !required.isOperatorCall(caller) {
		g.admission.CountLimit(admission.CauseConnections)
		return nil, errExcess
	}
	connection.MarkAuthenticated()
	if !caller.HasScope(required.scopes) {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s needs the scope %s, which token %q does not have", action, required.scopes, caller.Name)
	}
	return caller, nil
}

// checkRequest passes no request once the token is revoked or the node stops serving. Any time can pass between the headers
// of a call and its request.
func (g *Gateway) checkRequest(ctx context.Context, p *policy) error {
	if err := auth.CheckCaller(ctx); err != nil {
		return err
	}
	return g.checkServingMethod(p.method)
}

// checkResponse passes nothing once the token is revoked, except the response of a unary call that may have had an effect:
// "unauthenticated" would state that it had none.
func (p *policy) checkResponse(ctx context.Context) error {
	if p.isStream || p.class.IsRead() {
		return auth.CheckCaller(ctx)
	}
	return nil
}

// explainError replaces the error of a unary call whose token has ended meanwhile. hasRequest says that its handler got the request.
func (p *policy) explainError(err error, caller *auth.Caller, hasRequest bool) error {
	switch {
	case err == nil || p.outlivesToken || caller.GetEndCause() == nil:
		return err
	case hasRequest && !p.class.IsRead():
		return auth.ErrInterrupted
	default:
		return caller.GetEndCause()
	}
}

// recordFailure counts a failed call, and returns the error for its caller. It ends a call that was refused or invalid, and
// charges that as waste. announcedBytes is the Content-Length of the request, or less than 1.
func (g *Gateway) recordFailure(p *policy, call *admission.Call, err error, announcedBytes int64, mayBeReplay bool) error {
	code := connect.CodeOf(err)
	switch {
	case errors.Is(err, context.Canceled), errors.Is(err, callserver.ErrCanceled):
		code = connect.CodeCanceled
	case errors.Is(err, context.DeadlineExceeded):
		code = connect.CodeDeadlineExceeded
	case code == connect.CodeUnknown:
		// The caller gets no text for such an error.
		g.logger.Warn("call failed", "method", p.method, "error", err)
	case code == connect.CodeResourceExhausted || code == connect.CodeInvalidArgument:
		call.ChargeError(min(announcedBytes, admission.ReceiveWindowBytes))
	}
	g.metrics.errors.WithLabelValues(p.method, code.String()).Inc()
	if mayBeReplay {
		return p.hideRefusalError(err)
	}
	return err
}
