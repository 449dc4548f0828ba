package leader

import (
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// Options are constant during an epoch. Their functions read only memory.
type Options struct {
	// Name is that of this node.
	Name  string
	Shard block.ShardID
	Epoch block.Epoch
	// DebtLimit is a result of block.ComputeDebtLimit.
	DebtLimit uint64
	// MarkCandidates sets isCandidate for each key that may have a record in a committed block above number.
	MarkCandidates func(keys []block.Key, number block.Number, isCandidate []bool)
	// GetRunRemainder returns the weight that can still join a waiting proof, after blocks of the given weights.
	GetRunRemainder func(weights ...int) int
	// VisitOrderedState calls visit with what a read shows after the committed blocks, unless the store is behind the chain.
	VisitOrderedState func(visit func(state.OrderedState))
}

// Conditions are the leader's view of the world.
type Conditions struct {
	Now        time.Time
	LedgerTime block.Timestamp
	// MaxLag is how far LedgerTime may be behind the true time after a stop of all orderers.
	MaxLag time.Duration
	View   *chain.View
	// NodeView, if not nil, is the node's newest view. It is ahead of View while updates wait for the shard's loop.
	NodeView *chain.View
	// Inbox has the segments that no ordered block has consumed.
	Inbox []block.InboxSegment
	// Voters are the placement's replicas, and Learners its other members.
	Voters, Learners []peers.Member
	// ProofSlowdown is the measured proof time over the configured one.
	ProofSlowdown float64
	// UnqueuedWorkerCount is the number of the shard's prover workers, or 0 while any block of the node waits for one.
	UnqueuedWorkerCount int
	// WorkerShare is the shard's equal share of the reachable prover workers.
	WorkerShare float64
	StepDelay   detector.StepDelay

	AreDisksLow, IsChainDown, AreProversCongested bool
	// IsViewStale means that NodeView may lack a closure that a caller has seen.
	IsViewStale bool
}

// Ready lists the effects of the calls since the last TakeReady.
type Ready struct {
	Replies []Reply
	// Reads need the store. Each returns through HandleRead.
	Reads []*Read
	// OrderedPeriodReads need the store. Each returns through HandleOrderedPeriod.
	OrderedPeriodReads []*OrderedPeriodRead
	// Confirmations need a height that the ordering majority confirms. Each returns through HandleConfirmation.
	Confirmations []Confirmation
	// Timers are times at which to call HandleTimer.
	Timers []time.Time
	// ToHash need their headers, in order: see Block.Hash and HandleHashed.
	ToHash []*Block
	// RestartsProofs withdraws all earlier ToProve blocks.
	RestartsProofs bool
	// ToProve are in order. Their results return through HandleProof.
	ToProve []*Block
	// Copies are to be saved. Their acknowledgements return through HandleCopy.
	Copies []Copy
	// Runs are to be proposed in order. A failure returns through HandleProposalError.
	Runs []*Run
	// Refusal, if set, means that the epoch must be given up.
	Refusal *Refusal
	// NeedsContinue asks for one call of Continue, behind the tasks that are already waiting.
	NeedsContinue bool

	// Work counts the operations and credits that the calls have processed.
	Work int
	// RefusalCounts counts refused operations.
	RefusalCounts [CauseCount]int
}

// Refusal names a block that the provers or the orderers have found invalid.
type Refusal struct {
	Hash block.Hash
	Err  error
}

// environment is what all parts of a leader share: its inputs and its outputs.
type environment struct {
	Options
	Conditions
	ready Ready
	// ticks counts from 1, so that 0 can mean "never".
	ticks int
	// budget is the work that calls may still start before the next Continue.
	budget            int
	isContinuePending bool
}

func (e *environment) getStatus() *chain.ShardStatus { return &e.View.Shards[e.Shard] }

// recordsFailures reports whether the rules of block.Format5 apply to rejections.
func (e *environment) recordsFailures() bool {
	return chain.GetBlockFormat(e.View.Config) >= block.Format5
}

func (e *environment) chargeWork(work int) {
	e.budget -= work
	e.ready.Work += work
}

// hasBudget reports whether more work may start. Otherwise it arranges a call of Continue.
func (e *environment) hasBudget() bool {
	if e.budget <= 0 && !e.isContinuePending {
		e.isContinuePending, e.ready.NeedsContinue = true, true
	}
	return e.budget > 0
}

// Leader connects the parts. Operations flow from the executor through the sealer into the backlog, from which the
// submitter proposes them.
type Leader struct {
	env       *environment
	backlog   *backlog
	admission *admission
	sealer    *sealer
	executor  *executor
	submitter *submitter
}

// New returns the leader of a builder that has executed adopted, and whose newest block has tipNumber. It takes time in
// proportion to their operations, so it should run off the loop. Start must be the next call.
func New(options Options, builder *state.Builder, tipNumber block.Number, adopted []*state.SealedBlock) *Leader {
	builder.SetEpoch(options.Epoch)
	env := &environment{Options: options, ticks: 1, budget: taskWork}
	backlog := newBacklog(env, builder, tipNumber, adopted)
	admission := &admission{env: env, backlog: backlog, builder: builder}
	sealer := &sealer{env: env, backlog: backlog, admission: admission, builder: builder}
	return &Leader{
		env: env, backlog: backlog, admission: admission, sealer: sealer,
		executor: newExecutor(env, backlog, admission, sealer), submitter: &submitter{env: env, backlog: backlog},
	}
}

// Start resumes the adopted blocks above the store's tip. The leader trusts no earlier acknowledgement.
func (l *Leader) Start(tip *block.Entry) {
	l.backlog.lateDebits = newLateDebitIndexes(tip, l.sealer.builder.State().GetUTCOffset())
	for len(l.backlog.blocks) > 0 && l.backlog.blocks[0].Number <= tip.Header.Number {
		l.backlog.removeOldest()
	}
	l.sealer.startTime = l.env.Now
	l.admission.updateLimits()
	for _, adopted := range l.backlog.listUnordered() {
		// The block keeps its age, or each leader change would renew the cap on the backlog.
		adopted.SealTime = l.env.Now.Add(-time.Duration(l.env.LedgerTime-min(adopted.Header.Timestamp, l.env.LedgerTime)) * time.Microsecond)
		l.env.ready.ToProve = append(l.env.ready.ToProve, adopted)
		replicateBlock(l.env, adopted)
	}
}

// Conditions returns the conditions, for the owner to update before each call.
func (l *Leader) Conditions() *Conditions { return &l.env.Conditions }

// TakeReady returns the effects since its last call.
func (l *Leader) TakeReady() Ready {
	ready := l.env.ready
	l.env.ready = Ready{}
	return ready
}

// Execute runs each forward at most once. A draining leader ignores them, and the router sends them to the next one.
func (l *Leader) Execute(forwards ...*Forward) {
	if l.sealer.isDraining {
		return
	}
	l.executor.queueForwards(forwards)
	l.runOperations()
}

// Renew extends the wait of the forward id of the router with incarnation, as a Reply with NeedsRenewal has asked.
func (l *Leader) Renew(incarnation, id uint64) { l.executor.renewCall(forwardKey{incarnation, id}) }

// Continue resumes the work that did not fit into earlier calls. Operations and background work get equal turns.
func (l *Leader) Continue() {
	l.env.isContinuePending = false
	if l.sealer.hasBackgroundWork {
		l.env.budget = taskWork
		l.sealer.runBackgroundWork()
	}
	l.env.budget = taskWork
	l.runOperations()
}

func (l *Leader) runOperations() {
	if !l.sealer.isDraining {
		l.executor.run()
	}
}

// Tick must be called every TickInterval.
func (l *Leader) Tick() {
	l.env.ticks++
	l.admission.updateLimits()
	for _, sealed := range l.backlog.listUnordered() {
		if sealed.isHashed() && sealed.isResendDue(l.env) && !sealed.isDurable(l.env) {
			replicateBlock(l.env, sealed)
		}
	}
	l.submitter.splitStalledRun()
	l.submitter.submitRuns()
	l.sealer.expireHolds()
	l.sealer.runBackgroundWork()
	l.executor.tickCalls()
	l.runOperations()
}

// HandleTimer is called at an element of Ready.Timers.
func (l *Leader) HandleTimer(at time.Time) {
	l.sealer.handleTimer(at)
	l.runOperations()
}

// HandleRead takes a read whose Inputs are set.
func (l *Leader) HandleRead(read *Read) {
	l.executor.completeRead(read)
	l.runOperations()
}

// HandleOrderedPeriod takes the result of an element of Ready.OrderedPeriodReads.
func (l *Leader) HandleOrderedPeriod(request *OrderedPeriodRead, stored state.OrderedPeriod, err error) {
	l.backlog.lateDebits.completeRead(request.Cycle, stored, err)
	if err == nil {
		l.executor.retryDeferred()
		l.runOperations()
	}
}

// HandleConfirmation takes the height that the ordering majority has confirmed, or the failure to get one.
func (l *Leader) HandleConfirmation(confirmation Confirmation, height block.Height, err error) {
	l.executor.confirmer.record(confirmation, height, err)
	l.runOperations()
}

// AwaitsCaughtUpStore reports whether HandleCaughtUpStore has work to do.
func (l *Leader) AwaitsCaughtUpStore() bool { return l.executor.hasDueWaiters() }

// HandleCaughtUpStore is called when the store has committed every ordered block, if AwaitsCaughtUpStore holds.
func (l *Leader) HandleCaughtUpStore() {
	l.executor.wakeOrderingWaiters()
	l.runOperations()
}

// HandleHashed takes the results of Block.Hash for Ready.ToHash.
func (l *Leader) HandleHashed(results ...*state.SealedBlock) {
	for _, sealed := range results {
		hashed := l.backlog.completeHashing(sealed)
		l.env.ready.ToProve = append(l.env.ready.ToProve, hashed)
		replicateBlock(l.env, hashed)
	}
}

// HandleCopy records that the store with storeID on the node name has saved a body.
func (l *Leader) HandleCopy(name string, storeID uint64, number block.Number, bodyHash block.Hash) {
	if sealed := l.backlog.findBlock(number); sealed != nil && sealed.isHashed() && sealed.Header.BodyHash == bodyHash {
		sealed.recordCopy(l.env, savedCopy{name, storeID})
		l.submitter.submitRuns()
	}
}

// HandleProof takes the proof of the consecutive blocks with hashes from firstNumber on, or else the provers' refusal.
func (l *Leader) HandleProof(firstNumber block.Number, hashes []block.Hash, proof []byte, refusal error) {
	l.submitter.handleProof(firstNumber, hashes, proof, refusal)
}

// HandleProposalError takes the failure of an element of Ready.Runs.
func (l *Leader) HandleProposalError(run *Run, err error) { l.submitter.handleProposalError(run, err) }

// Commit forgets the block of entry, which the caller commits to the store in the same task.
func (l *Leader) Commit(entry *block.Entry) *Block {
	if blocks := l.backlog.blocks; len(blocks) == 0 || !blocks[0].isHashed() || blocks[0].Header != entry.Header {
		panic(fmt.Sprintf("shard %d: block %d of epoch %d was ordered with hash %s, which the leader of epoch %d neither sealed nor adopted",
			l.env.Shard, entry.Header.Number, entry.Header.Epoch, entry.Header.Hash(), l.env.Epoch))
	}
	committed := l.backlog.removeOldest()
	l.backlog.lateDebits.addBlock(entry, committed.body)
	l.admission.recordOrderedWeight(committed.weight)
	return committed
}

// SealForProof seals ahead of the shard's turn, if the open block can join a proof that is about to start.
func (l *Leader) SealForProof() { l.sealer.sealForProof() }

// IsHashing reports whether a sealed block has yet to appear in Ready.ToProve.
func (l *Leader) IsHashing() bool { return l.backlog.hashingCount > 0 }

// SetDraining makes the leader stop executing at the shard's next turn, where a pause costs no latency, or resume.
func (l *Leader) SetDraining(shouldDrain bool) {
	l.sealer.setDraining(shouldDrain)
	l.runOperations()
}

// IsDraining reports whether the leader has stopped executing and all its blocks are hashed.
func (l *Leader) IsDraining() bool { return l.sealer.isDraining && !l.IsHashing() }

// Describe answers a lookup of a key that the store does not have. The caller has confirmed the epoch.
func (l *Leader) Describe(lookup receipt.Lookup) receipt.Receipt {
	if executed, pending := l.backlog.findPending(lookup.Key); executed != nil {
		return pending
	}
	// The epoch of any other generation belongs to a history that a restore has lost.
	generation := lookup.Epoch.Generation()
	if lookup.Epoch != 0 && lookup.Epoch < l.env.Epoch && (generation == l.env.Epoch.Generation() || chain.WasRecoveredFrom(l.env.View.Config, generation)) {
		return receipt.Receipt{Status: receipt.StatusDropped, Shard: l.env.Shard, Epoch: lookup.Epoch}
	}
	return receipt.Receipt{Status: receipt.StatusNotFound, Shard: l.env.Shard}
}

// Summary describes the backlog for the operator.
type Summary struct {
	UnorderedCount int
	// Age is the wait of the oldest block that the store lacks.
	Age time.Duration
	// ConfigVersion is the oldest configuration under whose placement such a block may have been found durable.
	ConfigVersion uint64
	// StalledNumber is that block if Age is above its cap, and otherwise 0. StalledOn says what it waits for.
	StalledNumber block.Number
	StalledOn     string
	// EscrowCount counts the open escrows of the tentative state.
	EscrowCount int
}

// Summarize describes the backlog.
func (l *Leader) Summarize() Summary {
	summary := Summary{UnorderedCount: len(l.backlog.listUnordered()), Age: l.backlog.getAge(), ConfigVersion: l.env.View.Config.GetVersion()}
	summary.EscrowCount = l.sealer.builder.CountEscrows()
	if len(l.backlog.blocks) == 0 {
		return summary
	}
	oldest := l.backlog.blocks[0]
	summary.ConfigVersion = oldest.configVersion
	if summary.Age <= l.admission.limits.age {
		return summary
	}
	summary.StalledNumber = oldest.Number
	switch {
	case oldest.Number <= l.env.getStatus().Number:
		summary.StalledOn = "the leader's disk"
	case !oldest.isDurable(l.env):
		summary.StalledOn = "a majority of the replicas to save its body"
	case l.submitter.findRun(oldest.Number) != nil:
		summary.StalledOn = "the orderers"
	default:
		summary.StalledOn = "its proof"
	}
	return summary
}
