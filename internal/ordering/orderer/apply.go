package orderer

import (
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxPreparedEntries limits how far preparation runs ahead of the applied index, and so the number of goroutines
	// that compete with the loop during a replay. It covers 100 ms of replication at 5 million transfers a second.
	maxPreparedEntries = 96
	// entriesPerWorker share one goroutine, which then takes about as long as a commit.
	entriesPerWorker = 4
)

// applyListener receives the progress of an applier.
type applyListener interface {
	// handleAppliedEntry runs after each entry. proposal is empty for a new leader's first entry.
	handleAppliedEntry(proposal *wire.Proposal, events []chain.Event, byteCount int)
	// handleAppliedBatch runs after one or more of raft's batches, with the responses for raft.
	handleAppliedBatch(responses []*raftpb.Message)
}

// applier applies committed entries to the ordering state, in two stages. Preparation decodes an entry and verifies its
// proof. It needs no state, so it runs off the loop as soon as the entry is appended, and overlaps the fsync and the
// replication. The loop then makes only the checks against the state, in log order.
type applier struct {
	*environment
	verifier proof.Verifier
	records  *chainStore
	listener applyListener

	state *chain.State
	// position is that of the last applied entry. It is nil on an empty orderer.
	position *wire.LogPosition
	// isConfigRecorded reports whether a chain record holds state.Config.
	isConfigRecorded bool
	history          appliedLog
	terms            termHistory
	leaders          leaderHistory
	// committed holds the MsgStorageApply messages whose entries are not all applied.
	committed []committedBatch
	// preparations is keyed by log index.
	preparations map[uint64]*preparation
}

type committedBatch struct {
	entries    []*raftpb.Entry
	responses  []*raftpb.Message
	receivedAt time.Time
}

type preparation struct {
	entry  *raftpb.Entry
	isDone bool
	// The worker owns the next fields until isDone.
	proposal wire.Proposal
	prepared *chain.Prepared
	err      error
}

// resetState replaces the state with that of checkpoint, which is nil for an empty orderer.
func (a *applier) resetState(state *chain.State, checkpoint *wire.ChainSnapshot) {
	a.state, a.position, a.isConfigRecorded = state, checkpoint.GetPosition(), checkpoint.GetIsConfigRecorded()
	a.history, a.preparations = appliedLog{previousIndex: a.position.GetIndex()}, map[uint64]*preparation{}
	a.terms, a.leaders = decodeTermHistory(checkpoint), decodeLeaderHistory(checkpoint)
	a.records.resetTip(chainTip{state.Height, state.ChainHash})
}

// captureCheckpoint returns a function that encodes a copy of the current state on any goroutine. isIncluded
// selects inboxes, and nil all of them.
func (a *applier) captureCheckpoint(isIncluded func(block.ShardID) bool) func() *wire.ChainSnapshot {
	position, isConfigRecorded, encode := a.position, a.isConfigRecorded, a.state.CaptureSnapshot(isIncluded)
	termSpans, leaders := a.terms.encodeSpans(), a.leaders
	return func() *wire.ChainSnapshot {
		return &wire.ChainSnapshot{
			Position: position, State: encode(), IsConfigRecorded: isConfigRecorded, TermSpans: termSpans, LeaderSpans: leaders.spans, EarlierLeaders: leaders.earlier,
		}
	}
}

// getDigest returns the digest of the state after the entry at index, or nil if that is not retained.
func (a *applier) getDigest(index uint64) *wire.StateDigest {
	entry := appliedEntry{term: a.position.GetTerm(), chainHash: a.state.ChainHash, config: a.state.Config}
	switch isCurrent := index == a.position.GetIndex(); {
	case a.position == nil || !isCurrent && index <= a.history.previousIndex:
		return nil
	case !isCurrent:
		entry = a.history.listEntriesAfter(index - 1)[0]
	}
	return &wire.StateDigest{Position: &wire.LogPosition{Term: entry.term, Index: index}, ChainHash: entry.chainHash[:], ConfigVersion: entry.config.GetVersion()}
}

// prepareEntries starts the preparation of those entries that need one and are not too far ahead.
func (a *applier) prepareEntries(entries []*raftpb.Entry) {
	var started []*preparation
	for _, entry := range entries {
		index := entry.GetIndex()
		if index > a.position.GetIndex()+maxPreparedEntries {
			break
		}
		if existing := a.preparations[index]; index > a.position.GetIndex() && (existing == nil || existing.entry.GetTerm() != entry.GetTerm()) {
			// Each new leader appends an entry without data.
			p := &preparation{entry: entry, isDone: len(entry.GetData()) == 0}
			a.preparations[index] = p
			if !p.isDone {
				started = append(started, p)
			}
		}
	}
	for group := range slices.Chunk(started, entriesPerWorker) {
		a.loop.Go(func() {
			for _, p := range group {
				p.prepared, p.err = prepareProposal(p.entry.GetData(), &p.proposal, a.verifier)
			}
		}, func() {
			for _, p := range group {
				p.isDone = true
			}
			a.applyCommitted()
		})
	}
}

