// Package linking carries linked groups whose payers are on several shards through the stages of block/escrow.go, on the node that
// has their call. It keeps nothing that must survive: a resend repeats the same steps, each of which a shard runs once, and a
// coordinator returns by itself the escrows of a group that nobody completes.
package linking

import (
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/router"
)

// Routes reaches the shards. Its functions are safe for concurrent use, and never block.
type Routes struct {
	ShardCount int
	GetTime    func() time.Time
	// AfterFunc is eventloop.Loop.AfterFunc.
	AfterFunc func(delay time.Duration, task func()) (cancel func())
	// Route sends each operation to the router of its Shard, and otherwise has the contract of Submit.
	Route func(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update))
	// ReadAccountsIn gives the accounts ids of shard at a recent height, which need not be the newest. It gives none after a failure.
	ReadAccountsIn func(shard block.ShardID, ids []block.AccountID, options query.Options, done func([]query.AccountResult))
	// LookUpIn is router.Router.Lookup of shard.
	LookUpIn func(shard block.ShardID, lookups []receipt.Lookup, options query.Options, done func([]receipt.Receipt))
}

// Submit runs the operations of one call. deliver is called concurrently, possibly before Submit returns, and must not keep its
// argument. Each operation gets exactly one update with Last set, within options.Timeout.
func (r *Routes) Submit(operations []block.Operation, options receipt.Options, deliver func([]receipt.Update)) {
	hasRemoteMember, hasCancellation := false, false
	for rest := operations; len(rest) > 0; {
		count := block.CountLinked(rest)
		hasRemoteMember = hasRemoteMember || count > 1 && block.HasRemoteMember(rest[:count], r.ShardCount)
		hasCancellation, rest = hasCancellation || rest[0].Kind == block.KindCancel, rest[count:]
	}
	stream, isInStream := options.Stream.(*Stream)
	needsSteps := hasRemoteMember || hasCancellation
	if !isInStream && !needsSteps {
		r.Route(operations, options, deliver)
		return
	}
	if !isInStream {
		stream = new(Stream)
	}
	stream.mutex.Lock()
	isBehind := stream.hasWaitingPayer(operations)
	if !needsSteps && !isBehind {
		stream.unrouted = append(stream.unrouted, routeCall{operations, options, deliver})
		stream.unlockAndRoute(r)
		return
	}
	s := &submission{
		routes: r, stream: stream, operations: operations, options: options, wait: options.Wait, deadline: r.GetTime().Add(options.Timeout),
		deliver: deliver, members: make([]member, len(operations)),
	}
	// A later step needs the outcome of the earlier ones.
	if (hasRemoteMember || isBehind) && options.Wait == receipt.WaitAccepted {
		s.options.Wait = receipt.WaitOutcome
	}
	s.planSteps()
	if isInStream {
		s.joinStream()
	}
	if isBehind {
		s.startDeadlineTimer()
	}
	check := s.planScopeCheck()
	s.advance(options.Timeout, true)
	stream.unlockAndRoute(r)
	if check != nil {
		check.readPayers()
	}
}

// submission is a call in progress. Its steps are in the order of the operations.
type submission struct {
	routes *Routes
	// stream has the mutex for the fields that change.
	stream     *Stream
	operations []block.Operation
	// options are those of the steps, and wait is the caller's.
	options  receipt.Options
	wait     receipt.Wait
	deadline time.Time
	deliver  func([]receipt.Update)

	steps        []step
	waitingCount int
	members      []member
	// isCheckingScopes keeps every step waiting: see scopes.go.
	isCheckingScopes bool
	// updates are not yet delivered.
	updates []receipt.Update
	// entries has the payers for which the later calls of the stream must wait, and isStale is set while Stream.stale has the call.
	entries []*streamEntry
	isStale bool
}

// member is the progress of one operation.
type member struct {
	// answer is the last receipt from the payer's shard, or the node's own refusal.
	answer receipt.Receipt
	// outcome is the ordered receipt that a scopeCheck has found for the ID, or nil.
	outcome *receipt.Receipt
	// isReported is set once the caller has the last update.
	isReported bool
	// isDeferred means that answer is a permanent refusal, which the caller gets only once no waiting step can cause a repetition.
	isDeferred bool
}

// batch has the operations that go to the routers together, and their targets.
type batch struct {
	operations []block.Operation
	targets    []target
}

// target names the step of a routed operation, and its index in the call.
type target struct{ step, index int }

// advance starts the steps that can start, with timeout, and delivers the new updates.
func (s *submission) advance(timeout time.Duration, hasTime bool) {
	if next := s.startSteps(hasTime); len(next.operations) > 0 {
		options := s.options
		options.Timeout = timeout
		deliver := func(updates []receipt.Update) { s.handleUpdates(&next, updates) }
		s.stream.unrouted = append(s.stream.unrouted, routeCall{next.operations, options, deliver})
	}
	if len(s.updates) > 0 {
		s.deliver(s.updates)
		s.updates = s.updates[:0]
	}
}

// resume is advance with the time that the call has left.
func (s *submission) resume() {
	timeout := s.deadline.Sub(s.routes.GetTime())
	s.advance(timeout, timeout >= router.TickInterval)
}

func (s *submission) handleUpdates(routed *batch, updates []receipt.Update) {
	s.stream.mutex.Lock()
	defer s.stream.unlockAndRoute(s.routes)
	for _, update := range updates {
		s.recordUpdate(routed.targets[update.Index], routed.operations[update.Index].GetStage(), update)
	}
	s.resume()
}

// recordUpdate takes a router's update for an operation that was routed in stage.
func (s *submission) recordUpdate(at target, stage block.Stage, update receipt.Update) {
	answer := update.Receipt
	if update.Last {
		s.steps[at.step].openCount--
		if stage < block.StagePayout {
			s.members[at.index].answer = answer
		}
	}
	switch {
	case stage == block.StageFailed, answer.IsEscrow && !update.Last:
	case answer.Refusal.IsDenial() && s.members[at.index].outcome != nil: // The payer's shard does not know that the escrow has ended.
		s.reportAnswer(at.index, *s.members[at.index].outcome, true)
	case answer.IsEscrow && answer.Status == receipt.StatusFinal:
		if s.operations[at.index].Kind == block.KindCancel {
			s.addStep(step{kind: cancellationStep, first: at.index, end: at.index + 1})
		} else if current := &s.steps[at.step]; current.kind == escrowStep && s.steps[current.groupPosition].isStarted { // The repetition has found the payer.
			s.reportAnswer(at.index, answer.ToUndecided(), true)
		}
	case stage == block.StagePayout && answer.Refusal == receipt.RefusalPartlyLost:
		s.reportAnswer(at.index, answer, true)
	case answer.IsEscrow, stage == block.StagePayout && !answer.Status.IsPending() && !answer.Status.IsOrdered():
		s.reportAnswer(at.index, s.members[at.index].answer.ToUndecided(), true)
	case s.waitingCount > 0 && update.Last && stage < block.StagePayout && answer.Status == receipt.StatusRefused && !answer.Refusal.IsTemporary():
		s.members[at.index].isDeferred = true
	default:
		s.reportAnswer(at.index, answer, update.Last)
	}
}

func (s *submission) reportAnswer(index int, answer receipt.Receipt, isLast bool) {
	if current := &s.members[index]; !current.isReported {
		current.isReported = isLast || s.wait == receipt.WaitAccepted
		s.updates = append(s.updates, receipt.Update{Index: index, Last: current.isReported, Receipt: answer})
	}
}
