package wallet

import (
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
	"github.com/pollard-pay/pollard/test/harness"
)

// This file has the second half of walletInterface: batches, account control and searches.

func collectElements[T any](t *testing.T, elements iter.Seq2[T, error]) (collected []T) {
	for element, err := range elements {
		harness.RequireNoError(t, err)
		collected = append(collected, element)
	}
	return collected
}

// ignoreRejection keeps the error of a call that ended without an outcome.
func ignoreRejection(receipt client.Receipt, err error) (client.Receipt, error) {
	if receipt.IsOrdered() {
		err = nil
	}
	return receipt, err
}

func (w sdkWallet) submitBatch(transfers ...client.Transfer) (messages []*pollardv1.Receipt) {
	receipts, err := w.ledger.CreateTransfers(w.t.Context(), transfers, client.SubmitOptions{})
	for _, receipt := range receipts {
		messages = append(messages, w.convertReceipt(receipt, err))
	}
	return messages
}

func (w sdkWallet) setLimits(change client.LimitChange) *pollardv1.Receipt {
	return w.convertReceipt(ignoreRejection(w.ledger.SetAccountLimit(w.t.Context(), change)))
}

func (w sdkWallet) closeAccount(account uint64) *pollardv1.Receipt {
	return w.convertReceipt(ignoreRejection(w.ledger.CloseAccount(w.t.Context(), client.FreezeChange{Account: account})))
}

func (w sdkWallet) createUniqueAccount(reference string, neighbor uint64) *pollardv1.Receipt {
	return w.convertReceipt(w.ledger.CreateAccount(w.t.Context(), client.NewAccount{Reference: reference, Neighbor: neighbor, Unique: true}))
}

func (w sdkWallet) findAccount(reference string) uint64 {
	ids, err := w.ledger.FindAccounts(w.t.Context(), reference)
	harness.RequireNoError(w.t, err)
	return ids[0]
}

func (w sdkWallet) lookUp(key client.Key) *pollardv1.Receipt {
	records, err := w.ledger.DescribeTransfers(w.t.Context(), key)
	harness.RequireNoError(w.t, err)
	return records[0].ToProto()
}

func (w sdkWallet) listHolds(account uint64) []*pollardv1.Hold {
	return collectElements(w.t, w.ledger.IterateHolds(w.t.Context(), account))
}

func (w sdkWallet) findEntries(account uint64, field, value string) []*pollardv1.Entry {
	request := &pollardv1.ListEntriesRequest{Account: account, Limit: 1, Id: &value}
	if field == "reference" {
		request.Id, request.Reference = nil, &value
	}
	return collectElements(w.t, w.ledger.IterateEntries(w.t.Context(), request))
}

func (w sdkWallet) summarizeStatement(account, fromHeight uint64) *pollardv1.StatementSummary {
	pages := collectElements(w.t, w.ledger.IteratePages(w.t.Context(), &pollardv1.ListEntriesRequest{Account: account, FromHeight: fromHeight, Limit: 1, Descending: true}))
	return pages[len(pages)-1].GetSummary()
}

func (w jsonWallet) submitBatch(transfers ...client.Transfer) []*pollardv1.Receipt {
	var response pollardv1.CreateTransfersResponse
	w.postRequest("CreateTransfers", buildTransfersRequest(transfers), &response)
	return response.Receipts
}

func (w jsonWallet) setLimits(change client.LimitChange) *pollardv1.Receipt {
	return w.callForReceipt("SetAccountLimits", "changes", map[string]any{
		"id": client.NewID(), "account": change.Account, "overdraftLimit": change.OverdraftLimit,
		"dailyDebitLimit": change.DailyDebitLimit, "removeDailyDebitLimit": change.RemoveDailyDebitLimit,
	})
}

func (w jsonWallet) closeAccount(account uint64) *pollardv1.Receipt {
	return w.callForReceipt("CloseAccounts", "changes", map[string]any{"id": client.NewID(), "account": account})
}

func (w jsonWallet) createUniqueAccount(reference string, neighbor uint64) *pollardv1.Receipt {
	return w.callForReceipt("CreateAccounts", "accounts", map[string]any{"id": client.NewID(), "reference": reference, "neighbor": neighbor, "unique": true})
}

func (w jsonWallet) findAccount(reference string) uint64 {
	var response pollardv1.FindAccountsResponse
	w.callMethod("FindAccounts", "references", reference, &response)
	return response.Ids[0]
}

func (w jsonWallet) lookUp(key client.Key) *pollardv1.Receipt {
	return w.callForReceipt("GetTransfers", "keys", map[string]any{"id": key.ID, "from": key.From})
}

