package orderer

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxAppendBytes holds a whole batch of proposals, since raft sends the rest of one only after an acknowledgement.
	maxAppendBytes     = 2 << 20
	maxInflightAppends = 1024
	// maxInflightBytes carries 200 MB/s to a peer that is 80 ms away.
	maxInflightBytes    = 16 << 20
	maxUncommittedBytes = 256 << 20
	maxApplyingBytes    = 32 << 20
	// unusedElectionTicks (310 days) disables raft's own timer, whose period is fixed. The type election has the timers.
	unusedElectionTicks = 1 << 30
	// repeatedAppendTicks (100 ms) is the least interval between appends to one peer at the same index.
	repeatedAppendTicks = 4
	// placeholderID is a raft ID that no orderer has.
	placeholderID = chain.MaxOrderers + 1
)

// raftListener receives the output of raft that is neither for the disk nor for the network.
type raftListener interface {
	// handleAppended receives entries that have entered the log, before they are durable.
	handleAppended(entries []*raftpb.Entry)
	// handleCommitted receives a MsgStorageApply.
	handleCommitted(message *raftpb.Message)
	handleReadState(state raft.ReadState)
	handleRoleChange(role raft.StateType)
}

// raftNode connects raft to the log and the peers. It binds each message to the incarnations of its two ends, and
// delivers acknowledgements and votes, which are responses of a storage message, only after that message's fsync.
type raftNode struct {
	*environment
	*raft.RawNode
	log      *raftLog
	peers    *peerSet
	listener raftListener
	relay    *appendRelay

	isReadyScheduled bool
	// offered is set while raft decides whether to install it.
	offered *wire.ChainSnapshot
	// lastSent is indexed like peers.all.
	lastSent []sentMessage
}

// sentMessage identifies the last MsgApp with entries, or the last positive MsgAppResp, to one peer.
type sentMessage struct {
	key  sentMessageKey
	tick int
}

type sentMessageKey struct {
	kind                     raftpb.MessageType
	incarnation, term, index uint64
}

func newRaftNode(env *environment, log *raftLog, peers *peerSet, listener raftListener) (*raftNode, error) {
	raw, err := raft.NewRawNode(&raft.Config{
		ID: peers.self.id, Storage: log, Applied: log.getCompactedIndex(), Logger: newRaftLogger(env.logger),
		ElectionTick: unusedElectionTicks, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, ReadOnlyOption: raft.ReadOnlySafe,
		// The leader stamps each proposal, so orderers forward proposals outside raft.
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes, MaxCommittedSizePerReady: maxApplyingBytes,
	})
	n := &raftNode{environment: env, RawNode: raw, log: log, peers: peers, listener: listener, lastSent: make([]sentMessage, len(peers.all))}
	n.relay = &appendRelay{environment: env, raft: n, routes: make([]relayRoute, len(peers.all))}
	return n, err
}

func (n *raftNode) getTerm() uint64 { return n.BasicStatus().GetTerm() }

// getLeader returns the leader that this orderer follows or is, or nil.
func (n *raftNode) getLeader() *peer {
	if id := n.BasicStatus().Lead; id != raft.None {
		return n.peers.all[id-1]
	}
	return nil
}

func (n *raftNode) isLeader() bool { return n.getLeader() == n.peers.self }

func (n *raftNode) runPeriodicWork() {
	n.log.writeLatency.Tick(tickInterval)
	n.log.writeDelay.Tick(tickInterval)
	n.relay.tick()
	if n.tickCount%backgroundTicks == 0 && n.isLeader() {
		// This repeats the offer to a peer that has yet to acknowledge a snapshot.
		for _, recipient := range n.peers.all {
			n.ReportSnapshot(recipient.id, raft.SnapshotFailure)
		}
	}
}

// stepMessage reports whether raft took message.
func (n *raftNode) stepMessage(message *raftpb.Message) bool {
	err := n.Step(message)
	if err != nil {
		n.logger.Debug("raft dropped a message", "type", message.GetType(), "error", err)
	}
	n.scheduleReady()
	return err == nil
}

