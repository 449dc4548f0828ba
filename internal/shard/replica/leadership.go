package replica

import (
	"errors"
	"math"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/shard/leader"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// leadership is this replica's role as the shard's leader: it loads the leader when the chain grants one, and resigns for a
// successor or after a refused block. adoption.go fetches the adopted blocks, forwards.go passes operations in and receipts out, and leader_io.go carries out the leader's effects.
type leadership struct {
	env      *environment
	storage  *storage
	cache    *blockCache
	standby  *standby
	incoming query.IncomingIndex
	// onChange is called after a resignation.
	onChange func()

	// current is non-nil while this process holds the view's epoch and has not resigned.
	current *epochState
	// successor is the replica to which this one hands over the view's epoch, or for which it resigned at resignTick.
	successor  string
	resignTick int
	refusal    refusal
	// stallTick, if not 0, is the time at which this replica was last handing over because it could not replicate.
	stallTick int
	// missingHash is the adopted block for whose lack this replica last gave up an epoch.
	missingHash []byte
	// earlyForwards has the forwards of each request that arrived before the replica had started to lead its epoch.
	earlyForwards       [][]*leader.Forward
	earlyOperationCount int
	updateBuffer        []receipt.Update
}

// epochState is the state of one epoch in which this replica leads.
type epochState struct {
	epoch block.Epoch
	// proposedNumber is the last block that this leader or an earlier one may have proposed.
	proposedNumber block.Number
	// leader is nil until the standby has reached the last adopted block. isStarting is set while it is being created.
	leader     *leader.Leader
	isStarting bool
	// missingCount adopted blocks have been missing since waitTick, and were last requested at requestTick. missingTicks
	// excludes the time in which they may have been in transit.
	missingCount, missingTicks int
	requestTick, waitTick      int
	// answeredPeers have returned a probe, so whatever they sent for the first request has arrived.
	answeredPeers []string
	// unreplicatedNumber, if not 0, is the oldest block without a majority of copies. It has not been in transit to a
	// majority for unreplicatedTicks in total.
	unreplicatedNumber block.Number
	unreplicatedTicks  int
	bulkComparison     bulkComparison
	// proposalTimeoutTick, if not 0, is the time since which this leader's proposals time out although the orderers seem healthy.
	proposalTimeoutTick int
	// The last probe of the orderers' log started at logProbeTick, and the last one that they applied at appliedProbeTick.
	logProbeTick, appliedProbeTick int
	isProbingLog                   bool
	// drainTick is the tick at which the leader stopped executing for a handover, or 0.
	drainTick int
	// onEnqueued, if set, is called once the dispatcher has every sealed block.
	onEnqueued func()
}

// refusal describes this replica's last epoch that ended in a refused block.
type refusal struct {
	hash []byte
	err  error
	// count such epochs have followed the ordered tip tipNumber.
	count     int
	tipNumber block.Number
	// tick is the time of the last refusal.
	tick int
}

func (t *leadership) isLeading() bool { return t.current != nil }

// getLeader returns nil unless the replica executes operations.
func (t *leadership) getLeader() *leader.Leader {
	if t.current == nil {
		return nil
	}
	return t.current.leader
}

func (t *leadership) enterEpoch() {
	env, status := t.env, t.env.getStatus()
	if t.isLeading() {
		env.Logger.Warn("deposed without a handover", "epoch", t.current.epoch, "next_leader", status.Leader)
	}
	t.resign()
	t.successor = ""
	if status.Leader == env.Name && status.Incarnation == env.Incarnation && env.TakeEpoch(status.Epoch) {
		env.Logger.Info("leading", "epoch", status.Epoch, "number", status.Number, "adopted_blocks", len(status.Adopted))
		env.Metrics.elections.Inc()
		env.Metrics.adoptedBlocks.Add(float64(len(status.Adopted)))
		t.current = &epochState{epoch: status.Epoch, waitTick: env.ticks, proposedNumber: status.Number + block.Number(len(status.Adopted))}
		hashes := make([]block.Hash, len(status.Adopted))
		for index, id := range status.Adopted {
			hashes[index] = id.Hash
		}
		env.Dispatcher.Adopt(env.Shard, hashes)
	}
	t.executeEarlyForwards()
}

// resign discards the tentative state. The provers keep working, for the next leader. It is safe to call at any time.
func (t *leadership) resign() {
	if t.current != nil {
		t.env.Logger.Info("no longer leading", "successor", t.successor)
		t.current, t.resignTick = nil, t.env.ticks
		t.standby.discard()
		t.env.Dispatcher.ReleaseShard(t.env.Shard)
		t.onChange()
	}
}

// load takes the next step towards a running leader.
func (t *leadership) load() {
	current, status := t.current, t.env.getStatus()
	if current == nil || current.leader != nil || current.isStarting || t.storage.isRebuilding {
		return
	}
	t.standby.start(true)
	missing := t.collectAdopted()
	switch replay := t.standby.current; {
	case replay != nil && !replay.isRunning && replay.err != nil:
		t.resignForRefusal(&leader.Refusal{Hash: replay.failed.header.Hash(), Err: replay.err})
	case len(missing) > 0:
		t.requestAdopted(missing)
	case replay != nil && !replay.isRunning && replay.lastNumber == status.Number+block.Number(len(status.Adopted)):
		t.standby.discard()
		t.startLeader(replay)
	}
}

// startLeader indexes the adopted blocks off the loop. Until then the replica answers no forward and no lookup of an
// unordered operation, since it does not know their IDs.
func (t *leadership) startLeader(replayed *replay) {
	env, current := t.env, t.current
	options := leader.Options{
		Name: env.Name, Shard: env.Shard, Epoch: env.getStatus().Epoch, DebtLimit: env.DebtLimit, MarkCandidates: t.storage.store.MarkCandidates,
		GetRunRemainder:   func(weights ...int) int { return env.Dispatcher.GetRunRemainder(env.Shard, weights...) },
		VisitOrderedState: t.visitOrderedState,
	}
	var created *leader.Leader
	current.isStarting = true
	env.Loop.Go(func() { created = leader.New(options, replayed.builder, replayed.builtNumber, replayed.adopted) }, func() {
		if t.current == current {
			current.leader = created
			t.step(current, func(l *leader.Leader) { l.Start(&t.storage.tip) })
			t.executeEarlyForwards()
		}
	})
}

// releaseBlock is called just before the store commits entry. It returns the decoded body, if that is at hand.
func (t *leadership) releaseBlock(entry *block.Entry) *block.Body {
	t.standby.commitRate += uint64(entry.Header.Weight)
	l := t.getLeader()
	if l == nil {
		return nil
	}
	t.current.proposalTimeoutTick = 0
	committed := l.Commit(entry)
	t.env.Metrics.recordFinalBlock(committed, t.env.Loop.Now())
	return committed.Body
}

// followBlock passes a committed block to the standby. Before the commit, that would compete for the accounts that it shares.
func (t *leadership) followBlock(entry *block.Entry, body []byte) {
	if t.getLeader() == nil {
		t.standby.queueBlock(queuedBlock{header: new(entry.Header), body: body})
	}
}

func (t *leadership) tick() {
	t.tickAdoption()
	t.load()
	t.step(t.current, (*leader.Leader).Tick)
	if l := t.getLeader(); l != nil {
		// Progress does not reset the count, since a link that loses large packets works briefly after each reconnection.
		if !t.env.hasMajority(t.isReceivingCopies) {
			t.current.unreplicatedTicks++
		}
		if number := l.FindUnreplicated(); number == 0 || number != t.current.unreplicatedNumber {
			t.current.unreplicatedNumber, t.current.unreplicatedTicks = number, 0
		}
		t.tickBulkComparison(t.current)
		// A proposal may time out after its run has been ordered.
		if l.Summarize().UnorderedCount == 0 || t.env.chainOutageTicks > 0 || t.env.Chain.IsElecting() {
			t.current.proposalTimeoutTick = 0
		}
		t.maybeProbeLog(t.current)
	}
}

// maybeProbeLog distinguishes the loss of this leader's proposals from orderers that send heartbeats but commit nothing.
func (t *leadership) maybeProbeLog(current *epochState) {
	if current.proposalTimeoutTick == 0 || current.isProbingLog || t.env.ticks-current.logProbeTick < resendTicks {
		return
	}
	current.isProbingLog, current.logProbeTick = true, t.env.ticks
	t.env.Chain.ProbeLog(func(isApplied bool) {
		t.env.post(func() {
			current.isProbingLog = false
			if isApplied {
				current.appliedProbeTick = current.logProbeTick
			} else {
				current.proposalTimeoutTick = 0
			}
		})
	})
}

// isReceivingCopies reports whether this leader's bodies reach member, however slowly, and member can save them.
func (t *leadership) isReceivingCopies(member *peers.Member) bool {
	return member.Name == t.env.Name || member.IsConnected && member.Status.GetEligible() && t.env.Network.GetBulkProgress(member.Name).IsSending
}

// getUnreplicatedTicks counts slow bulk links and lost proposals as a stall too.
func (t *leadership) getUnreplicatedTicks() int {
	if t.current == nil {
		return 0
	}
	if t.current.bulkComparison.isSlow {
		return math.MaxInt
	}
	if tick := t.current.proposalTimeoutTick; tick != 0 {
		return max(t.current.unreplicatedTicks, t.current.appliedProbeTick-tick)
	}
	return t.current.unreplicatedTicks
}

// recordProposalError is called with the error of each run's proposal. Any but a timeout shows that the proposal arrived.
func (t *leadership) recordProposalError(current *epochState, err error) {
	if !errors.Is(err, client.ErrUnavailable) {
		current.proposalTimeoutTick = 0
	} else if current.proposalTimeoutTick == 0 {
		current.proposalTimeoutTick = t.env.ticks
	}
}

// recordStall is called in each step of a leader's election.
func (t *leadership) recordStall(isLeavingStalled bool) {
	t.stallTick = 0
	if isLeavingStalled {
		t.stallTick = t.env.ticks
	}
}

// hasStalledRecently reports whether the replica should rank last, because it has given up the shard for a stall.
func (t *leadership) hasStalledRecently() bool {
	return t.stallTick != 0 && !t.isLeading() && t.env.ticks-t.stallTick < stallPenaltyTicks
}

// setSuccessor starts, continues or, with an empty name, abandons a handover.
func (t *leadership) setSuccessor(name string) {
	if name == "" && t.successor == "" {
		return
	}
	if name != t.successor {
		t.env.Logger.Info("changed the successor", "successor", name)
	}
	t.successor = name
	isWarm := slices.ContainsFunc(t.env.voters, func(voter peers.Member) bool { return voter.Name == name && voter.Status.GetWarm() })
	if t.getLeader() == nil && isWarm {
		t.resign()
	}
	t.step(t.current, func(l *leader.Leader) { l.SetDraining(isWarm) })
}

// completeHandover resigns once the successor can adopt every block.
func (t *leadership) completeHandover(current *epochState) {
	if !current.leader.IsDraining() {
		current.drainTick = 0
		return
	}
	if current.drainTick == 0 {
		current.drainTick = t.env.ticks
	}
	if current.leader.FindUnreplicated() == 0 || t.env.ticks-current.drainTick >= replicationTicks {
		t.resign()
	}
}

// isHandingOver stays true for a while after the resignation, since the successor may need this replica's vote and blocks.
// A stalled follower may yet become the successor.
func (t *leadership) isHandingOver() bool {
	if t.isLeading() && slices.ContainsFunc(t.env.voters, func(voter peers.Member) bool { return voter.IsStalled }) {
		return true
	}
	return t.successor != "" && (t.isLeading() || t.env.ticks-t.resignTick < successionTicks)
}

// resignForRefusal gives up the epoch because a block could not be re-executed, proven or ordered. The next claim
// leaves out that block and its successors.
func (t *leadership) resignForRefusal(refused *leader.Refusal) {
	if number := t.env.getStatus().Number; t.refusal.tipNumber != number {
		t.refusal = refusal{tipNumber: number}
	}
	t.refusal.count++
	t.refusal.tick = t.env.ticks
	t.refusal.hash, t.refusal.err, t.successor = refused.Hash[:], refused.Err, ""
	t.env.Metrics.refusedBlocks.Inc()
	t.env.Logger.Error("block was refused; dropping it and its successors and giving up the epoch", "error", refused.Err, "halted", t.isHalted())
	t.resign()
}

// isHalted reports whether this replica's blocks keep being refused. That ends after haltTicks, or with a block that
// another leader gets ordered.
func (t *leadership) isHalted() bool {
	return t.refusal.count >= maxRefusals && t.env.ticks-t.refusal.tick < haltTicks && t.refusal.tipNumber == t.env.getStatus().Number
}
