package replica

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// committer brings the store up to the chain. Entries come from the orderers or the verified history, and bodies are
// addressed by the hash in an entry, so a peer cannot supply a wrong block.
type committer struct {
	env      *environment
	storage  *storage
	cache    *blockCache
	repairer *repairer
	// onCommit is called just before a commit, and may return the decoded body. onCommitted follows it, and onCaughtUp
	// each new applied state.
	onCommit    func(entry *block.Entry) *block.Body
	onCommitted func(entry *block.Entry, body []byte)
	onCaughtUp  func()
	progress
}

// progress is the part of a committer that belongs to one opening of the store.
type progress struct {
	// entries are ordered and not yet committed. Invariant: their numbers continue from the store's tip.
	entries                            []block.Entry
	isFetchingEntries, isReadingBodies bool
	// work is the weight committed since the last yield. It outlasts a call, since one task may apply many updates of the chain.
	work   int
	bodies bodyFetcher
	// No read of the location starts before locationRetryTick.
	isReadingLocation bool
	locationRetryTick int
	// locationErr is the failure of the last such read, until the next commit.
	locationErr error
	// noSourceTick, if not 0, is the time since which no peer could supply the next block.
	noSourceTick int
	// verifiedNumber is the tip whose hash was last compared with the chain's.
	verifiedNumber block.Number
	// discardedEpoch is the epoch in which the excluded bodies were last discarded.
	discardedEpoch block.Epoch
}

func (c *committer) reset() { c.progress = progress{} }

// queueEntry keeps entry if it is the next one. Other entries are fetched when they are needed.
func (c *committer) queueEntry(entry *block.Entry) {
	queued := len(c.entries)
	if c.storage.store != nil && queued < maxQueuedEntries && entry.Header.Number == c.storage.tip.Header.Number+block.Number(queued)+1 {
		c.entries = append(c.entries, *entry)
	}
}

// advance commits the ordered blocks whose bodies are saved, and requests what is missing.
func (c *committer) advance() {
	for c.storage.store != nil && !c.repairer.suspendsCommits() && c.work < maxCommitWork && c.storage.countMissingBlocks() > 0 {
		switch {
		case len(c.entries) == 0:
			c.fetchEntries()
		case !c.storage.store.HasBody(c.entries[0].Header.BodyHash):
			c.fetchBodies()
		case c.cache.findByBody(c.entries[0].Header.BodyHash) == nil:
			c.readBodies()
		case c.discardSupersededBody():
			continue
		default:
			c.work += max(c.entries[0].Header.Weight, minCommitWork)
			if c.work >= maxCommitWork {
				c.env.post(func() {
					c.work = 0
					c.advance()
				})
			}
			c.commitNextEntry()
			continue
		}
		return
	}
	if c.storage.isInService() && c.storage.tip.Header.Number == c.env.getStatus().Number {
		c.publishAppliedState()
	}
}

func (c *committer) commitNextEntry() {
	entry := &c.entries[0]
	encoded := c.cache.findByBody(entry.Header.BodyHash).body
	c.env.Loop.RecordWork(entry.Header.Weight)
	if err := c.storage.store.CommitEncoded(entry, c.onCommit(entry), encoded); err != nil {
		c.storage.handleError(c.storage.id, err)
		return
	}
	c.storage.tip, c.entries, c.locationErr = *entry, c.entries[1:], nil
	c.onCommitted(entry, encoded)
	c.cache.removeObsolete()
}

func (c *committer) publishAppliedState() {
	env, status, current := c.env, c.env.getStatus(), c.storage.store
	if c.verifiedNumber != status.Number {
		if hash := c.storage.tip.Header.Hash(); hash != status.Hash {
			c.storage.handleError(c.storage.id, fmt.Errorf("block %d has hash %s, but the chain has %s", status.Number, hash, status.Hash))
			return
		}
		c.verifiedNumber = status.Number
	}
	if c.discardedEpoch != status.Epoch {
		c.discardedEpoch = status.Epoch
		current.DiscardBodies(status.IsExcluded)
	}
	current.SetHistory(env.view.Config)
	c.noSourceTick = 0
	c.storage.applied = query.View{
		Store: current, Shard: env.Shard, ShardCount: len(env.view.Shards), Height: env.view.Height, Number: status.Number, Inbox: env.inbox,
		Window: env.inboxWindow, Losses: env.view.Config.GetBlockLosses(),
	}
	c.onCaughtUp()
}

func (c *committer) fetchEntries() {
	if c.isFetchingEntries || c.maybeReadExpiredBlocks() {
		return
	}
	c.isFetchingEntries = true
	c.env.Chain.ListShardEntries(c.env.Shard, c.storage.tip.Header.Number+1, maxQueuedEntries/2, func(entries []block.Entry, err error) {
		c.env.post(func() {
			c.isFetchingEntries = false
			if err != nil || len(entries) == 0 {
				c.env.Logger.Debug("no chain entries for catch-up; retrying on the next tick", "error", err)
				c.copyIfEntriesExpired()
				c.readLocationIfNoSource()
				return
			}
			for index := range entries {
				c.queueEntry(&entries[index])
			}
			c.advance()
		})
	})
}

