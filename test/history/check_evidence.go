package history

import (
	"cmp"
	"encoding/hex"

	"github.com/google/uuid"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
)

// checkTransferEvidence requires a valid proof of each sampled outcome, at the outcome's height. A payee's must show no
// other credit.
func (c *checker) checkTransferEvidence() {
	for call, response := range selectResponses[*api.GetTransferEvidenceResponse](c.record) {
		request := call.Request.Message.(*api.GetTransferEvidenceRequest)
		key := getKey(request)
		fact := c.verifyEvidence(call, response.Evidence)
		if fact == nil {
			continue
		}
		event, operation := c.outcomes[key], fact.Operation
		if event == nil || operation == nil || key != (operationKey{uint64(operation.From), uuid.UUID(operation.ID).String()}) ||
			uint64(fact.Height) != event.Height || operation.Result.String() != cmp.Or(event.Reason, "ok") {
			c.reportViolation(RuleEvidence, "%v: the evidence shows %+v at height %d, but the chain has {%v}", call, operation, fact.Height, event)
			continue
		}
		for _, leg := range operation.GetDetails().Legs {
			if request.To != nil && uint64(leg.To) != request.GetTo() {
				c.reportViolation(RuleEvidence, "%v: the evidence of payee %d shows the credit %+v", call, request.GetTo(), leg)
			}
		}
	}
}

// checkBalanceEvidence lets a proven balance lack only cross-shard credits that were ordered during the call.
func (c *checker) checkBalanceEvidence() {
	for call, response := range selectResponses[*api.GetBalanceEvidenceResponse](c.record) {
		account := call.Request.Message.(*api.GetBalanceEvidenceRequest).Account
		fact := c.verifyEvidence(call, response.Evidence)
		if fact == nil {
			continue
		}
		knownHeight := c.getKnownHeight(call.Start)
		height := max(knownHeight, uint64(fact.Height))
		var maxIncoming int64
		for _, entry := range c.model.listEntries(account, knownHeight+1, height) {
			maxIncoming += c.model.getIncomingAmount(account, entry)
		}
		version := c.model.getVersion(account, height)
		incoming := version.balance - fact.Account.GetNetBalance()
		if uint64(fact.AccountID) != account || incoming > maxIncoming || !c.model.isValidIncoming(account, height, incoming) ||
			int64(fact.Account.Held) != version.held || fact.Account.FreezeCauses != version.freezeCauses || uint32(fact.Account.Code) != version.code || fact.Account.Closed != version.isClosed ||
			fact.Account.OverdraftLimit != version.overdraftLimit || fact.Account.Counters[block.DailyDebitLimit].Sum != version.dailyDebits {
			c.reportViolation(RuleEvidence, "%v: the evidence shows account %d as %+v, expected account %d as %+v less at most %d of incoming money",
				call, fact.AccountID, fact.Account, account, version, maxIncoming)
		}
	}
}

// verifyEvidence runs the code of `pollard verify` with the reference chain's hash. It returns nil after a
// violation, and for an anchor that precedes the reference blocks.
func (c *checker) verifyEvidence(call *Call, message *api.Evidence) *evidence.Fact {
	if message.GetAnchorHeight() < c.record.OpeningHeight {
		return nil
	}
	var chainHash [32]byte
	// A missing or malformed hash fails the verification.
	decoded, _ := hex.DecodeString(c.blocks[message.AnchorHeight].GetChainHash())
	copy(chainHash[:], decoded)
	fact, err := evidence.Verify(message.Data, chainHash)
	if err != nil {
		c.reportViolation(RuleEvidence, "%v: %v", call, err)
		return nil
	}
	c.incrementCount("chain", "verified_evidence")
	return fact
}
