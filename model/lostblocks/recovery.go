package lostblocks

import (
	"errors"
	"slices"
)

// rules selects a wrong variant of the recovery. The zero value is the design.
type rules struct {
	forgetsKeys, resetsAccountCounts, keepsHolds, forgetsRefunds, keepsEscrows bool
	// keepsTotals leaves the orderers with the totals of the lost headers.
	keepsTotals bool
	// ignoresInboxes takes the surviving credits from the receivers' bodies alone.
	ignoresInboxes bool
	// paysWithoutEscrow accepts a payout or a return whose escrow was sent and consumed only in lost blocks.
	paysWithoutEscrow bool
}

var errLostEscrow = errors.New("a surviving credit has ended an escrow that is lost")

// listSurvivingCredits returns those of the lost block at height that an inbox or a body still has.
func (w *world) listSurvivingCredits(height int) (credits []credit) {
	var segments []segment
	if !w.rules.ignoresInboxes {
		segments = slices.Concat(w.inboxes[:]...)
	}
	for _, later := range w.chain[height+1:] {
		if later.body != nil {
			segments = append(segments, later.body.consumed...)
		}
	}
	for _, surviving := range segments {
		if surviving.height == height {
			credits = append(credits, surviving.credits...)
		}
	}
	return credits
}

// applyDebit is the payer's side of a surviving credit. Only a lost escrow makes it fail.
func (w *world) applyDebit(shard int, state *shardState, sent credit) error {
	debited := sent.from
	switch {
	case sent.kind == kindCapture && !w.rules.keepsHolds:
		delete(state.holds, sent.target)
		state.usedKeys[sent.target] = true
	case sent.kind == kindRefund && !w.rules.forgetsRefunds:
		state.refundable[refundedPayment{sent.target, sent.from}] -= sent.amount
	case sent.kind >= kindPayout:
		debited = (accountID{shard, sent.from.asset, escrowIndex})
		if state.escrows[sent.operationKey] < sent.amount && !w.rules.paysWithoutEscrow {
			return errLostEscrow
		}
		if !w.rules.keepsEscrows {
			state.escrows[sent.operationKey] -= sent.amount
		}
	}
	state.balances[debited] -= sent.amount
	state.usedKeys[sent.operationKey] = state.usedKeys[sent.operationKey] || !w.rules.forgetsKeys
	return nil
}

// uploadSubstitutes gives every lost block a substitute, and uploads the chain up to the last of them in one step. After an
// error nothing has changed.
func (w *world) uploadSubstitutes() error {
	bodies := make([]*body, len(w.chain))
	// The arrays have what a replay of the bodies so far leaves.
	var inboxes [shardCount][]segment
	var states [shardCount]*shardState
	var consumedCounts [shardCount]int
	endHeight := w.uploadedCount
	for height, ordered := range w.chain {
		shard, next := ordered.shard, ordered.body
		if next == nil {
			next, endHeight = &body{payments: w.listSurvivingCredits(height), state: states[shard].clone()}, height+1
			if !w.rules.resetsAccountCounts {
				next.state.accountCounts = ordered.accountCounts
			}
			// The header's cursor also counts lost segments, so this may consume a segment earlier than the lost block did.
			for _, queued := range inboxes[shard] {
				if len(w.inboxes[shard]) > 0 && queued.height >= w.inboxes[shard][0].height || consumedCounts[shard]+len(queued.credits) > ordered.inboxCursor {
					break
				}
				next.consumed, consumedCounts[shard] = append(next.consumed, queued), consumedCounts[shard]+len(queued.credits)
				for _, received := range queued.credits {
					next.state.applyCredit(received)
				}
			}
			for _, sent := range next.payments {
				if err := w.applyDebit(shard, next.state, sent); err != nil {
					return err
				}
			}
		} else {
			consumedCounts[shard] = ordered.inboxCursor
		}
		bodies[height], states[shard], inboxes[shard] = next, next.state, inboxes[shard][min(len(next.consumed), len(inboxes[shard])):]
		for destination := range shardCount {
			if credits := listSegment(next.payments, destination); destination != shard && len(credits) > 0 {
				inboxes[destination] = append(inboxes[destination], segment{height, credits})
			}
		}
	}
	for height, substitute := range bodies {
		w.chain[height].body = substitute
	}
	w.uploadedCount = endHeight
	return nil
}

// recordLosses is the change of the configuration after which the shards continue. It waits for every substitute.
func (w *world) recordLosses() {
	if slices.ContainsFunc(w.chain, func(ordered *block) bool { return ordered.body == nil }) {
		return
	}
	for shard := range shardCount {
		if w.isDown[shard] && !w.rules.keepsTotals {
			w.totals[shard] = w.getTip(shard).body.state.sumBalances()
		}
		w.isDown[shard] = false
	}
}