func (a *applier) queueCommitted(message *raftpb.Message) {
	a.committed = append(a.committed, committedBatch{message.GetEntries(), message.GetResponses(), a.loop.Now()})
	a.applyCommitted()
}

// applyCommitted applies committed entries until one is not prepared or the chain's disk is too far behind.
func (a *applier) applyCommitted() {
	var responses []*raftpb.Message
	for len(a.committed) > 0 && a.applyBatch(&a.committed[0]) {
		a.metrics.applySeconds.Observe(a.loop.Now().Sub(a.committed[0].receivedAt).Seconds())
		responses = append(responses, a.committed[0].responses...)
		a.committed[0], a.committed = committedBatch{}, a.committed[1:]
	}
	for _, batch := range a.committed[:min(len(a.committed), maxPreparedEntries)] {
		a.prepareEntries(batch.entries)
	}
	if len(responses) > 0 && !a.loop.isStopped {
		a.listener.handleAppliedBatch(responses)
	}
}

// applyBatch reports whether it has applied the whole batch.
func (a *applier) applyBatch(batch *committedBatch) bool {
	for ; len(batch.entries) > 0; batch.entries = batch.entries[1:] {
		index := batch.entries[0].GetIndex()
		if index <= a.position.GetIndex() {
			continue // A snapshot has covered it.
		}
		if p := a.preparations[index]; p == nil || p.entry.GetTerm() != batch.entries[0].GetTerm() {
			a.prepareEntries(batch.entries)
		}
		p := a.preparations[index]
		if index != a.position.GetIndex()+1 {
			panic(fmt.Sprintf("log entry %d follows applied index %d", index, a.position.GetIndex()))
		}
		if !p.isDone || a.records.isBacklogFull() {
			return false
		}
		if errors.Is(p.err, errNewerVersion) {
			a.fail(fmt.Errorf("%w; it has stopped before entry %d", p.err, index))
			return false
		}
		delete(a.preparations, index)
		a.applyEntry(p)
	}
	return true
}

func (a *applier) applyEntry(p *preparation) {
	a.position = &wire.LogPosition{Term: p.entry.GetTerm(), Index: p.entry.GetIndex()}
	a.terms.appendPosition(a.position)
	if len(p.entry.GetData()) > 0 {
		a.leaders.appendEntry(a.position.GetIndex(), p.proposal.GetLeaderIncarnation())
	}
	var events []chain.Event
	err := p.err
	if p.prepared != nil {
		events, err = a.state.Apply(p.prepared, block.Timestamp(p.proposal.GetTimestamp()))
	}
	for _, event := range events {
		if record := buildRecord(event, p.prepared, a.state.Config, &a.isConfigRecorded); record != nil {
			a.records.queueRecord(record, chainTip{event.Block.Entry.Height, event.Block.Entry.ChainHash})
		}
	}
	if command := p.proposal.GetCommand(); command.GetConfigChange() != nil || command.GetForcedRecovery() != nil {
		a.records.writeConfigResult(&wire.ConfigResult{Position: a.position, Config: a.state.Config})
	}
	if err != nil && !errors.Is(err, chain.ErrConflict) {
		a.metrics.refusals.Inc()
		a.logger.Warn("refused a command", "proposer", p.proposal.GetProposer(), "error", err)
	}
	a.history.appendEntry(appliedEntry{
		term: p.entry.GetTerm(), events: events, config: a.state.Config, height: a.state.Height, chainHash: a.state.ChainHash,
		proposer: p.proposal.GetProposer(), result: buildResult(&p.proposal, err), size: estimateMemory(events) + len(p.entry.GetData()),
	}, a.tuning, a.tickCount)
	a.listener.handleAppliedEntry(&p.proposal, events, len(p.entry.GetData()))
}

// estimateMemory returns the bytes of the events' outboxes, without the credits.
func estimateMemory(events []chain.Event) (size int) {
	for _, event := range events {
		if event.Block != nil {
			size += len(event.Block.Outbox) * int(unsafe.Sizeof(block.Segment{}))
		}
	}
	return size
}

func buildResult(proposal *wire.Proposal, err error) *wire.ProposalResult {
	result := &wire.ProposalResult{RequestId: proposal.GetRequestId(), SendSequence: proposal.GetSendSequence()}
	switch {
	case err == nil:
		return result
	case errors.Is(err, chain.ErrInvalidProof):
		result.Code = wire.ProposalResult_CODE_INVALID_PROOF
	case errors.Is(err, chain.ErrConflict):
		result.Code = wire.ProposalResult_CODE_CONFLICT
	default:
		result.Code = wire.ProposalResult_CODE_INVALID
	}
	result.Error = err.Error()
	return result
}
