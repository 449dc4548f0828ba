package shard

import (
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// upload is a checkpoint that one peer is copying.
type upload struct {
	transferID uint64
	// checkpoint is nil while it is being created.
	checkpoint   *store.Checkpoint
	checkpointID uint64
	reading      bool
	requestTick  int
}

// releaseUpload ends the peer's upload. Work in progress releases the checkpoint when it completes.
func (p *peer) releaseUpload() {
	if p.upload != nil && p.upload.checkpoint != nil && !p.upload.reading {
		p.upload.checkpoint.Release()
	}
	p.upload = nil
}

func (r *Replica) handleCheckpointRequest(from *peer, request *wire.CheckpointRequest) {
	if current := from.upload; current != nil && current.transferID == request.GetTransferId() {
		current.requestTick = r.ticks
		r.sendChunk(from, request)
		return
	}
	if r.store == nil || request.GetFileIndex() != 0 || request.GetOffset() != 0 {
		return
	}
	from.releaseUpload()
	current, storeID := &upload{transferID: request.GetTransferId(), requestTick: r.ticks}, r.storeID
	from.upload = current
	r.store.CreateCheckpoint(func(checkpoint *store.Checkpoint, err error) {
		switch {
		case err != nil:
			r.handleStoreError(storeID, err)
		case from.upload != current:
			checkpoint.Release()
		default:
			current.checkpoint, current.checkpointID = checkpoint, r.Loop.Random()
			r.sendChunk(from, request)
		}
	})
}

func (r *Replica) sendChunk(to *peer, request *wire.CheckpointRequest) {
	current, storeID := to.upload, r.storeID
	checkpoint := current.checkpoint
	if checkpoint == nil || current.reading || int(request.GetFileIndex()) >= len(checkpoint.Files) {
		return
	}
	file := checkpoint.Files[request.GetFileIndex()]
	if request.GetOffset() < 0 || request.GetOffset() > file.Size {
		return
	}
	chunk := &wire.CheckpointChunk{
		Shard: uint32(r.Shard), TransferId: current.transferID, CheckpointId: current.checkpointID,
		FileIndex: request.GetFileIndex(), Offset: request.GetOffset(), FileCount: uint32(len(checkpoint.Files)),
		FileName: file.Name, FileSize: file.Size, TipNumber: uint64(checkpoint.Tip.Header.Number),
		Data: make([]byte, min(int64(r.Tuning.ChunkBytes), file.Size-request.GetOffset())),
	}
	current.reading = true
	var count int
	var err error
	r.Loop.Go(func() { count, err = checkpoint.ReadAt(file.Name, chunk.GetData(), chunk.GetOffset()) }, func() {
		current.reading = false
		switch {
		case to.upload != current:
			checkpoint.Release()
		case count < len(chunk.GetData()):
			r.handleStoreError(storeID, err)
		default:
			r.Network.SendBulk(to.name, chunk)
		}
	})
}
