package replica

import (
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/platform/workpool"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// The orderers and the peers delete the blocks below the cold height. A replica that lacks such blocks copies a peer's
// store. If that copy outlasts the retention, it ends below the cold height too, and the replica reads the remaining
// blocks from the history location. See journal/pacing.md. It also reads any block there that no peer has.

// findExpiredSnapshot returns the snapshot that covers the store's next block if that may have expired, and otherwise nil.
func (c *committer) findExpiredSnapshot() *wire.ShardSnapshot {
	history, tip := c.env.view.Config.GetHistory(), &c.storage.tip
	if c.storage.store == nil || uint64(tip.Height) >= history.GetColdHeight() {
		return nil
	}
	if snapshot := history.GetSnapshot().GetShards()[c.env.Shard]; uint64(tip.Header.Number) < snapshot.GetNumber() {
		return snapshot
	}
	return nil
}

// maybeReadExpiredBlocks reports whether the store's next block comes from the location.
func (c *committer) maybeReadExpiredBlocks() bool {
	if c.findExpiredSnapshot() == nil || !c.repairer.isFresh {
		return false
	}
	c.readExpiredBlocks()
	return true
}

// readLocationIfNoSource reads the store's next blocks from the location if no peer has had a later store for waitTicks. A peer
// is far faster, and a node that has just started is not yet connected to its peers.
func (c *committer) readLocationIfNoSource() {
	isAhead := func(member peers.Member) bool {
		return member.IsConnected && hasBlock(member.Status, c.storage.tip.Header.Number+1)
	}
	isExpired := c.findExpiredSnapshot() != nil
	switch {
	case c.storage.store == nil || c.env.view.Config.GetHistory() == nil || c.repairer.isCopying(),
		isExpired && len(c.repairer.listCopySources()) > 0, !isExpired && slices.ContainsFunc(c.env.listPeers(), isAhead):
		c.noSourceTick = 0
	case c.noSourceTick == 0:
		c.noSourceTick = c.env.ticks
	case c.env.ticks-c.noSourceTick <= waitTicks:
	case isExpired:
		c.readExpiredBlocks()
	case len(c.entries) > 0:
		c.readUploadedBlocks()
	}
}

// readExpiredBlocks requires a result of findExpiredSnapshot.
func (c *committer) readExpiredBlocks() {
	snapshot, first := c.findExpiredSnapshot(), c.storage.tip.Header.Number+1
	c.readLocation(func(source *store.Store) ([]store.ExportedBlock, error) {
		return source.ReadExportedBlocks(snapshot, first, maxBodiesPerRequest)
	})
}

// maybeReadUploadedBlocks reads a rebuild's next bodies from the location if they are archived, or if the replica's own
// log has not supplied the first. It requires a queued entry.
func (c *committer) maybeReadUploadedBlocks() {
	config := c.env.view.Config
	isArchived := uint64(c.entries[0].Height) <= config.GetArchivedHeight()
	if c.storage.isRebuilding && config.GetHistory() != nil && (isArchived || c.bodies.attemptCount > 1) {
		c.readUploadedBlocks()
	}
}

// readUploadedBlocks requires a queued entry.
func (c *committer) readUploadedBlocks() {
	entries := slices.Clone(c.entries[:len(c.listHashes(false))])
	c.readLocation(func(source *store.Store) ([]store.ExportedBlock, error) { return source.ReadUploadedBlocks(entries) })
}

// readLocation runs readBlocks off the loop, unless a read is running or has just failed. Its blocks must follow the store's tip.
func (c *committer) readLocation(readBlocks func(*store.Store) ([]store.ExportedBlock, error)) {
	if c.isReadingLocation || c.env.ticks < c.locationRetryTick {
		return
	}
	first, storeID, config, shard := c.storage.tip.Header.Number+1, c.storage.id, c.env.view.Config, c.env.Shard
	var blocks []store.ExportedBlock
	read := newColdRead(c.env.Loop, historyReadTimeout, func(source *store.Store) (err error) {
		if blocks, err = readBlocks(source); err == nil {
			blocks, err = selectAllowedBlocks(config, shard, blocks)
		}
		return err
	})
	c.isReadingLocation = nil != c.storage.startRead(workpool.ClassColdHistory, "catch-up", 0, read.run, func(err error) {
		c.env.Metrics.recordColdRead(err)
		if c.storage.id == storeID && !c.env.isClosed {
			c.isReadingLocation = false
			c.handleExpiredBlocks(first, blocks, err)
		}
	})
}

func (c *committer) handleExpiredBlocks(first block.Number, blocks []store.ExportedBlock, err error) {
	c.repairer.recordLocationResult(err)
	c.locationErr = err
	if err != nil {
		c.locationRetryTick = c.env.ticks + resendTicks
		return
	}
	c.env.Logger.Info("read expired blocks from the history location", "first_number", first, "count", len(blocks))
	for index := range blocks {
		entry, body := &blocks[index].Entry, blocks[index].Body
		if header := &entry.Header; header.Number > c.storage.tip.Header.Number && !c.repairer.isCopying() {
			c.queueEntry(entry)
			c.cache.add(&cachedBlock{id: chain.BlockID{Epoch: header.Epoch, Number: header.Number}, bodyHash: header.BodyHash, body: body})
			c.storage.saveBody(header.BodyHash, body, func() {})
		}
	}
}