// stepSnapshot gives raft a MsgSnap for checkpoint, and reports whether raft has replaced its log with it.
func (n *raftNode) stepSnapshot(offer *raftpb.Message, checkpoint *wire.ChainSnapshot) bool {
	n.offered = checkpoint
	n.stepMessage(offer)
	n.processReady()
	isInstalled := n.offered == nil
	n.offered = nil
	return isInstalled
}

// scheduleReady processes raft's output after the messages that are already queued, so that they share one write.
func (n *raftNode) scheduleReady() {
	if !n.isReadyScheduled {
		n.isReadyScheduled = true
		n.loop.Post(func() {
			n.processReady()
			n.isReadyScheduled = false
		})
	}
}

// processReady routes raft's output. Afterwards, log holds every entry that raft has accepted.
func (n *raftNode) processReady() {
	for !n.loop.isStopped && n.HasReady() {
		ready := n.Ready()
		var relayed []*raftpb.Message
		for _, message := range ready.Messages {
			switch message.GetTo() {
			case raft.LocalAppendThread:
				n.appendToLog(message, ready.MustSync)
			case raft.LocalApplyThread:
				n.listener.handleCommitted(message)
			case placeholderID:
			default:
				if n.relay.isRelayed(message) {
					relayed = append(relayed, message)
				} else {
					n.prepareDelivery(message)()
				}
			}
		}
		for _, message := range relayed {
			n.prepareDelivery(message)()
		}
		for _, state := range ready.ReadStates {
			n.listener.handleReadState(state)
		}
		if ready.SoftState != nil {
			n.listener.handleRoleChange(ready.RaftState)
		}
	}
}

// appendToLog handles a MsgStorageAppend.
func (n *raftNode) appendToLog(message *raftpb.Message, mustSync bool) {
	change := storage.LogChange{Entries: message.GetEntries(), HardState: n.BasicStatus().HardState}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		change.Checkpoint, change.TruncateIndex, n.offered = n.offered, snapshot.GetMetadata().GetIndex()+1, nil
	}
	if err := n.log.applyChange(change, mustSync); err != nil {
		n.fail(err)
		return
	}
	n.relay.countEntries(change.Entries)
	var deliveries []func()
	for _, response := range message.GetResponses() {
		deliveries = append(deliveries, n.prepareDelivery(response))
	}
	n.log.committer.Commit(func() {
		for _, deliver := range deliveries {
			deliver()
		}
	})
	n.listener.handleAppended(change.Entries)
}

// writeCommitIndex stores the commit index, which is otherwise written only with the next entry or vote.
func (n *raftNode) writeCommitIndex() {
	n.processReady()
	if !n.loop.isStopped {
		n.appendToLog(&raftpb.Message{}, true)
	}
}

// prepareDelivery addresses a raft message to the recipient's current incarnation, and returns the
// function that delivers it.
func (n *raftNode) prepareDelivery(message *raftpb.Message) func() {
	recipient := n.peers.all[message.GetTo()-1]
	if recipient == n.peers.self {
		return func() { n.stepMessage(message) }
	}
	if n.isRedundant(recipient, message) {
		return func() {}
	}
	envelope, send := n.peers.buildEnvelope(recipient), n.network.Send
	envelope.Entries, message.Entries = convertEntries(message.GetEntries()), nil
	if message.GetType() == raftpb.MsgApp {
		send, recipient = n.network.SendBulk, n.relay.routeAppend(recipient, envelope)
	}
	return func() {
		var err error
		if envelope.RaftMessage, err = proto.Marshal(message); err != nil {
			n.fail(fmt.Errorf("encode raft message %s: %w", message.GetType(), err))
			return
		}
		send(recipient.name, envelope)
	}
}

func convertEntries(entries []*raftpb.Entry) (converted []*wire.LogEntry) {
	for _, entry := range entries {
		converted = append(converted, &wire.LogEntry{Term: entry.GetTerm(), Index: entry.GetIndex(), Data: entry.GetData()})
	}
	return converted
}

