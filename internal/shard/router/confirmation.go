package router

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A pending receipt says that its ID had not ended when the call began. The leader alone cannot know that: it may be deposed, or
// may not yet have heard that its block is ordered. So the router withholds the receipt until one of two things has confirmed it:
//
//   - The replicas. The leader had not proposed the block when it replied, and a majority has known of no later epoch since the
//     call began. A later epoch orders nothing before a majority has saved a body for it. The probe runs beside the forward.
//   - The orderers, whose view shows the block as neither ordered nor excluded. They decide a block that is proposed or adopted,
//     and stand in for replicas that do not answer, and for those of cluster version 5.
//
// A call that waits for the outcome shows a pending receipt only at its deadline, so it starts this halfway through its timeout.

// probeInterval is the least period of the probes for a busy stream. Its pending receipts wait for half of that on average, and a
// shorter one costs CPU time. See journal/ended-id-reported-pending.md.
const probeInterval = 8 * time.Millisecond

// confirmer is the state of a router's confirmations. A sequence is that of a submission, and covers all earlier ones.
type confirmer struct {
	// waiting has the submissions with withheld receipts, and finished ones until the next release.
	waiting []*submission
	// neededSequence is the greatest that needs a probe before the next tick. The last probe had probedSequence, and left at probeTime.
	neededSequence, probedSequence uint64
	probeTime                      time.Time
	// answeredSequences has, for each replica, the last probe at which it knew of no later epoch or configuration than the router.
	answeredSequences map[string]uint64
	// fastestFollowers were the first to answer the last probe that went to all, which had broadcastSequence. With the leader they are
	// at most a majority.
	fastestFollowers  []string
	broadcastSequence uint64

	// chainStatus is nil, or includes everything that was ordered before the submission with chainSequence arrived.
	chainStatus   *chain.ShardStatus
	chainSequence uint64
	isAskingChain bool
}

// confirmation is the state of one submission.
type confirmation struct {
	// confirmationTime is when the submission starts to need confirmations. isConfirming is set from then on.
	confirmationTime time.Time
	isConfirming     bool
	// confirmedEpoch is 0, or the epoch that the replicas have confirmed.
	confirmedEpoch block.Epoch
	// withheldTime is zero unless the submission is in confirmer.waiting.
	withheldTime time.Time
}

// maybeStartConfirming is called at the arrival of current, and at each visit.
func (r *Router) maybeStartConfirming(current *submission, now time.Time) {
	if current.isConfirming || now.Before(current.confirmationTime) {
		return
	}
	current.isConfirming = true
	// A probe for each forward of a stream would add a third to a node's CPU time. All routers have the same intervals, so that their
	// probes share wakeups and writes.
	if c := &r.confirmer; current.options.Wait == receipt.WaitAccepted || c.probeTime.Before(now.Truncate(probeInterval)) {
		c.neededSequence = max(c.neededSequence, current.sequence)
	}
	if current.unansweredCount < current.unfinishedCount {
		r.releaseReceipts(current)
	}
}

// releaseReceipts queues the updates of the pending receipts of current that are confirmed, and withholds the others.
func (r *Router) releaseReceipts(current *submission) (hasWithheld bool) {
	r.updateConfirmedEpoch(current)
	for position := range current.slots {
		if slot := &current.slots[position]; slot.state == slotPending && !slot.isConfirmed && !r.releaseReceipt(current, position) {
			hasWithheld = true
		}
	}
	return hasWithheld
}

// releaseReceipt is releaseReceipts for one pending slot. updateConfirmedEpoch must precede it.
func (r *Router) releaseReceipt(current *submission, position int) (isConfirmed bool) {
	slot := &current.slots[position]
	slot.isConfirmed = slot.isUnproposed && slot.pending.Epoch == current.confirmedEpoch || r.isConfirmedByChain(current, &slot.pending)
	switch {
	case !slot.isConfirmed:
		r.withholdReceipt(current, slot)
	case current.options.Wait == receipt.WaitAccepted:
		r.finishOperation(current, position, &slot.pending)
	case current.options.Wait == receipt.WaitOutcome:
		r.queueUpdate(current, position, &slot.pending)
	}
	return slot.isConfirmed
}

func (r *Router) withholdReceipt(current *submission, withheld *slot) {
	if current.withheldTime.IsZero() {
		current.withheldTime = r.Loop.Now()
		r.confirmer.waiting = append(r.confirmer.waiting, current)
	}
	if !withheld.isUnproposed {
		r.askChain(current)
	}
}

// releaseWaiting releases the receipts of the waiting submissions for which isAffected holds.
func (r *Router) releaseWaiting(isAffected func(*submission) bool) {
	r.confirmer.waiting = slices.DeleteFunc(r.confirmer.waiting, func(current *submission) bool {
		if current.isFinished() || !isAffected(current) {
			return current.isFinished()
		}
		hasWithheld := r.releaseReceipts(current)
		if !hasWithheld {
			current.withheldTime = time.Time{}
		}
		r.flushUpdates(current)
		return !hasWithheld
	})
}

