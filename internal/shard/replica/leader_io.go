package replica

import (
	"cmp"
	"errors"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/prover/dispatcher"
	"github.com/pollard-pay/pollard/internal/shard/leader"
)

// step calls the leader of expected, if that epoch is still the current one, and carries out the effects.
func (t *leadership) step(expected *epochState, call func(*leader.Leader)) {
	if expected == nil || expected != t.current || expected.leader == nil {
		return
	}
	t.updateConditions(expected.leader)
	call(expected.leader)
	ready := expected.leader.TakeReady()
	t.env.Loop.RecordWork(ready.Work)
	t.env.Metrics.recordRefusals(&ready.RefusalCounts)
	t.sendReplies(ready.Replies, t.getFirstUnproposedNumber(expected))
	if ready.Refusal != nil {
		t.resignForRefusal(ready.Refusal)
		return
	}
	t.startWaits(expected, &ready)
	t.advanceBlocks(expected, &ready)
	t.completeHandover(expected)
}

func (t *leadership) updateConditions(l *leader.Leader) {
	env, provers := t.env, t.env.Dispatcher.Status()
	*l.Conditions() = leader.Conditions{
		Now: env.Loop.Now(), MaxLag: env.Chain.GetMaxLag(), LedgerTime: env.Chain.LedgerTime(),
		View: env.view, Inbox: env.inbox, Voters: env.voters, Learners: env.learners, WorkerShare: provers.ComputeWorkerShare(env.Shard),
		ProofSlowdown: provers.Slowdown, AreProversCongested: provers.CongestedShards[env.Shard], UnqueuedWorkerCount: provers.CountUnqueuedWorkers(env.Shard),
		AreDisksLow: env.areDisksLow(), IsChainDown: env.chainOutageTicks >= env.getTimeoutTicks(chainOutageTicks, chainOutageSteps),
		// The staleness is read first, so that it applies to NodeView.
		IsViewStale: env.Chain.GetStaleness() > client.MaxStaleness, NodeView: env.Chain.View(),
		// A block's save is the first step to show that the disks have become slow.
		StepDelay: max(env.Chain.GetStepDelay(), detector.NewStepDelay(t.storage.saveLatency.Get())),
	}
}

// visitOrderedState implements leader.Options.VisitOrderedState.
func (t *leadership) visitOrderedState(visit func(state.OrderedState)) {
	applied := &t.storage.applied
	if applied.Store == nil {
		return
	}
	applied.Store.VisitTipState(applied.Number, func(tip *state.State) {
		visit(state.OrderedState{Height: applied.Height, State: tip, Incoming: t.incoming.GetSums(applied.Inbox), Inbox: applied.Inbox})
	})
}

// handleCaughtUp is called when the store has every ordered block.
func (t *leadership) handleCaughtUp() {
	if l := t.getLeader(); l != nil && l.AwaitsCaughtUpStore() {
		t.step(t.current, (*leader.Leader).HandleCaughtUpStore)
	}
}

// startWaits starts what the leader's operations wait for.
func (t *leadership) startWaits(current *epochState, ready *leader.Ready) {
	env := t.env
	for _, read := range ready.Reads {
		t.startInputRead(current, read)
	}
	for _, request := range ready.OrderedPeriodReads {
		t.startOrderedPeriodRead(current, request)
	}
	for _, confirmation := range ready.Confirmations {
		env.Chain.ReadIndex(func(height block.Height, err error) {
			env.post(func() { t.step(current, func(l *leader.Leader) { l.HandleConfirmation(confirmation, height, err) }) })
		})
	}
	for _, at := range ready.Timers {
		env.Loop.AfterFunc(at.Sub(env.Loop.Now()), func() { t.step(current, func(l *leader.Leader) { l.HandleTimer(at) }) })
	}
	if ready.NeedsContinue {
		env.post(func() { t.step(current, (*leader.Leader).Continue) })
	}
}

// advanceBlocks takes blocks through hashing, proving, replication and ordering.
func (t *leadership) advanceBlocks(current *epochState, ready *leader.Ready) {
	env := t.env
	if closed := ready.ToHash; closed != nil {
		sealed := make([]*state.SealedBlock, len(closed))
		env.Loop.Go(func() {
			for index := range closed {
				sealed[index] = closed[index].Hash()
			}
		}, func() { t.step(current, func(l *leader.Leader) { l.HandleHashed(sealed...) }) })
	}
	if ready.RestartsProofs {
		env.Dispatcher.CancelShard(env.Shard)
	}
	for _, sealed := range ready.ToProve {
		env.Dispatcher.Enqueue(sealed.SealedBlock, cmp.Or(sealed.OpenTime, sealed.SealTime))
	}
	if done := current.onEnqueued; done != nil && !current.leader.IsHashing() {
		current.onEnqueued = nil
		done()
	}
	for _, next := range ready.Copies {
		t.copyBlock(current, next)
	}
	for _, run := range ready.Runs {
		current.proposedNumber = max(current.proposedNumber, run.GetLastNumber())
		env.Chain.Propose(run.Command, func(err error) {
			if errors.Is(err, chain.ErrInvalidProof) {
				env.Logger.Warn("orderers refused a proof; proving the blocks again", "error", err)
			}
			if err != nil {
				env.Loop.AfterFunc(resubmitDelay, func() {
					t.recordProposalError(current, err)
					t.step(current, func(l *leader.Leader) { l.HandleProposalError(run, err) })
				})
			}
		})
	}
}

func (t *leadership) copyBlock(current *epochState, next leader.Copy) {
	header := &next.Block.Header
	cached := newSealedBlock(new(*header), next.Block.EncodedBody)
	t.cache.add(cached)
	message := cached.newMessage(true)
	if t.env.hasEpochProbes() {
		message.LeaderEpoch = uint64(current.epoch)
	}
	for _, name := range next.Recipients {
		if name != t.env.Name {
			t.env.Network.SendBulk(name, message)
			continue
		}
		t.storage.saveBody(header.BodyHash, cached.body, func() {
			t.step(current, func(l *leader.Leader) { l.HandleCopy(name, t.storage.id, header.Number, header.BodyHash) })
		})
	}
}

func (t *leadership) handleBodySaved(from string, message *wire.BodySaved) {
	var hash block.Hash
	copy(hash[:], message.GetHash())
	t.step(t.current, func(l *leader.Leader) {
		l.HandleCopy(from, message.GetStoreId(), block.Number(message.GetNumber()), hash)
	})
}

func (t *leadership) handleProof(result dispatcher.Result) {
	t.step(t.current, func(l *leader.Leader) { l.HandleProof(result.FirstNumber, result.Hashes, result.Proof, result.Refusal) })
}

func (t *leadership) sealForProof(done func()) {
	if t.getLeader() == nil {
		done()
		return
	}
	t.current.onEnqueued = done
	t.step(t.current, (*leader.Leader).SealForProof)
}
