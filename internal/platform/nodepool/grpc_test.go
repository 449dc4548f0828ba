package nodepool

import (
	"context"
	"errors"
	"net/url"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// A caller's own Connect handler sends the text of any other error to its clients.
func TestConnectionErrorIsRemote(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	client := connect.NewClient(newGRPCTransport(ctx, &url.URL{Host: "127.0.0.1:0"}, new(Options)))
	err := client.CallUnary(ctx, connect.Spec{}, new(pollardv1.GetRoutingRequest), new(pollardv1.GetRoutingResponse))
	if actual, isRPCError := errors.AsType[*connect.Error](err); !isRPCError || !actual.IsRemote() {
		t.Errorf("error is %v, expected a remote *connect.Error", err)
	}
}
