package client_test

import (
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/test/fakeledger"
	"github.com/pollard-pay/pollard/test/payerorder"
)

func TestSDKKeepsEachPayersOrder(t *testing.T) {
	for _, test := range payerorder.ListCases() {
		t.Run(test.Name, func(t *testing.T) {
			t.Parallel()
			var builder convert.ReceiptBuilder
			builder.Reserve(len(test.FirstAnswers), 0)
			var requestCount int
			var resent []int
			cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
				requestCount++
				switch index := int(transfer.Amount) - 1; {
				case requestCount > len(test.Operations):
					resent = append(resent, index)
					return answers{final}
				case index < len(test.FirstAnswers):
					return answers{builder.BuildReceipt(new(test.Operations[index].Key()), &test.FirstAnswers[index], true, nil)}
				}
				return answers{unknown}
			}})
			var transfers []client.Transfer
			for _, operation := range test.Operations {
				transfers = append(transfers, client.Transfer{
					From: uint64(operation.From), To: uint64(operation.To), Amount: operation.Amount, Linked: operation.Details.Link.HasNext(),
				})
			}
			_, err := openClient(t, cluster.Config, client.Options{}).CreateTransfers(t.Context(), transfers, client.SubmitOptions{ReturnRefusals: true})
			if err != nil || !slices.Equal(resent, test.Runnable) {
				t.Errorf("the operations %v were resent, with the error %v, expected %v", resent, err, test.Runnable)
			}
		})
	}
}

// Concurrent submissions share requests, and a node cannot tell them apart.
func TestTransferIsResentIfAnotherSubmissionsUnknownPayerBlocksIt(t *testing.T) {
	blocked := &pollardv1.Receipt{Status: client.StatusRefused, Reason: "linked_operation_failed", Account: new(uint64(999))}
	requestCount := 0
	cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{Submit: func(*fakeledger.Cluster, int, *pollardv1.Transfer) answers {
		requestCount++
		if requestCount == 1 {
			return answers{blocked}
		}
		return answers{final}
	}})
	if _, err := openClient(t, cluster.Config, client.Options{}).Transfer(t.Context(), client.Transfer{From: 1, To: 2, Amount: 1}); err != nil {
		t.Error(err)
	}
}
