package history

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

var temporaryRefusals = []string{"overloaded", "inbox_full", "disk_full", "unavailable", "rate_limited"}

func (c *checker) indexReceipts() {
	receipts := map[operationKey][]*api.Receipt{}
	for key, submissions := range c.submissions {
		for _, s := range submissions {
			receipts[key] = append(receipts[key], s.receipts...)
		}
	}
	for _, response := range selectResponses[*api.GetTransfersResponse](c.record) {
		for _, receipt := range response.Receipts {
			receipts[getKey(receipt)] = append(receipts[getKey(receipt)], receipt)
		}
	}
	c.receipts = receipts
}

// checkContradictions needs no reference history, so it also finds wrong answers of a cluster that never heals.
func (c *checker) checkContradictions() {
	for _, list := range c.receipts {
		index := slices.IndexFunc(list, func(receipt *api.Receipt) bool { return isOrdered(receipt.Status) })
		if index < 0 {
			continue
		}
		for _, receipt := range list {
			if outcome := list[index]; isOrdered(receipt.Status) && (receipt.Status != outcome.Status || receipt.Height != outcome.Height) {
				c.reportViolation(RuleFinality, "receipt {%v} contradicts {%v}", receipt, outcome)
			} else if receipt.Status == api.Status_STATUS_DROPPED && outcome.Shard == receipt.Shard && outcome.Epoch <= receipt.Epoch {
				c.reportViolation(RuleAcceptance, "receipt {%v} contradicts {%v}", receipt, outcome)
			}
		}
	}
}

func (c *checker) checkSubmissions() {
	for _, batch := range c.batches {
		previousEvents := map[uint64]*api.TransferEvent{}
		for _, s := range batch {
			key := getKey(s.request)
			for _, receipt := range s.receipts {
				c.checkReceipt(s.call, key, receipt)
				c.checkSubmissionReceipt(s, receipt)
			}
			// Another submission of the same key could have run first.
			if event := c.getFirstEvent(key); event != nil && len(c.submissions[key]) == 1 {
				if previous := previousEvents[key.from]; previous != nil && compareEvents(previous, event) > 0 {
					c.reportViolation(RuleBatchOrder, "%v: {%v} precedes {%v} in the request", s.call, previous, event)
				}
				previousEvents[key.from] = event
			}
		}
	}
}

// checkReceipt verifies what a status means in submissions and lookups alike.
func (c *checker) checkReceipt(call *Call, key operationKey, receipt *api.Receipt) {
	c.incrementCount("receipts", strings.TrimPrefix(receipt.Status.String(), "STATUS_"))
	// The payer's shard of a member with an escrow has answered only about blocks that were dropped.
	event, isDecidingShard := c.outcomes[key], uint64(receipt.Shard) == c.model.getDecidingShard(key)
	if !isDecidingShard {
		event = c.getFirstEvent(key)
	}
	if getKey(receipt) != key || !isDecidingShard && (uint64(receipt.Shard) != key.from%c.record.ShardCount || isOrdered(receipt.Status)) {
		c.reportViolation(RuleProtocol, "%v: receipt {%v} does not belong to key %v", call, receipt, key)
	}
	block := c.blocks[event.GetHeight()]
	if isPending(receipt.Status) {
		c.checkPendingBlock(call, receipt, event)
	}
	switch {
	case isOrdered(receipt.Status):
		if event == nil || receipt.Status != event.Status || receipt.Reason != event.Reason || receipt.Height != event.Height ||
			receipt.Epoch != block.Epoch || receipt.Number != block.Number {
			c.reportViolation(RuleFinality, "%v: receipt {%v}, but the chain has {%v} in epoch %d", call, receipt, event, block.GetEpoch())
		}
	case event == nil || block.Epoch > receipt.Epoch:
		// The receipt is about an execution that a failover discarded, or about none.
	case receipt.Status == api.Status_STATUS_DROPPED:
		c.reportViolation(RuleAcceptance, "%v: receipt {%v}, but {%v} was ordered in epoch %d", call, receipt, event, block.Epoch)
	case isPending(receipt.Status) && block.Epoch < receipt.Epoch:
		c.reportViolation(RuleIdentity, "%v: receipt {%v} is a second execution of {%v} from epoch %d", call, receipt, event, block.Epoch)
	case isPending(receipt.Status):
		if (receipt.Status == api.Status_STATUS_ACCEPTED) != (event.Status == api.Status_STATUS_FINAL) || receipt.Reason != event.Reason {
			c.reportViolation(RuleAcceptance, "%v: receipt {%v} became {%v} within its epoch", call, receipt, event)
		}
	}
}

