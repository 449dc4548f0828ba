package orderer

import (
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// batchInterval is the least time between two batches of runs. Each batch costs every orderer and every node some
	// messages and an fsync, whatever its size. See journal/ordering-throughput.md.
	batchInterval = 8 * time.Millisecond
	// duplicateTicks (600 ms) is how long resends of an applied proposal are ignored. A node that missed the result by
	// taking a snapshot gets it from a later resend.
	duplicateTicks = 24
)

type proposalKey struct {
	proposer  string
	requestID uint64
}

// proposalQueue takes the nodes' proposals into the log, in batches. It ignores a resend of one that is queued, in
// the log or just applied, also under an earlier leader, so neither a slow disk nor a failover multiplies the log.
// A node resends whatever is dropped.
type proposalQueue struct {
	*environment
	raft  *raftNode
	clock *ledgerClock

	revocations revocationTracker

	queued            []*wire.Proposal
	isBatchScheduled  bool
	lastBatchTime     time.Time
	forwardedRunCount uint64
	forwardedRunBytes uint64
	// expiryTicks has math.MaxInt for the proposals that this leader has yet to apply.
	expiryTicks map[proposalKey]int
}

// handleProposal queues a proposal, or forwards a node's proposal to the leader.
func (q *proposalQueue) handleProposal(from wire.Peer, received *wire.Proposal) {
	proposal := &wire.Proposal{
		RequestId: received.GetRequestId(), Command: received.GetCommand(), Proposer: received.GetProposer(), SendSequence: received.GetSendSequence(),
	}
	if from.Role == wire.RoleNode {
		proposal.Proposer = from.Name
	}
	key := proposalKey{proposal.GetProposer(), proposal.GetRequestId()}
	isRun := proposal.GetCommand().GetRun() != nil
	forwarder := q.raft.peers.findOther(from)
	if isRun {
		q.raft.peers.observeRun(forwarder, received)
	}
	switch leader := q.raft.getLeader(); {
	case forwarder != nil && !q.revocations.isKnownTo(forwarder):
		// The proposer may be revoked. If it is not, it resends through another orderer.
	case q.raft.isLeader() && q.expiryTicks[key] == 0:
		q.queued, q.expiryTicks[key] = append(q.queued, proposal), math.MaxInt
		q.scheduleBatch(!isRun)
	case leader != nil && !q.raft.isLeader() && from.Role == wire.RoleNode:
		if isRun {
			q.forwardedRunCount, q.forwardedRunBytes = q.forwardedRunCount+1, uint64(len(proposal.GetCommand().GetRun()))
			proposal.ForwardedRunCount = q.forwardedRunCount
		}
		q.network.SendBulk(leader.name, proposal)
	}
}

// scheduleBatch posts even a batch that is due, so that it includes the proposals that have arrived already.
func (q *proposalQueue) scheduleBatch(isUrgent bool) {
	delay := batchInterval - q.loop.Now().Sub(q.lastBatchTime)
	switch {
	case isUrgent || !q.isBatchScheduled && delay <= 0:
		q.loop.Post(q.appendBatch)
	case !q.isBatchScheduled:
		q.loop.AfterFunc(delay, q.appendBatch)
	}
	q.isBatchScheduled = true
}

func (q *proposalQueue) appendBatch() {
	batch, timestamp := q.queued, q.clock.getTime()
	// Raft takes no proposal during a handover. If that fails, or the ledger time is still unknown, a tick appends the batch.
	q.isBatchScheduled = false
	if !q.raft.isLeader() || timestamp == 0 || q.raft.BasicStatus().LeadTransferee != raft.None {
		return
	}
	if record := q.clock.takeRecord(); record != nil {
		batch = slices.Insert(batch, 0, &wire.Proposal{ClockRecord: record})
	}
	if len(batch) == 0 {
		return
	}
	q.queued, q.lastBatchTime = nil, q.loop.Now()
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &q.raft.peers.self.id}
	for _, proposal := range batch {
		proposal.Timestamp, proposal.LeaderVersion, proposal.LeaderIncarnation = uint64(timestamp), version.Max, q.raft.peers.self.incarnation
		if data, err := proto.Marshal(proposal); err == nil { // It fails only for invalid UTF-8, which the transport refuses.
			message.Entries = append(message.Entries, &raftpb.Entry{Data: data})
		}
	}
	if len(message.Entries) == 0 || !q.raft.stepMessage(message) {
		for _, proposal := range batch {
			delete(q.expiryTicks, proposalKey{proposal.GetProposer(), proposal.GetRequestId()})
		}
	}
}

func (q *proposalQueue) tick() {
	if !q.isBatchScheduled {
		q.appendBatch()
	}
	if q.tickCount%backgroundTicks == 0 {
		maps.DeleteFunc(q.expiryTicks, func(_ proposalKey, expiryTick int) bool { return expiryTick <= q.tickCount })
	}
}

func (q *proposalQueue) noteApplied(key proposalKey) {
	q.expiryTicks[key] = q.tickCount + duplicateTicks
}

// handleRoleChange forgets the proposals of an ended leadership, and learns those that a new one inherits.
func (q *proposalQueue) handleRoleChange(appliedIndex uint64) {
	q.queued = nil
	maps.DeleteFunc(q.expiryTicks, func(_ proposalKey, expiryTick int) bool { return expiryTick == math.MaxInt })
	if !q.raft.isLeader() {
		return
	}
	for _, entry := range q.raft.log.listEntriesAfter(appliedIndex) {
		var key wire.ProposalKey
		if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(entry.GetData(), &key) == nil {
			q.expiryTicks[proposalKey{key.GetProposer(), key.GetRequestId()}] = math.MaxInt
		}
	}
}
