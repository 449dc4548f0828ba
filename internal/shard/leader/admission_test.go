package leader

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
)

// fillBacklog submits full blocks in the name of the callers in turn, until one is refused or 100 are accepted.
func (f *fixture) fillBacklog(callers ...string) (answers []receipt.Receipt) {
	for index := range 100 {
		answers = f.submit(callers[index%len(callers)], f.newTransfers(block.MaxWeight, 2, 4)...)
		if answers[len(answers)-1].Status == receipt.StatusRefused {
			break
		}
	}
	return answers
}

func TestEachLimitRefusesWithItsCause(t *testing.T) {
	submitOne := func(f *fixture) []receipt.Receipt { return f.submit("", f.newTransfers(1, 2, 3)...) }
	for cause, provoke := range map[Cause]func(*fixture) []receipt.Receipt{
		CauseInvalid: func(f *fixture) []receipt.Receipt { return f.submit("", f.newTransfers(1, 3, 2)...) },
		CauseUnknownAccount: func(f *fixture) []receipt.Receipt {
			defer f.confirm()
			return f.submit("", f.newTransfers(1, 1000, 2)...)
		},
		CauseDiskLow: func(f *fixture) []receipt.Receipt {
			f.env.AreDisksLow = true
			return submitOne(f)
		},
		CauseChainDown: func(f *fixture) []receipt.Receipt {
			f.env.IsChainDown = true
			return submitOne(f)
		},
		CauseProverWait: func(f *fixture) []receipt.Receipt {
			f.env.AreProversCongested = true
			return submitOne(f)
		},
		CausePayeeInbox: func(f *fixture) []receipt.Receipt {
			f.env.View.Shards[1].InboxEnd = f.admission.limits.inboxCredits + 1
			f.requireStatus(f.submit("", f.newTransfers(1, 4, 2)...), receipt.StatusAccepted)
			// The payer's later operation is refused too, although its payee is local.
			return f.submit("", append(f.newTransfers(1, 2, 3), f.newTransfers(1, 2, 4)...)...)
		},
		CauseBacklogAge: func(f *fixture) []receipt.Receipt {
			submitOne(f)
			f.advance(4 * time.Second)
			return submitOne(f)
		},
		CauseBacklogBlocks: func(f *fixture) []receipt.Receipt {
			for range f.admission.blockLimit {
				submitOne(f)
				f.step(f.sealer.sealBlock)
			}
			return submitOne(f)
		},
		CauseBacklogWeight: func(f *fixture) []receipt.Receipt { return f.fillBacklog("a", "b", "c", "d", "e", "f", "g", "h") },
		CauseCallerShare: func(f *fixture) []receipt.Receipt {
			answers := f.fillBacklog("noisy")
			f.requireStatus(submitOne(f), receipt.StatusAccepted)
			return answers
		},
		CauseQueuedOperations: func(f *fixture) (answers []receipt.Receipt) {
			f.isBusy = true
			for range maxQueuedOperations/block.MaxWeight + 2 {
				answers = f.submit("noisy", f.newTransfers(block.MaxWeight, 2, 4)...)
			}
			return answers
		},
		CauseHeldOperations: func(f *fixture) []receipt.Receipt {
			f.isRandom = true
			for range maxHeldOperations / block.MaxWeight {
				f.submit("noisy", f.newTransfers(block.MaxWeight, 2, 4)...)
			}
			f.requireStatus(submitOne(f), receipt.StatusUnknown)
			return f.submit("noisy", f.newTransfers(1, 2, 4)...)
		},
		CauseWaitTimeout: func(f *fixture) []receipt.Receipt {
			f.isRandom = true
			defer f.advance(4 * time.Second)
			return submitOne(f)
		},
	} {
		t.Run(cause.String(), func(t *testing.T) {
			f := newFixture(t)
			f.requireCause(provoke(f), cause)
		})
	}
}

