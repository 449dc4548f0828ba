package history

import (
	"slices"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// mayPrecedeVersion5 reports whether a node can have answered a read at height before version 5 was active. No node of the
// previous release reaches a block of that version.
func (c *checker) mayPrecedeVersion5(height uint64) bool {
	return c.record.OpeningVersion < firstAsOfVersion && (c.firstFormat5Height == 0 || height < c.firstFormat5Height)
}

func (c *checker) checkBalances() {
	type accountAtHeight struct{ account, height uint64 }
	firstIncoming := map[accountAtHeight]uint64{}
	for call, response := range selectResponses[*api.GetAccountsResponse](c.record) {
		request := call.Request.Message.(*api.GetAccountsRequest)
		if request.Height == nil && request.MinHeight == nil {
			c.checkFreshness(call, response.Height)
		} else if response.Height < request.GetMinHeight() || request.Height != nil && response.Height != *request.Height {
			c.reportViolation(RuleProtocol, "%v: request {%v} is answered at height %d", call, request, response.Height)
		}
		if response.Height > c.record.ClosingHeight {
			c.reportViolation(RuleChain, "%v: height %d exceeds the closing height %d", call, response.Height, c.record.ClosingHeight)
		}
		if !c.checkLength(call, len(response.Accounts), len(request.Ids)) {
			continue
		}
		for index, account := range response.Accounts {
			key := accountAtHeight{request.Ids[index], response.Height}
			if _, ok := firstIncoming[key]; !ok {
				firstIncoming[key] = account.Incoming
			}
			expected := c.model.getVersion(key.account, key.height).newAccount(key.account, firstIncoming[key])
			expected.Asset = c.record.getAsset(key.account)
			mayBeFromVersion4 := account.OverflowAccount == 0 && c.mayPrecedeVersion5(key.height)
			if !mayBeFromVersion4 {
				expected.OverflowAccount = c.record.getOverflowAccount(key.account)
			}
			if key.account == c.record.CappedAccount {
				// The account has no hold and no debt.
				expected.Available, expected.Balance = min(expected.Balance, cappedBalance), min(expected.Balance, cappedBalance+expected.Incoming)
				// A node of the previous release lacks the field.
				if account.PendingOverflow != 0 || c.record.OpeningVersion >= version.V6 {
					expected.PendingOverflow = expected.Balance - expected.Available
				}
			}
			if mayBeFromVersion4 && len(account.FreezeCauses) == 0 {
				expected.FreezeCauses = nil // A node of the previous release lists none.
			}
			if !proto.Equal(account, expected) {
				c.reportViolation(RuleBalance, "%v: account {%v} at height %d, expected {%v}", call, account, key.height, expected)
			} else if !c.model.isValidIncoming(key.account, key.height, int64(account.Incoming)) {
				c.reportViolation(RuleBalance, "%v: incoming of account {%v} at height %d is no sum of its newest cross-shard credits", call, account, key.height)
			}
		}
	}
}

func (c *checker) checkFreshness(call *Call, height uint64) {
	if knownHeight := c.getKnownHeight(call.Start); height < knownHeight {
		c.reportViolation(RuleRealTime, "%v: the read is at height %d, but height %d was known before it started", call, height, knownHeight)
	}
}

func (c *checker) checkSupply() {
	for call, response := range selectResponses[*api.ExportAccountsResponse](c.record) {
		if call.BalanceSum != c.record.Supply {
			c.reportViolation(RuleSupply, "%v: the balances at height %d sum to %d, expected %d", call, response.Height, call.BalanceSum, c.record.Supply)
		}
	}
}

func (c *checker) checkStatements() {
	type pageKey struct {
		account, fromHeight uint64
		isDescending        bool
		filter, token       string
	}
	remainders := map[pageKey][]*api.Entry{}
	for call, response := range selectResponses[*api.ListEntriesResponse](c.record) {
		request := call.Request.Message.(*api.ListEntriesRequest)
		key := pageKey{request.Account, request.FromHeight, request.Descending, request.GetId() + request.GetReference() + request.GetExternalId(), request.PageToken}
		expected := remainders[key]
		if request.PageToken == "" {
			c.checkFreshness(call, response.Height)
			expected = slices.DeleteFunc(slices.Clone(c.model.listEntries(request.Account, request.FromHeight, response.Height)), func(entry *api.Entry) bool {
				return request.Id != nil && *request.Id != entry.Id && *request.Id != entry.HoldId && (*request.Id != entry.PaymentId || entry.Kind == api.Kind_KIND_REFUND) ||
					request.Reference != nil && *request.Reference != entry.Reference || request.ExternalId != nil && *request.ExternalId != entry.ExternalId
			})
			if request.Descending {
				slices.Reverse(expected)
			}
		}
		count := min(len(response.Entries), len(expected))
		if !slices.EqualFunc(response.Entries, expected[:count], func(first, second *api.Entry) bool { return proto.Equal(first, second) }) {
			c.reportViolation(RuleStatement, "%v: request {%v} has the entries %v, expected %v", call, request, response.Entries, expected[:count])
		} else if response.NextPageToken == "" && count < len(expected) {
			c.reportViolation(RuleStatement, "%v: the last page of request {%v} omits {%v}", call, request, expected[count])
		}
		if key.filter == "" && response.NextPageToken == "" {
			c.checkSummary(call, request, response)
		}
		key.token = response.NextPageToken
		remainders[key] = expected[count:]
	}
}

func (c *checker) checkSummary(call *Call, request *api.ListEntriesRequest, response *api.ListEntriesResponse) {
	expected := &api.StatementSummary{
		OpeningBalance: c.model.getVersion(request.Account, request.FromHeight-1).balance,
		ClosingBalance: c.model.getVersion(request.Account, response.Height).balance,
	}
	for _, entry := range c.model.listEntries(request.Account, request.FromHeight, response.Height) {
		expected.DebitTotal, expected.CreditTotal = expected.DebitTotal+uint64(max(-entry.Amount, 0)), expected.CreditTotal+uint64(max(entry.Amount, 0))
	}
	if !proto.Equal(response.Summary, expected) {
		c.reportViolation(RuleStatement, "%v: request {%v} has the summary {%v}, expected {%v}", call, request, response.Summary, expected)
	}
}
