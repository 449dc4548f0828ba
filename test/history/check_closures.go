package history

import (
	"slices"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// checkClosures requires that no transfer reaches an account if it was first sent after any response had shown that account's closure.
func (c *checker) checkClosures() {
	if c.record.HasRelease5Nodes {
		return
	}
	firstCalls := map[uint64]*Call{}
	for _, call := range c.record.Calls {
		for _, account := range c.listShownClosures(call) {
			if firstCalls[account] == nil {
				firstCalls[account] = call
			}
		}
	}
	for key, submissions := range c.submissions {
		event := c.outcomes[key]
		transfer := event.GetTransfer()
		shown := firstCalls[transfer.GetTo()]
		// A forced transfer may repay a debt.
		if shown == nil || event.Status != api.Status_STATUS_FINAL || transfer.Kind != api.Kind_KIND_TRANSFER || transfer.Force {
			continue
		}
		if !wasSentBy(submissions, shown.End) {
			c.reportViolation(RuleRealTime, "{%v} was first sent after %v had shown that its payee is closed", event, shown)
		}
	}
}

func wasSentBy(submissions []*submission, deadline time.Duration) bool {
	return slices.ContainsFunc(submissions, func(s *submission) bool { return s.call.Start <= deadline })
}

// listShownClosures returns the accounts that the response of call shows as closed, in a read, a receipt or an event.
func (c *checker) listShownClosures(call *Call) (accounts []uint64) {
	var receipts []*api.Receipt
	var events []*api.TransferEvent
	switch response := call.Response.Message.(type) {
	case *api.GetAccountsResponse:
		for _, account := range response.Accounts {
			if account.Closed {
				accounts = append(accounts, account.Id)
			}
		}
	case *api.WatchTransfersResponse:
		events = slices.Clone(response.Events)
	case *api.SubmitTransfersResponse:
		for _, batch := range response.Batches {
			receipts = append(receipts, batch.Receipts...)
		}
	case receiptList:
		receipts = response.GetReceipts()
	}
	for _, receipt := range receipts {
		if event := c.outcomes[getKey(receipt)]; event != nil && isOrdered(receipt.Status) {
			events = append(events, event)
		} else if receipt.Status == api.Status_STATUS_REFUSED && receipt.Reason == "account_closed" && receipt.Account != nil {
			accounts = append(accounts, receipt.GetAccount())
		}
	}
	for _, event := range events {
		isClosure := event.Status == api.Status_STATUS_FINAL && event.Transfer.Kind == api.Kind_KIND_CLOSE_ACCOUNT
		// A forced payment passes its payer's closure, so its rejection is about the payee.
		if isClosure || event.Reason == "account_closed" && !event.Transfer.Force {
			accounts = append(accounts, event.Transfer.From)
		}
	}
	return accounts
}