func TestCaptureRespectsThePayeesInbox(t *testing.T) {
	f := newFixture(t)
	operations := f.newTransfers(2, 2, 3)
	operations[0].Kind = block.KindHold
	operations[1] = block.Operation{Kind: block.KindCapture, ID: operations[1].ID, From: 2, Details: &block.Details{Target: operations[0].Key()}}
	f.requireStatus(f.submit("", operations[0]), receipt.StatusAccepted)
	f.env.View.Shards[1].InboxEnd = f.admission.limits.inboxCredits + 1
	f.requireCause(f.submit("", operations[1]), CausePayeeInbox)
}

func TestInboxOfABusyPayeeMayExceedItsCap(t *testing.T) {
	f := newFixture(t)
	f.env.View = f.env.View.Clone()
	payee := &f.env.View.Shards[1]
	payee.InboxCursor, payee.InboxEnd = 300_000, 600_000
	f.requireStatus(f.submit("", f.newTransfers(1, 2, 3)...), receipt.StatusAccepted)
	f.advance(2 * time.Second)
	f.requireCause(f.submit("", f.newTransfers(1, 2, 3)...), CausePayeeInbox)
}

func TestCongestionRefusesOnlyTheHeavyCaller(t *testing.T) {
	f := newFixture(t)
	f.submit("noisy", f.newTransfers(block.MaxWeight+1, 2, 4)...)
	f.env.AreProversCongested = true
	f.requireStatus(f.submit("quiet", f.newTransfers(1, 2, 4)...), receipt.StatusAccepted)
	f.requireCause(f.submit("noisy", f.newTransfers(1, 2, 4)...), CauseProverWait)
}

func TestCongestionByCreditsRefusesNoLightCaller(t *testing.T) {
	f := newFixture(t)
	f.env.View.Height = 3
	for height := range f.env.View.Height {
		f.env.Inbox = append(f.env.Inbox, block.InboxSegment{Height: height + 1, Credits: slices.Repeat([]block.Credit{{From: 3, To: 2, Amount: 1}}, block.MaxSegmentCredits)})
	}
	f.advance(2 * BlockInterval)
	f.env.AreProversCongested = true
	f.requireStatus(f.submit("quiet", f.newTransfers(1, 2, 4)...), receipt.StatusAccepted)
	f.requireCause(f.fillBacklog("noisy"), CauseProverWait)
}

func TestHeavyCallerAboveTheWeightLimitRefusesNoLightOne(t *testing.T) {
	for name, overfill := range map[string]func(*fixture){
		"by its open block": func(f *fixture) {
			f.submit("noisy", f.newTransfers(block.MaxWeight-1000, 2, 4)...)
			f.step(f.sealer.sealBlock)
			f.fillBacklog("noisy")
		},
		"as the limit falls": func(f *fixture) {
			f.admission.recordOrderedWeight(3 * block.MaxWeight)
			f.admission.updateLimits()
			f.fillBacklog("noisy")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			overfill(f)
			for range 3 {
				f.advance(BlockInterval)
				f.requireStatus(f.submit("quiet", slices.Concat(f.newTransfers(1, 2, 4), f.newGroup(2, 6))...), receipt.StatusAccepted)
				f.requireStatus(f.submit("noisy", f.newTransfers(1, 2, 4)...), receipt.StatusRefused)
			}
			maxWeight := 2 * f.backlog.weight
			f.fillBacklog(strings.Split("abcdefghijklmnopqrstuvwxyz", "")...)
			if f.backlog.weight > maxWeight {
				t.Errorf("light callers raised the backlog's weight to %d, expected at most %d", f.backlog.weight, maxWeight)
			}
		})
	}
}

func TestFreeProversAdmitAStepInLoad(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount          int
		age                  time.Duration
		minBlocks, maxBlocks int
	}{"busy provers": {0, 0, 6, 7}, "free provers": {8, 0, 16, 18}, "late block": {8, time.Second, 5, 7}} {
		f := newFixture(t)
		f.env.UnqueuedWorkerCount = test.workerCount
		f.submit("", f.newTransfers(1, 2, 4)...)
		f.advance(test.age + TickInterval)
		f.requireCause(f.fillBacklog(""), CauseCallerShare)
		if count := f.backlog.weight / block.MaxWeight; count < test.minBlocks || count > test.maxBlocks {
			t.Errorf("%s: the backlog has %d full blocks, expected %d to %d", name, count, test.minBlocks, test.maxBlocks)
		}
	}
}