// checkPendingBlock requires that an operation is ordered with the block that its pending receipt names, and in
// no other block of that epoch. So a leader that adopts a block adopts all of it.
func (c *checker) checkPendingBlock(call *Call, receipt *api.Receipt, event *api.TransferEvent) {
	epoch := ShardEpoch{receipt.Shard, receipt.Epoch}
	height, isBlockOrdered := c.blockHeights[blockName{epoch, receipt.Number}]
	if !isBlockOrdered {
		c.DroppedCounts[epoch]++
		c.incrementCount("chain", "dropped_acceptances")
	}
	if (isBlockOrdered || c.blocks[event.GetHeight()].GetEpoch() == receipt.Epoch) && event.GetHeight() != height {
		c.reportViolation(RuleAcceptance, "%v: the block of receipt {%v} has height %d, but the chain has {%v}", call, receipt, height, event)
	}
}

func (c *checker) checkSubmissionReceipt(s *submission, receipt *api.Receipt) {
	key := getKey(s.request)
	event := c.outcomes[key]
	switch {
	case isPending(receipt.Status) && event != nil && event.Height <= c.getKnownHeight(s.call.Start) && !c.record.HasRelease5Nodes:
		c.reportViolation(RuleRealTime, "%v: receipt {%v} is pending, but {%v} was known to be ordered", s.call, receipt, event)
	case receipt.Status == api.Status_STATUS_NOT_FOUND:
		c.reportViolation(RuleProtocol, "%v: a submission has the receipt {%v}", s.call, receipt)
	case receipt.Status == api.Status_STATUS_REFUSED:
		c.incrementCount("refusals", receipt.Reason)
		isJustified := slices.Contains(temporaryRefusals, receipt.Reason) && receipt.RetryAfterMs > 0
		if receipt.Reason == "account_closed" {
			isJustified = c.model.getVersion(s.request.To, c.record.ClosingHeight).isClosed
		}
		if receipt.Reason == "conflict" {
			wasOrdered := event != nil && c.matchesEvent(s.request, event) && event.Height <= c.getKnownHeight(s.call.Start)
			isJustified = !wasOrdered && slices.ContainsFunc(c.submissions[key], func(other *submission) bool {
				return other.request.Kind != api.Kind_KIND_CANCEL && !proto.Equal(other.request, s.request)
			})
		}
		if !isJustified && !s.expectsGroupRefusal(receipt) {
			c.reportViolation(RuleRefusal, "%v: request {%v} has the refusal {%v}; the chain has {%v}", s.call, s.request, receipt, event)
		}
	case event == nil || s.request.Kind == api.Kind_KIND_CANCEL || event.Transfer.Kind == api.Kind_KIND_CANCEL:
		// A cancel shares its outcome with any request under the same key.
	case isOrdered(receipt.Status) || isPending(receipt.Status) && receipt.Epoch == c.blocks[event.Height].Epoch:
		if !c.matchesEvent(s.request, event) {
			c.reportViolation(RuleIdentity, "%v: request {%v} has the receipt {%v} of {%v}, expected a conflict", s.call, s.request, receipt, event)
		}
	}
}

