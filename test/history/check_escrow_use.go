package history

import (
	"slices"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// maxEscrowLead is the most rounds of finality by which an escrow may precede its group. It is far below the deadline at any proof time.
const maxEscrowLead = 5

// checkEscrowUse requires that an escrow is funded only for a group that can run soon, and reported only while it is open. Release 5
// breaks these rules.
func (c *checker) checkEscrowUse() {
	if c.record.OpeningVersion < version.V6 {
		return
	}
	for _, batch := range c.batches {
		c.checkEscrowLead(batch)
		for _, s := range batch {
			if event := c.getFirstEvent(getKey(s.request)); event != nil && s.isInInvalidGroup() {
				c.reportViolation(RuleRefusal, "%v: {%v} belongs to an invalid group", s.call, event)
			}
			c.checkEscrowReceipts(s.call, s.receipts)
		}
	}
	for call, response := range selectResponses[*api.GetTransfersResponse](c.record) {
		c.checkEscrowReceipts(call, response.Receipts)
	}
}

func (s *submission) isInInvalidGroup() bool {
	return slices.ContainsFunc(s.group, func(member *submission) bool { return resolvesDiversion(member.request) })
}

// expectsGroupRefusal reports whether refusal is that of an invalid group.
func (s *submission) expectsGroupRefusal(refusal *api.Receipt) bool {
	if resolvesDiversion(s.request) {
		return s.isInInvalidGroup() && refusal.Reason == "invalid"
	}
	return s.isInInvalidGroup() && refusal.Reason == linkedFailure
}

func (c *checker) checkEscrowReceipts(call *Call, receipts []*api.Receipt) {
	for _, receipt := range receipts {
		switch event := c.outcomes[getKey(receipt)]; {
		case !isInEscrow(receipt):
		case event != nil && event.Height <= c.getKnownHeight(call.Start):
			c.reportViolation(RuleRealTime, "%v: receipt {%v}, but the escrow had ended with {%v}", call, receipt, event)
		case c.record.SealTime != 0 && c.model.escrows[getKey(receipt)] == nil:
			// Finish accepts such a receipt of a sealed chain as the last one.
			c.reportViolation(RuleCompletion, "%v: receipt {%v}, but the chain has no escrow of that operation", call, receipt)
		}
	}
}

// checkEscrowLead follows each run of groups in which a remote payer is the previous group's first payer. Each of them takes a round.
func (c *checker) checkEscrowLead(batch []*submission) {
	// firstMembers are those of the run so far.
	var firstMembers []*submission
	for _, s := range batch {
		if s.group == nil || s.group[0] != s {
			continue
		}
		followsPrevious := len(firstMembers) > 0 && slices.ContainsFunc(s.group, func(member *submission) bool {
			return member.isRemote(c.record.ShardCount) && member.request.From == firstMembers[len(firstMembers)-1].request.From
		})
		if !followsPrevious || !c.wasSubmittedOnce(s.group...) {
			firstMembers = nil
		}
		firstMembers = append(firstMembers, s)
		if len(firstMembers) <= maxEscrowLead {
			continue
		}
		c.incrementCount("chain", "groups_behind_a_run")
		awaited := firstMembers[len(firstMembers)-1-maxEscrowLead].request
		for _, member := range s.group {
			funded, decision := c.model.escrows[getKey(member.request)], c.outcomes[getKey(awaited)]
			if funded != nil && (decision == nil || decision.Height > funded.event.Height) {
				c.reportViolation(RuleCompletion, "%v: {%v} precedes the group of {%v}, %d rounds before its own", s.call, funded.event, awaited, maxEscrowLead)
			}
		}
	}
}
