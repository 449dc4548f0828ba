package history

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const linkedFailure = "linked_operation_failed"

// checkGroups requires that a group's members are all final and adjacent, or that one is rejected for a reason of its own.
func (c *checker) checkGroups() {
	for key, submissions := range c.submissions {
		index := slices.IndexFunc(submissions, func(s *submission) bool { return s.group != nil })
		event := c.outcomes[key]
		if index < 0 || event == nil {
			continue
		}
		group, hasCause := submissions[index].group, false
		start := int(event.Position) - slices.Index(group, submissions[index])
		for position, member := range group {
			other := c.outcomes[getKey(member.request)]
			hasCause = hasCause || other.GetReason() != "" && other.Reason != linkedFailure
			if event.Status == api.Status_STATUS_FINAL && (other.GetStatus() != event.Status || other.Height != event.Height || int(other.Position) != start+position) {
				c.reportViolation(RuleAtomicity, "{%v} is final, but member %d of its group has the outcome {%v}", event, position, other)
			}
		}
		if event.Reason == linkedFailure && !hasCause {
			c.reportViolation(RuleAtomicity, "{%v} is rejected, but no member of its group has a reason", event)
		}
		c.incrementCount("chain", "linked_transfers")
	}
}

// checkLookupDetails checks the fields that a lookup may add to an ordered receipt.
func (c *checker) checkLookupDetails(call *Call, receipt *api.Receipt) {
	key := getKey(receipt)
	event := c.outcomes[key]
	if funded := c.model.escrows[key]; funded != nil && isEscrowTimeout(event) && c.mustShowExpiredMember(receipt) {
		event = &api.TransferEvent{Status: event.Status, Transfer: funded.request, Caller: funded.event.Caller}
	}
	if event != nil && receipt.Transfer != nil && (!c.matchesEvent(receipt.Transfer, event) || receipt.GetCaller() != event.Caller) {
		c.reportViolation(RuleIdentity, "%v: receipt {%v}, but the chain has {%v}", call, receipt, event)
	}
	least, most := c.model.sumRefunds(key, c.getKnownHeight(call.Start)), c.model.sumRefunds(key, c.record.ClosingHeight)
	if refunded := receipt.RefundedAmount; refunded != nil && (*refunded < least || *refunded > most) {
		c.reportViolation(RuleRealTime, "%v: receipt {%v}, expected a refunded amount from %d to %d", call, receipt, least, most)
	}
}

// checkReferences requires a one-to-one map between unique references and accounts, which a search knows after a creation has.
func (c *checker) checkReferences() {
	accounts, references, createdAt := map[string]uint64{}, map[uint64]string{}, map[string]time.Duration{}
	for _, call := range c.record.Calls {
		response, _ := call.Response.Message.(interface{ GetIds() []uint64 })
		var reference string
		switch request := call.Request.Message.(type) {
		case *api.FindAccountsRequest:
			reference = request.References[0]
		case *api.CreateAccountsRequest:
			reference = request.Accounts[0].Reference
		}
		if reference == "" || response == nil || !c.checkLength(call, len(response.GetIds()), 1) {
			continue
		}
		account := response.GetIds()[0]
		if account != 0 && accounts[reference] == 0 && references[account] == "" {
			accounts[reference], references[account], createdAt[reference] = account, reference, call.End
		}
		_, isSearch := response.(*api.FindAccountsResponse)
		if account != accounts[reference] && (account != 0 || isSearch && createdAt[reference] < call.Start) {
			c.reportViolation(RuleAccountCreation, "%v: reference %q has account %d, expected %d", call, reference, account, accounts[reference])
		}
	}
}

// checkHoldLists requires that each listed hold was placed as listed, and has had its amount since the call began.
func (c *checker) checkHoldLists() {
	for call, response := range selectResponses[*api.ListHoldsResponse](c.record) {
		for _, hold := range response.Holds {
			key := operationKey{call.Request.Message.(*api.ListHoldsRequest).Account, hold.Id}
			placed, ending := c.outcomes[key], c.model.holdEndings[key]
			expected := &api.Transfer{
				Kind: api.Kind_KIND_HOLD, Id: hold.Id, From: key.from, To: hold.To, Amount: placed.GetTransfer().GetAmount(), ExpiresAt: hold.ExpiresAt, Reference: hold.Reference,
				Code: hold.Code, ExternalId: hold.ExternalId,
			}
			if placed.GetStatus() != api.Status_STATUS_FINAL || !proto.Equal(placed.Transfer, expected) || hold.Amount == 0 ||
				!c.model.holds[key].hasReservedSince(c.getKnownHeight(call.Start), hold.Amount) {
				c.reportViolation(RuleBalance, "%v: hold {%v} is listed, but the chain has {%v} and the ending {%v}", call, hold, placed, ending)
			}
		}
	}
}
