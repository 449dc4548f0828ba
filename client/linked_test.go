package client_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestLinkedTransfersAreResentWholeOrNotAtAll(t *testing.T) {
	refused := &pollardv1.Receipt{Status: client.StatusRefused, Reason: "unknown_account"}
	conflict := &pollardv1.Receipt{Status: client.StatusRefused, Reason: "conflict"}
	for name, test := range map[string]struct {
		// firstAnswers are for the first attempt of each transfer. Any later attempt is final.
		firstAnswers []*pollardv1.Receipt
		// expectedAmounts identify the transfers that are sent.
		expectedAmounts []uint64
	}{
		"one member is unknown": {[]*pollardv1.Receipt{final, unknown, final}, []uint64{1, 2, 3, 1, 2}},
		"all are dropped":       {[]*pollardv1.Receipt{dropped, dropped, final}, []uint64{1, 2, 3, 1, 2}},
		"one member conflicts":  {[]*pollardv1.Receipt{conflict, dropped, final}, []uint64{1, 2, 3}},
		"one member is refused": {[]*pollardv1.Receipt{refused, unknown, final}, []uint64{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachProtocol(t, func(t *testing.T, options client.Options) {
				var amounts []uint64
				cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
					amounts = append(amounts, transfer.Amount)
					if len(amounts) <= len(test.firstAnswers) {
						return answers{test.firstAnswers[len(amounts)-1]}
					}
					return answers{final}
				}})
				transfers := []client.Transfer{{From: 1, To: 2, Amount: 1, Linked: true}, {From: 1, To: 2, Amount: 2}, {From: 1, To: 2, Amount: 3}}
				receipts, err := openClient(t, cluster.Config, options).CreateTransfers(t.Context(), transfers, client.SubmitOptions{})
				if !slices.Equal(amounts, test.expectedAmounts) {
					t.Errorf("sent the amounts %v and got %v, %v, expected %v", amounts, receipts, err, test.expectedAmounts)
				}
			})
		})
	}
}

func TestTransfersOfLinkedPayersShareOneRequest(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, options client.Options) {
		var mutex sync.Mutex
		amountsByNode := map[int][]uint64{}
		cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, node int, transfer *pollardv1.Transfer) answers {
			mutex.Lock()
			defer mutex.Unlock()
			amountsByNode[node] = append(amountsByNode[node], transfer.Amount)
			return answers{final}
		}})
		ledger := openClient(t, cluster.Config, options)
		// submit returns the amounts that each node has received. The amount of each transfer is its index plus 1.
		submit := func(transfers ...client.Transfer) [][]uint64 {
			for index := range transfers {
				transfers[index].To, transfers[index].Amount = 9, uint64(index+1)
			}
			if _, err := ledger.CreateTransfers(t.Context(), transfers, client.SubmitOptions{}); err != nil {
				t.Fatal(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			defer clear(amountsByNode)
			return slices.SortedFunc(maps.Values(amountsByNode), slices.Compare)
		}
		for deadline := time.Now().Add(time.Minute); len(submit([]client.Transfer{{From: 1}, {From: 2}, {From: 3}}...)) < fakeledger.NodeCount; {
			if time.Now().After(deadline) {
				t.Fatal("the client does not use every node")
			}
		}
		// Only the last payer is linked to no other.
		actual := submit([]client.Transfer{{From: 2}, {From: 1, Linked: true}, {From: 2}, {From: 3, Linked: true}, {From: 2}, {From: 1}, {From: 4}}...)
		if expected := [][]uint64{{1, 2, 3, 4, 5, 6}, {7}}; !slices.EqualFunc(actual, expected, slices.Equal) {
			t.Errorf("the nodes received the amounts %v, expected %v", actual, expected)
		}
	})
}

func TestGroupAcrossShardsFollowsNoOtherSubmissionInItsRequest(t *testing.T) {
	cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{})
	ledger := openClient(t, cluster.Config, client.Options{})
	var submissions []*client.Submission
	for range 100 {
		group := []client.Transfer{{From: 1, To: 9, Amount: 1, Linked: true}, {From: 2, To: 9, Amount: 1}}
		submissions = append(submissions, ledger.Submit(t.Context(), group, client.SubmitOptions{}))
	}
	for _, submission := range submissions {
		if _, err := submission.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	if actual := cluster.Nodes[0].MaxBatchSize.Load(); actual != 2 {
		t.Errorf("the largest request has %d transfers, expected one group of 2", actual)
	}
}
