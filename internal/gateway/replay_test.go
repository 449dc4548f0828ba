package gateway

import (
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

func TestPossibleReplayGetsNoTemporaryRefusal(t *testing.T) {
	f := newFixture(t)
	f.chain.lacksMajority.Store(true)
	transfers := newTransfers(1, 0)
	for mark, expected := range map[string]string{
		rpc.ReplayPossible: "UNKNOWN:unavailable REFUSED:invalid", rpc.ReplayNever: "REFUSED:unavailable REFUSED:invalid",
	} {
		ctx, info := connect.NewClientContext(t.Context())
		info.RequestHeader().Set(rpc.ReplayHeader, mark)
		response, err := f.newClient("transfer").CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: transfers})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), expected)

		stream, err := f.newClient("transfer").SubmitTransfers(ctx)
		requireNoError(t, err)
		requireNoError(t, stream.Send(&pollardv1.SubmitTransfersRequest{Transfers: transfers}))
		streamed, err := stream.Receive()
		requireNoError(t, err)
		requireOutcomes(t, streamed.GetBatches()[0].GetReceipts(), expected)
	}
}
