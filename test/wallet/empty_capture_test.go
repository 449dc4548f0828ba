package wallet

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

func TestEmptyCapturePaysNothingAndAResendGetsItsOutcome(t *testing.T) {
	t.Parallel()
	cluster := harness.GetShared(t)
	ledger, accounts := cluster.NewClient(t), cluster.AllocateAccounts(2)
	hold := harness.RequireFinal(t, ledger, client.NewHold(accounts[0], accounts[1], 500, time.Time{})).Key()
	whole := client.NewFullCapture(hold)
	empty := &pollardv1.Transfer{Id: whole.ID.String(), Kind: client.KindCapture, From: hold.From, HoldId: hold.ID.String()}
	// submitBinary returns the receipt of empty, and that of its lookup.
	submitBinary := func() (submitted, found *pollardv1.Receipt) {
		harness.RequireNoError(t, ledger.Call(t.Context(), func(ctx context.Context, connection *connect.Client) error {
			service := pollardv1connect.NewLedgerServiceClient(connection)
			response, err := service.CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: []*pollardv1.Transfer{empty}})
			if err != nil {
				return err
			}
			lookup, err := service.GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: empty.Id, From: empty.From}}})
			if err != nil {
				return err
			}
			submitted, found = response.Receipts[0], lookup.Receipts[0]
			if submitted.RetryAfterMs > 0 || submitted.Status != client.StatusRefused && (submitted.Height == 0 || found.Transfer == nil) {
				return connect.Errorf(connect.CodeUnavailable, "the receipts {%v} and {%v} are not settled", submitted, found)
			}
			return nil
		}))
		return submitted, found
	}
	postTransfer := func(transfer string) (int, string) {
		return harness.PostJSON(t, cluster.ClientConfig.Endpoints[0], cluster.ClientConfig.Token, "CreateTransfers", `{"transfers": [`+transfer+`]}`)
	}

	for _, capture := range []client.Transfer{client.NewSplitCapture(hold), {Kind: client.KindCapture, From: hold.From, HoldID: hold.ID}} {
		if receipt, _ := ledger.Transfer(t.Context(), capture); receipt.Reason != "invalid" {
			t.Errorf("%+v got %s, expected a refusal as invalid", capture, receipt)
		}
	}
	for _, fields := range []string{`"reference": "no amount"`, `"amount": 0`, `"credits": []`, `"credits": null`, `"amount": null`, `"wholeHold": false`, `"whole_hold": null`} {
		status, answer := postTransfer(fmt.Sprintf(`{"id": "%s", "kind": "KIND_CAPTURE", "from": %d, "holdId": "%s", %s}`, client.NewID(), hold.From, hold.ID, fields))
		if status != http.StatusOK || !strings.Contains(answer, `"amount_missing"`) {
			t.Errorf("a capture with %s got status %d: %s", fields, status, answer)
		}
	}
	if submitted, _ := submitBinary(); submitted.Reason != "amount_missing" {
		t.Errorf("an empty binary capture got {%v}, expected amount_missing", submitted)
	}
	// A generated client omits an amount of 0 in JSON too.
	if _, answer := postTransfer(protojson.Format(empty)); !strings.Contains(answer, `"amount_missing"`) {
		t.Errorf("an empty capture in ProtoJSON got %s, expected amount_missing", answer)
	}
	requestFile := filepath.Join(t.TempDir(), "request.json")
	harness.RequireNoError(t, os.WriteFile(requestFile, []byte(`{"transfers": [`+protojson.Format(empty)+`]}`), 0o600))
	cluster.RunCommand(t, "submit", requestFile).RequireFailure(t, "amount_missing", "set wholeHold")
	harness.RequireBalances(t, ledger, map[uint64]uint64{accounts[1]: harness.InitialBalance})

	harness.RequireFinal(t, ledger, whole)
	submitted, found := submitBinary()
	if submitted.Status != client.StatusFinal {
		t.Errorf("a resend without wholeHold got {%v}, expected the recorded outcome", submitted)
	}
	printed := protojson.MarshalOptions{EmitDefaultValues: true}.Format(found.Transfer)
	for _, resend := range []string{printed, protojson.Format(empty)} {
		if _, answer := postTransfer(resend); !strings.Contains(answer, "STATUS_FINAL") {
			t.Errorf("a resend of %s got %s, expected the recorded outcome", resend, answer)
		}
	}
	harness.RequireBalances(t, ledger, map[uint64]uint64{accounts[1]: harness.InitialBalance + 500})
}