// copyIfEntriesExpired starts a copy of a peer's store if the orderers may have deleted the next entry.
func (c *committer) copyIfEntriesExpired() {
	if c.findExpiredSnapshot() != nil {
		c.repairer.archivedNumber = c.storage.tip.Header.Number + 1
		c.repairer.maybeStart()
	}
}

// listHashes returns the body hashes of the next entries, for as long as the store's HasBody is isSaved.
func (c *committer) listHashes(isSaved bool) (hashes []block.Hash) {
	for index := 0; index < min(len(c.entries), maxBodiesPerRequest) && c.storage.store.HasBody(c.entries[index].Header.BodyHash) == isSaved; index++ {
		hashes = append(hashes, c.entries[index].Header.BodyHash)
	}
	return hashes
}

// readBodies brings back into the cache the bodies that were saved before a restart, or far ahead of the tip.
func (c *committer) readBodies() {
	if c.isReadingBodies {
		return
	}
	first, hashes, storeID := c.entries[0].Header.Number, c.listHashes(true), c.storage.id
	var bodies [][]byte
	c.isReadingBodies = nil != c.storage.startRead(workpool.ClassPayment, "", historyReadTimeout, func(source *store.Store) (err error) {
		bodies, err = readBodies(source, first, hashes)
		return ignoreAbsence(err)
	}, func(error) {
		if c.storage.id != storeID || c.env.isClosed {
			return
		}
		c.isReadingBodies = false
		for index, body := range bodies {
			c.cache.add(&cachedBlock{id: chain.BlockID{Number: first + block.Number(index)}, bodyHash: hashes[index], body: body})
		}
		c.advance()
	})
}

func (c *committer) fetchBodies() {
	first := &c.entries[0].Header
	if c.storage.isSaving(first.BodyHash) {
		return
	}
	// The cache outlasts a store whose copy of the body has become unreadable.
	if cached := c.cache.findByBody(first.BodyHash); cached != nil && isBodyAllowed(c.env.view.Config, c.env.Shard, first.Number, cached.body) {
		c.storage.saveBody(cached.bodyHash, cached.body, func() {})
		return
	}
	if c.bodies.pollRequest(c.env, first.Number) || c.maybeReadExpiredBlocks() ||
		c.repairer.maybeStart() && !c.repairer.shouldReplayDuringCopy() {
		return
	}
	c.bodies.sendRequest(c.env, first.Number, c.listHashes(false), c.storage.isRebuilding)
	c.readLocationIfNoSource()
	c.maybeReadUploadedBlocks()
}

func (c *committer) handleBlockBody(from string, message *wire.BlockBody) {
	if c.storage.store == nil || c.repairer.suspendsCommits() || c.repairer.isCopying() && message.GetRequiresAcknowledgement() {
		return
	}
	received, err := decodeBlockBody(c.env.Shard, message)
	if err != nil {
		c.env.Logger.Warn("ignored a malformed or misrouted block body", "from", from, "error", err)
		return
	}
	number, tipNumber := received.id.Number, c.storage.tip.Header.Number
	if number <= tipNumber || c.env.getStatus().IsExcluded(received.id.Epoch, number) || !isBodyAllowed(c.env.view.Config, c.env.Shard, number, received.body) {
		return
	}
	// A replica that is about to replace its store takes no responsibility for further bodies.
	if message.GetRequiresAcknowledgement() && (c.storage.isRebuilding || c.repairer.prefersCopy()) {
		return
	}
	if index := number - tipNumber - 1; index < block.Number(len(c.entries)) {
		if c.entries[index].Header.BodyHash != received.bodyHash {
			return
		}
		c.bodies.progressTick = c.env.ticks
	}
	if message.GetRequiresAcknowledgement() {
		c.repairer.isStoreNew = false
		c.env.acknowledgedEpoch = max(c.env.acknowledgedEpoch, block.Epoch(message.GetLeaderEpoch()))
	}
	c.cache.add(received)
	c.storage.saveBody(received.bodyHash, received.body, func() {
		if message.GetRequiresAcknowledgement() {
			c.env.Network.Send(from, &wire.BodySaved{Shard: uint32(c.env.Shard), Number: uint64(number), Hash: received.bodyHash[:], StoreId: c.storage.id})
		}
	})
}

func decodeBlockBody(shard block.ShardID, message *wire.BlockBody) (*cachedBlock, error) {
	body, err := block.PeekBody(message.GetBody())
	if err != nil {
		return nil, err
	}
	received := &cachedBlock{id: chain.BlockID{Epoch: body.Epoch, Number: body.Number}, bodyHash: block.HashBody(message.GetBody()), body: message.GetBody()}
	if len(message.GetHeader()) > 0 {
		header, reader := new(block.Header), codec.NewReader(message.GetHeader())
		header.Decode(reader)
		if err := reader.Finish(); err != nil {
			return nil, err
		}
		if header.BodyHash != received.bodyHash {
			return nil, fmt.Errorf("the body has hash %s, but its header has %s", received.bodyHash, header.BodyHash)
		}
		received = newSealedBlock(header, received.body)
	}
	if body.Shard != shard {
		return nil, fmt.Errorf("the body belongs to shard %d", body.Shard)
	}
	return received, nil
}
