package history

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

const sealedHeight = 5

var sealedKey = operationKey{1, "payment"}

func newSealedChecker() *checker {
	record := &Record{ShardCount: 1, SealTime: time.Second, ClosingHeight: sealedHeight, OpeningVersion: version.V6}
	return &checker{
		Verdict: &Verdict{Violations: map[Rule][]string{}, Counts: map[string]map[string]int{}},
		record:  record, model: newModel(record), blocks: map[uint64]*api.Block{sealedHeight: {OrderedAt: &timestamppb.Timestamp{Seconds: 1}}},
		outcomes: map[operationKey]*api.TransferEvent{}, submissions: map[operationKey][]*submission{},
	}
}

func (c *checker) addCall(request, response proto.Message) *Call {
	start := time.Duration(2+2*len(c.record.Calls)) * time.Second
	call := &Call{Start: start, End: start + time.Second, Request: Message{request}, Response: Message{response}}
	c.record.Calls = append(c.record.Calls, call)
	return call
}

func (c *checker) addSealRefusal(request proto.Message) {
	call := c.addCall(request, nil)
	call.ErrorCode, call.Error = "failed_precondition", "the chain is sealed"
}

func (c *checker) addSealedLookup(receipt *api.Receipt) {
	receipt.From, receipt.Id = sealedKey.from, sealedKey.id
	key := &api.TransferKey{From: sealedKey.from, Id: sealedKey.id, Epoch: 1}
	c.addCall(&api.GetTransfersRequest{Keys: []*api.TransferKey{key}}, &api.GetTransfersResponse{Receipts: []*api.Receipt{receipt}})
}

func TestSealedRecordIsExemptOnlyFromWhatTheSealExplains(t *testing.T) {
	payment := &api.Transfer{From: sealedKey.from, Id: sealedKey.id}
	request := &api.CreateTransfersRequest{Transfers: []*api.Transfer{payment}}
	accept := func(c *checker) {
		c.addCall(request, &api.CreateTransfersResponse{Receipts: []*api.Receipt{{Status: api.Status_STATUS_ACCEPTED, Epoch: 1}}})
	}
	drop := func(c *checker) { c.addSealedLookup(&api.Receipt{Status: api.Status_STATUS_DROPPED, Epoch: 1}) }
	order := func(c *checker) { c.outcomes[sealedKey] = &api.TransferEvent{Transfer: payment, Height: sealedHeight} }
	openEscrow := func(c *checker) {
		c.model.escrows[sealedKey] = &escrow{event: &api.TransferEvent{Transfer: payment}, isOpen: true}
	}
	reportEscrow := func(c *checker) { c.addSealedLookup(&api.Receipt{Reason: "in_escrow"}) }
	refuseWrite := func(c *checker) { c.addSealRefusal(&api.CreateAccountsRequest{}) }
	refuseRead := func(c *checker) { c.addSealRefusal(&api.GetAccountsRequest{}) }
	refuseEvidence := func(c *checker) { c.addSealRefusal(&api.GetBalanceEvidenceRequest{Account: 2}) }
	showIncoming := func(c *checker) {
		c.addCall(&api.GetAccountsRequest{}, &api.GetAccountsResponse{Height: sealedHeight, Accounts: []*api.Account{{Id: 2, Incoming: 1}}})
	}
	findFinalHeight := func(c *checker) {
		c.addCall(&api.FindHeightRequest{Time: c.blocks[sealedHeight].OrderedAt}, &api.FindHeightResponse{Height: sealedHeight, Final: true})
	}
	markReference := func(c *checker) { c.record.Calls[0].IsReference = true }
	type steps = []func(*checker)
	for name, test := range map[string]struct {
		steps    steps
		expected Rule
	}{
		"an acceptance is dropped":                  {steps{accept, drop}, ""},
		"an acceptance is silently lost":            {steps{accept}, RuleAcceptance},
		"an open escrow is reported":                {steps{accept, openEscrow, reportEscrow}, ""},
		"an open escrow is not reported":            {steps{openEscrow}, RuleAtomicity},
		"a rejected member's escrow stays open":     {steps{openEscrow, reportEscrow, order}, RuleAtomicity},
		"a missing escrow is reported":              {steps{reportEscrow}, RuleCompletion},
		"a refusal follows an ordered payment":      {steps{accept, order, refuseWrite}, ""},
		"an ordered payment follows a refusal":      {steps{refuseWrite, accept, order}, RuleRefusal},
		"a read is refused":                         {steps{refuseRead}, RuleRefusal},
		"evidence is refused with a credit":         {steps{refuseEvidence, showIncoming}, ""},
		"evidence is refused without a credit":      {steps{refuseEvidence}, RuleRefusal},
		"the last height is final before the seal":  {steps{findFinalHeight}, ""},
		"the last height is final in the reference": {steps{findFinalHeight, markReference}, RuleChain},
	} {
		c := newSealedChecker()
		for _, step := range test.steps {
			step(c)
		}
		for _, check := range []func(){
			c.indexCalls, c.indexSubmissions, c.indexReceipts, c.checkEscrows, c.checkEscrowUse, c.checkSealRefusals, c.checkLookups, c.checkFoundHeights,
		} {
			check()
		}
		if len(c.Violations) != min(len(test.expected), 1) || test.expected != "" && c.Violations[test.expected] == nil {
			t.Errorf("if %s, the violations are %v, expected the rule %q", name, c.Violations, test.expected)
		}
	}
}
