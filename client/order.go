package client

import (
	"context"
	"slices"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// A node keeps each payer's order within one request. This file keeps it across the attempts of a submission. Package
// test/payerorder has the specification.

const (
	reasonRateLimited    = "rate_limited"
	reasonUnknownAccount = "unknown_account"
)

// isAboutUnknownPayer reports whether the operation of payer was refused because that payer, or a linked operation's, does not
// exist. It may run in a later submission, once the account has been created.
func isAboutUnknownPayer(refused *pollardv1.Receipt, payer uint64) bool {
	return refused.Account != nil && (refused.Reason == reasonLinked || refused.Reason == reasonUnknownAccount && refused.GetAccount() == payer)
}

const (
	// tentativeLookupTimeout limits how long confirmTentative delays a resend.
	tentativeLookupTimeout = 2 * time.Second
	// tentativeLookupInterval is the delay of a resend that waits for tentative operations: one block interval.
	tentativeLookupInterval = 250 * time.Millisecond
)

// resendRule says what becomes of a payer's queued operations. A greater one takes precedence.
type resendRule uint8

const (
	resendNow resendRule = iota
	// resendLater applies while an earlier operation is in an attempt, which may yet end with a drop or a refusal.
	resendLater
	// resendNever applies once an earlier operation has ended with a refusal whose cause can lapse, so that only the caller resends it.
	resendNever
)

// isBlockedByOtherSubmission reports whether refused is caused by an unknown payer in a linked group of another submission, which
// shared its request on a stream. No order holds between submissions, so the operation is resent.
func (s *Submission) isBlockedByOtherSubmission(refused *pollardv1.Receipt) bool {
	if refused.Reason != reasonLinked || refused.Account == nil {
		return false
	}
	for index := 0; s.hasLinks && index < len(s.states); index++ {
		if s.receipts[index].From == refused.GetAccount() && (s.states[index].isLinked || index > 0 && s.states[index-1].isLinked) {
			return false
		}
	}
	return true
}

// selectResends returns those of the ascending queued indexes that cannot overtake an earlier operation of their payer.
// It queues the others again, or ends them.
//
// A rate-limited operation waits until its payer's tentative ones are ordered or may be dropped. Sent alone it could reach
// a later epoch that lacks them, and sent along they would use up the rate.
func (s *Submission) selectResends(queued []int32) (selected []int32) {
	payers := make(map[uint64]payerState)
	for next := int32(0); len(queued) > 0; {
		first, end := s.findGroup(next)
		queuedCount, _ := slices.BinarySearch(queued, end)
		group := s.decideGroup(payers, first, end, queuedCount > 0)
		for _, index := range queued[:queuedCount] {
			switch {
			case group.rule == resendNow:
				selected = append(selected, index)
			case s.states[index].ended:
			case group.rule == resendLater:
				s.scheduleResend(index, group.delay)
			default:
				s.receipts[index].Message = "not resent, because an earlier operation of its payer was refused: resend both, in order"
				s.reportReceipt(index, true)
			}
		}
		for index := first; index < end; index++ {
			s.updatePayer(payers, index, group)
		}
		next, queued = end, queued[queuedCount:]
	}
	return selected
}

// payerState is what a payer's operations so far mean for its later ones.
type payerState struct {
	rule resendRule
	// hasTentative means that one of them has ended with a pending receipt, and is not known to be ordered.
	hasTentative bool
}

// groupDecision applies to a linked group, or to one operation without links.
type groupDecision struct {
	// rule is resendNow unless isQueued.
	rule resendRule
	// delay is that of resendLater.
	delay                      time.Duration
	isQueued, followsTentative bool
}

// decideGroup decides for the operations from first up to end. isQueued means that one of them awaits a resend.
func (s *Submission) decideGroup(payers map[uint64]payerState, first, end int32, isQueued bool) groupDecision {
	group, wasRateLimited := groupDecision{isQueued: isQueued}, false
	for index := first; index < end; index++ {
		payer := payers[s.receipts[index].From]
		group.followsTentative = group.followsTentative || payer.hasTentative
		if isQueued {
			group.rule = max(group.rule, payer.rule)
			wasRateLimited = wasRateLimited || s.states[index].wasRateLimited
		}
	}
	if group.rule == resendNow && group.followsTentative && wasRateLimited {
		group.rule, group.delay = resendLater, tentativeLookupInterval
	}
	return group
}

// updatePayer adds the operation at index, a member of group, to the state of its payer.
func (s *Submission) updatePayer(payers map[uint64]payerState, index int32, group groupDecision) {
	state, receipt, rule := &s.states[index], &s.receipts[index], group.rule
	if state.ended && (receipt.RetryAfter > 0 || state.hasUnknownPayer) {
		rule = resendNever
	} else if !state.ended && !group.isQueued {
		rule = resendLater
	}
	isTentative := state.tentativeEpoch != 0 && (group.followsTentative || !state.mayBeDropped)
	if receipt.From != 0 && (rule != resendNow || isTentative) {
		payer := payers[receipt.From]
		payers[receipt.From] = payerState{rule: max(payer.rule, rule), hasTentative: payer.hasTentative || isTentative}
	}
}

// markEndedEpochs sets mayBeDropped in each tentative operation whose shard has a later epoch.
func (s *Submission) markEndedEpochs() {
	epochs := s.client.pool.ListEpochs()
	for index := range s.states {
		if state := &s.states[index]; state.tentativeEpoch != 0 && epochs[s.receipts[index].From%uint64(len(epochs))] > state.tentativeEpoch {
			state.mayBeDropped = true
		}
	}
}

// confirmTentative finds which operations of listUnconfirmed are ordered, and which may be dropped.
// Lookups use the rate too, so it bisects: an ordered block implies that the earlier ones of its epoch are ordered.
func (s *Submission) confirmTentative() {
	candidates := s.listUnconfirmed()
	if len(candidates) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), tentativeLookupTimeout)
	defer cancel()
	for len(candidates) > 0 {
		pivot := candidates[len(candidates)/2]
		receipts, err := s.client.GetTransfers(ctx, pivot.Key())
		if !s.lockIfOpen() {
			return
		}
		var current Receipt
		if err == nil && receipts[0].Epoch == pivot.Epoch && receipts[0].Number == pivot.Number {
			current = receipts[0]
		}
		isOrdered := current.Status == StatusFinal || current.Status == StatusRejected
		candidates = slices.DeleteFunc(candidates, func(candidate Update) bool {
			switch state := &s.states[candidate.Index]; {
			case state.tentativeEpoch != candidate.Epoch:
			case err != nil:
				state.mayBeDropped = true
			case candidate.Shard != pivot.Shard || candidate.Epoch != pivot.Epoch:
				return false
			case isOrdered && candidate.Number <= pivot.Number:
				state.tentativeEpoch = 0
			case !isOrdered && candidate.Number >= pivot.Number:
				state.mayBeDropped = !current.IsPending()
			default:
				return false
			}
			return true
		})
		s.unlock()
	}
}

