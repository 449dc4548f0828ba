package wallet

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// walletInterface is one way to call the wallet operations. Each call waits for the outcome.
type walletInterface interface {
	submitTransfer(client.Transfer) *pollardv1.Receipt
	cancelTransfer(client.Key) *pollardv1.Receipt
	setFrozen(account uint64, frozen bool) *pollardv1.Receipt
	createAccount(reference string, neighbor uint64) *pollardv1.Receipt
	getAccount(id uint64) *pollardv1.Account

	submitBatch(...client.Transfer) []*pollardv1.Receipt
	setLimits(client.LimitChange) *pollardv1.Receipt
	closeAccount(account uint64) *pollardv1.Receipt
	createUniqueAccount(reference string, neighbor uint64) *pollardv1.Receipt
	findAccount(reference string) uint64
	lookUp(client.Key) *pollardv1.Receipt
	listHolds(account uint64) []*pollardv1.Hold
	// findEntries filters by the field id or reference.
	findEntries(account uint64, field, value string) []*pollardv1.Entry
	summarizeStatement(account, fromHeight uint64) *pollardv1.StatementSummary
}

type sdkWallet struct {
	t      *testing.T
	ledger *client.Client
}

func (w sdkWallet) getOnlyReceipt(receipts []client.Receipt, err error) *pollardv1.Receipt {
	return w.convertReceipt(receipts[0], err)
}

func (w sdkWallet) convertReceipt(receipt client.Receipt, err error) *pollardv1.Receipt {
	harness.RequireNoError(w.t, err)
	return receipt.ToProto()
}

func (w sdkWallet) submitTransfer(transfer client.Transfer) *pollardv1.Receipt {
	return w.getOnlyReceipt(w.ledger.CreateTransfers(w.t.Context(), []client.Transfer{transfer}, client.SubmitOptions{}))
}

func (w sdkWallet) cancelTransfer(key client.Key) *pollardv1.Receipt {
	return w.getOnlyReceipt(w.ledger.CancelTransfers(w.t.Context(), key))
}

func (w sdkWallet) setFrozen(account uint64, frozen bool) *pollardv1.Receipt {
	if frozen {
		return w.convertReceipt(w.ledger.FreezeAccount(w.t.Context(), client.FreezeChange{Account: account}))
	}
	return w.convertReceipt(w.ledger.UnfreezeAccount(w.t.Context(), client.FreezeChange{Account: account}))
}

func (w sdkWallet) createAccount(reference string, neighbor uint64) *pollardv1.Receipt {
	return w.convertReceipt(w.ledger.CreateAccount(w.t.Context(), client.NewAccount{Reference: reference, Neighbor: neighbor}))
}

func (w sdkWallet) getAccount(id uint64) *pollardv1.Account {
	account, err := w.ledger.GetAccount(w.t.Context(), id)
	harness.RequireNoError(w.t, err)
	return account.ToProto()
}

// jsonWallet sends the requests that curl would: JSON over HTTP/1.1, without generated code.
type jsonWallet struct {
	t      *testing.T
	config client.Config
}

func (w jsonWallet) callMethod(method, field string, element any, response proto.Message) {
	w.postRequest(method, map[string]any{field: []any{element}}, response)
}

func (w jsonWallet) postRequest(method string, request map[string]any, response proto.Message) {
	body, err := json.Marshal(request)
	harness.RequireNoError(w.t, err)
	status, answer := harness.PostJSON(w.t, w.config.Endpoints[0], w.config.Token, method, string(body))
	if err := protojson.Unmarshal([]byte(answer), response); err != nil || status != http.StatusOK {
		w.t.Fatalf("%s %s: got %d %s, %v", method, body, status, answer, err)
	}
}

func (w jsonWallet) callForReceipt(method, field string, element map[string]any) *pollardv1.Receipt {
	var response pollardv1.CreateAccountsResponse // Its fields include those of every other submission's response.
	w.callMethod(method, field, element, &response)
	return response.Receipts[0]
}

func (w jsonWallet) submitTransfer(transfer client.Transfer) *pollardv1.Receipt {
	return w.submitBatch(transfer)[0]
}

func buildTransfersRequest(transfers []client.Transfer) map[string]any {
	var elements []any
	for _, transfer := range transfers {
		fields := listTransferFields(transfer, "holdId", "paymentId", "expiresAt")
		fields["kind"] = transfer.Kind.String()
		credits := []map[string]uint64{}
		for _, credit := range transfer.Credits {
			credits = append(credits, map[string]uint64{"to": credit.To, "amount": credit.Amount})
		}
		fields["credits"], fields["wholeHold"] = credits, transfer.WholeHold
		elements = append(elements, fields)
	}
	return map[string]any{"transfers": elements}
}

