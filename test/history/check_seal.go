package history

import (
	"slices"
	"strings"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// The rules of a record with a SealTime. See journal/sealed-lookup-stays-unknown.md.

// isSealRefusal reports whether call names the seal in its error, and is of a kind that a sealed cluster may refuse.
func (c *checker) isSealRefusal(call *Call) bool {
	if c.record.SealTime == 0 || call.End <= c.record.SealTime || call.ErrorCode != "failed_precondition" || !strings.Contains(call.Error, "sealed") {
		return false
	}
	switch call.Request.Message.(type) {
	case *api.SubmitTransfersRequest, *api.CreateAccountsRequest, *api.GetBalanceEvidenceRequest:
		return true
	default:
		return len(listOperations(call)) > 0
	}
}

// checkSealRefusals requires that no operation is ordered that was first sent after such a refusal, and that balance evidence is
// refused only for an account with an unconsumed credit.
func (c *checker) checkSealRefusals() {
	index := slices.IndexFunc(c.record.Calls, c.isSealRefusal)
	if index < 0 {
		return
	}
	firstRefusal := c.record.Calls[index]
	precedesRefusal := func(s *submission) bool { return s.call.Start <= firstRefusal.End }
	for key, submissions := range c.submissions {
		if event := c.getFirstEvent(key); event != nil && !slices.ContainsFunc(submissions, precedesRefusal) {
			c.reportViolation(RuleRefusal, "%v has named the seal, but {%v} was sent later and is ordered", firstRefusal, event)
		}
	}
	for _, call := range c.record.Calls[index:] {
		request, isEvidence := call.Request.Message.(*api.GetBalanceEvidenceRequest)
		if isEvidence && c.isSealRefusal(call) && !c.mayHaveUnconsumedCredit(request.Account) {
			c.reportViolation(RuleRefusal, "%v: account %d has no incoming money at the closing height, but the error is %q", call, request.Account, call.Error)
		}
	}
}

func (c *checker) mayHaveUnconsumedCredit(id uint64) bool {
	for _, response := range selectResponses[*api.GetAccountsResponse](c.record) {
		hasIncoming := func(account *api.Account) bool { return account.Id == id && account.Incoming > 0 }
		if response.Height == c.record.ClosingHeight && slices.ContainsFunc(response.Accounts, hasIncoming) {
			return true
		}
	}
	// A read omits the part of a credit that will be diverted.
	return id == c.record.CappedAccount
}

// isEscrowLeftToRestore reports whether the chain was sealed between the escrow of key and its outcome, and a receipt has said so.
func (c *checker) isEscrowLeftToRestore(key operationKey) bool {
	return c.record.SealTime != 0 && c.model.escrows[key] != nil && c.outcomes[key] == nil && slices.ContainsFunc(c.receipts[key], isInEscrow)
}
