package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/harness"
)

// Every node has a reader that stops after its first response, and that resumes only once more transfers are
// final than its stream can buffer. The payments share a connection with one of those streams.
func TestStalledFeedReadersBlockNoPayment(t *testing.T) {
	const batchCount, batchSize = 12, 5000
	const streamWindowBytes = 4 << 20 // net/http's HTTP/2 receive window
	cluster := harness.Start(t, harness.Options{Shards: 4})
	accounts, nodes := cluster.AllocateAccounts(100), cluster.ListProcesses(wire.RoleNode)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	stall, resumeReaders := context.WithCancel(ctx)
	defer resumeReaders()
	errComplete, results := errors.New("every event has arrived"), make(chan error, len(nodes))
	receivedIDs, receivedBytes := make([][]string, len(nodes)), make([]int, len(nodes))
	var ledger *client.Client
	for index, node := range nodes {
		reader, hasStalled := cluster.NewNodeClient(t, node.Name), make(chan struct{})
		go func() {
			results <- reader.WatchTransfers(ctx, &pollardv1.WatchTransfersRequest{}, func(response *pollardv1.WatchTransfersResponse) error {
				if stall.Err() == nil {
					close(hasStalled)
					<-stall.Done()
				}
				for _, event := range response.GetEvents() {
					receivedIDs[index] = append(receivedIDs[index], event.GetTransfer().GetId())
				}
				receivedBytes[index] += proto.Size(response)
				if len(receivedIDs[index]) >= batchCount*batchSize {
					return errComplete
				}
				return nil
			})
		}()
		select {
		case <-hasStalled:
			ledger = reader
		case err := <-results:
			t.Fatal(err)
		}
	}

	var expectedIDs []string
	for range batchCount {
		transfers := make([]client.Transfer, batchSize)
		for index := range transfers {
			transfers[index] = client.Transfer{
				ID: client.NewID(), From: accounts[index%len(accounts)], To: accounts[(index+1)%len(accounts)], Amount: 1,
				Reference: rand.Text() + rand.Text() + rand.Text() + rand.Text(),
			}
			expectedIDs = append(expectedIDs, transfers[index].ID.String())
		}
		receipts, err := ledger.CreateTransfers(ctx, transfers, client.SubmitOptions{})
		harness.RequireNoError(t, err)
		if index := slices.IndexFunc(receipts, func(receipt client.Receipt) bool { return receipt.Status != client.StatusFinal }); index >= 0 {
			t.Fatalf("receipt %d is %v, expected a final one", index, receipts[index])
		}
	}

	resumeReaders()
	for range nodes {
		if err := <-results; !errors.Is(err, errComplete) {
			t.Fatal(err)
		}
	}
	slices.Sort(expectedIDs)
	for index, node := range nodes {
		slices.Sort(receivedIDs[index])
		if !slices.Equal(receivedIDs[index], expectedIDs) {
			t.Errorf("the feed of %s has a gap or a repeat", node.Name)
		}
		if receivedBytes[index] < 2*streamWindowBytes {
			t.Errorf("the feed of %s has %d bytes, too few to have blocked its sender", node.Name, receivedBytes[index])
		}
	}
}
