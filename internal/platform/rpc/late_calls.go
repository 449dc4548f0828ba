package rpc

import (
	"context"
	"time"
)

// ConfigVersionHeader is required of an admin call, which fails if its target has changed since that version. A refusal has the current one.
// Earlier releases ignore a header, whereas they may refuse an unknown field.
const ConfigVersionHeader = "Pollard-Config-Version"

// MissingConfigVersionMessage is the message of the error that refuses a change without ConfigVersionHeader.
const MissingConfigVersionMessage = "the header " + ConfigVersionHeader + " is missing: repeat the call with the value that this response has in that header"

type arrivalTimeKey struct{}

// WithArrivalTime records when the server began to serve the call of ctx. Its handler can start much later, since the check of
// its token may wait for the orderers.
func WithArrivalTime(ctx context.Context, arrivalTime time.Time) context.Context {
	return context.WithValue(ctx, arrivalTimeKey{}, arrivalTime)
}

// GetArrivalTime returns the time from WithArrivalTime, or else the current one.
func GetArrivalTime(ctx context.Context) time.Time {
	if arrivalTime, exists := ctx.Value(arrivalTimeKey{}).(time.Time); exists {
		return arrivalTime
	}
	return time.Now()
}
