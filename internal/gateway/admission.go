package gateway

import (
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

// policy says who may call one procedure, and what the call counts against.
type policy struct {
	method string
	// scopes has the scopes of which the caller needs one.
	scopes   scopeSet
	capacity *capacity
	// isRead marks a call without effect, which is charged to the caller's read rate. Submissions are charged by the batch.
	isRead bool
	// needsCurrentConfig checks the token against the ordering majority's configuration, not only the node's.
	needsCurrentConfig bool
	isStream           bool
	// duration is nil for a stream.
	duration prometheus.Observer
}

// ledgerScopes has the scopes of the methods of LedgerService. Any other method needs the admin scope.
var ledgerScopes = map[string]scopeSet{
	"CreateTransfers": scopeTransfer, "SubmitTransfers": scopeTransfer, "CancelTransfers": scopeTransfer,
	"CreateAccounts": scopeTransfer,

	"GetTransfers": scopeRead | scopeTransfer, "GetRouting": scopeRead | scopeTransfer,

	"GetAccounts": scopeRead, "GetStatus": scopeRead, "ListBlocks": scopeRead, "ListEntries": scopeRead,
	"WatchTransfers": scopeRead, "FindHeight": scopeRead, "ExportAccounts": scopeRead, "GetChain": scopeRead,
	"ListRawBlocks": scopeRead, "GetTransferEvidence": scopeRead, "GetBalanceEvidence": scopeRead, "TraceTransfer": scopeRead,
}

func (g *Gateway) newPolicy(spec connect.Spec) *policy {
	service, method := path.Split(spec.Procedure)
	p := &policy{method: method, scopes: scopeAdmin, capacity: g.adminCalls, needsCurrentConfig: service == "/"+pollardv1connect.AdminServiceName+"/"}
	if scopes, exists := ledgerScopes[method]; exists && service == "/"+pollardv1connect.LedgerServiceName+"/" {
		p.scopes = scopes
	} else if strings.HasPrefix(service, "/grpc.reflection.") {
		p.scopes = scopeRead | scopeTransfer
	}
	submissions, reads := g.submitStreams, g.readStreams
	if p.isStream = spec.StreamType != connect.StreamTypeUnary; !p.isStream {
		submissions, reads = g.submissions, g.queries
		p.duration = g.metrics.durations.WithLabelValues(method)
	}
	switch {
	// A client needs routing in order to pay, so polling must not starve it either.
	case p.scopes == scopeTransfer, spec.Procedure == pollardv1connect.LedgerServiceGetRoutingProcedure:
		p.capacity = submissions
	case spec.Procedure == pollardv1connect.LedgerServiceGetAccountsProcedure, spec.Procedure == pollardv1connect.LedgerServiceGetTransfersProcedure:
		p.capacity, p.isRead = g.reads, true
	case p.scopes != scopeAdmin:
		p.capacity, p.isRead = reads, true
	}
	return p
}

// interceptCall surrounds every call, before its request is read.
func (g *Gateway) interceptCall(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		p, start := g.policies[spec.Procedure], time.Now()
		holder, err := g.admitCall(ctx, p)
		if err == nil {
			defer p.capacity.release(callWeight)
			ctx = context.WithValue(ctx, callerKey{}, holder)
			stream = &revocableStream{ServerStream: stream, ctx: ctx, gateway: g, policy: p, holder: holder}
			if spec.StreamType == connect.StreamTypeUnary {
				err = next(ctx, spec, stream)
				p.duration.Observe(time.Since(start).Seconds())
			} else {
				err = g.serveStream(ctx, spec, stream, next)
			}
		}
		if err != nil {
			g.recordError(p, err)
		}
		return err
	}
}

// admitCall returns the caller after acquiring callWeight of the policy's capacity.
func (g *Gateway) admitCall(ctx context.Context, p *policy) (*caller, error) {
	if err := g.checkServing(); err != nil {
		return nil, err
	}
	holder, err := g.authenticateCaller(ctx)
	if err != nil {
		return nil, err
	}
	if holder.scopes&p.scopes == 0 {
		return nil, connect.Errorf(connect.CodePermissionDenied, "%s needs the scope %s, which token %q does not have",
			p.method, scopeNames[p.scopes], holder.name)
	}
	if p.isRead {
		if retryAfter := holder.reads.admit(1); retryAfter > 0 {
			return nil, connect.Errorf(connect.CodeResourceExhausted, "token %q is above its rate limit of %d reads a second: retry in %s",
				holder.name, holder.rateLimit, retryAfter)
		}
	}
	if !p.capacity.tryAcquire(callWeight) {
		return nil, p.capacity.newError()
	}
	return holder, nil
}

// admitRead checks and charges the elements of a batched read. Unless it fails, the caller releases
// elementCount of g.reads.
func (g *Gateway) admitRead(ctx context.Context, field string, elementCount int) error {
	if err := checkBatchSize(field, elementCount); err != nil {
		return err
	}
	if !g.reads.tryAcquire(elementCount) {
		return g.reads.newError()
	}
	chargeRead(ctx, elementCount)
	return nil
}

func (g *Gateway) serveStream(ctx context.Context, spec connect.Spec, stream connect.ServerStream, next connect.ServerFunc) error {
	if spec.Procedure == pollardv1connect.LedgerServiceSubmitTransfersProcedure {
		return next(ctx, spec, stream)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.draining, cancel)()
	err := next(ctx, spec, stream)
	if g.draining.Err() != nil {
		return errDraining
	}
	return err
}

func (g *Gateway) recordError(p *policy, err error) {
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
}
