package shard

import (
	"errors"
	"fmt"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/store"
	"github.com/pollard-pay/pollard/internal/wire"
)

// catchUp is the work that brings the store up to the chain. Entries always come from the orderers
// and bodies are addressed by the hash in an entry, so a peer cannot supply a wrong block.
type catchUp struct {
	// changingStore is set while the store is being opened or closed.
	changingStore bool
	// entries are ordered and not yet committed. Invariant: their numbers continue from Replica.tip.
	entries         []block.Entry
	fetchingEntries bool
	// Bodies up to requestedNumber were requested at requestTick.
	requestedNumber block.Number
	requestTick     int
	requestCount    int
	// archivedNumber is a block whose body a peer no longer has.
	archivedNumber block.Number
	// verifiedNumber is the tip whose hash was last compared with the chain's.
	verifiedNumber block.Number
}

// queueEntry keeps entry if it is the next one. Other entries are fetched when they are needed.
func (r *Replica) queueEntry(entry *block.Entry) {
	queued := len(r.catchUp.entries)
	if r.store != nil && queued < maxQueuedEntries && entry.Header.Number == r.tip.Header.Number+block.Number(queued)+1 {
		r.catchUp.entries = append(r.catchUp.entries, *entry)
	}
}

// countMissingBlocks returns the number of ordered blocks that the store lacks.
func (r *Replica) countMissingBlocks() int {
	return max(0, int(r.getStatus().Number)-int(r.tip.Header.Number))
}

// IsCaughtUp reports whether the store holds exactly the blocks that the chain has ordered.
func (r *Replica) IsCaughtUp() bool {
	return r.store != nil && r.tip.Header.Number == r.getStatus().Number
}

// advanceStore commits every ordered block whose body is saved and requests what is missing.
func (r *Replica) advanceStore() {
	for commitCount := 0; r.store != nil && r.download == nil && r.countMissingBlocks() > 0; commitCount++ {
		switch {
		case commitCount == maxCommitsPerTask:
			r.post(r.advanceStore)
		case len(r.catchUp.entries) == 0:
			r.fetchEntries()
		case !r.store.HasBody(r.catchUp.entries[0].Header.BodyHash):
			r.fetchBodies()
		default:
			r.commitNextEntry()
			continue
		}
		return
	}
	if r.IsCaughtUp() {
		r.publishAppliedState()
	}
}

func (r *Replica) commitNextEntry() {
	entry := &r.catchUp.entries[0]
	var body *block.Body
	if r.leader != nil {
		body = r.leader.releaseBlock(entry)
	}
	if err := r.store.Commit(entry, body); err != nil {
		r.handleStoreError(r.storeID, err)
		return
	}
	r.tip, r.catchUp.entries = *entry, r.catchUp.entries[1:]
}

func (r *Replica) publishAppliedState() {
	r.hasInstalledCheckpoint = false
	status := r.getStatus()
	if r.catchUp.verifiedNumber != status.Number {
		if hash := r.tip.Header.Hash(); hash != status.Hash {
			r.handleStoreError(r.storeID, fmt.Errorf("block %d has hash %s, but the chain has %s", status.Number, hash, status.Hash))
			return
		}
		r.catchUp.verifiedNumber = status.Number
	}
	// Every ordered block of an earlier epoch is committed, and no other one can be ordered.
	if r.bodies.discardedEpoch != status.Epoch {
		r.bodies.discardedEpoch = status.Epoch
		r.store.DiscardBodies(status.Epoch)
	}
	r.store.DropBodies(block.Height(r.view.Config.GetArchivedHeight()))
	r.applied = query.View{
		Store: r.store, Shard: r.Shard, ShardCount: len(r.view.Shards),
		Height: r.view.Height, Number: status.Number, Inbox: r.inbox,
	}
	if r.leader != nil {
		r.leader.maybeLoadState()
	}
	r.releaseHeightWaiters()
}

func (r *Replica) fetchEntries() {
	if r.catchUp.fetchingEntries {
		return
	}
	r.catchUp.fetchingEntries = true
	r.Chain.ListShardEntries(r.Shard, r.tip.Header.Number+1, maxQueuedEntries/2, func(entries []block.Entry, err error) {
		r.post(func() {
			r.catchUp.fetchingEntries = false
			if err != nil || len(entries) == 0 {
				r.Logger.Debug("no chain entries for catch-up; retrying on the next tick", "error", err)
				return
			}
			for index := range entries {
				r.queueEntry(&entries[index])
			}
			r.advanceStore()
		})
	})
}

func (r *Replica) fetchBodies() {
	state := &r.catchUp
	first := &state.entries[0].Header
	isRequested := first.Number <= state.requestedNumber && r.ticks-state.requestTick <= resendTicks
	if isRequested || r.bodies.isSaving(first.BodyHash) || r.maybeStartDownload() {
		return
	}
	// A peer that has not committed the block may still have saved its body.
	source := r.choosePeer(func(heartbeat *wire.ReplicaHeartbeat) bool { return heartbeat.GetNumber() >= uint64(first.Number) })
	if source == nil {
		source = r.choosePeer(func(heartbeat *wire.ReplicaHeartbeat) bool { return heartbeat.GetStoreId() != 0 })
	}
	if source == nil {
		return
	}
	request := &wire.BodyRequest{Shard: uint32(r.Shard), FirstNumber: uint64(first.Number)}
	for index := range min(len(state.entries), maxBodiesPerRequest) {
		hash := state.entries[index].Header.BodyHash
		if r.store.HasBody(hash) {
			break
		}
		request.Hashes = append(request.Hashes, hash[:])
	}
	state.requestedNumber, state.requestTick = first.Number+block.Number(len(request.Hashes))-1, r.ticks
	r.Network.Send(source.name, request)
}

// choosePeer returns a connected peer whose heartbeat satisfies predicate, in rotation, or nil.
func (r *Replica) choosePeer(predicate func(*wire.ReplicaHeartbeat) bool) *peer {
	for range r.peers {
		r.catchUp.requestCount++
		if member := r.peers[r.catchUp.requestCount%len(r.peers)]; r.isConnected(member) && predicate(member.heartbeat) {
			return member
		}
	}
	return nil
}

func (r *Replica) handleBodyRequest(from *peer, request *wire.BodyRequest) {
	if r.store == nil || from.readingBodies || len(request.GetHashes()) > maxBodiesPerRequest {
		return
	}
	from.readingBodies = true
	source, storeID := r.store, r.storeID
	var bodies [][]byte
	var err error
	r.Loop.Go(func() {
		for index, encodedHash := range request.GetHashes() {
			var hash block.Hash
			copy(hash[:], encodedHash)
			var body []byte
			if body, err = source.ReadBody(block.Number(request.GetFirstNumber())+block.Number(index), hash); err != nil {
				return
			}
			bodies = append(bodies, body)
		}
	}, func() {
		from.readingBodies = false
		for _, body := range bodies {
			r.Network.SendBulk(from.name, &wire.BlockBody{Shard: uint32(r.Shard), Body: body})
		}
		switch {
		case errors.Is(err, store.ErrArchived):
			r.Network.Send(from.name, &wire.BodyArchived{Shard: uint32(r.Shard), Number: request.GetFirstNumber() + uint64(len(bodies))})
		case err != nil && !errors.Is(err, store.ErrNotFound):
			r.handleStoreError(storeID, err)
		}
	})
}
