package orderer

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// readTicks (1 s) is how long a batch waits for raft, which drops requests silently.
	readTicks      = 40
	maxReadBatches = 4096
)

type readRequest struct {
	node      string
	requestID uint64
}

type readBatch struct {
	context   string
	startTick int
	requests  []readRequest
}

// reads combines the nodes' ReadIndex requests that arrive together into one round of heartbeats.
type reads struct {
	queued  []readRequest
	batches []readBatch
}

func (m *member) handleReadIndexRequest(node string, request *wire.ReadIndexRequest) {
	if m.getLeader() != nil && len(m.reads.batches) < maxReadBatches {
		m.reads.queued = append(m.reads.queued, readRequest{node, request.GetRequestId()})
	}
}

// handleTermRequest stays silent during recovery, since the term on disk may be older than a vote that was cast.
func (m *member) handleTermRequest(node string, request *wire.TermRequest) {
	if !m.recovery.hasFloor {
		return
	}
	status := m.raft.BasicStatus()
	reply := &wire.TermReply{RequestId: request.GetRequestId(), Term: status.GetTerm()}
	if status.RaftState == raft.StateLeader && m.isAppliedInTerm() {
		reply.CommitIndex = status.GetCommit()
	}
	m.network.Send(node, reply)
}

func (m *member) submitReads() {
	if r := &m.reads; len(r.queued) > 0 {
		context := binary.LittleEndian.AppendUint64(nil, m.loop.Random())
		r.batches, r.queued = append(r.batches, readBatch{string(context), m.tickCount, r.queued}), nil
		m.raft.ReadIndex(context)
	}
}

func (m *member) completeReads(state raft.ReadState) {
	r := &m.reads
	index := slices.IndexFunc(r.batches, func(batch readBatch) bool { return batch.context == string(state.RequestCtx) })
	if index < 0 {
		return
	}
	term := m.getTerm()
	for _, request := range r.batches[index].requests {
		m.network.Send(request.node, &wire.ReadIndexReply{RequestId: request.requestID, Index: state.Index, Term: term})
	}
	r.batches = slices.Delete(r.batches, index, index+1)
}

func (m *member) expireReads() {
	m.reads.batches = slices.DeleteFunc(m.reads.batches, func(batch readBatch) bool { return m.tickCount-batch.startTick > readTicks })
}
