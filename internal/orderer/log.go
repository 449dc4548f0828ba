package orderer

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/orderer/storage"
	"github.com/pollard-pay/pollard/internal/wire"
)

// raftLog is the raft.Storage. It holds the uncompacted log in memory, so raft never waits for the disk.
// An entry is in it before it is durable; raft learns about durability from the storage responses.
type raftLog struct {
	*raft.MemoryStorage
	// voters never changes: a replacement orderer takes over the name and ID of its predecessor.
	voters *raftpb.ConfState
	writer writeQueue[storage.LogChange]
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState, _, err := l.MemoryStorage.InitialState()
	return hardState, l.voters, err
}

// Snapshot implements raft.Storage. The result is only an offer: its recipient downloads the state.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return l.buildSnapshot(l.getPosition(l.getCompactedIndex())), nil
}

func (l *raftLog) buildSnapshot(position *wire.LogPosition) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: l.voters, Index: new(position.GetIndex()), Term: new(position.GetTerm())}}
}

// getPosition returns a position with term 0 if the log does not have index.
func (l *raftLog) getPosition(index uint64) *wire.LogPosition {
	term, _ := l.Term(index)
	return &wire.LogPosition{Term: term, Index: index}
}

func (l *raftLog) getCompactedIndex() uint64 {
	index, _ := l.FirstIndex() // MemoryStorage returns no error.
	return index - 1
}

func (l *raftLog) getLastPosition() *wire.LogPosition {
	index, _ := l.LastIndex() // MemoryStorage returns no error.
	return l.getPosition(index)
}

// compactEntries drops from memory the entries up to checkpointIndex that exceed the retention limits.
func (l *raftLog) compactEntries(checkpointIndex uint64, tuning Tuning) error {
	entries, err := l.Entries(l.getCompactedIndex()+1, checkpointIndex+1, math.MaxUint64)
	retainedCount, retainedBytes := 0, 0
	for ; len(entries) > 0 && retainedCount < tuning.RetainedEntries && retainedBytes < tuning.RetainedBytes; retainedCount++ {
		retainedBytes += len(entries[len(entries)-1].GetData())
		entries = entries[:len(entries)-1]
	}
	if len(entries) > 0 {
		err = l.Compact(entries[len(entries)-1].GetIndex())
	}
	return err
}

func (m *member) loadLog(content storage.LogContent) error {
	l := &m.log
	l.MemoryStorage, l.voters = raft.NewMemoryStorage(), &raftpb.ConfState{}
	for _, voter := range m.peers {
		l.voters.Voters = append(l.voters.Voters, voter.id)
	}
	checkpoint := content.Checkpoint.GetPosition()
	// A change of the commit index alone is not written, so the checkpoint can be ahead of it.
	hardState := content.HardState
	hardState.Term, hardState.Commit = new(max(hardState.GetTerm(), checkpoint.GetTerm())), new(max(hardState.GetCommit(), checkpoint.GetIndex()))
	return errors.Join(l.ApplySnapshot(l.buildSnapshot(checkpoint)), l.Append(content.Entries), l.SetHardState(hardState))
}

// appendToLog handles a MsgStorageAppend.
func (m *member) appendToLog(message *raftpb.Message, mustSync bool) {
	change := storage.LogChange{Entries: message.GetEntries(), HardState: m.raft.BasicStatus().HardState}
	var err error
	if snapshot := message.GetSnapshot(); snapshot != nil {
		change.Checkpoint, change.TruncateIndex = m.installSnapshot(), snapshot.GetMetadata().GetIndex()+1
		err = m.log.ApplySnapshot(snapshot)
	}
	if err = errors.Join(err, m.log.Append(change.Entries)); err != nil {
		m.fail(fmt.Errorf("append to the raft log: %w", err))
		return
	}
	if mustSync || change.Checkpoint != nil {
		m.log.writer.items = append(m.log.writer.items, change)
	}
	for _, response := range message.GetResponses() {
		m.log.writer.callbacks = append(m.log.writer.callbacks, m.prepareDelivery(response))
	}
	m.startLogWrite()
	for _, entry := range change.Entries {
		m.startPreparation(entry)
	}
}

// runWhenLogDurable runs callback once everything that processReady has seen is durable.
func (m *member) runWhenLogDurable(callback func()) {
	m.log.writer.callbacks = append(m.log.writer.callbacks, callback)
	m.startLogWrite()
}

func (m *member) startLogWrite() {
	m.log.writer.startWrite(m, m.storage.Log.Write, m.metrics.logWriteSeconds)
}
