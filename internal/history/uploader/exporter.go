package uploader

import (
	"context"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// exporter answers the requests of rounds, with at most one export of each shard in progress.
type exporter struct {
	*Service
	jobs map[block.ShardID]*exportJob
	// pauseEnd is nil unless the exports are paused, and is closed when they resume. cancelResumption belongs to its timer.
	pauseEnd         atomic.Pointer[chan struct{}]
	cancelResumption func()
}

// WaitForExportTurn blocks while the uploader has paused the exports. It must precede each write of a snapshot's object.
func (s *Service) WaitForExportTurn(ctx context.Context) error {
	if pauseEnd := s.exporter.pauseEnd.Load(); pauseEnd != nil {
		select {
		case <-*pauseEnd:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// setPaused starts, extends or ends a pause. A pause also ends by itself, in case the uploader fails.
func (e *exporter) setPaused(isPaused bool) {
	pauseEnd := e.pauseEnd.Load()
	if pauseEnd != nil {
		e.cancelResumption()
	}
	switch {
	case isPaused:
		e.pauseEnd.CompareAndSwap(nil, new(make(chan struct{})))
		e.cancelResumption = e.Loop.AfterFunc(2*exportPollInterval, func() { e.setPaused(false) })
	case pauseEnd != nil:
		e.pauseEnd.Store(nil)
		close(*pauseEnd)
	}
}

// exportJob is the newest export of a shard. A finished one stays, in case its reply is lost.
type exportJob struct {
	roundID  uint64
	snapshot *wire.ShardSnapshot
}

func (e *exporter) handleRequest(from string, request *wire.ShardSnapshotRequest) {
	e.setPaused(request.GetShouldPause())
	shard := block.ShardID(request.GetShardId())
	sendReply := func(reply *wire.ShardSnapshotReply) {
		reply.Id, reply.ShardId = request.GetId(), request.GetShardId()
		e.Network.Send(from, reply)
	}
	switch job := e.jobs[shard]; {
	case uint32(shard) >= e.Origin.Genesis.GetShardCount():
		return
	case job != nil && (job.snapshot == nil || job.roundID == request.GetId()):
		sendReply(&wire.ShardSnapshotReply{Snapshot: job.snapshot})
		return
	}
	job := &exportJob{roundID: request.GetId()}
	e.jobs[shard] = job
	e.Shards.ExportSnapshot(request, func(snapshot *wire.ShardSnapshot, err error) {
		e.Loop.Post(func() {
			if err != nil {
				delete(e.jobs, shard)
				sendReply(&wire.ShardSnapshotReply{Error: err.Error()})
				return
			}
			job.snapshot = snapshot
			sendReply(&wire.ShardSnapshotReply{Snapshot: snapshot})
		})
	})
}