// isRedundant reports whether message repeats a recent one. Raft repeats a probe for every heartbeat response, and a
// peer that resumes after a pause answers all its queued heartbeats at once. Raft also acknowledges each new commit index.
func (n *raftNode) isRedundant(recipient *peer, message *raftpb.Message) bool {
	minTicks := 1
	if message.GetType() == raftpb.MsgApp && len(message.GetEntries()) > 0 {
		minTicks = repeatedAppendTicks
	} else if message.GetType() != raftpb.MsgAppResp || message.GetReject() {
		return false
	}
	last, key := &n.lastSent[recipient.getIndex()], sentMessageKey{message.GetType(), recipient.incarnation, message.GetTerm(), message.GetIndex()}
	if key == last.key && n.tickCount-last.tick < minTicks {
		return true
	}
	*last = sentMessage{key, n.tickCount}
	return false
}

// sendResponse answers request in its own term, without raft.
func (n *raftNode) sendResponse(request, response *raftpb.Message) {
	response.From, response.To, response.Term = request.To, request.From, request.Term
	n.prepareDelivery(response)()
}

// decodeMessage returns the raft message in envelope, or nil if it is not for this incarnation.
func (n *raftNode) decodeMessage(sender *peer, envelope *wire.OrdererEnvelope) *raftpb.Message {
	message, self := &raftpb.Message{}, n.peers.self
	if envelope.GetRecipientIncarnation() != self.incarnation {
		return nil
	}
	if err := proto.Unmarshal(envelope.GetRaftMessage(), message); err != nil || message.GetFrom() != sender.id || message.GetTo() != self.id {
		// A former leader forwards a MsgReadIndex under the original sender's ID. The node repeats that read.
		n.logger.Debug("dropped a raft message", "sender", sender.name, "from", message.GetFrom(), "to", message.GetTo(), "error", err)
		return nil
	}
	for _, entry := range envelope.GetEntries() {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Data: entry.GetData()})
	}
	return message
}

// replaceIncarnation must precede the handling of any message from a new incarnation of sender.
func (n *raftNode) replaceIncarnation(sender *peer, incarnation uint64) {
	// What raft has produced so far is for the previous incarnation.
	n.processReady()
	sender.incarnation, n.peers.self.voteNonce = incarnation, n.drawNonce()
	if !n.isLeader() {
		return
	}
	// The leader must probe the peer's log again, since it may have lost entries that the previous incarnation
	// acknowledged. Raft forgets a voter's progress only when the voter is removed. The steps below end in the
	// configuration that they start from, so they need no log entry. The placeholder, which acknowledges nothing,
	// keeps each intermediate quorum from being smaller than a majority.
	applyChange := func(kind raftpb.ConfChangeType, id uint64) {
		n.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
	}
	applyChange(raftpb.ConfChangeAddNode, placeholderID)
	applyChange(raftpb.ConfChangeRemoveNode, sender.id)
	applyChange(raftpb.ConfChangeAddNode, sender.id)
	applyChange(raftpb.ConfChangeRemoveNode, placeholderID)
	n.scheduleReady()
}

// Describe implements recovery.Raft.
func (n *raftNode) Describe() *wire.RecoveryReply {
	n.processReady()
	return &wire.RecoveryReply{Term: n.getTerm(), Position: n.log.getLastPosition(), IsLeader: n.isLeader(), HasLeader: n.getLeader() != nil}
}

// RaiseTerm implements recovery.Raft.
func (n *raftNode) RaiseTerm(term uint64) {
	if id := n.peers.self.id; term > n.getTerm() {
		n.stepMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, To: &id, Term: &term})
	}
	n.processReady()
}

// RunWhenDurable implements recovery.Raft.
func (n *raftNode) RunWhenDurable(callback func()) {
	n.processReady()
	n.log.committer.Commit(callback)
}

// raftLogger logs raft's warnings and errors at their own level, and its other messages at debug level.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}, logger}
}

func (l raftLogger) Warningf(format string, arguments ...any) {
	l.logger.Warn("raft: " + fmt.Sprintf(format, arguments...))
}

func (l raftLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("raft: " + fmt.Sprintf(format, arguments...))
}
