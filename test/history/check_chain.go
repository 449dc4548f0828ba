package history

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

// checkBlocks verifies the links of the reference blocks, and compares all other listed blocks with them.
func (c *checker) checkBlocks() {
	shardTips := map[uint32]*api.Block{}
	for call, response := range selectResponses[*api.ListBlocksResponse](c.record) {
		if !call.IsReference {
			continue
		}
		for _, block := range response.Blocks {
			if previous := c.blocks[block.Height-1]; previous != nil && block.OrderedAt.AsTime().Before(previous.OrderedAt.AsTime()) {
				c.reportViolation(RuleChain, "the ordering time decreases at height %d", block.Height)
			}
			if tip := shardTips[block.Shard]; tip != nil {
				if block.Number != tip.Number+1 || block.ParentHash != tip.Hash || block.Epoch < tip.Epoch || block.InboxCursor < tip.InboxCursor ||
					block.AccountCount < tip.AccountCount || block.ExecutedAt.AsTime().Before(tip.ExecutedAt.AsTime()) {
					c.reportViolation(RuleChain, "block {%v} does not extend its shard's tip {%v}", block, tip)
				}
				if block.Epoch != tip.Epoch {
					c.incrementCount("chain", "epoch_changes")
				}
			}
			if block.Format >= firstAsOfVersion {
				c.firstFormat5Height = cmp.Or(c.firstFormat5Height, block.Height)
			}
			c.blocks[block.Height], shardTips[block.Shard] = block, block
			c.blockHeights[blockName{ShardEpoch{block.Shard, block.Epoch}, block.Number}] = block.Height
			c.incrementCount("chain", "blocks")
		}
	}
	for call, response := range selectResponses[*api.ListBlocksResponse](c.record) {
		for index, block := range response.Blocks {
			if expected := c.blocks[call.Request.Message.(*api.ListBlocksRequest).FromHeight+uint64(index)]; !proto.Equal(block, expected) {
				c.reportViolation(RuleChain, "%v: block {%v}, expected {%v}", call, block, expected)
			}
		}
	}
}

// checkFoundHeights requires a block at or before the requested time, which is the last such block if the answer is final.
func (c *checker) checkFoundHeights() {
	for call, response := range selectResponses[*api.FindHeightResponse](c.record) {
		requestedTime := call.Request.Message.(*api.FindHeightRequest).Time.AsTime()
		found, next := c.blocks[response.Height], c.blocks[response.Height+1]
		// A node that has not seen the seal answers as on any idle chain. The reference call follows the seal on its node.
		mayPrecedeSeal := c.record.SealTime != 0 && response.Height == c.record.ClosingHeight && !call.IsReference
		if found == nil || found.OrderedAt.AsTime().After(requestedTime) || response.Final && !mayPrecedeSeal && !next.GetOrderedAt().AsTime().After(requestedTime) {
			c.reportViolation(RuleChain, "%v: time %v has the answer {%v}, but that block is {%v} and the next {%v}", call, requestedTime, response, found, next)
		}
	}
}

// checkFeed requires the feed that was resumed across faults to be a prefix of the reference feed.
func (c *checker) checkFeed() {
	var liveEvents []*api.TransferEvent
	for call, response := range selectResponses[*api.WatchTransfersResponse](c.record) {
		if call.IsReference {
			c.events = append(c.events, response.Events...)
		} else {
			liveEvents = append(liveEvents, response.Events...)
		}
	}
	for index, event := range liveEvents {
		if index >= len(c.events) || !proto.Equal(event, c.events[index]) {
			c.reportViolation(RuleFeed, "event %d of the live feed, {%v}, differs from the reference feed", index, event)
			break
		}
	}
	for index := 1; index < len(c.events); index++ {
		if compareEvents(c.events[index-1], c.events[index]) >= 0 {
			c.reportViolation(RuleFeed, "event {%v} follows {%v}", c.events[index], c.events[index-1])
		}
	}
}

func compareEvents(first, second *api.TransferEvent) int {
	return cmp.Or(cmp.Compare(first.Height, second.Height), cmp.Compare(first.Position, second.Position))
}

