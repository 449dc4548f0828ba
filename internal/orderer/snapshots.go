package orderer

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/chainsnapshot"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// snapshotOfferTicks is the interval at which a leader repeats the offer of a snapshot.
	snapshotOfferTicks = 8
	// uploadTicks (2 s) without a request release an upload's snapshot.
	uploadTicks = 80
	// maxUploadsPerRecipient lets a download survive a delayed request of an earlier one.
	maxUploadsPerRecipient = 2
)

// snapshots exchanges snapshots with other processes.
type snapshots struct {
	uploads  []*upload
	download *chainsnapshot.Download
	// received and receivedState are set while raft decides whether to install them.
	received      *wire.ChainSnapshot
	receivedState *ordering.State
}

type upload struct {
	recipient   string
	id          uint64
	requestTick int
	// data is nil until the snapshot is encoded.
	data []byte
}

// captureSnapshot returns a function that encodes state, a copy of the current state, on any goroutine.
func (m *member) captureSnapshot(state *ordering.Snapshot) func() *wire.ChainSnapshot {
	position, isConfigRecorded := m.machine.applied, m.machine.isConfigRecorded
	return func() *wire.ChainSnapshot {
		return &wire.ChainSnapshot{Position: position, State: state.Encode(), IsConfigRecorded: isConfigRecorded}
	}
}

func (m *member) tickSnapshots() {
	s := &m.snapshots
	s.uploads = slices.DeleteFunc(s.uploads, func(u *upload) bool { return m.tickCount-u.requestTick > uploadTicks })
	if m.tickCount%snapshotOfferTicks == 0 && m.getLeader() == m.self {
		// This affects only a peer that has yet to acknowledge a snapshot.
		for _, recipient := range m.peers {
			m.raft.ReportSnapshot(recipient.id, raft.SnapshotFailure)
		}
	}
}

func (m *member) handleSnapshotRequest(from wire.Peer, request *wire.ChainSnapshotRequest) {
	s := &m.snapshots
	var ownIndexes []int
	for index, u := range s.uploads {
		if u.recipient != from.Name {
			continue
		}
		if u.id == request.GetDownloadId() {
			m.sendSnapshotChunk(u, request.GetOffset())
			return
		}
		ownIndexes = append(ownIndexes, index)
	}
	if request.GetOffset() != 0 || from.Role == wire.RoleNode && !m.isAppliedInTerm() {
		return
	}
	if len(ownIndexes) >= maxUploadsPerRecipient {
		s.uploads = slices.Delete(s.uploads, ownIndexes[0], ownIndexes[0]+1)
	}
	m.startUpload(from, request.GetDownloadId())
}

func (m *member) startUpload(recipient wire.Peer, id uint64) {
	u := &upload{recipient: recipient.Name, id: id}
	m.snapshots.uploads = append(m.snapshots.uploads, u)
	m.sendSnapshotChunk(u, 0)
	var encode func() *wire.ChainSnapshot
	if state := m.machine.state; recipient.Role == wire.RoleNode {
		encode = m.captureSnapshot(state.Snapshot(ordering.ListHostedShards(state.Config, recipient.Name)))
	} else {
		encode = m.captureSnapshot(state.SnapshotAll())
	}
	var data []byte
	var err error
	m.loop.Go(func() { data, err = proto.Marshal(encode()) }, func() {
		if err != nil {
			m.fail(fmt.Errorf("encode a snapshot for %s: %w", recipient.Name, err))
			return
		}
		u.data = data
		m.sendSnapshotChunk(u, 0)
	})
}

func (m *member) sendSnapshotChunk(u *upload, offset uint64) {
	u.requestTick = m.tickCount
	rest := u.data[min(offset, uint64(len(u.data))):]
	size := min(len(rest), m.options.Tuning.SnapshotChunkBytes)
	m.network.SendBulk(u.recipient, &wire.ChainSnapshotChunk{DownloadId: u.id, Offset: offset, Data: rest[:size], IsLast: size == len(rest)})
}

func (m *member) handleSnapshotChunk(chunk *wire.ChainSnapshotChunk) {
	if m.snapshots.download != nil {
		m.snapshots.download.HandleChunk(chunk)
	}
}

// handleSnapshotOffer downloads the leader's current state, and then gives raft a MsgSnap for that state.
func (m *member) handleSnapshotOffer(leader *peer, offer *raftpb.Message) {
	s := &m.snapshots
	if offer.GetSnapshot().GetMetadata().GetIndex() <= m.raft.BasicStatus().GetCommit() {
		m.stepRaft(offer) // Raft only acknowledges it.
		return
	}
	if s.download != nil {
		if s.download.Source == leader.name {
			return
		}
		s.download.Cancel()
	}
	incarnation := leader.incarnation
	s.download = chainsnapshot.Start(m.loop, m.network, leader.name, func(result chainsnapshot.Result, err error) {
		download := s.download
		var state *ordering.State
		m.loop.Go(func() {
			if err == nil {
				state, err = ordering.RestoreState(result.State)
			}
		}, func() {
			if s.download != download {
				return
			}
			s.download = nil
			// The state must be a prefix of the log that the leader had in the offer's term.
			if err != nil || leader.incarnation != incarnation || result.Message.GetPosition().GetTerm() > offer.GetTerm() {
				m.logger.Info("discarded a snapshot download", "leader", leader.name, "error", err)
				return
			}
			m.stepSnapshot(offer, result.Message, state)
		})
	})
}

func (m *member) stepSnapshot(offer *raftpb.Message, snapshot *wire.ChainSnapshot, state *ordering.State) {
	s := &m.snapshots
	offer.Snapshot = m.log.buildSnapshot(snapshot.GetPosition())
	if offer.GetTerm() < m.getTerm() || !m.checkCommittedPrefix(offer) {
		return
	}
	s.received, s.receivedState = snapshot, state
	m.stepRaft(offer)
	m.processReady()
	s.received, s.receivedState = nil, nil
	m.applyCommitted()
	m.processReady()
}

// installSnapshot adopts the snapshot that raft has accepted, and returns it.
func (m *member) installSnapshot() *wire.ChainSnapshot {
	s := &m.snapshots
	m.logger.Info("installing a snapshot", "index", s.received.GetPosition().GetIndex(), "height", s.receivedState.Height)
	m.checkpoints.newEntryCount, m.checkpoints.newByteCount = 0, 0
	m.resetState(s.receivedState, s.received)
	m.publishConfig(s.receivedState.Config)
	return s.received
}
