package resendrules

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
)

// failingNode ends each stream with code once it has a batch. It fails each unary call too, and with failsRouting the probes.
type failingNode struct {
	scriptedNode
	code         connect.Code
	failsRouting bool
	wasCalled    atomic.Bool
}

func (n *failingNode) CreateTransfers(context.Context, *pollardv1.CreateTransfersRequest) (*pollardv1.CreateTransfersResponse, error) {
	n.wasCalled.Store(true)
	return nil, connect.NewError(n.code, "scripted")
}

func (n *failingNode) GetRouting(ctx context.Context, request *pollardv1.GetRoutingRequest) (*pollardv1.GetRoutingResponse, error) {
	if n.failsRouting {
		return nil, connect.NewError(n.code, "scripted")
	}
	return n.scriptedNode.GetRouting(ctx, request)
}

func (n *failingNode) SubmitTransfers(_ context.Context, stream pollardv1connect.LedgerServiceSubmitTransfersServerStream) error {
	if _, err := stream.Receive(); err != nil {
		return err
	}
	return connect.NewError(n.code, "scripted")
}

func TestGoSDKRefusesTheTransfersOfAFailedStreamOnlyIfTheyHadNoEffect(t *testing.T) {
	for _, rule := range readJSON[[]errorRule](t, "errors.json") {
		if rule.IsResent {
			continue
		}
		ledger := connectToNode(t, &failingNode{code: rule.Code}, false, client.Options{Protocol: client.ProtocolStream})
		receipts, err := ledger.Submit(t.Context(), []client.Transfer{{ID: client.NewID(), From: 1, To: 2, Amount: 1}}, client.SubmitOptions{}).Wait()
		expected := client.StatusUnknown
		if rule.EndsAnsweredStream {
			expected = client.StatusRefused
		}
		if receipts[0].Status != expected || connect.CodeOf(err) != rule.Code {
			t.Errorf("after %s the receipt is %s with the error %v, expected %s", rule.Code, receipts[0], err, expected)
		}
	}
}

func TestGoSDKAdvisesNoResendOfWhatItNeverSent(t *testing.T) {
	for expectedReason, count := range map[string]int{"batch_too_large": client.MaxBatchSize + 1, "unauthenticated": 1} {
		transfers := make([]client.Transfer, count)
		for index := range transfers {
			transfers[index] = client.Transfer{ID: client.NewID(), From: 1, To: 2, Amount: 1}
		}
		node := &failingNode{code: connect.CodeUnauthenticated, failsRouting: true}
		ledger := connectToNode(t, node, false, client.Options{})
		// The SDK sends its calls until the first probe has failed.
		for wasSent := true; wasSent; wasSent = node.wasCalled.Swap(false) {
			receipts, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
			advice := (&client.ReceiptError{Receipt: receipts[0], Cause: err}).Error()
			if err == nil || receipts[0].Status != client.StatusRefused || receipts[0].Reason != expectedReason || strings.Contains(advice, "resend") {
				t.Fatalf("the error is %v and the advice %q, expected a refusal as %s and no resend", err, advice, expectedReason)
			}
		}
	}
}
