package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/fakeledger"
)

func TestResendDoesNotOvertakeAnEarlierTransferOfItsPayer(t *testing.T) {
	// The amounts identify the transfers. All go to one node, and the resend of the last one ends the test.
	const transferCount = 3
	for name, test := range map[string]struct {
		options         client.SubmitOptions
		firstAnswers    answers
		expectedResends []uint64
	}{
		"the earlier one may yet be dropped": {client.SubmitOptions{}, answers{accepted, nil}, []uint64{3}},
		"the earlier one is dropped":         {client.SubmitOptions{}, answers{accepted, dropped}, []uint64{1, 2, 3}},
		"the earlier one is final":           {client.SubmitOptions{}, answers{accepted, final}, []uint64{2, 3}},
		"its refusal is returned":            {client.SubmitOptions{ReturnRefusals: true}, answers{overloaded}, []uint64{3}},
		"its acceptance is returned":         {client.SubmitOptions{WaitAccepted: true}, answers{accepted, nil}, []uint64{1, 2, 3}},
		"its acceptance has become final":    {client.SubmitOptions{WaitAccepted: true}, answers{accepted, final}, []uint64{2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var amounts []uint64
			resends := make(chan []uint64, 1)
			cluster := fakeledger.Start(t, fakeledger.Hooks{Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
				amounts = append(amounts, transfer.Amount)
				switch {
				case len(amounts) == 1:
					return test.firstAnswers
				case len(amounts) <= transferCount:
					return answers{unknown}
				case transfer.Amount == transferCount && ctx.Err() == nil:
					resends <- slices.Clone(amounts[transferCount:])
					cancel()
				}
				return answers{nil}
			}})
			config := client.Config{Endpoints: cluster.Config.Endpoints[:1], Token: cluster.Config.Token}
			transfers := []client.Transfer{{From: 1, To: 9, Amount: 1}, {From: 1, To: 9, Amount: 2}, {From: 2, To: 9, Amount: 3}}
			receipts, err := openClient(t, config, client.Options{DisableDiscovery: true}).CreateTransfers(ctx, transfers, test.options)
			if len(resends) == 0 {
				t.Fatalf("got %v, %v, expected a resend", receipts, err)
			}
			if actual := <-resends; !slices.Equal(actual, test.expectedResends) {
				t.Errorf("resent the amounts %v, expected %v", actual, test.expectedResends)
			}
		})
	}
}

// listAcceptedAttempts submits the amounts 1 and 2 with WaitAccepted, and returns those that the nodes get. The first is accepted
// in epoch 7, and the second is rate-limited once. The lookups return lookupReceipts in turn, and then the last one.
func listAcceptedAttempts(t *testing.T, routingEpoch uint64, lookupReceipts ...*pollardv1.Receipt) (amounts []uint64) {
	cluster := fakeledger.StartSingleNode(t, fakeledger.Hooks{
		Route: func(_ int, response *pollardv1.GetRoutingResponse) { response.Shards[1].Epoch = routingEpoch },
		Lookup: func(*pollardv1.TransferKey, *pollardv1.Receipt) *pollardv1.Receipt {
			next := lookupReceipts[0]
			lookupReceipts = lookupReceipts[min(1, len(lookupReceipts)-1):]
			return next
		},
		Submit: func(_ *fakeledger.Cluster, _ int, transfer *pollardv1.Transfer) answers {
			amounts = append(amounts, transfer.Amount)
			switch len(amounts) {
			case 1:
				return answers{{Status: client.StatusAccepted, Epoch: accepted.Epoch, Number: 1}}
			case 2:
				return answers{{Status: client.StatusRefused, Reason: "rate_limited", RetryAfterMs: 1}}
			}
			return answers{{Status: client.StatusAccepted, Epoch: accepted.Epoch + 1}}
		},
	})
	transfers := []client.Transfer{{From: 1, To: 9, Amount: 1}, {From: 1, To: 9, Amount: 2}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := openClient(t, cluster.Config, client.Options{}).CreateTransfers(ctx, transfers, client.SubmitOptions{WaitAccepted: true}); err != nil {
		t.Fatal(err)
	}
	return amounts
}

func TestAcceptedTransferUsesTheRateAgainOnlyAfterAFailover(t *testing.T) {
	pending := &pollardv1.Receipt{Status: client.StatusAccepted, Epoch: accepted.Epoch, Number: 1}
	ordered := &pollardv1.Receipt{Status: client.StatusFinal, Epoch: accepted.Epoch, Number: 1}
	for epoch, expected := range map[uint64][]uint64{accepted.Epoch: {1, 2, 2}, accepted.Epoch + 1: {1, 2, 1, 2}} {
		// The block is ordered only if its epoch continues, so the number of lookups cannot change the result.
		lookupReceipts := []*pollardv1.Receipt{pending}
		if epoch == accepted.Epoch {
			lookupReceipts = append(lookupReceipts, ordered)
		}
		if amounts := listAcceptedAttempts(t, epoch, lookupReceipts...); !slices.Equal(amounts, expected) {
			t.Errorf("in epoch %d, sent the amounts %v, expected %v", epoch, amounts, expected)
		}
	}
	amounts := listAcceptedAttempts(t, accepted.Epoch+1, &pollardv1.Receipt{Status: client.StatusDropped})
	if expected := []uint64{1, 2, 1, 2}; !slices.Equal(amounts, expected) {
		t.Errorf("after a drop in a later epoch, sent the amounts %v, expected %v", amounts, expected)
	}
}

func TestRateLimitedResendKeepsItsOrderThroughAnUnnoticedFailover(t *testing.T) {
	// The failover follows the first lookup.
	pending := &pollardv1.Receipt{Status: client.StatusAccepted, Epoch: accepted.Epoch, Number: 1}
	amounts := listAcceptedAttempts(t, accepted.Epoch, pending, &pollardv1.Receipt{Status: client.StatusDropped})
	if expected := []uint64{1, 2, 1, 2}; !slices.Equal(amounts, expected) {
		t.Errorf("sent the amounts %v, expected %v", amounts, expected)
	}
}

func TestFinalTransferIsNotResentAfterAFailover(t *testing.T) {
	// A final receipt of another epoch does not show that the accepted block is ordered.
	for epoch, expected := range map[uint64][]uint64{accepted.Epoch: {1, 2, 2}, accepted.Epoch + 1: {1, 2, 1, 2}} {
		lookupReceipt := &pollardv1.Receipt{Status: client.StatusFinal, Epoch: epoch, Number: 1}
		if amounts := listAcceptedAttempts(t, accepted.Epoch+1, lookupReceipt); !slices.Equal(amounts, expected) {
			t.Errorf("with a final receipt of epoch %d, sent the amounts %v, expected %v", epoch, amounts, expected)
		}
	}
}