// updateConfirmedEpoch reports whether the replicas have newly confirmed the router's epoch for current.
func (r *Router) updateConfirmedEpoch(current *submission) bool {
	if current.confirmedEpoch == r.status.Epoch || !r.isConfirmedByReplicas(current.sequence) {
		return false
	}
	current.confirmedEpoch = r.status.Epoch
	return true
}

// isConfirmedByReplicas counts the leader without a probe, since slot.isUnproposed includes its answer.
func (r *Router) isConfirmedByReplicas(sequence uint64) bool {
	replicas, count := r.listProbedReplicas(), 0
	for _, name := range replicas {
		if name == r.status.Leader || r.confirmer.answeredSequences[name] >= sequence {
			count++
		}
	}
	return count >= chain.ComputeMajority(len(replicas))
}

// listProbedReplicas returns the shard's replicas, or nil if they may not answer probes.
func (r *Router) listProbedReplicas() []string {
	if chain.GetActiveVersion(r.config) < version.V6 {
		return nil
	}
	return r.config.GetPlacements()[r.Shard].GetReplicas()
}

// maybeProbeReplicas keeps at most one probe in flight, which batches them under load. It asks only as many followers as a majority
// needs. If one of them is silent, the next tick asks all.
func (r *Router) maybeProbeReplicas() {
	c := &r.confirmer
	if c.neededSequence <= c.probedSequence || !r.isConfirmedByReplicas(c.probedSequence) {
		return
	}
	replicas := r.listProbedReplicas()
	isNoFollower := func(name string) bool { return name == r.status.Leader || !slices.Contains(replicas, name) }
	if len(c.fastestFollowers)+1 < chain.ComputeMajority(len(replicas)) || slices.ContainsFunc(c.fastestFollowers, isNoFollower) {
		r.broadcastProbe()
	} else {
		r.sendProbe(c.fastestFollowers)
	}
}

func (r *Router) broadcastProbe() {
	c := &r.confirmer
	c.fastestFollowers, c.broadcastSequence = c.fastestFollowers[:0], r.submissions.lastSequence
	r.sendProbe(r.listProbedReplicas())
}

func (r *Router) sendProbe(replicas []string) {
	c := &r.confirmer
	c.probedSequence, c.probeTime = r.submissions.lastSequence, r.Loop.Now()
	probe := &wire.EpochProbe{Shard: uint32(r.Shard), Incarnation: r.Incarnation, Sequence: c.probedSequence}
	for _, name := range replicas {
		if name != r.status.Leader {
			r.Network.Send(name, probe)
		}
	}
}

func (r *Router) handleProbeReply(from string, message *wire.EpochProbeReply) {
	// A later configuration may have other replicas, whose majority need not include one that the router asks.
	if message.GetIncarnation() != r.Incarnation || block.Epoch(message.GetEpoch()) > r.status.Epoch || message.GetConfigVersion() > r.config.GetVersion() {
		return
	}
	c := &r.confirmer
	c.answeredSequences[from] = max(c.answeredSequences[from], message.GetSequence())
	isNeeded := len(c.fastestFollowers)+1 < chain.ComputeMajority(len(r.listProbedReplicas()))
	if isNeeded && message.GetSequence() == c.broadcastSequence && !slices.Contains(c.fastestFollowers, from) {
		c.fastestFollowers = append(c.fastestFollowers, from)
	}
	r.releaseWaiting(r.updateConfirmedEpoch)
}

func (r *Router) isConfirmedByChain(current *submission, pending *receipt.Receipt) bool {
	status := r.confirmer.chainStatus
	return status != nil && current.sequence <= r.confirmer.chainSequence &&
		pending.Number > status.Number && !status.IsExcluded(pending.Epoch, pending.Number)
}

// askChain has the orderers confirm current, unless they have or another request is open. A receipt that their answer leaves
// withheld is about to end through its watch.
func (r *Router) askChain(current *submission) {
	c := &r.confirmer
	if c.isAskingChain || current.sequence <= c.chainSequence {
		return
	}
	c.isAskingChain = true
	sequence := r.submissions.lastSequence
	r.ReadConfirmedView(func(view *chain.View, err error) {
		r.Loop.Post(func() {
			c.isAskingChain = false
			if err == nil {
				c.chainStatus, c.chainSequence = &view.Shards[r.Shard], sequence
				r.releaseWaiting(func(*submission) bool { return true })
			}
		})
	})
}

// tickConfirmations sends a probe that is deferred or may be lost, and turns to the orderers once the replicas are overdue.
func (r *Router) tickConfirmations(now time.Time) {
	c := &r.confirmer
	needsProbe := false
	r.releaseWaiting(r.updateConfirmedEpoch)
	for _, current := range c.waiting {
		needsProbe = needsProbe || current.confirmedEpoch != r.status.Epoch && current.sequence > c.chainSequence
		if now.Sub(current.withheldTime) >= firstRetryDelay {
			r.askChain(current)
		}
	}
	if needsProbe {
		r.broadcastProbe()
	}
}
