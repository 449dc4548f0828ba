package uploader

import (
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// exporter answers the requests of rounds, with at most one export of each shard in progress.
type exporter struct {
	*Service
	jobs map[block.ShardID]*exportJob
}

// exportJob is the newest export of a shard. A finished one stays, in case its reply is lost.
type exportJob struct {
	roundID  uint64
	snapshot *wire.ShardSnapshot
}

func (e *exporter) handleRequest(from string, request *wire.ShardSnapshotRequest) {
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
