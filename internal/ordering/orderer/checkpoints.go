package orderer

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// logBytesPerCheckpointByte keeps large inboxes from multiplying the writes when the disk is already behind. It also
// keeps two compactions further apart than the download of a snapshot takes, so a lagging orderer needs at most two.
const logBytesPerCheckpointByte = 2

// checkpointer writes the state to the orderer's own disk, and then compacts the log.
type checkpointer struct {
	*environment
	raft    *raftNode
	applier *applier
	// newEntryCount and newByteCount measure the entries that were applied after the last checkpoint's index.
	newEntryCount, newByteCount int
	lastByteCount               int
	isWriting                   bool
}

func (c *checkpointer) countEntry(byteCount int) {
	c.newEntryCount, c.newByteCount = c.newEntryCount+1, c.newByteCount+byteCount
}

func (c *checkpointer) resetCounts() { c.newEntryCount, c.newByteCount = 0, 0 }

// maybeStart first makes the chain durable, because a restart rewrites only the records after the checkpoint.
func (c *checkpointer) maybeStart() {
	isDue := c.newEntryCount >= c.tuning.CheckpointEntries || c.newByteCount >= c.tuning.CheckpointBytes
	if c.isWriting || !isDue || c.newByteCount < logBytesPerCheckpointByte*c.lastByteCount {
		return
	}
	c.isWriting = true
	c.resetCounts()
	encode := c.applier.captureCheckpoint(nil)
	c.applier.records.runWhenDurable(func() {
		var checkpoint *wire.ChainSnapshot
		c.runOffLoop(func() error {
			checkpoint = encode()
			return c.raft.log.storage.WriteCheckpoint(checkpoint)
		}, func() {
			c.lastByteCount = len(checkpoint.GetState())
			c.compactLog(checkpoint.GetPosition().GetIndex())
		})
	})
}

func (c *checkpointer) compactLog(index uint64) {
	// Raft learns of applied entries by whole batches, and may read those that it considers unapplied.
	if err := c.raft.log.compactEntries(index, min(index, c.raft.BasicStatus().Applied)); err != nil {
		c.fail(fmt.Errorf("compact the raft log before index %d: %w", index, err))
		return
	}
	c.raft.RunWhenDurable(func() { c.isWriting = false })
}

func decodeCheckpoint(checkpoint *wire.ChainSnapshot) (*chain.State, error) {
	state, err := chain.DecodeState(checkpoint.GetState())
	if err != nil {
		return nil, disk.NewCorruptionError("checkpoint: %w", err)
	}
	return state, nil
}