func (w jsonWallet) listHolds(account uint64) (holds []*pollardv1.Hold) {
	for token := ""; ; {
		var page pollardv1.ListHoldsResponse
		w.postRequest("ListHolds", map[string]any{"account": account, "limit": 1, "pageToken": token}, &page)
		holds, token = append(holds, page.Holds...), page.NextPageToken
		if token == "" {
			return holds
		}
	}
}

func (w jsonWallet) findEntries(account uint64, field, value string) []*pollardv1.Entry {
	var page pollardv1.ListEntriesResponse
	w.postRequest("ListEntries", map[string]any{"account": account, field: value}, &page)
	return page.Entries
}

func (w jsonWallet) summarizeStatement(account, fromHeight uint64) *pollardv1.StatementSummary {
	var page pollardv1.ListEntriesResponse
	w.postRequest("ListEntries", map[string]any{"account": account, "fromHeight": fromHeight}, &page)
	return page.Summary
}

func (w commandWallet) submitBatch(transfers ...client.Transfer) []*pollardv1.Receipt {
	path := filepath.Join(w.t.TempDir(), "batch.json")
	request, err := json.Marshal(buildTransfersRequest(transfers))
	harness.RequireNoError(w.t, err)
	harness.RequireNoError(w.t, os.WriteFile(path, request, 0o600))
	var response pollardv1.CreateTransfersResponse
	result, hasSucceeded := w.runCommand(&response, "submit", path), true
	for _, receipt := range response.Receipts {
		hasSucceeded = hasSucceeded && receipt.Status == client.StatusFinal
	}
	if hasSucceeded != (result.ExitCode == 0) {
		w.t.Errorf("got exit code %d for %v", result.ExitCode, response.Receipts)
	}
	return response.Receipts
}

func (w commandWallet) setLimits(change client.LimitChange) *pollardv1.Receipt {
	arguments := []string{"account", "set-limits", fmt.Sprint(change.Account)}
	for flag, limit := range map[string]*uint64{"--overdraft-limit": change.OverdraftLimit, "--daily-debit-limit": change.DailyDebitLimit} {
		if limit != nil {
			arguments = append(arguments, flag, fmt.Sprint(*limit))
		}
	}
	if change.RemoveDailyDebitLimit {
		arguments = append(arguments, "--daily-debit-limit=none")
	}
	return w.runForReceipt(client.StatusFinal, arguments...)
}

func (w commandWallet) closeAccount(account uint64) *pollardv1.Receipt {
	return w.runForReceipt(client.StatusFinal, "account", "close", fmt.Sprint(account))
}

func (w commandWallet) createUniqueAccount(reference string, neighbor uint64) *pollardv1.Receipt {
	return w.runForReceipt(client.StatusFinal, "account", "create", "--unique", "--reference", reference, "--neighbor", fmt.Sprint(neighbor))
}

func (w commandWallet) findAccount(reference string) uint64 {
	var response pollardv1.FindAccountsResponse
	if result := w.runCommand(&response, "account", "find", reference); (result.ExitCode == 0) != (response.Ids[0] != 0) {
		w.t.Errorf("got exit code %d for account %d", result.ExitCode, response.Ids[0])
	}
	return response.Ids[0]
}

func (w commandWallet) lookUp(key client.Key) *pollardv1.Receipt {
	receipt := new(pollardv1.Receipt)
	w.runCommand(receipt, "receipt", fmt.Sprint(key.From), key.ID.String())
	return receipt
}

func (w commandWallet) listHolds(account uint64) []*pollardv1.Hold {
	var response pollardv1.ListHoldsResponse
	w.runCommand(&response, "holds", fmt.Sprint(account))
	return response.Holds
}

func (w commandWallet) findEntries(account uint64, field, value string) (entries []*pollardv1.Entry) {
	for line := range strings.Lines(w.cluster.RunCommand(w.t, "statement", fmt.Sprint(account), "--"+field, value, "--json").RequireSuccess(w.t)) {
		entries = append(entries, new(pollardv1.Entry))
		harness.RequireNoError(w.t, protojson.Unmarshal([]byte(line), entries[len(entries)-1]))
	}
	return entries
}

func (w commandWallet) summarizeStatement(account, fromHeight uint64) *pollardv1.StatementSummary {
	summary := new(pollardv1.StatementSummary)
	w.runCommand(summary, "statement", fmt.Sprint(account), "--from-height", fmt.Sprint(fromHeight), "--summary")
	return summary
}
