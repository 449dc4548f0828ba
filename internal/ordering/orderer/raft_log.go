package orderer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/ordering/storage"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/groupcommit"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// stalledWriteTime is how long a write must have been in progress before that time counts as the disk's latency.
const stalledWriteTime = 500 * time.Millisecond

// raftLog is the raft.Storage. It holds the uncompacted log in memory, so raft never waits for the disk.
// An entry is in it before it is durable; raft learns about durability from the storage responses.
type raftLog struct {
	*environment
	*raft.MemoryStorage
	storage *storage.Log
	records *chainStore
	// voters never changes: a replacement orderer takes over the name and ID of its predecessor.
	voters *raftpb.ConfState

	committer *groupcommit.Committer
	// changes wait for the next write. Raft's limits on uncommitted and unacknowledged bytes bound them.
	changes []storage.LogChange
	// writeStartTime is zero while no write is in progress.
	writeStartTime time.Time
	writeLatency   detector.Latency
	writeDelay     detector.DelayEstimator
}

func newRaftLog(env *environment, stored *storage.Log, content storage.LogContent, peers *peerSet, records *chainStore) (*raftLog, error) {
	l := &raftLog{environment: env, MemoryStorage: raft.NewMemoryStorage(), storage: stored, records: records, voters: &raftpb.ConfState{}}
	l.committer = groupcommit.New(l.startWrite)
	for _, voter := range peers.all {
		l.voters.Voters = append(l.voters.Voters, voter.id)
	}
	checkpoint := content.Checkpoint.GetPosition()
	// A change of the commit index alone is not written, so the checkpoint can be ahead of it.
	hardState := content.HardState
	hardState.Term, hardState.Commit = new(max(hardState.GetTerm(), checkpoint.GetTerm())), new(max(hardState.GetCommit(), checkpoint.GetIndex()))
	return l, errors.Join(l.ApplySnapshot(l.buildSnapshot(checkpoint)), l.Append(content.Entries), l.SetHardState(hardState))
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

// listEntriesAfter returns the entries after index, which must not be compacted.
func (l *raftLog) listEntriesAfter(index uint64) []*raftpb.Entry {
	entries, _ := l.Entries(index+1, l.getLastPosition().GetIndex()+1, math.MaxUint64) // An empty log returns an error.
	return entries
}

// applyChange updates the memory at once. With mustSync or a checkpoint, the next write includes change.
func (l *raftLog) applyChange(change storage.LogChange, mustSync bool) error {
	var err error
	if change.Checkpoint != nil {
		err = l.ApplySnapshot(l.buildSnapshot(change.Checkpoint.GetPosition()))
	}
	if err = errors.Join(err, l.Append(change.Entries)); err != nil {
		return fmt.Errorf("append to the raft log: %w", err)
	}
	if mustSync || change.Checkpoint != nil {
		l.changes = append(l.changes, change)
	}
	return nil
}

// writeIncarnationNumbers makes numbers durable before any later callback of the committer.
func (l *raftLog) writeIncarnationNumbers(numbers wire.IncarnationNumbers) {
	l.changes = append(l.changes, storage.LogChange{IncarnationNumbers: numbers})
	l.committer.Commit(func() {})
}

// compactEntries deletes the stored entries up to checkpointIndex. From memory it drops those up to appliedIndex, which
// must not be above checkpointIndex, that exceed the retention limits.
func (l *raftLog) compactEntries(checkpointIndex, appliedIndex uint64) error {
	compactedIndex := l.getCompactedIndex()
	if checkpointIndex <= compactedIndex { // A newer snapshot was installed meanwhile.
		return nil
	}
	l.changes = append(l.changes, storage.LogChange{CompactIndex: checkpointIndex})
	entries := l.listEntriesAfter(compactedIndex)[:max(appliedIndex, compactedIndex)-compactedIndex]
	retainedCount, retainedBytes := 0, 0
	for ; len(entries) > 0 && retainedCount < l.tuning.RetainedEntries && retainedBytes < l.tuning.RetainedBytes; retainedCount++ {
		retainedBytes += len(entries[len(entries)-1].GetData())
		entries = entries[:len(entries)-1]
	}
	if len(entries) == 0 {
		return nil
	}
	return l.Compact(entries[len(entries)-1].GetIndex())
}

// startWrite is the committer's write function.
func (l *raftLog) startWrite(done func()) {
	changes := l.changes
	if len(changes) == 0 {
		done()
		return
	}
	l.changes, l.writeStartTime = nil, l.loop.Now()
	if !slices.ContainsFunc(changes, func(change storage.LogChange) bool { return change.Checkpoint != nil }) {
		l.writeChanges(changes, done)
		return
	}
	// A snapshot deletes the entries from which a restart would rewrite the unsynced records. The task is posted so that
	// the sync includes the complete height as the snapshot's state limits it.
	l.loop.Post(func() { l.records.runWhenDurable(func() { l.writeChanges(changes, done) }) })
}

func (l *raftLog) writeChanges(changes []storage.LogChange, done func()) {
	l.writeStartTime = l.loop.Now()
	l.runOffLoop(func() error { return l.storage.Write(changes) }, func() {
		duration := l.loop.Now().Sub(l.writeStartTime)
		l.metrics.logWriteSeconds.Observe(duration.Seconds())
		l.writeLatency.Observe(duration)
		// One blocked write says little about the next, so only repeated slow ones raise the estimate far.
		l.writeDelay.Observe(min(duration, l.estimateWriteDelay(stalledWriteTime)))
		l.writeStartTime = time.Time{}
		done()
	})
}

func (l *raftLog) getWriteLatency() time.Duration {
	if elapsed := l.loop.Now().Sub(l.writeStartTime); !l.writeStartTime.IsZero() && elapsed >= stalledWriteTime {
		return min(elapsed, unknownLatency)
	}
	return l.writeLatency.Get()
}

// estimateWriteDelay returns a bounded time within which a write should end, and at least floor.
func (l *raftLog) estimateWriteDelay(floor time.Duration) time.Duration {
	return detector.NewStepDelay(l.writeDelay.GetTimeout(0)).GetTimeout(floor, 1)
}
