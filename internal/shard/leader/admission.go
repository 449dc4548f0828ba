package leader

import (
	"cmp"
	"strings"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// Cause is the rule or limit for which a shard refuses an operation.
type Cause uint8

// The causes. Those from CauseDiskLow on apply to all of a caller's new operations.
const (
	CauseNone Cause = iota
	CauseInvalid
	// CauseNUL means that a new operation's reference has a NUL.
	CauseNUL
	CauseConflict
	CauseUnknownAccount
	// CauseLinkedUnknownPayer applies to the payers that are linked to an unknown one.
	CauseLinkedUnknownPayer
	CauseTreasury
	CauseTreasuryOnly
	CausePayeeClosed
	CausePayeeInbox
	CauseWaitTimeout
	CauseClockLead
	CauseOrderingQueue
	// CauseSuspended lasts from a loss of blocks until the operator reopens the shard.
	CauseSuspended
	CauseDiskLow
	CauseChainDown
	CauseBacklogAge
	CauseBacklogBlocks
	CauseBacklogWeight
	CauseCallerShare
	CauseProverWait
	CauseQueuedOperations
	CauseHeldOperations
	// CauseUnansweredOperations is a router's limit, which applies while the shard has no working leader.
	CauseUnansweredOperations
	CauseCount
)

var causes = [CauseCount]struct {
	name    string
	refusal receipt.Refusal
}{
	CauseInvalid:              {"invalid", receipt.RefusalInvalid},
	CauseNUL:                  {"nul", receipt.RefusalNUL},
	CauseConflict:             {"conflict", receipt.RefusalConflict},
	CauseUnknownAccount:       {"unknown_account", receipt.RefusalUnknownAccount},
	CauseLinkedUnknownPayer:   {"linked_unknown_payer", receipt.RefusalLinked},
	CauseTreasury:             {"treasury", receipt.RefusalTreasury},
	CauseTreasuryOnly:         {"treasury_only", receipt.RefusalPermissionDenied},
	CausePayeeClosed:          {"payee_closed", receipt.RefusalAccountClosed},
	CausePayeeInbox:           {"payee_inbox", receipt.RefusalInboxFull},
	CauseWaitTimeout:          {"wait_timeout", receipt.RefusalUnavailable},
	CauseClockLead:            {"clock_lead", receipt.RefusalUnavailable},
	CauseOrderingQueue:        {"ordering_queue", receipt.RefusalOverloaded},
	CauseSuspended:            {"suspended", receipt.RefusalUnavailable},
	CauseDiskLow:              {"disk_low", receipt.RefusalDiskFull},
	CauseChainDown:            {"chain_down", receipt.RefusalUnavailable},
	CauseBacklogAge:           {"backlog_age", receipt.RefusalOverloaded},
	CauseBacklogBlocks:        {"backlog_blocks", receipt.RefusalOverloaded},
	CauseBacklogWeight:        {"backlog_weight", receipt.RefusalOverloaded},
	CauseCallerShare:          {"caller_share", receipt.RefusalOverloaded},
	CauseProverWait:           {"prover_wait", receipt.RefusalOverloaded},
	CauseQueuedOperations:     {"queued_operations", receipt.RefusalOverloaded},
	CauseHeldOperations:       {"held_operations", receipt.RefusalOverloaded},
	CauseUnansweredOperations: {"unanswered_operations", receipt.RefusalOverloaded},
}

// String returns the value of the metric's label.
func (c Cause) String() string { return causes[c].name }

// GetRefusal returns what the caller is told.
func (c Cause) GetRefusal() receipt.Refusal { return causes[c].refusal }

// verdict is the result of admission, and the account that it is about. The zero value admits.
type verdict struct {
	cause   Cause
	account block.AccountID
}

// admission is the shard's one policy for refusing new operations. It only reads the other parts.
type admission struct {
	env     *environment
	backlog *backlog
	builder *state.Builder

	limits backlogLimits
	// weightLimit is limits.weight or, on a busy shard, what it gets ordered within the cap on age: its wait is then no
	// longer than a quiet shard's. Free provers and the shard's share of all raise it too. It includes the part that callerShareRatio keeps free.
	weightLimit int
	// blockLimit is limits.blockCount, plus the blocks that a busy shard needs for its further weight, up to maxUnorderedBlocks.
	blockLimit int
	// orderedWeightRate is a moving average of the weight ordered per second.
	orderedWeightRate int
	// recentViews are those of one and of two seconds ago, at most. They show how fast a payee's shard consumes credits.
	recentViews [2]*chain.View
}

const ticksPerSecond = int(time.Second / TickInterval)

func (a *admission) recordOrderedWeight(weight int) { a.orderedWeightRate += weight }

// updateLimits is called at the start and on each tick.
func (a *admission) updateLimits() {
	a.orderedWeightRate -= a.orderedWeightRate / ticksPerSecond
	a.limits = computeBacklogLimits(a.env.View.Config.GetProofTime(), a.env.ProofSlowdown)
	weight := max(a.limits.weight, min(max(int(float64(a.orderedWeightRate)*a.limits.age.Seconds()), a.computeFreeWeight()), maxScaledWeight))
	// The share of the provers permits further blocks only once the backlog is that heavy.
	shareWeight := a.computeShareWeight()
	a.blockLimit = a.limits.blockCount + (max(weight, min(shareWeight, a.backlog.weight))-a.limits.weight)/block.MaxSegmentCredits
	weight = max(weight, shareWeight)
	a.weightLimit, a.limits.inboxCredits = weight+weight/callerShareRatio, max(a.limits.inboxCredits, uint64(shareWeight))
	// Slow links or disks allow older and more blocks, but no more weight.
	extraAge := min(a.env.StepDelay.GetTimeout(minOrderingTime, orderingSteps), maxOrderingTime) - minOrderingTime
	a.limits.age += extraAge
	a.blockLimit = min(a.blockLimit+int(extraAge/BlockInterval), maxUnorderedBlocks)
	if a.recentViews[0] == nil {
		a.recentViews = [2]*chain.View{a.env.View, a.env.View}
	} else if a.env.ticks%ticksPerSecond == 0 {
		a.recentViews = [2]*chain.View{a.env.View, a.recentViews[0]}
	}
}

// computeFreeWeight returns the backlog that the provers can carry, one proof each and one that is being ordered, while no block
// waits for them or is late. It admits a step in load before any of that has been ordered.
func (a *admission) computeFreeWeight() int {
	if a.backlog.getAge() > a.limits.age-minOrderingTime+BlockInterval {
		return 0
	}
	return 2 * a.env.UnqueuedWorkerCount * block.MaxWeight
}

// computeShareWeight returns the weight that the shard's share of the provers proves in minOrderingTime. Unlike the ordered rate,
// it holds for a new leader, through a pause of the ordering, and while blocks wait for a worker.
func (a *admission) computeShareWeight() int {
	proofSeconds := a.env.View.Config.GetProofTime().Seconds() * max(a.env.ProofSlowdown, 1)
	return int(min(a.env.WorkerShare*block.MaxWeight*minOrderingTime.Seconds()/proofSeconds, maxScaledWeight))
}

// getBackgroundWeightLimit returns the backlog up to which credits and expiries may open blocks, so that they cannot keep
// the shard's own operations refused. It is 0 while the disks are low, so that the inbox's cap stops the payers.
func (a *admission) getBackgroundWeightLimit() int {
	if a.backlog.getAge() > a.limits.age || a.env.AreDisksLow {
		return 0
	}
	return a.weightLimit * 2 / 3
}

// checkCaller returns the cause to refuse all new operations of caller, if any.
func (a *admission) checkCaller(caller string) Cause {
	callerWeight := a.backlog.callerWeights[caller]
	switch {
	case a.env.AreDisksLow:
		return CauseDiskLow
	case a.env.IsChainDown:
		return CauseChainDown
	case a.backlog.getAge() > a.limits.age:
		return CauseBacklogAge
	case a.env.AreProversCongested && !a.isLightCaller(callerWeight) && !a.canJoinOpenBlock():
		return CauseProverWait
	case callerWeight > 0 && callerWeight >= callerShareRatio*(a.getWeightLimit(caller)-a.backlog.weight):
		return CauseCallerShare
	}
	return CauseNone
}

// canJoinOpenBlock reports whether a new operation needs no further proof: a block is open, and the provers are congested by
// the number of the shard's blocks and not by their weight. Credits alone could otherwise keep its operations refused.
func (a *admission) canJoinOpenBlock() bool {
	return a.builder.IsOpen() && a.backlog.weight+a.builder.Weight() < block.MaxWeight/2
}

// isLightCaller reports whether another caller, or credits, fill whole proofs and far more of the backlog. Small blocks
// congest the provers by their number, whoever sends them.
func (a *admission) isLightCaller(callerWeight int) bool {
	unattributedWeight := a.backlog.weight
	for _, weight := range a.backlog.callerWeights {
		unattributedWeight -= weight
	}
	maxWeight := max(a.getMaxCallerWeight(), unattributedWeight)
	return maxWeight >= block.MaxWeight && maxWeight > callerShareRatio*callerWeight
}

func (a *admission) getMaxCallerWeight() (maxWeight int) {
	for _, weight := range a.backlog.callerWeights {
		maxWeight = max(maxWeight, weight)
	}
	return maxWeight
}

// getWeightLimit returns the backlog's cap for caller. A far heavier caller's blocks do not count against it: they can
// exceed weightLimit, by the block that was open at the last check or because that limit has fallen since.
func (a *admission) getWeightLimit(caller string) int {
	return a.weightLimit + max(a.getMaxCallerWeight()-block.MaxWeight-callerShareRatio*a.backlog.callerWeights[caller], 0)
}

// checkNewBlock returns the cause for which no block may open while the backlog is capped at weightLimit, if any.
func (a *admission) checkNewBlock(weightLimit int) Cause {
	switch {
	case len(a.backlog.blocks) >= a.blockLimit:
		return CauseBacklogBlocks
	case a.backlog.weight >= weightLimit:
		return CauseBacklogWeight
	}
	return CauseNone
}

// checkFields makes the checks that need no state.
func (a *admission) checkFields(operation *block.Operation) bool {
	return operation.Validate() == nil && (operation.Details == nil || operation.ValidateStage(len(a.env.View.Shards)) == nil) &&
		operation.Kind.HasID() && int(operation.GetDetails().ReservedShard) < len(a.env.View.Shards) &&
		operation.Shard(len(a.env.View.Shards)) == a.env.Shard && operation.GetDetails().Resolved == block.Resolved{} &&
		(!operation.Kind.ResolvesDiversion() || operation.From.IsOverflow(len(a.env.View.Shards)))
}

// hasForbiddenNUL reports whether a new operation's reference has a NUL, which PostgreSQL cannot store. It is no rule of validity:
// earlier blocks have such references, and a resend of one of their operations must get its outcome.
func (a *admission) hasForbiddenNUL(operation *block.Operation) bool {
	return operation.Reference != "" && strings.IndexByte(operation.Reference, 0) >= 0 && chain.GetActiveVersion(a.env.View.Config) >= version.V5
}

// checkAccounts checks the text, the payer and the payees of the new operation of forward at index.
func (a *admission) checkAccounts(forward *Forward, index int) verdict {
	operation := &forward.Operations[index]
	if a.hasForbiddenNUL(operation) {
		return verdict{cause: CauseNUL}
	}
	if a.mustAwaitReopening(operation) {
		return verdict{cause: CauseSuspended}
	}
	details := operation.GetDetails()
	if operation.From.IsOverflow(len(a.env.View.Shards)) && a.env.recordsFailures() {
		return a.checkOverflowRequest(operation)
	}
	if details.Stage >= block.StagePayout {
		return a.checkPayees(forward, index)
	}
	if operation.Kind.HasPayer() && !a.env.View.HasAccount(operation.From) {
		return verdict{CauseUnknownAccount, operation.From}
	}
	switch denial := a.checkScope(forward, operation); {
	case denial.cause != CauseNone:
		return denial
	case operation.Kind == block.KindReserveReference && operation.To != 0 && !a.env.View.HasAccount(operation.To):
		return verdict{CauseUnknownAccount, operation.To}
	case operation.Kind == block.KindReserveReference:
		return verdict{}
	case details.Stage == block.StageEscrow:
		return cmp.Or(a.checkPayees(forward, index), a.checkInbox(details.EscrowAccount))
	}
	return a.checkPayees(forward, index)
}

// checkScope checks that the token of forward may use the account of operation, which must exist if it has one.
func (a *admission) checkScope(forward *Forward, operation *block.Operation) verdict {
	isTreasury := operation.GetDetails().Treasury
	if operation.Kind.HasPayer() {
		isTreasury = a.builder.GetAccount(operation.From.Index(len(a.env.View.Shards))).Treasury
	}
	switch denial := receipt.FindDenial(operation, isTreasury, forward.Admin, forward.TreasuryOnly); {
	case denial == receipt.RefusalTreasury:
		return verdict{CauseTreasury, operation.From}
	case denial != receipt.RefusalNone:
		return verdict{CauseTreasuryOnly, operation.From}
	}
	return verdict{}
}

func (a *admission) checkPayees(forward *Forward, index int) verdict {
	operation := &forward.Operations[index]
	details := operation.GetDetails()
	if operation.Kind == block.KindAdjustHold && a.builder.RaisesHold(forward.Operations[index-int(details.Link.Index):index+1]) {
		return a.checkPayee(a.builder.GetHoldPayee(details.Target), false)
	}
	// A hold's payee is paid even if it has been closed since.
	var holdPayee block.AccountID
	if operation.Kind == block.KindCapture {
		holdPayee = a.builder.GetHoldPayee(details.Target)
	}
	for _, leg := range details.Legs {
		if result := a.checkPayee(leg.To, leg.To == holdPayee); result.cause != CauseNone {
			return result
		}
	}
	if payee := cmp.Or(operation.To, holdPayee); payee != 0 && len(details.Legs) == 0 {
		mayRepay := a.isRepayment(operation) && (a.env.recordsFailures() || a.isWithinDebt(forward.Operations, index))
		return a.checkPayee(payee, payee == holdPayee || mayRepay)
	}
	return verdict{}
}

// checkOverflowRequest is checkAccounts for an operation from an overflow account, whose scope the gateway has checked. Diverted
// money was under way, so it may reach a closed account.
func (a *admission) checkOverflowRequest(operation *block.Operation) verdict {
	switch {
	case operation.Kind == block.KindCancel:
		return verdict{}
	case operation.Kind.ResolvesDiversion():
		return a.checkPayee(operation.To, true)
	}
	return verdict{CauseUnknownAccount, operation.From}
}

// isRepayment reports whether operation is a forced payment to a closed account of this shard, which may repay that account's
// debt. No other shard knows the debt after every accepted repayment: see journal/repayments-overpay-closed-account.md.
func (a *admission) isRepayment(operation *block.Operation) bool {
	view := cmp.Or(a.env.NodeView, a.env.View)
	return operation.GetDetails().Force && operation.GetStage() != block.StageEscrow && operation.To.Shard(len(view.Shards)) == a.env.Shard && a.env.View.HasAccount(operation.To) &&
		view.IsClosed(operation.To)
}

// findUnknownPayee returns the first payee of operation that does not exist, or 0.
func (a *admission) findUnknownPayee(operation *block.Operation) block.AccountID {
	for _, leg := range operation.GetDetails().Legs {
		if !a.env.View.HasAccount(leg.To) {
			return leg.To
		}
	}
	if operation.Kind.HasPayer() && operation.To != 0 && !a.env.View.HasAccount(operation.To) {
		return operation.To
	}
	return 0
}

func (a *admission) checkPayee(payee block.AccountID, mayBeClosed bool) verdict {
	if !a.env.View.HasAccount(payee) {
		return verdict{CauseUnknownAccount, payee}
	}
	if !mayBeClosed && cmp.Or(a.env.NodeView, a.env.View).IsClosed(payee) {
		return verdict{CausePayeeClosed, payee}
	}
	return a.checkInbox(payee)
}

// checkInbox lets the inbox of payee's shard exceed its cap by what that has lately consumed, which a stalled shard has not.
func (a *admission) checkInbox(payee block.AccountID) verdict {
	shard := payee.Shard(len(a.env.View.Shards))
	status := &a.env.View.Shards[shard]
	if unconsumed := status.InboxEnd - status.InboxCursor; unconsumed > a.limits.inboxCredits && shard != a.env.Shard &&
		unconsumed > a.limits.inboxCredits+min(status.InboxCursor-a.recentViews[1].Shards[shard].InboxCursor, maxScaledWeight) {
		return verdict{CausePayeeInbox, payee}
	}
	return verdict{}
}
