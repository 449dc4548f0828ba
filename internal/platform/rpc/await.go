// Package rpc has what the handlers and callers of the public services share: deadlines, stack growth, merged
// writes, and blocking on the callbacks of protocol code.
package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
)

// MaxDeadlineMargin is the most by which a call answers ahead of its deadline.
const MaxDeadlineMargin = 200 * time.Millisecond

// ComputeTimeout returns how long a handler may wait and still answer before the caller's deadline, and
// at most limit. The margin covers the network's round trip and the encoding of the answer.
func ComputeTimeout(ctx context.Context, limit time.Duration) time.Duration {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return limit
	}
	remaining := max(time.Until(deadline), 0)
	return min(remaining-min(remaining/5, MaxDeadlineMargin), limit)
}

// AddJitter lengthens delay by up to a quarter.
func AddJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/4+1) }

// Await calls start and blocks until start's callback runs or ctx ends. The callback never blocks. Its
// error becomes one with the code "unavailable" that wraps it.
func Await[T any](ctx context.Context, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(func(value T, err error) { outcomes <- outcome{value, err} })
	var zero T
	select {
	case result := <-outcomes:
		if result.err != nil {
			return zero, WrapUnavailable(result.err)
		}
		return result.value, nil
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// PermanentError is a failure of protocol code that a repetition of the call would have too.
type PermanentError string

func (e PermanentError) Error() string { return string(e) }

// WrapUnavailable returns an error with the code "unavailable" that wraps err, or nil if err is nil. A PermanentError gets
// "failed_precondition".
func WrapUnavailable(err error) error {
	if err == nil {
		return nil
	}
	if _, isPermanent := errors.AsType[PermanentError](err); isPermanent {
		return connect.NewError(connect.CodeFailedPrecondition, err.Error()).WithCause(err)
	}
	return connect.NewError(connect.CodeUnavailable, err.Error()).WithCause(err)
}

// AwaitValue is Await for a callback that has no error.
func AwaitValue[T any](ctx context.Context, start func(done func(T))) (T, error) {
	return Await(ctx, func(done func(T, error)) { start(func(value T) { done(value, nil) }) })
}