// replayEvents runs the reference feed on the model.
func (c *checker) replayEvents() {
	for _, event := range c.events {
		c.incrementCount("events", cmp.Or(event.Reason, strings.TrimPrefix(event.Transfer.Kind.String(), "KIND_")))
		block := c.blocks[event.Height]
		if event.Height > c.record.ClosingHeight {
			break
		}
		if block == nil || uint64(block.Shard) != getDebitedAccount(event)%c.record.ShardCount || !proto.Equal(block.OrderedAt, event.Time) {
			c.reportViolation(RuleFeed, "event {%v} does not belong to block {%v}", event, block)
			continue
		}
		var err error
		if event.Transfer.Kind == api.Kind_KIND_EXPIRE_HOLD {
			err = c.model.expireHold(event, block.ExecutedAt.AsTime())
		} else if event.Transfer.Kind == api.Kind_KIND_OVERFLOW {
			err = c.model.applyDiversion(event, c.record.getOverflowAccount(event.Transfer.From))
		} else if event.Transfer.Kind == api.Kind_KIND_ESCROW {
			err = c.fundEscrow(event, block.ExecutedAt.AsTime())
		} else if event.Transfer.Kind == api.Kind_KIND_RETURN_ESCROW {
			err = c.returnEscrow(event)
		} else if event.EscrowAccount != nil || c.model.escrows[getKey(event.Transfer)] != nil {
			err = c.decideEscrow(event, block.ExecutedAt.AsTime())
		} else if cause := c.findCause(event); cause != nil {
			knownHeight := c.getKnownHeight(cause.call.Start)
			if event.Height <= knownHeight {
				c.reportViolation(RuleRealTime, "%v: event {%v} is not above height %d, which was known before the call", cause.call, event, knownHeight)
			}
			err = c.model.applyEvent(event, cause, block, knownHeight)
			if event.Status == api.Status_STATUS_REJECTED {
				err = cmp.Or(err, c.checkAsOfHeight(event, cause, knownHeight))
			} else if cause.request.GetUpTo() {
				err = cmp.Or(err, c.checkSweep(event, cause.request, knownHeight))
			}
		}
		if err != nil {
			c.reportViolation(RuleExecution, "event {%v}: %v", event, err)
		}
	}
}

// findCause registers an event as its key's outcome, and returns the earliest submission that explains it.
func (c *checker) findCause(event *api.TransferEvent) *submission {
	key := getKey(event.Transfer)
	if first := c.outcomes[key]; first != nil {
		c.reportViolation(RuleIdentity, "an ID ran twice: {%v} and {%v}", first, event)
	} else {
		c.outcomes[key] = event
	}
	candidates := slices.DeleteFunc(slices.Clone(c.submissions[key]), func(s *submission) bool { return !c.matchesEvent(s.request, event) })
	if len(candidates) == 0 {
		c.reportViolation(RuleIdentity, "no client of the workload sent the operation of event {%v}", event)
		return nil
	}
	slices.SortFunc(candidates, func(first, second *submission) int { return cmp.Compare(first.call.Start, second.call.Start) })
	rule := RuleRefusal
	for _, candidate := range candidates {
		if candidate.hasStatus(api.Status_STATUS_DROPPED) {
			rule = RuleAcceptance
		} else if !candidate.hasStatus(api.Status_STATUS_REFUSED) {
			return candidate
		}
	}
	c.reportViolation(rule, "%v: event {%v} is ordered although each of its %d submissions was refused or dropped", candidates[0].call, event, len(candidates))
	return candidates[0]
}

// matchesEvent compares the fields of a request with an event's. The ledger takes some from a hold: model.changeHold checks
// the payee and the amount of a final event.
func (c *checker) matchesEvent(request *api.Transfer, event *api.TransferEvent) bool {
	if request.GetUpTo() {
		request = c.model.resolveDebit(request, event)
	}
	if request.HoldId != "" {
		request = proto.CloneOf(request)
		request.WholeHold = nil
		hold, reserved := c.outcomes[getHoldKey(request)].GetTransfer(), c.model.holds[getHoldKey(request)].getReservedBefore(event)
		switch {
		case event.Status == api.Status_STATUS_FINAL:
			request.To, request.Amount = event.Transfer.To, cmp.Or(request.Amount, event.Transfer.Amount)
		case reserved == 0:
			hold = nil // The rejection records nothing of its hold.
		case len(request.Credits) == 0:
			request.To, request.Amount = hold.To, cmp.Or(request.Amount, reserved)
		}
		if request.Kind == api.Kind_KIND_CAPTURE {
			request.Reference = cmp.Or(request.Reference, hold.GetReference())
			request.Code, request.ExternalId = cmp.Or(request.Code, hold.GetCode()), cmp.Or(request.ExternalId, hold.GetExternalId())
		}
	}
	// A rejected refund may not have found its payment.
	if request.PaymentId != "" && request.ExternalId == "" && (event.Status == api.Status_STATUS_FINAL || event.Transfer.ExternalId != "") {
		request = proto.CloneOf(request)
		request.ExternalId = c.outcomes[operationKey{request.To, request.PaymentId}].GetTransfer().GetExternalId()
	}
	return proto.Equal(request, event.Transfer)
}
