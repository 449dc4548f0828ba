package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/relay"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// interceptCall surrounds every call, before its request is read.
func (g *Gateway) interceptCall(next connect.ServerFunc) connect.ServerFunc {
	return g.interceptReplay(func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		p, e := g.policies[spec.Procedure], getExchange(ctx)
		err := g.serveCall(ctx, p, e, spec, stream, next)
		if err == nil {
			return nil
		}
		if code := g.recordError(p, err); code == connect.CodeResourceExhausted || code == connect.CodeInvalidArgument {
			_ = e.Close() // It frees the buffered part of the request.
			e.call.DelayError(ctx, min(e.announcedBytes, admission.ReceiveWindowBytes))
		}
		return err
	})
}

func (g *Gateway) serveCall(ctx context.Context, p *policy, e *exchange, spec connect.Spec, stream connect.ServerStream, next connect.ServerFunc) error {
	start := time.Now()
	if p.class == admission.ClassAdmin {
		ctx = rpc.WithArrivalTime(ctx, start)
	}
	info, _ := connect.CallInfoForServerContext(ctx)
	holder, err := g.authorizeCaller(ctx, info.RequestHeader().Get("Authorization"), p.method, p.scopes)
	if err != nil {
		return err
	}
	defer e.call.End()
	if err := e.call.Admit(admission.Token{Name: holder.Name, RateLimit: holder.RateLimit}, p.class, info.RequestHeader().All()); err != nil {
		return err
	}
	ctx = auth.WithCaller(ctx, holder)
	// A token may revoke itself, and that call still has to wait for the other nodes.
	if spec.Procedure != pollardv1connect.AdminServiceRevokeTokenProcedure {
		var release func()
		ctx, release = holder.BindContext(ctx)
		defer release()
	}
	guarded := &guardedStream{ServerStream: stream, ctx: ctx, gateway: g, policy: p, exchange: e}
	if p.isStream {
		return g.serveStream(ctx, spec, guarded, next)
	}
	err = guarded.explainError(next(ctx, spec, guarded))
	p.duration.Observe(time.Since(start).Seconds())
	return err
}

// authorizeCaller returns the holder of the token in authorization, if that has one of scopes. action names the call in an error.
func (g *Gateway) authorizeCaller(ctx context.Context, authorization, action string, scopes auth.ScopeSet) (*auth.Caller, error) {
	if err := g.checkServingMethod(action); err != nil {
		return nil, err
	}
	holder, err := g.authenticator.AuthenticateCaller(ctx, authorization)
	if err == nil && g.onAuthenticated != nil {
		g.onAuthenticated(ctx)
	}
	if err == nil && holder.Scopes&scopes == 0 {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s needs the scope %s, which token %q does not have", action, scopes, holder.Name)
	}
	return holder, err
}

// RequireReadScope restricts a handler beside the API to the tokens that may read.
func (g *Gateway) RequireReadScope(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := g.authorizeCaller(request.Context(), request.Header.Get("Authorization"), request.URL.Path, auth.ScopeRead); err != nil {
			_ = connecthttp.NewErrorWriter().Write(writer, request, err) // The only error is a closed connection.
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
}

func (g *Gateway) serveStream(ctx context.Context, spec connect.Spec, stream connect.ServerStream, next connect.ServerFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The caller's next stream is relayed.
	defer context.AfterFunc(g.relay.GetLocalContext(), func() { cancel(relay.ErrSlow) })()
	// A submit stream ends by itself once its open batches are answered.
	if spec.Procedure != pollardv1connect.LedgerServiceSubmitTransfersProcedure {
		defer context.AfterFunc(g.draining, func() { cancel(errDraining) })()
	}
	if err := next(ctx, spec, stream); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

func (g *Gateway) recordError(p *policy, err error) connect.Code {
	code := connect.CodeOf(err)
	switch {
	case errors.Is(err, context.Canceled):
		code = connect.CodeCanceled
	case errors.Is(err, context.DeadlineExceeded):
		code = connect.CodeDeadlineExceeded
	case code == connect.CodeUnknown:
		// The caller gets no text for such an error.
		g.logger.Warn("call failed", "method", p.method, "error", err)
	}
	g.metrics.errors.WithLabelValues(p.method, code.String()).Inc()
	return code
}
