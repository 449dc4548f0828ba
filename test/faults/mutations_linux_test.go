package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/test/harness"
	"github.com/pollard-pay/pollard/test/history"
)

// mutation falsifies responses of a correct record, which the checker must report under rule.
type mutation struct {
	name string
	rule history.Rule
	// edit may change any response.
	edit func(proto.Message)
}

var mutations = []mutation{
	{"FinalAtOtherHeight", history.RuleFinality, editEach((*api.CreateTransfersResponse).GetReceipts, func(r *api.Receipt) { r.Height *= 2 })},
	{"ReceiptOfOtherPayer", history.RuleProtocol, editEach((*api.GetTransfersResponse).GetReceipts, func(r *api.Receipt) { r.From++ })},
	{"FinalNotFound", history.RuleRealTime, editEach((*api.GetTransfersResponse).GetReceipts, replaceFinalStatus(api.Status_STATUS_NOT_FOUND))},
	{"FinalDropped", history.RuleAcceptance, editEach((*api.GetTransfersResponse).GetReceipts, replaceFinalStatus(api.Status_STATUS_DROPPED))},
	{"FinalRefused", history.RuleRefusal, editEach((*api.CreateTransfersResponse).GetReceipts, replaceFinalStatus(api.Status_STATUS_REFUSED))},
	{"AcceptedInOtherBlock", history.RuleAcceptance, editEach((*api.CreateTransfersResponse).GetReceipts, editAccepted(func(r *api.Receipt) { r.Number++ }))},
	{"AcceptedAgain", history.RuleIdentity, editEach((*api.CreateTransfersResponse).GetReceipts, editAccepted(func(r *api.Receipt) { r.Epoch++ }))},
	{"WrongRejection", history.RuleExecution, editEach((*api.WatchTransfersResponse).GetEvents, func(e *api.TransferEvent) { e.Status = api.Status_STATUS_REJECTED })},
	{"ReversedBlocks", history.RuleBatchOrder, editEach((*api.WatchTransfersResponse).GetEvents, func(e *api.TransferEvent) { e.Position = ^e.Position })},
	{"NonLinearizableRead", history.RuleLinearizability, editEach((*api.GetAccountsResponse).GetAccounts, func(a *api.Account) { a.Balance++ })},
	{"WrongBalance", history.RuleBalance, editEach((*api.GetAccountsResponse).GetAccounts, func(a *api.Account) { a.Balance++ })},
	{"WrongParent", history.RuleChain, editEach((*api.ListBlocksResponse).GetBlocks, func(b *api.Block) { b.ParentHash = b.Hash })},
	{"WrongEntry", history.RuleStatement, editEach((*api.ListEntriesResponse).GetEntries, func(e *api.Entry) { e.Balance++ })},
	{"WrongEventTime", history.RuleFeed, editEach((*api.WatchTransfersResponse).GetEvents, func(e *api.TransferEvent) { e.Time.Seconds++ })},
	{"CreationAtOtherHeight", history.RuleAccountCreation, editEach((*api.CreateAccountsResponse).GetReceipts, func(r *api.Receipt) { r.Height = 0 })},
	{"PartialGroup", history.RuleAtomicity, editEach((*api.WatchTransfersResponse).GetEvents, func(e *api.TransferEvent) {
		if e.Transfer.Linked && e.Reason == "linked_operation_failed" {
			e.Status, e.Reason = api.Status_STATUS_FINAL, ""
		}
	})},
	{"OtherAccountOfReference", history.RuleAccountCreation, editResponse(func(r *api.FindAccountsResponse) { r.Ids[0] *= 2 })},
	{"WrongHold", history.RuleBalance, editEach((*api.ListHoldsResponse).GetHolds, func(h *api.Hold) { h.Amount++ })},
	{"LongBacklog", history.RuleBacklog, editEach((*api.GetStatusResponse).GetShards, func(s *api.ShardStatus) { s.UnorderedBlocks = 50 })},
	{"CreatedMoney", history.RuleSupply, editEach((*api.GetStatusResponse).GetShards, func(s *api.ShardStatus) { s.TotalMoney++ })},
	{"WrongTotal", history.RuleSupply, editEach((*api.GetTotalsResponse).GetTotals, func(t *api.Total) { t.Balance++ })},
	{"WrongAsset", history.RuleBalance, editEach((*api.GetAccountsResponse).GetAccounts, func(a *api.Account) { a.Asset += "X" })},
	{"WrongExternalID", history.RuleStatement, editEach((*api.ListEntriesResponse).GetEntries, func(e *api.Entry) { e.ExternalId += "x" })},
	{"WrongHeightOfTime", history.RuleChain, editResponse(func(r *api.FindHeightResponse) { r.Height, r.Final = r.Height+1, true })},
	{"WrongTransferEvidence", history.RuleEvidence, editResponse(func(r *api.GetTransferEvidenceResponse) { r.Evidence.Data[10]++ })},
	{"WrongBalanceEvidence", history.RuleEvidence, editResponse(func(r *api.GetBalanceEvidenceResponse) { r.Evidence.AnchorHeight += 1000 })},
}

