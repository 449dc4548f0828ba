package orderer

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/chainsnapshot"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// snapshotReceiver turns a MsgSnap, which is only an offer, into a download of the leader's current state.
type snapshotReceiver struct {
	*environment
	raft    *raftNode
	applier *applier
	// onReceived gets the offer, changed to describe the downloaded state.
	onReceived    func(offer *raftpb.Message, checkpoint *wire.ChainSnapshot, state *chain.State)
	download      *chainsnapshot.Download
	downloadTimer detector.ProgressTimer
}

func (s *snapshotReceiver) handleChunk(chunk *wire.ChainSnapshotChunk) {
	if s.download != nil {
		s.download.HandleChunk(chunk)
	}
}

func (s *snapshotReceiver) handleOffer(leader *peer, offer *raftpb.Message) {
	if offer.GetSnapshot().GetMetadata().GetIndex() <= s.raft.BasicStatus().GetCommit() {
		s.raft.stepMessage(offer) // Raft only acknowledges it.
		return
	}
	if s.download != nil {
		if s.download.Source == leader.name {
			return
		}
		s.download.Cancel()
	}
	incarnation := leader.incarnation
	s.download = chainsnapshot.Start(s.loop, s.network, leader.name, nil, &s.downloadTimer, func(result chainsnapshot.Result, err error) {
		download := s.download
		var state *chain.State
		s.loop.Go(func() {
			if err == nil {
				state, err = chain.RestoreState(result.State)
			}
		}, func() {
			if s.download != download {
				return
			}
			// The state must be a prefix of the log that the leader had in the offer's term.
			if err != nil || leader.incarnation != incarnation || result.Message.GetPosition().GetTerm() > offer.GetTerm() {
				s.download = nil
				s.logger.Info("discarded a snapshot download", "leader", leader.name, "error", err)
				return
			}
			s.runWhenApplied(download, s.commitCoveredEntries(offer, result.Message), func() {
				s.download = nil
				if leader.incarnation == incarnation {
					offer.Snapshot = s.raft.log.buildSnapshot(result.Message.GetPosition())
					s.onReceived(offer, result.Message, state)
				}
			})
		})
	})
}

// commitCoveredEntries commits the entries of this log that checkpoint includes, and returns the commit index. The
// checkpoint lacks their chain records, and this log may be the last source of those.
func (s *snapshotReceiver) commitCoveredEntries(offer *raftpb.Message, checkpoint *wire.ChainSnapshot) uint64 {
	s.raft.processReady()
	terms, log := decodeTermHistory(checkpoint), s.raft.log
	for index := log.getLastPosition().GetIndex(); index > s.raft.BasicStatus().GetCommit() && offer.GetTerm() >= s.raft.getTerm(); index-- {
		if terms.includesPosition(log.getPosition(index)) {
			s.raft.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: offer.From, To: offer.To, Term: offer.Term, Commit: new(index)})
			break
		}
	}
	return s.raft.BasicStatus().GetCommit()
}

// runWhenApplied runs callback once the entry at index is applied, unless download is cancelled first.
func (s *snapshotReceiver) runWhenApplied(download *chainsnapshot.Download, index uint64, callback func()) {
	switch {
	case s.download != download:
	case s.applier.position.GetIndex() >= index:
		callback()
	default:
		s.loop.AfterFunc(tickInterval, func() { s.runWhenApplied(download, index, callback) })
	}
}