func (c *checker) checkLookups() {
	droppedEpochs := map[operationKey]uint64{}
	for call, response := range selectResponses[*api.GetTransfersResponse](c.record) {
		keys := call.Request.Message.(*api.GetTransfersRequest).Keys
		if !c.checkLength(call, len(response.Receipts), len(keys)) {
			continue
		}
		for index, receipt := range response.Receipts {
			key := getKey(keys[index])
			c.checkReceipt(call, key, receipt)
			c.checkLookupReceipt(call, keys[index], receipt)
			if receipt.Status == api.Status_STATUS_DROPPED {
				droppedEpochs[key] = max(droppedEpochs[key], keys[index].Epoch)
			}
		}
	}
	for key, submissions := range c.submissions {
		for _, s := range submissions {
			for _, receipt := range s.receipts {
				if isPending(receipt.Status) && c.outcomes[key] == nil && droppedEpochs[key] < receipt.Epoch && !c.isEscrowLeftToRestore(key) {
					c.reportViolation(RuleAcceptance, "%v: receipt {%v} was neither ordered nor reported dropped", s.call, receipt)
				}
			}
		}
	}
}

func (c *checker) checkLookupReceipt(call *Call, key *api.TransferKey, receipt *api.Receipt) {
	event, knownHeight := c.outcomes[getKey(key)], c.getKnownHeight(call.Start)
	funded := c.model.escrows[getKey(key)]
	switch {
	case receipt.Status == api.Status_STATUS_UNKNOWN:
	case isOrdered(receipt.Status):
		ending := c.model.holdEndings[getKey(key)]
		isMissing := receipt.HoldEnding == nil && ending != nil && ending.Height <= knownHeight
		if isMissing || receipt.HoldEnding != nil && receipt.GetHoldEnding() != ending.GetTransfer().GetKind() {
			c.reportViolation(RuleRealTime, "%v: receipt {%v} at known height %d, but the hold's ending is {%v}", call, receipt, knownHeight, ending)
		}
		c.checkLookupDetails(call, receipt)
	case event != nil && event.Height <= knownHeight:
		c.reportViolation(RuleRealTime, "%v: receipt {%v} at known height %d, but the chain has {%v}", call, receipt, knownHeight, event)
	case receipt.Status == api.Status_STATUS_NOT_FOUND && funded != nil && funded.event.Height <= knownHeight:
		c.reportViolation(RuleRealTime, "%v: receipt {%v} at known height %d, but the chain has the escrow {%v}", call, receipt, knownHeight, funded.event)
	case receipt.Status == api.Status_STATUS_NOT_FOUND && key.Epoch != 0:
		c.reportViolation(RuleAcceptance, "%v: accepted operation {%v} is not found", call, key)
	}
}

// checkCreations requires a one-to-one map between requests and accounts. Unique references are for checkReferences.
func (c *checker) checkCreations() {
	receipts, requestIDs := map[string]*api.Receipt{}, map[uint64]string{}
	for call, response := range selectResponses[*api.CreateAccountsResponse](c.record) {
		requests := call.Request.Message.(*api.CreateAccountsRequest).Accounts
		if requests[0].Unique || !c.checkLength(call, len(response.Receipts), len(requests)) || !c.checkLength(call, len(response.Ids), len(requests)) {
			continue
		}
		for index, request := range requests {
			account, receipt := response.Ids[index], response.Receipts[index]
			if receipt.Status != api.Status_STATUS_FINAL {
				if account != 0 || isPending(receipt.Status) && receipt.Account != nil {
					c.reportViolation(RuleAccountCreation, "%v: account %d is revealed with the receipt {%v}", call, account, receipt)
				}
				continue
			}
			if receipts[request.Id] == nil && requestIDs[account] == "" {
				receipts[request.Id], requestIDs[account] = receipt, request.Id
			}
			block := c.blocks[receipt.Height]
			if !proto.Equal(receipts[request.Id], receipt) || requestIDs[account] != request.Id || receipt.GetAccount() != account ||
				account%c.record.ShardCount != uint64(request.GetShard()) || block == nil || block.Shard != request.GetShard() {
				c.reportViolation(RuleAccountCreation, "%v: request {%v} has account %d and receipt {%v}; its first receipt was {%v}, and the account's first request %q",
					call, request, account, receipt, receipts[request.Id], requestIDs[account])
			}
		}
	}
}
