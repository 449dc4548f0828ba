package harness

import (
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/pollard-pay/pollard/client"
)

// OpenEscrows leaves groups between their two steps. They are pairs with IDs and one first payer, whose second members are remote.
//
// The call has 1,000 groups before them that are rejected one after the other, and is cancelled as soon as the escrows are final.
// Those groups alternate between the first payer and otherPayer, which must be on another shard and pay none of groups.
func OpenEscrows(t testing.TB, ledger *client.Client, otherPayer uint64, groups ...client.Transfer) {
	t.Helper()
	var transfers []client.Transfer
	payers, payee := [2]uint64{otherPayer, groups[0].From}, groups[0].To
	for index := range 1000 {
		transfers = append(transfers, client.Transfer{From: payers[index%2], To: payee, Amount: 1, Linked: true},
			client.Transfer{From: payers[1-index%2], To: payee, Amount: math.MaxInt64})
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := ledger.CreateTransfers(ctx, append(transfers, groups...), client.SubmitOptions{})
		result <- err
	}()
	for index := 1; index < len(groups); index += 2 {
		WaitUntil(t, func() error {
			answer, err := ledger.GetTransfer(t.Context(), client.Key{From: groups[index].From, ID: groups[index].ID})
			if err == nil && answer.Reason != "in_escrow" {
				return fmt.Errorf("transfer %d has the receipt %+v, expected the reason in_escrow", index, answer)
			}
			return err
		})
	}
	cancel()
	if <-result == nil {
		t.Fatal("the call has ended before its cancellation")
	}
}