// listUnconfirmed returns the newest pending receipts of the tentative operations that a due, rate-limited resend depends on.
func (s *Submission) listUnconfirmed() (unconfirmed []Update) {
	if !s.options.WaitAccepted || !s.lockIfOpen() {
		return nil
	}
	defer s.unlock()
	limitedPayers := make(map[uint64]bool)
	for _, index := range s.resendIndexes {
		if s.states[index].wasRateLimited {
			limitedPayers[s.receipts[index].From] = true
		}
	}
	if len(limitedPayers) == 0 || time.Until(s.resendAt) > 0 {
		return nil
	}
	for index, state := range s.states {
		// A linked group passes a dependency on to its other payers.
		if receipt := s.receipts[index]; state.tentativeEpoch != 0 && (s.hasLinks || limitedPayers[receipt.From]) {
			receipt.Epoch, receipt.Number = state.tentativeEpoch, state.tentativeNumber
			unconfirmed = append(unconfirmed, Update{Index: index, Receipt: receipt})
		}
	}
	return unconfirmed
}

// addTentative adds to the ascending indexes of a resend, which are whole groups, their payers' earlier operations that have
// ended with a pending receipt. If a failover has dropped one, it then still runs first.
//
// A rate limit admits a request's first elements, so after its refusal they are added only if they may be dropped.
func (s *Submission) addTentative(indexes []int32) []int32 {
	var completed []int32
	// needsAll has each payer of a later operation in completed.
	needsAll := make(map[uint64]bool)
	for end := int32(len(s.states)); end > 0; {
		first, _ := s.findGroup(end - 1)
		_, isResent := slices.BinarySearch(indexes, first)
		var mayBeDropped, wasRefused bool
		for index := first; index < end; index++ {
			state := &s.states[index]
			all, hasLater := needsAll[s.receipts[index].From]
			mayBeDropped = mayBeDropped || state.tentativeEpoch != 0 && hasLater && (all || state.mayBeDropped)
			wasRefused = wasRefused || s.receipts[index].Status == StatusRefused
		}
		for index := end - 1; index >= first && (isResent || mayBeDropped && !wasRefused); index-- {
			payer := s.receipts[index].From
			completed, needsAll[payer] = append(completed, index), needsAll[payer] || isResent && !s.states[index].wasRateLimited
		}
		end = first
	}
	slices.Reverse(completed)
	return completed
}
