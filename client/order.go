package client

import (
	"context"
	"slices"
	"time"
)

// A node keeps each payer's order within one request. This file keeps it across the attempts of a submission.

const reasonRateLimited = "rate_limited"

// tentativeLookupTimeout limits how long confirmTentative delays a resend.
const tentativeLookupTimeout = 2 * time.Second

// resendRule says what becomes of a payer's queued operations. A greater one takes precedence.
type resendRule uint8

const (
	resendNow resendRule = iota
	// resendLater applies while an earlier operation is in an attempt, which may yet end with a drop or a refusal.
	resendLater
	// resendNever applies once an earlier operation has ended with a temporary refusal, so that only the caller resends it.
	resendNever
)

// selectResends returns those of the ascending queued indexes that cannot overtake an earlier operation of their payer.
// It queues the others again, or ends them.
func (s *Submission) selectResends(queued []int32) (selected []int32) {
	rules := make(map[uint64]resendRule)
	for next := int32(0); len(queued) > 0; {
		first, end := s.findGroup(next)
		memberCount, _ := slices.BinarySearch(queued, end)
		members, rule := queued[:memberCount], resendNow
		next, queued = end, queued[memberCount:]
		for index := first; index < end && memberCount > 0; index++ {
			rule = max(rule, rules[s.receipts[index].From])
		}
		for _, index := range members {
			switch {
			case rule == resendNow:
				selected = append(selected, index)
			case s.states[index].ended:
			case rule == resendLater:
				s.scheduleResend(index, 0)
			default:
				s.receipts[index].Message = "not resent, because an earlier operation of its payer was refused: resend both, in order"
				s.reportReceipt(index, true)
			}
		}
		for index := first; index < end; index++ {
			receipt, memberRule := &s.receipts[index], rule
			if hasEnded := s.states[index].ended; hasEnded && receipt.RetryAfter > 0 {
				memberRule = resendNever
			} else if !hasEnded && memberCount == 0 {
				memberRule = resendLater
			}
			if receipt.From != 0 && memberRule > rules[receipt.From] {
				rules[receipt.From] = memberRule
			}
		}
	}
	return selected
}

// confirmTentative finds the ordered operations of listUnconfirmed, so that addTentative spends no rate on them.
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
		// After an error the remaining candidates stay tentative, and are resent.
		if err != nil || !s.lockIfOpen() {
			return
		}
		current := &receipts[0]
		isOrdered := (current.Status == StatusFinal || current.Status == StatusRejected) && current.Epoch == pivot.Epoch && current.Number == pivot.Number
		candidates = slices.DeleteFunc(candidates, func(candidate Update) bool {
			switch {
			case candidate.Shard != pivot.Shard || candidate.Epoch != pivot.Epoch:
				return false
			case isOrdered && candidate.Number <= pivot.Number:
				s.states[candidate.Index].tentativeEpoch = 0
				return true
			default:
				return !isOrdered && candidate.Number >= pivot.Number
			}
		})
		s.unlock()
	}
}

// listUnconfirmed returns the pending receipts whose tentativeEpoch has ended, if a rate-limited operation is queued.
func (s *Submission) listUnconfirmed() (unconfirmed []Update) {
	if !s.options.WaitAccepted || !s.lockIfOpen() {
		return nil
	}
	defer s.unlock()
	if !slices.ContainsFunc(s.resendIndexes, func(index int32) bool { return s.states[index].wasRateLimited }) {
		return nil
	}
	epochs := s.client.pool.ListEpochs()
	for index, state := range s.states {
		receipt := &s.receipts[index]
		if state.tentativeEpoch != 0 && receipt.Number != 0 && epochs[receipt.From%uint64(len(epochs))] > state.tentativeEpoch {
			unconfirmed = append(unconfirmed, Update{Index: index, Receipt: *receipt})
		}
	}
	return unconfirmed
}

// addTentative adds to the ascending indexes of a resend, which are whole groups, their payers' earlier operations that have
// ended with a pending receipt. If a failover has dropped one, it then still runs first.
//
// A rate limit admits a request's first elements, so after its refusal they are added only if their epoch is known to have ended.
func (s *Submission) addTentative(indexes []int32) []int32 {
	var completed []int32
	// needsAll has each payer of a later operation in completed.
	needsAll, epochs := make(map[uint64]bool), s.client.pool.ListEpochs()
	for end := int32(len(s.states)); end > 0; {
		first, _ := s.findGroup(end - 1)
		_, isResent := slices.BinarySearch(indexes, first)
		var mayBeDropped, wasRefused bool
		for index := first; index < end; index++ {
			payer, epoch := s.receipts[index].From, s.states[index].tentativeEpoch
			all, hasLater := needsAll[payer]
			mayBeDropped = mayBeDropped || epoch != 0 && hasLater && (all || epochs[payer%uint64(len(epochs))] > epoch)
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
