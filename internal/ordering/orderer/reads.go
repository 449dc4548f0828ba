package orderer

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// readTicks (1 s) is the least time that a batch waits for raft, which drops requests silently.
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

// readServer combines the nodes' ReadIndex requests that arrive together into one round of heartbeats.
type readServer struct {
	*environment
	raft    *raftNode
	queued  []readRequest
	batches []readBatch
}

func (r *readServer) handleRequest(node string, request *wire.ReadIndexRequest) {
	if r.raft.getLeader() == nil || len(r.batches) >= maxReadBatches {
		return
	}
	r.queued = append(r.queued, readRequest{node, request.GetRequestId()})
	if len(r.queued) == 1 {
		r.loop.Post(r.submitBatch)
	}
}

func (r *readServer) submitBatch() {
	context := binary.LittleEndian.AppendUint64(nil, r.loop.Random())
	r.batches, r.queued = append(r.batches, readBatch{string(context), r.tickCount, r.queued}), nil
	r.raft.ReadIndex(context)
	r.raft.processReady()
}

func (r *readServer) completeBatch(state raft.ReadState) {
	index := slices.IndexFunc(r.batches, func(batch readBatch) bool { return batch.context == string(state.RequestCtx) })
	if index < 0 {
		return
	}
	term := r.raft.getTerm()
	for _, request := range r.batches[index].requests {
		r.network.Send(request.node, &wire.ReadIndexReply{RequestId: request.requestID, Index: state.Index, Term: term, IncarnationNumbers: r.raft.peers.numbers})
	}
	r.batches = slices.Delete(r.batches, index, index+1)
}

func (r *readServer) tick() {
	// A follower's read takes a round trip to the leader, and one from there to a majority.
	timeoutTicks := max(readTicks, int(2*r.raft.peers.getResponseTimeout()/tickInterval))
	r.batches = slices.DeleteFunc(r.batches, func(batch readBatch) bool { return r.tickCount-batch.startTick > timeoutTicks })
}
