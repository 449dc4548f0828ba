package orderer

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/orderer/storage"
	"github.com/pollard-pay/pollard/internal/wire"
)

// logBytesPerCheckpointByte keeps large inboxes from multiplying the writes when the disk is already behind.
const logBytesPerCheckpointByte = 2

// checkpoints schedules the writes of the state to the orderer's own disk.
type checkpoints struct {
	// newEntryCount and newByteCount measure the entries that were applied after the last checkpoint's index.
	newEntryCount, newByteCount int
	lastByteCount               int
	isWriting                   bool
}

// maybeStartCheckpoint stores the state and compacts the log. It first makes the chain durable, because a
// restart rewrites only the records after the checkpoint.
func (m *member) maybeStartCheckpoint() {
	c, tuning := &m.checkpoints, m.options.Tuning
	isDue := c.newEntryCount >= tuning.CheckpointEntries || c.newByteCount >= tuning.CheckpointBytes
	if c.isWriting || !isDue || c.newByteCount < logBytesPerCheckpointByte*c.lastByteCount {
		return
	}
	c.isWriting, c.newEntryCount, c.newByteCount = true, 0, 0
	encode := m.captureSnapshot(m.machine.state.SnapshotAll())
	var checkpoint *wire.ChainSnapshot
	m.loop.Go(func() { checkpoint = encode() }, func() {
		m.chain.queueSync()
		m.runWhenChainWritten(func() { m.writeCheckpoint(checkpoint) })
	})
}

func (m *member) writeCheckpoint(checkpoint *wire.ChainSnapshot) {
	m.checkpoints.lastByteCount = len(checkpoint.GetState())
	var err error
	m.loop.Go(func() { err = m.storage.Log.WriteCheckpoint(checkpoint) }, func() {
		if err != nil {
			m.fail(err)
			return
		}
		m.compactLog(checkpoint.GetPosition().GetIndex())
	})
}

func (m *member) compactLog(index uint64) {
	// A newer snapshot may have been installed meanwhile.
	if index > m.log.getCompactedIndex() {
		// Raft learns of applied entries by whole batches, and may read those that it considers unapplied.
		limit := max(min(index, m.raft.BasicStatus().Applied), m.log.getCompactedIndex())
		if err := m.log.compactEntries(limit, m.options.Tuning); err != nil {
			m.fail(fmt.Errorf("compact the raft log before index %d: %w", index, err))
			return
		}
		m.log.writer.items = append(m.log.writer.items, storage.LogChange{CompactIndex: index})
	}
	m.runWhenLogDurable(func() { m.checkpoints.isWriting = false })
}