// A shard of the national peak has 15,600 operations a second and as many credits. Here it has twice that, a new leader, a third fewer
// provers at twice the proof time, blocks that wait for them, and 2 s without an ordered block.
func TestShareOfTheProversAdmitsABacklogWithoutAnOrderedRate(t *testing.T) {
	const weightPerSecond, pauseSeconds = 62_400, 2
	f := newFixture(t)
	f.env.WorkerShare, f.env.ProofSlowdown = 310.*2/3/64, 2
	f.env.View.Shards[1].InboxEnd = pauseSeconds * weightPerSecond
	for tick := range pauseSeconds * ticksPerSecond {
		f.advance(TickInterval)
		if answers := f.submit("", f.newTransfers(weightPerSecond/ticksPerSecond, 2, 3)...); answers[len(answers)-1].Status != receipt.StatusAccepted {
			t.Fatalf("tick %d has the answer %+v, expected an acceptance", tick, answers[len(answers)-1])
		}
	}
	f.fillBacklog("")
	if maxWeight := f.admission.computeShareWeight() + 2*block.MaxWeight; f.backlog.weight > maxWeight {
		t.Errorf("the backlog has a weight of %d, expected at most %d", f.backlog.weight, maxWeight)
	}
}

func TestShareOfTheProversPermitsNoFurtherLightBlocks(t *testing.T) {
	f := newFixture(t)
	expected := f.admission.blockLimit
	f.env.WorkerShare = 100
	f.advance(TickInterval)
	if f.admission.blockLimit != expected {
		t.Errorf("an empty backlog may have %d blocks, expected %d", f.admission.blockLimit, expected)
	}
}

func TestAdoptedBlocksKeepTheirAge(t *testing.T) {
	previous := newFixture(t)
	previous.submit("", previous.newTransfers(1, 2, 3)...)
	previous.advance(BlockInterval)
	f := newFixture(t, previous.sealed...)
	f.lastID, f.env.LedgerTime = previous.lastID, f.env.LedgerTime+5e6
	f.step(func() { f.Start(new(block.Entry)) })
	f.requireCause(f.submit("", f.newTransfers(1, 2, 3)...), CauseBacklogAge)
}

func TestResendOfTheWholeBacklogIsNotRefused(t *testing.T) {
	f := newFixture(t)
	var batches [][]block.Operation
	for range maxQueuedOperations/block.MaxWeight + 2 {
		batches = append(batches, f.newTransfers(block.MaxWeight, 2, 4))
		f.submit("busy", batches[len(batches)-1]...)
	}
	f.isBusy = true
	for index, batch := range batches {
		if slices.ContainsFunc(f.submit("busy", batch...), func(answer receipt.Receipt) bool { return answer.Status == receipt.StatusRefused }) {
			t.Fatalf("resent batch %d was refused", index)
		}
	}
}

func TestOperationJoinsAnOpenBlockOfCreditsWhileProversAreCongested(t *testing.T) {
	f := newFixture(t)
	f.env.AreProversCongested = true
	f.requireCause(f.submit("", f.newTransfers(1, 2, 4)...), CauseProverWait)
	f.env.View.Height = 1
	f.env.Inbox = []block.InboxSegment{{Height: 1, Credits: []block.Credit{{From: 3, To: 2, Amount: 1}}}}
	f.step(f.sealer.runBackgroundWork)
	f.requireStatus(f.submit("", f.newTransfers(1, 2, 4)...), receipt.StatusAccepted)
	f.step(f.sealer.sealBlock)
	f.requireCause(f.submit("", f.newTransfers(1, 2, 4)...), CauseProverWait)
}
