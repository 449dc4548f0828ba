package gateway

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/relay"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// interceptCall surrounds every call that Connect's handlers serve, before its request is read.
func (g *Gateway) interceptCall(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		info, _ := connect.CallInfoForServerContext(ctx)
		guarded := &guardedStream{
			ServerStream: stream, gateway: g, policy: g.policies[spec.Procedure], exchange: getExchange(ctx),
			mayBeReplay: rpc.IsPossibleReplay(info.RequestHeader().Get(rpc.ReplayHeader)),
		}
		e := guarded.exchange
		defer e.call.End()
		err := g.serveCall(ctx, info.RequestHeader(), spec, guarded, next)
		if err != nil {
			err = g.recordFailure(guarded.policy, e.call, err, e.announcedBytes, guarded.mayBeReplay)
			_ = e.Close() // It frees the buffered part of the request.
			admission.WaitForDelay(ctx)
		}
		return err
	}
}

func (g *Gateway) serveCall(ctx context.Context, header *connect.Header, spec connect.Spec, guarded *guardedStream, next connect.ServerFunc) error {
	p, start := guarded.policy, time.Now()
	if p.class == admission.ClassAdmin {
		ctx = rpc.WithArrivalTime(ctx, start)
	}
	holder, err := g.authorizeRequest(ctx, header.Get("Authorization"), p.method, p.access)
	if err != nil {
		return err
	}
	if err := guarded.exchange.admitCall(holder.GetAdmissionToken(), p.class, header.All()); err != nil {
		return err
	}
	ctx = context.WithValue(auth.WithCaller(ctx, holder), rpc.ReplayKey{}, guarded.mayBeReplay)
	if !p.outlivesToken {
		var release func()
		ctx, release = holder.BindContext(ctx)
		defer release()
	}
	guarded.ctx = ctx
	if p.isStream {
		return g.serveStream(ctx, spec, guarded, next)
	}
	err = next(ctx, spec, guarded)
	p.duration.Observe(time.Since(start).Seconds())
	return p.explainError(err, holder, guarded.hasRequest)
}

// authorizeRequest is authorizeCaller for the request of ctx, whose Authorization header has authorization.
func (g *Gateway) authorizeRequest(ctx context.Context, authorization, action string, required access) (*auth.Caller, error) {
	return g.authorizeCaller(action, required, requestConnection{ctx}, func() (*auth.Caller, error) {
		return g.authenticator.AuthenticateCaller(ctx, authorization)
	})
}

// requestConnection is the callerConnection of an http.Request with the context.
type requestConnection struct{ ctx context.Context }

func (c requestConnection) IsExcess() bool     { return callserver.IsExcess(c.ctx) }
func (c requestConnection) MarkAuthenticated() { callserver.MarkAuthenticated(c.ctx) }

// RequireReadScope restricts a handler beside the API to the tokens that may read.
func (g *Gateway) RequireReadScope(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := g.authorizeRequest(request.Context(), request.Header.Get("Authorization"), request.URL.Path, access{auth.ScopeRead, admission.ClassLookup}); err != nil {
			rpc.WriteError(writer, request, err)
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
