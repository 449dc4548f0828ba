package orderer

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// maxDescribedEntries covers the blocks whose bodies a replica has saved, and whose commits it has not.
const maxDescribedEntries = 1024

// tailCache keeps the last result of replayTail, since a forced recovery repeats its requests.
type tailCache struct {
	// tail describes the log that ends at position.
	tail        *wire.LogTail
	position    *wire.LogPosition
	isReplaying bool
}

// runRecoveryStep implements forcedrecovery.Options.RunStep.
func (o *Orderer) runRecoveryStep(request *wire.ForcedRecoveryRequest, done func(*wire.ForcedRecoveryReply)) {
	m := o.member.Load()
	m.loop.Post(func() {
		if m.isStarted && m.applyRecoveryStep(request) {
			m.describeForRecovery(done)
		}
	})
}

// applyRecoveryStep reports whether the request gets a reply.
func (m *member) applyRecoveryStep(request *wire.ForcedRecoveryRequest) bool {
	isFenced := request.GetIncarnations()[m.peers.self.name] == m.peers.self.incarnation
	switch request.GetStep() {
	case wire.ForcedRecoveryRequest_STEP_FENCE:
		// A working leader shows that the chain needs no forced recovery.
		if !m.raft.Describe().GetHasLeader() {
			m.raft.RaiseTerm(request.GetRetirements().GetTerm())
			m.checkTermRange()
		}
	case wire.ForcedRecoveryRequest_STEP_APPEND:
		return isFenced && m.appendForcedEntry(request)
	case wire.ForcedRecoveryRequest_STEP_ADOPT:
		if !isFenced {
			return false
		}
		m.recovery.AdoptPosition(request.GetLastPosition())
	}
	return true
}

// appendForcedEntry gives raft the append that a leader of the fence's term would send. It reports whether the log ends in that entry.
func (m *member) appendForcedEntry(request *wire.ForcedRecoveryRequest) bool {
	term, kept, others := request.GetRetirements().GetTerm(), request.GetKeptPosition(), m.peers.listOthers()
	data, err := proto.Marshal(&wire.Proposal{
		Command:       &wire.Command{Command: &wire.Command_ForcedRecovery{ForcedRecovery: request.GetCommand()}},
		LeaderVersion: version.Max, LeaderIncarnation: request.GetAttempt(),
	})
	if own := m.raft.Describe(); err == nil && len(others) > 0 && own.GetTerm() == term && proto.Equal(own.GetPosition(), request.GetLastPosition()) {
		m.logger.Warn("appending the entry of a forced recovery", "term", term, "index", kept.GetIndex()+1, "generation", request.GetCommand().GetGeneration())
		// Raft needs a sender, which ignores the acknowledgement.
		m.raft.stepMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: &others[0].id, To: &m.peers.self.id, Term: &term, LogTerm: new(kept.GetTerm()), Index: new(kept.GetIndex()),
			Entries: []*raftpb.Entry{{Term: &term, Index: new(kept.GetIndex() + 1), Data: data}},
		})
		m.raft.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	}
	return proto.Equal(m.raft.Describe().GetPosition(), &wire.LogPosition{Term: term, Index: kept.GetIndex() + 1})
}

