package harness

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// OpenEscrows leaves groups between their two steps. They are pairs with IDs, whose second members are remote.
// The provers are paused until the call has ended, so no escrow is final before that.
func (c *Cluster) OpenEscrows(t testing.TB, ledger *client.Client, groups ...client.Transfer) {
	t.Helper()
	provers := c.ListProcesses(wire.RoleProver)
	for _, prover := range provers {
		prover.Pause(t)
	}
	request := new(pollardv1.CreateTransfersRequest)
	for index := range groups {
		request.Transfers = append(request.Transfers, client.TransferRecord{Transfer: &groups[index]}.ToProto().GetTransfer())
	}
	// The SDK's own submission would go on at the node after its context has ended.
	RequireNoError(t, ledger.Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_, err := pollardv1connect.NewLedgerServiceClient(connection).CreateTransfers(ctx, request)
		return err
	}))
	for _, prover := range provers {
		prover.Resume(t)
	}
	for index := 1; index < len(groups); index += 2 {
		WaitUntil(t, func() error {
			answer, err := ledger.GetTransfer(t.Context(), client.Key{From: groups[index].From, ID: groups[index].ID})
			if err == nil && answer.Reason != "in_escrow" {
				return fmt.Errorf("transfer %d has the receipt %+v, expected the reason in_escrow", index, answer)
			}
			return err
		})
	}
}
