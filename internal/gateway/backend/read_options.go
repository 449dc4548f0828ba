package backend

import (
	"context"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// NewReadOptions returns the options of a read for the call of ctx, which takes at most limit and ends with the call.
func NewReadOptions(ctx context.Context, limit time.Duration) query.Options {
	return query.Options{Timeout: rpc.ComputeTimeout(ctx, limit), Caller: admission.GetTokenName(ctx), Context: ctx}
}
