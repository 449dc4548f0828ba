package leader

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// Even accounts are on the leader's shard 0, and odd ones on shard 1.
const (
	testAccountCount = 100
	richBalance      = 1 << 40
)

// fixture plays the leader's owner. It hashes at once, and leaves reads, confirmations and commits to the test.
type fixture struct {
	*Leader
	t testing.TB

	lastID             uint64
	answers            map[*Forward][]receipt.Receipt
	refusalCounts      [CauseCount]int
	reads              []*Read
	orderedPeriodReads []*OrderedPeriodRead
	resendRequestCount int
	confirmations      []Confirmation
	timers             []time.Time
	sealed             []*state.SealedBlock
	runs               []*Run
	copies             []Copy
	// committed has the number of each committed key, and isRandom makes every key a candidate, as random IDs are.
	committed map[block.Key]block.Number
	isRandom  bool
	// orderingTimes has one element for each block that the fixture has committed.
	orderingTimes []block.Timestamp
	// ordered is the store's state. While isStoreBehind is set, the leader cannot read it.
	ordered       *state.State
	isStoreBehind bool
	// Requests for a renewal are answered at once, unless ignoresRenewalRequests is set.
	renewalRequestCount    int
	ignoresRenewalRequests bool
	// isBusy defers Continue, and isContinueDue remembers it.
	isBusy, isContinueDue bool
}

func newTestBuilder() *state.Builder {
	genesis := state.NewState(state.SaltKey{}, 0, 2, testAccountCount, func(uint64) state.Account { return state.Account{Balance: richBalance} })
	return state.NewBuilder(genesis, block.Hash{1}, 0, 0, block.Hash{})
}

// newFixture returns the leader of epoch 1 or, with adopted blocks, of epoch 2.
func newFixture(t testing.TB, adopted ...*state.SealedBlock) *fixture {
	f := &fixture{t: t, answers: map[*Forward][]receipt.Receipt{}, committed: map[block.Key]block.Number{}}
	builder, epoch := newTestBuilder(), block.Epoch(1+min(1, len(adopted)))
	f.ordered = builder.State().Clone()
	for _, sealed := range adopted {
		if _, err := builder.AdoptBlock(&sealed.Header, sealed.EncodedBody); err != nil {
			t.Fatal(err)
		}
	}
	f.Leader = New(Options{
		Name: "a", Epoch: epoch, GetRunRemainder: func(...int) int { return 0 },
		VisitOrderedState: f.visitOrderedState,
		MarkCandidates: func(keys []block.Key, number block.Number, isCandidate []bool) {
			for index, key := range keys {
				isCandidate[index] = f.committed[key] > number || f.isRandom && number == 0 && f.backlog.getCommittedNumber() == 0
			}
		},
	}, builder, block.Number(len(adopted)), adopted)
	*f.Conditions() = Conditions{Now: time.Unix(1, 0), LedgerTime: 1e6, View: &chain.View{
		Config: &wire.Config{ProofTimeMicros: 200_000, ActiveVersion: version.Max},
		Shards: []chain.ShardStatus{{Epoch: epoch, AccountCount: testAccountCount}, {AccountCount: testAccountCount}},
	}}
	for _, name := range []string{"a", "b", "c"} {
		f.env.Voters = append(f.env.Voters, peers.Member{Name: name, IsRecent: true, Status: &wire.ReplicaStatus{StoreId: 1}})
	}
	f.step(func() { f.Start(new(block.Entry)) })
	return f
}

func (f *fixture) visitOrderedState(visit func(state.OrderedState)) {
	incoming := map[block.AccountID]uint64{}
	for _, segment := range f.env.Inbox {
		for _, credit := range segment.Credits {
			incoming[credit.To] += credit.Amount
		}
	}
	if !f.isStoreBehind {
		visit(state.OrderedState{Height: f.env.View.Height, State: f.ordered, Incoming: incoming, Inbox: f.env.Inbox})
	}
}

// orderCredit orders a block of the other shard with one credit.
func (f *fixture) orderCredit(to block.AccountID, amount uint64) {
	f.env.View.Height++
	f.env.Inbox = append(f.env.Inbox, block.InboxSegment{Height: f.env.View.Height, Credits: []block.Credit{{From: 3, To: to, Amount: amount}}})
}

func (f *fixture) step(call func()) {
	f.t.Helper()
	call()
	ready := f.TakeReady()
	if ready.Work > eventloop.MaxTaskWork/2 {
		f.t.Fatalf("one call did %d units of work", ready.Work)
	}
	for _, reply := range ready.Replies {
		if reply.NeedsResend {
			f.resendRequestCount++
		}
		if reply.NeedsRenewal {
			f.renewalRequestCount++
			if !f.ignoresRenewalRequests {
				f.Renew(reply.Forward.Incarnation, reply.Forward.ID)
			}
		}
		for _, update := range reply.Updates {
			f.answers[reply.Forward][update.Index] = update.Receipt
		}
	}
	for cause, count := range ready.RefusalCounts {
		f.refusalCounts[cause] += count
	}
	f.reads, f.confirmations = append(f.reads, ready.Reads...), append(f.confirmations, ready.Confirmations...)
	f.timers, f.runs = append(f.timers, ready.Timers...), append(f.runs, ready.Runs...)
	f.orderedPeriodReads = append(f.orderedPeriodReads, ready.OrderedPeriodReads...)
	f.copies = append(f.copies, ready.Copies...)
	for _, closed := range ready.ToHash {
		f.sealed = append(f.sealed, closed.Hash())
		f.step(func() { f.HandleHashed(f.sealed[len(f.sealed)-1]) })
	}
	f.isContinueDue = f.isContinueDue || ready.NeedsContinue
	if f.isContinueDue && !f.isBusy {
		f.isContinueDue = false
		f.step(f.Continue)
	}
}