func editResponse[Response proto.Message](edit func(Response)) func(proto.Message) {
	return func(message proto.Message) {
		if response, ok := message.(Response); ok {
			edit(response)
		}
	}
}

func editEach[Response proto.Message, Element any](listElements func(Response) []Element, edit func(Element)) func(proto.Message) {
	return editResponse(func(response Response) {
		for _, element := range listElements(response) {
			edit(element)
		}
	})
}

func replaceFinalStatus(status api.Status) func(*api.Receipt) {
	return func(receipt *api.Receipt) {
		if receipt.Status == api.Status_STATUS_FINAL {
			receipt.Status = status
		}
	}
}

func editAccepted(edit func(*api.Receipt)) func(*api.Receipt) {
	return func(receipt *api.Receipt) {
		if receipt.Status == api.Status_STATUS_ACCEPTED {
			edit(receipt)
		}
	}
}

// mutateCalls returns an edited copy of calls, and whether it differs.
func (m mutation) mutateCalls(calls []*history.Call) (mutated []*history.Call, isChanged bool) {
	for _, call := range calls {
		edited := *call
		edited.Response.Message = proto.Clone(call.Response.Message)
		m.edit(edited.Response.Message)
		mutated, isChanged = append(mutated, &edited), isChanged || !proto.Equal(edited.Response.Message, call.Response.Message)
	}
	return mutated, isChanged
}

func TestCheckerDetectsWrongResponses(t *testing.T) {
	const minCallCount = 2000
	runIfSelected(t, true)
	c := startCluster(t, scenario{})
	ctx, cancel := context.WithTimeout(t.Context(), *waitTimeout)
	defer cancel()
	harness.RequireNoError(t, c.workload.RecordEveryResponse(ctx))
	c.waitUntil(func() error {
		if count := len(c.workload.ListCalls()); count < minCallCount {
			return fmt.Errorf("the record has %d calls, expected at least %d", count, minCallCount)
		}
		return nil
	})
	c.finishWorkload()
	incomplete := *c.workload.Stop()
	incomplete.IsComplete = false
	if verdict := history.Check(&incomplete); len(verdict.Violations[history.RuleCompletion]) == 0 {
		t.Errorf("an incomplete record has no violation of rule %s:\n%v", history.RuleCompletion, verdict)
	}
	for _, rule := range history.Rules {
		if rule != history.RuleCompletion && !slices.ContainsFunc(mutations, func(m mutation) bool { return m.rule == rule }) {
			t.Errorf("no mutation shows that rule %s can fail", rule)
		}
	}
	for _, m := range mutations {
		record := *c.workload.Stop()
		var isChanged bool
		record.Calls, isChanged = m.mutateCalls(record.Calls)
		if !isChanged {
			t.Errorf("the record has no response to which %s applies", m.name)
		} else if verdict := history.Check(&record); len(verdict.Violations[m.rule]) == 0 {
			t.Errorf("%s: no violation of rule %s:\n%v", m.name, m.rule, verdict)
		}
	}
}
