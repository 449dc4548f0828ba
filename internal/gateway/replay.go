package gateway

import (
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// interceptReplay keeps a possible replay from being told that it had no effect. A temporary refusal does not look for
// the ID, and another node may have executed the original call, or still may.
func (g *Gateway) interceptReplay(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		info, _ := connect.CallInfoForServerContext(ctx)
		if info.RequestHeader().Get(rpc.ReplayHeader) != rpc.ReplayPossible || g.policies[spec.Procedure].class.IsRead() {
			return next(ctx, spec, stream)
		}
		err := next(ctx, spec, replayedStream{stream})
		if err != nil && connect.CodeOf(err) == connect.CodeResourceExhausted {
			return connect.NewError(connect.CodeUnavailable, err.Error())
		}
		return err
	}
}

// replayedStream sends each temporary refusal as STATUS_UNKNOWN, with its reason and retry hint.
type replayedStream struct{ connect.ServerStream }

func (s replayedStream) Send(message any) error {
	switch response := message.(type) {
	case interface{ GetReceipts() []*pollardv1.Receipt }:
		markRefusalsUnknown(response.GetReceipts())
	case *pollardv1.SubmitTransfersResponse:
		for _, batch := range response.GetBatches() {
			markRefusalsUnknown(batch.GetReceipts())
		}
	}
	return s.ServerStream.Send(message)
}

func markRefusalsUnknown(receipts []*pollardv1.Receipt) {
	for _, answer := range receipts {
		if answer.GetRetryAfterMs() > 0 {
			answer.Status = pollardv1.Status_STATUS_UNKNOWN
		}
	}
}
