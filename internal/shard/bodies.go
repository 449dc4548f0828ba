package shard

import (
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

// bodySaver tracks the bodies on their way to the disk, and with them the disk's latency.
type bodySaver struct {
	pending []pendingSave
	// averageLatency is a moving average over completed saves.
	averageLatency time.Duration
	// discardedEpoch is the epoch before which uncommitted bodies have been discarded.
	discardedEpoch block.Epoch
}

type pendingSave struct {
	hash      block.Hash
	startTime time.Time
	startTick int
}

func (s *bodySaver) isSaving(hash block.Hash) bool {
	return slices.ContainsFunc(s.pending, func(save pendingSave) bool { return save.hash == hash })
}

// getDiskLatency estimates the time to save a body. A save that hangs counts before it completes.
func (r *Replica) getDiskLatency() time.Duration {
	if len(r.bodies.pending) == 0 {
		return r.bodies.averageLatency
	}
	return max(r.bodies.averageLatency, r.measureSave(r.bodies.pending[0]))
}

// measureSave returns the time since a save started, less any pause of the whole process.
func (r *Replica) measureSave(save pendingSave) time.Duration {
	return min(r.Loop.Now().Sub(save.startTime), time.Duration(r.ticks-save.startTick+1)*tickInterval)
}

// saveBody writes a body to the store. done runs after the fsync, unless the store was closed, the
// same body is already being saved, or too many are waiting.
func (r *Replica) saveBody(hash block.Hash, encoded []byte, done func()) {
	if r.bodies.isSaving(hash) || len(r.bodies.pending) >= maxPendingSaves {
		return
	}
	save, storeID := pendingSave{hash: hash, startTime: r.Loop.Now(), startTick: r.ticks}, r.storeID
	r.bodies.pending = append(r.bodies.pending, save)
	r.store.SaveBody(hash, encoded, func() {
		if r.storeID != storeID || r.closed {
			return
		}
		r.bodies.pending = slices.DeleteFunc(r.bodies.pending, func(other pendingSave) bool { return other.hash == hash })
		r.bodies.averageLatency += (r.measureSave(save) - r.bodies.averageLatency) / 4
		done()
		r.advanceStore()
	})
}

func (r *Replica) handleBlockBody(from *peer, message *wire.BlockBody) {
	// A replica that is about to replace its store takes no responsibility for new bodies.
	if r.store == nil || r.download != nil || message.GetRequiresAcknowledgement() && r.prefersCheckpoint() {
		return
	}
	body, err := block.PeekBody(message.GetBody())
	if err != nil || body.Shard != r.Shard {
		r.Logger.Warn("ignored a malformed or misrouted block body", "from", from.name, "error", err)
		return
	}
	if body.Number <= r.tip.Header.Number {
		return
	}
	hash := block.HashBody(message.GetBody())
	if index := body.Number - r.tip.Header.Number - 1; index < block.Number(len(r.catchUp.entries)) {
		if r.catchUp.entries[index].Header.BodyHash != hash {
			return
		}
		r.catchUp.requestTick = r.ticks
	} else if body.Epoch < r.getStatus().Epoch {
		return
	}
	r.saveBody(hash, message.GetBody(), func() {
		if message.GetRequiresAcknowledgement() {
			r.Network.Send(from.name, &wire.BodySaved{Shard: uint32(r.Shard), Number: uint64(body.Number), Hash: hash[:], StoreId: r.storeID})
		}
	})
}
