package nodepool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

const (
	minBackoff = time.Millisecond
	// maxBackoffDoublings limits the delay between attempts to about 128 ms.
	maxBackoffDoublings = 7
	// From the second refusal on, the delay grows from minRefusalBackoff to about a second.
	minRefusalBackoff, maxRefusalDoublings = 125 * time.Millisecond, 3
	// lastAnswerTimeout is how long an open call may continue after its node has refused the token of a probe.
	lastAnswerTimeout = 15 * time.Second
)

// ErrNoNode means that no node is available at present.
var ErrNoNode = errors.New("no node is available")

// IsPermanent reports whether every node would fail the same request in the same way. An error that
// does not come from an RPC is permanent.
func IsPermanent(err error) bool {
	rpcError, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return !errors.Is(err, context.Canceled) && !errors.Is(err, context.DeadlineExceeded)
	}
	switch rpcError.Code() {
	case connect.CodeUnavailable, connect.CodeInternal, connect.CodeUnknown, connect.CodeCanceled,
		connect.CodeDeadlineExceeded, connect.CodeResourceExhausted:
		return false
	case connect.CodeAborted:
		return rpcError.Message() == rpc.MissingConfigVersionMessage
	default:
		return true
	}
}

// ComputeBackoff returns the delay after failureCount earlier failures.
func ComputeBackoff(failureCount int) time.Duration {
	return rpc.AddJitter(minBackoff << min(failureCount, maxBackoffDoublings))
}

// computeRefusalBackoff returns the delay after refusalCount refusals of one call. Another node is tried at once. If that
// refuses too, the cluster is overloaded, and quick resends would multiply its load.
func computeRefusalBackoff(refusalCount int) time.Duration {
	if refusalCount < 2 {
		return 0
	}
	return rpc.AddJitter(minRefusalBackoff << min(refusalCount-2, maxRefusalDoublings))
}

// isRefusal reports whether err is the answer of a node at one of its limits.
func isRefusal(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }

// Call runs request once. Its context is cancelled if the node stops being available.
func (t Target) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.Available, func() {
		// Such a node is alive, and ends the call itself. Only its answer says whether the call has had an effect.
		if connect.CodeOf(context.Cause(t.Available)) == connect.CodeUnauthenticated {
			select {
			case <-time.After(lastAnswerTimeout):
			case <-ctx.Done():
			}
		}
		cancel()
	})()
	return t.runRequest(ctx, t.Calls, request)
}

// Submit is Call for a unary submission, which only its deadline ends. isSmall permits the node's gRPC port.
func (t Target) Submit(deadline time.Time, isSmall bool, request func(context.Context, *connect.Client) error) error {
	ctx, cancel := context.WithDeadline(t.Available, deadline)
	defer cancel()
	client, optional := t.Submissions, t.smallSubmissions.Load()
	usesOptional := isSmall && optional != nil && optional.checkReachable()
	if usesOptional {
		client = optional.client
	}
	if err := t.runRequest(ctx, client, request); err != nil {
		if usesOptional && !IsPermanent(err) && !isRefusal(err) {
			optional.isReachable.Store(false)
		}
		return cmp.Or(t.CheckAvailable(), err)
	}
	return nil
}

// CheckAvailable returns a temporary error once the node has stopped being available.
func (t Target) CheckAvailable() error {
	if cause := context.Cause(t.Available); cause != nil {
		return connect.NewError(connect.CodeUnavailable, cause.Error())
	}
	return nil
}

func (t Target) runRequest(ctx context.Context, client *connect.Client, request func(context.Context, *connect.Client) error) error {
	t.AddRequests(1)
	defer t.AddRequests(-1)
	err := request(ctx, client)
	if err == nil || isRefusal(err) {
		t.RecordAnswer()
	}
	return err
}

// Call runs request on the read target of account, and after a temporary error on other nodes, until it
// succeeds, ctx ends, or the attempts have failed for retryTimeout. An attempt that itself lasts longer
// than retryTimeout, such as a stream, restarts that timeout. Every available node gets an attempt before any gets
// another, since only some may have a method or a file.
func (p *Pool) Call(ctx context.Context, account uint64, retryTimeout time.Duration,
	request func(context.Context, *connect.Client) error,
) error {
	var failedNode *Node
	var triedNodes []*Node
	var refusalCount int
	lastError, startedAt := ErrNoNode, time.Now()
	for failureCount := 0; ; failureCount++ {
		routes, err := p.GetRoutes(startedAt)
		switch {
		case err != nil && !errors.Is(err, ErrNoNode):
			return err
		case err != nil && failedNode == nil:
			lastError = err
		case err == nil:
			target, isUntried := routes.selectUntriedTarget(account, triedNodes)
			if !isUntried {
				target, triedNodes = routes.Targets[routes.SelectReadTarget(account, failedNode)], nil
			}
			triedNodes = append(triedNodes, target.Node)
			attemptedAt := time.Now()
			if err = target.Call(ctx, request); err == nil || IsPermanent(err) {
				return err
			}
			if isRefusal(err) {
				refusalCount++
			} else if ctx.Err() == nil {
				p.ReportFailure(target.Node)
			}
			if cause := target.CheckAvailable(); cause != nil && ctx.Err() == nil && errors.Is(err, context.Canceled) {
				lastError = cause // The pool has cancelled the attempt.
			} else if ctx.Err() == nil || failedNode == nil {
				lastError = fmt.Errorf("%s: %w", target.Endpoint, err)
			}
			if time.Since(attemptedAt) > retryTimeout {
				startedAt = time.Now()
			}
			failedNode, account = target.Node, rand.Uint64()
		}
		// After the deadline of ctx, the error must wrap that of ctx, whose timer may not have run yet.
		if deadline, hasDeadline := ctx.Deadline(); time.Since(startedAt) > retryTimeout && (!hasDeadline || time.Now().Before(deadline)) {
			return lastError
		}
		select {
		case <-time.After(max(ComputeBackoff(failureCount), computeRefusalBackoff(refusalCount))):
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), lastError)
		}
	}
}
