package rpc

import (
	"context"
	"errors"

	"connectrpc.com/connect/v2"
)

// ReplayHeader says whether an HTTP library or a proxy may have sent the request before without telling its caller. Every value
// but ReplayNever, and also none, means ReplayPossible.
const (
	ReplayHeader   = "Pollard-Replay"
	ReplayPossible = "possible"
	ReplayNever    = "never"
)

// IsPossibleReplay takes the value of ReplayHeader, which is empty if a call has none.
func IsPossibleReplay(headerValue string) bool { return headerValue != ReplayNever }

// ReplayKey is the context key of a handler's result of IsPossibleReplay.
type ReplayKey struct{}

// MayBeReplay reports whether the call of a handler's ctx is a possible replay.
func MayBeReplay(ctx context.Context) bool {
	isPossible, isSet := ctx.Value(ReplayKey{}).(bool)
	return isPossible || !isSet
}

var errEarlierCopyAdmitted = errors.New("an earlier copy of the request may have been admitted")

// MarkRecentRefusal returns a *connect.Error with the mark that its cause may be newer than an earlier copy of the request.
func MarkRecentRefusal(err error) error {
	refusal, isRPCError := errors.AsType[*connect.Error](err)
	if !isRPCError {
		return err
	}
	return connect.NewError(refusal.Code(), refusal.Message()).WithCause(errEarlierCopyAdmitted)
}
