package wallet

import (
	"testing"

	"github.com/pollard-pay/pollard/client"
)

// TestManyRefundsOfOnePayment stopped the shard when each refund read all earlier ones.
func TestManyRefundsOfOnePayment(t *testing.T) {
	const callCount, refundsPerCall = 3, 4096
	w := startWalletTest(t, "sdk")
	sdk, original := w.cluster.NewClient(t), w.newPayment(callCount*refundsPerCall)
	payment := w.requireFinal(original)
	for range callCount {
		refunds := make([]client.Transfer, refundsPerCall)
		for index := range refunds {
			refunds[index] = client.NewRefund(payment, w.merchant, 1)
		}
		receipts, err := sdk.CreateTransfers(t.Context(), refunds, client.SubmitOptions{})
		if err != nil {
			t.Fatal(err)
		}
		for _, receipt := range receipts {
			if receipt.Status != client.StatusFinal {
				t.Fatalf("got receipt %+v, expected a final one", receipt)
			}
		}
	}
	w.requireRejected(client.NewRefund(payment, w.merchant, 1), "exceeds_payment")
	w.requireFinal(original)
	w.requireBalance(w.merchant, 0, 0)
}
