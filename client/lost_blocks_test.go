package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
)

const recoveredHeight uint64 = 7

// recoveredNode shows shownHeight in a statement, but its chain has gone back to recoveredHeight.
type recoveredNode struct {
	historyNode
	minHeights chan uint64
}

func (n recoveredNode) GetAccounts(_ context.Context, request *pollardv1.GetAccountsRequest) (*pollardv1.GetAccountsResponse, error) {
	n.minHeights <- request.GetMinHeight()
	if request.GetMinHeight() > recoveredHeight {
		return nil, connect.NewError(connect.CodeOutOfRange, "minHeight is above the chain's height")
	}
	return &pollardv1.GetAccountsResponse{Height: recoveredHeight, Generation: 1, Accounts: []*pollardv1.Account{{Id: 1}}}, nil
}

func (recoveredNode) WatchTransfers(_ context.Context, _ *pollardv1.WatchTransfersRequest, stream pollardv1connect.LedgerServiceWatchTransfersServerStream) error {
	return stream.Send(&pollardv1.WatchTransfersResponse{Events: []*pollardv1.TransferEvent{{Loss: &pollardv1.LossEvent{Shard: 1, FirstHeight: 5}}}})
}

func TestRecentReadFollowsARecoveryThatHasLostHeights(t *testing.T) {
	node := recoveredNode{historyNode: newHistoryNode(t), minHeights: make(chan uint64, 10)}
	ledger := openNodeClient(t, node)
	if _, err := ledger.ListEntries(t.Context(), new(pollardv1.ListEntriesRequest)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := ledger.GetRecentAccounts(t.Context(), 1); err != nil {
			t.Fatal(err)
		}
	}
	close(node.minHeights)
	var actual []uint64
	for height := range node.minHeights {
		actual = append(actual, height)
	}
	if expected := []uint64{shownHeight, 0, recoveredHeight}; !slices.Equal(actual, expected) {
		t.Errorf("the reads have the minimum heights %v, expected %v", actual, expected)
	}
}

func TestFeedStopsAtAnUnacknowledgedLoss(t *testing.T) {
	ledger, responseCount := openNodeClient(t, recoveredNode{historyNode: newHistoryNode(t)}), 0
	watchFeed := func(acknowledged ...client.Loss) error {
		return ledger.WatchTransfersUntilLoss(t.Context(), new(pollardv1.WatchTransfersRequest), acknowledged, func(*pollardv1.WatchTransfersResponse) error {
			responseCount++
			return nil
		})
	}
	err := watchFeed(client.Loss{Shard: 0, FirstHeight: 5})
	lost, isLost := errors.AsType[*client.LostBlocksError](err)
	if !isLost || lost.Loss != (client.Loss{Shard: 1, FirstHeight: 5}) || responseCount != 0 {
		t.Fatalf("got the error %v after %d responses, expected the loss of shard 1 and no response", err, responseCount)
	}
	if err := watchFeed(lost.Loss); err != nil || responseCount != 1 {
		t.Errorf("got the error %v after %d responses, expected one response", err, responseCount)
	}
}
