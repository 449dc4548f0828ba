package client_test

import (
	"slices"
	"testing"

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