// advance runs the ticks and timers of the next duration.
func (f *fixture) advance(duration time.Duration) {
	const resolution = 10 * time.Millisecond
	for range duration / resolution {
		f.env.Now, f.env.LedgerTime = f.env.Now.Add(resolution), f.env.LedgerTime+block.Timestamp(resolution.Microseconds())
		for index := 0; index < len(f.timers); index++ {
			if at := f.timers[index]; !at.After(f.env.Now) {
				f.timers, index = slices.Delete(f.timers, index, index+1), index-1
				f.step(func() { f.HandleTimer(at) })
			}
		}
		if f.env.Now.UnixNano()%int64(TickInterval) == 0 {
			f.step(f.Tick)
		}
	}
}

func (f *fixture) newTransfers(count int, from, to block.AccountID) []block.Operation {
	operations := make([]block.Operation, count)
	for index := range operations {
		f.lastID++
		operations[index] = block.Operation{From: from, To: to, Amount: 1}
		binary.BigEndian.PutUint64(operations[index].ID[8:], f.lastID)
	}
	return operations
}

// submit returns the answers, which fill in as the leader gives them.
func (f *fixture) submit(caller string, operations ...block.Operation) []receipt.Receipt {
	return f.submitForward(&Forward{Caller: caller, Operations: operations})
}

func (f *fixture) submitForward(forward *Forward) []receipt.Receipt {
	f.lastID++
	forward.ID, f.answers[forward] = f.lastID, make([]receipt.Receipt, len(forward.Operations))
	f.step(func() { f.Execute(forward) })
	return f.answers[forward]
}

// commitBlocks orders and commits every sealed block.
func (f *fixture) commitBlocks() { f.commitBlocksAt(f.env.LedgerTime) }

func (f *fixture) commitBlocksAt(orderingTime block.Timestamp) {
	for len(f.backlog.blocks) > 0 {
		f.commitOldestBlock(orderingTime)
	}
	f.reportCaughtUp()
}

func (f *fixture) commitOldestBlock(orderingTime block.Timestamp) {
	committed := f.Commit(&block.Entry{Header: f.backlog.blocks[0].Header, Timestamp: orderingTime})
	f.env.getStatus().Number, f.orderingTimes = committed.Number, append(f.orderingTimes, orderingTime)
	f.env.View.Height++
	f.env.Inbox = f.env.Inbox[len(committed.Body.Segments):]
	if err := f.ordered.ApplyBody(committed.Body, nil); err != nil {
		f.t.Fatal(err)
	}
	for index := range committed.Body.Operations {
		f.committed[committed.Body.Operations[index].Key()] = committed.Number
	}
}

func (f *fixture) reportCaughtUp() {
	if f.AwaitsCaughtUpStore() {
		f.step(f.HandleCaughtUpStore)
	}
}

// completeReads answers the waiting reads, each operation with input.
func (f *fixture) completeReads(input Input) {
	reads := f.reads
	f.reads = nil
	for _, read := range reads {
		read.Inputs = slices.Repeat([]Input{input}, len(read.Operations))
		f.step(func() { f.HandleRead(read) })
	}
}

func (f *fixture) confirm() {
	f.step(func() { f.HandleConfirmation(f.confirmations[len(f.confirmations)-1], f.env.View.Height, nil) })
}

func (f *fixture) confirmIfRequested() {
	if c := &f.executor.confirmer; c.requested > c.answered {
		f.confirm()
	}
}

func (f *fixture) requireStatus(answers []receipt.Receipt, expected receipt.Status) {
	f.t.Helper()
	for index, answer := range answers {
		if answer.Status != expected {
			f.t.Fatalf("answer %d is %+v, expected the status %s", index, answer, expected)
		}
	}
}

// requireCause requires that the last answer is a refusal, and that cause is the only one so far.
func (f *fixture) requireCause(answers []receipt.Receipt, cause Cause) {
	f.t.Helper()
	if last := answers[len(answers)-1]; last.Status != receipt.StatusRefused || last.Refusal != cause.GetRefusal() {
		f.t.Fatalf("the last answer is %+v, expected a refusal for %s", last, cause)
	}
	for other, count := range f.refusalCounts {
		if (count > 0) != (Cause(other) == cause) {
			f.t.Fatalf("%d operations were refused for %s, expected only %s", count, Cause(other), cause)
		}
	}
}