// describeForRecovery calls done once the described state is durable.
func (m *member) describeForRecovery(done func(*wire.ForcedRecoveryReply)) {
	reply := &wire.ForcedRecoveryReply{State: m.raft.Describe(), ExposedPosition: m.recovery.GetExposedPosition()}
	reply.State.SenderIncarnation = m.peers.self.incarnation
	last, applied, cache := reply.GetState().GetPosition(), m.applier.position, &m.tailCache
	switch {
	case applied == nil:
	case reply.GetState().GetHasLeader() || applied.GetIndex() == last.GetIndex():
		reply.Tail = &wire.LogTail{
			Height: uint64(m.applier.state.Height), Config: m.applier.state.Config, CommitIndex: applied.GetIndex(),
			Tips: listShardTips(&m.applier.state.View), Blocks: listNewestBlocks(m.applier.history.entries),
		}
	case proto.Equal(cache.position, last):
		reply.Tail = proto.CloneOf(cache.tail)
		reply.Tail.CommitIndex = max(applied.GetIndex(), m.raft.BasicStatus().GetCommit())
	case cache.isReplaying:
		return
	default:
		cache.isReplaying = true
		encode, entries, verifier := m.applier.captureCheckpoint(nil), m.raft.log.listEntriesAfter(applied.GetIndex()), m.applier.verifier
		tail := &wire.LogTail{Blocks: listNewestBlocks(m.applier.history.entries)}
		m.runOffLoop(func() error { return replayTail(tail, encode(), entries, verifier) }, func() {
			*cache = tailCache{tail: tail, position: last}
			m.describeForRecovery(done)
		})
		return
	}
	m.raft.RunWhenDurable(func() { done(reply) })
}

// replayTail applies entries, which follow checkpoint, to a copy of the state, and adds their effects to tail.
func replayTail(tail *wire.LogTail, checkpoint *wire.ChainSnapshot, entries []*raftpb.Entry, verifier proof.Verifier) error {
	state, err := decodeCheckpoint(checkpoint)
	if err != nil {
		return err
	}
	position := checkpoint.GetPosition()
	for _, entry := range entries {
		cut := &wire.LogCut{Position: position, Height: uint64(state.Height), Tips: listShardTips(&state.View)}
		issuedCount, configVersion := countIssuedNumbers(&state.View), state.Config.GetVersion()
		position = &wire.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
		var proposal wire.Proposal
		if prepared, err := prepareProposal(entry.GetData(), &proposal, verifier); errors.Is(err, errNewerVersion) {
			return err
		} else if err == nil {
			events, _ := state.Apply(prepared, block.Timestamp(proposal.GetTimestamp())) // A log keeps refused commands, which change nothing.
			for _, event := range events {
				if event.Block != nil {
					tail.ChainHashes = append(tail.ChainHashes, event.Block.Entry.ChainHash[:])
					tail.Blocks = append(tail.Blocks, newLoggedBlock(&event.Block.Entry))
				}
			}
		}
		if countIssuedNumbers(&state.View) != issuedCount {
			tail.Cuts = append(tail.Cuts, cut)
		}
		if state.Config.GetVersion() != configVersion && proposal.GetCommand().GetForcedRecovery() == nil {
			for _, earlier := range tail.GetCuts() {
				earlier.PrecedesConfigChange = true
			}
		}
	}
	tail.Height, tail.Config, tail.Tips = uint64(state.Height), state.Config, listShardTips(&state.View)
	return nil
}

func listShardTips(view *chain.View) (tips []*wire.ShardTip) {
	for shard := range view.Shards {
		status := &view.Shards[shard]
		tips = append(tips, &wire.ShardTip{Number: uint64(status.Number), Height: uint64(status.Height), Epoch: uint64(status.Epoch)})
	}
	return tips
}

// listNewestBlocks returns the blocks of the last maxDescribedEntries of entries.
func listNewestBlocks(entries []appliedEntry) (blocks []*wire.LoggedBlock) {
	for _, entry := range entries[max(0, len(entries)-maxDescribedEntries):] {
		for _, event := range entry.events {
			if event.Block != nil {
				blocks = append(blocks, newLoggedBlock(&event.Block.Entry))
			}
		}
	}
	return blocks
}

func newLoggedBlock(entry *block.Entry) *wire.LoggedBlock {
	header := &entry.Header
	return &wire.LoggedBlock{Height: uint64(entry.Height), Shard: uint32(header.Shard), Number: uint64(header.Number), Epoch: uint64(header.Epoch)}
}

// countIssuedNumbers grows with each new account of any asset, and with each new epoch.
func countIssuedNumbers(view *chain.View) (count uint64) {
	for shard := range view.Shards {
		count += view.Shards[shard].CountAccounts() + uint64(view.Shards[shard].Epoch)
	}
	return count
}