// listTransferFields returns the scalar fields that are set.
func listTransferFields(transfer client.Transfer, holdName, paymentName, expiryName string) map[string]any {
	fields := map[string]any{}
	for name, value := range map[string]any{
		"id": transfer.ID, "from": transfer.From, "to": transfer.To, "amount": transfer.Amount,
		holdName: transfer.HoldID, paymentName: transfer.PaymentID,
		"reference": transfer.Reference, "refunder": transfer.Refunder, "force": transfer.Force, "linked": transfer.Linked,
	} {
		if value != uint64(0) && value != uuid.Nil && value != "" && value != false {
			fields[name] = value
		}
	}
	if !transfer.ExpiresAt.IsZero() {
		fields[expiryName] = transfer.ExpiresAt.Format(time.RFC3339Nano)
	}
	return fields
}

func (w jsonWallet) cancelTransfer(key client.Key) *pollardv1.Receipt {
	return w.callForReceipt("CancelTransfers", "keys", map[string]any{"id": key.ID, "from": key.From})
}

func (w jsonWallet) setFrozen(account uint64, frozen bool) *pollardv1.Receipt {
	method := map[bool]string{true: "FreezeAccounts", false: "UnfreezeAccounts"}[frozen]
	return w.callForReceipt(method, "changes", map[string]any{"id": client.NewID(), "account": account})
}

func (w jsonWallet) createAccount(reference string, neighbor uint64) *pollardv1.Receipt {
	return w.callForReceipt("CreateAccounts", "accounts", map[string]any{"reference": reference, "neighbor": neighbor})
}

func (w jsonWallet) getAccount(id uint64) *pollardv1.Account {
	var response pollardv1.GetAccountsResponse
	w.callMethod("GetAccounts", "ids", id, &response)
	return response.Accounts[0]
}

type commandWallet struct {
	t       *testing.T
	cluster *harness.Cluster
}

func (w commandWallet) runCommand(output proto.Message, arguments ...string) harness.Result {
	result := w.cluster.RunCommand(w.t, append(arguments, "--json")...)
	if err := protojson.Unmarshal([]byte(result.Stdout), output); err != nil {
		w.t.Fatalf("%v: got %+v: %v", arguments, result, err)
	}
	return result
}

// runForReceipt also checks that the exit code is 0 exactly for the status success.
func (w commandWallet) runForReceipt(success client.Status, arguments ...string) *pollardv1.Receipt {
	receipt := &pollardv1.Receipt{}
	if result := w.runCommand(receipt, arguments...); (result.ExitCode == 0) != (receipt.Status == success) {
		w.t.Errorf("%v: got exit code %d for status %s", arguments, result.ExitCode, receipt.Status)
	}
	return receipt
}

func (w commandWallet) submitTransfer(transfer client.Transfer) *pollardv1.Receipt {
	arguments := []string{strings.ToLower(strings.TrimPrefix(transfer.Kind.String(), "KIND_"))}
	for name, value := range listTransferFields(transfer, "hold", "payment", "expires-at") {
		arguments = append(arguments, fmt.Sprintf("--%s=%v", name, value))
	}
	for _, credit := range transfer.Credits {
		arguments = append(arguments, "--credit", fmt.Sprintf("%d=%d", credit.To, credit.Amount))
	}
	return w.runForReceipt(client.StatusFinal, arguments...)
}

func (w commandWallet) cancelTransfer(key client.Key) *pollardv1.Receipt {
	return w.runForReceipt(client.StatusRejected, "cancel", fmt.Sprint(key.From), key.ID.String())
}

func (w commandWallet) setFrozen(account uint64, frozen bool) *pollardv1.Receipt {
	return w.runForReceipt(client.StatusFinal, "account", map[bool]string{true: "freeze", false: "unfreeze"}[frozen], fmt.Sprint(account))
}

func (w commandWallet) createAccount(reference string, neighbor uint64) *pollardv1.Receipt {
	return w.runForReceipt(client.StatusFinal, "account", "create", "--reference", reference, "--neighbor", fmt.Sprint(neighbor))
}

func (w commandWallet) getAccount(id uint64) *pollardv1.Account {
	var response pollardv1.GetAccountsResponse
	w.runCommand(&response, "balance", fmt.Sprint(id))
	return response.Accounts[0]
}
