package storage

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The key prefixes of the log database.
const (
	prefixCheckpoint         byte = 'c'
	prefixEntry              byte = 'e' // followed by the index
	prefixHardState          byte = 'h'
	prefixIncarnationNumbers byte = 'i'
)

// Log stores the raft log, the hard state and the newest checkpoint. Call Load first, and then Write from
// one goroutine at a time.
type Log struct {
	*database
	fs                    vfs.FS
	checkpointPath        string
	firstIndex, lastIndex uint64
	// markerDirectory, unless empty, has unreadableMarkerFile.
	markerDirectory string
}

// LogChange is a change of the log. Its fields take effect in their order, and each may be unset.
type LogChange struct {
	// Checkpoint is one that does not follow from the log's own entries. It deletes the entries that it covers.
	Checkpoint *wire.ChainSnapshot
	// CompactIndex deletes the entries up to an index that WriteCheckpoint has stored. Most are then still in the
	// memtable, so Pebble neither flushes nor compacts them.
	CompactIndex uint64
	// TruncateIndex deletes the entries from this index on.
	TruncateIndex uint64
	// Entries replace the entries from their first index on.
	Entries            []*raftpb.Entry
	HardState          *raftpb.HardState
	IncarnationNumbers wire.IncarnationNumbers
}

// LogContent is everything in a log.
type LogContent struct {
	// Checkpoint is nil in an empty log.
	Checkpoint *wire.ChainSnapshot
	// Entries follow the checkpoint without a gap.
	Entries            []*raftpb.Entry
	HardState          *raftpb.HardState
	IncarnationNumbers wire.IncarnationNumbers
}

// Load reads and checks the whole log.
func (l *Log) Load() (LogContent, error) {
	content := LogContent{Checkpoint: &wire.ChainSnapshot{}, HardState: &raftpb.HardState{}}
	written, err := l.readCheckpoint()
	if err != nil {
		return content, err
	}
	err = l.readSnapshot(func(r *reader) {
		r.getMessage(encodeKey(prefixCheckpoint), content.Checkpoint)
		if written.GetPosition().GetIndex() >= content.Checkpoint.GetPosition().GetIndex() {
			content.Checkpoint = written
		}
		r.getMessage(encodeKey(prefixHardState), content.HardState)
		var numbers wire.StoredIncarnationNumbers
		r.getMessage(encodeKey(prefixIncarnationNumbers), &numbers)
		content.IncarnationNumbers = numbers.GetNumbers()
		position := content.Checkpoint.GetPosition()
		l.lastIndex = position.GetIndex()
		r.scanRange(encodeKey(prefixEntry), encodeKey(prefixEntry+1), func(value []byte) bool {
			entry := &raftpb.Entry{}
			if !r.decodeMessage(value, entry) {
				return false
			}
			switch index := entry.GetIndex(); {
			case index == position.GetIndex() && entry.GetTerm() != position.GetTerm():
				r.err = fmt.Errorf("log entry %d has term %d, but its checkpoint has term %d", index, entry.GetTerm(), position.GetTerm())
			case index <= position.GetIndex():
			case index != l.lastIndex+1:
				r.err = fmt.Errorf("log entry %d follows entry %d", index, l.lastIndex)
			default:
				content.Entries, l.lastIndex = append(content.Entries, entry), index
			}
			return true
		})
		if expected := content.HardState.GetCommit(); r.err == nil && l.lastIndex < expected {
			r.err = fmt.Errorf("log ends at entry %d, expected at least %d", l.lastIndex, expected)
		}
	})
	return content, err
}

// Write makes changes durable, atomically.
func (l *Log) Write(changes []LogChange) error {
	if l.markerDirectory != "" && slices.ContainsFunc(changes, LogChange.hasEntryOrVote) {
		if err := removeUnreadableMarker(l.fs, l.markerDirectory); err != nil {
			return err
		}
		l.markerDirectory = ""
	}
	hasCheckpoint := false
	err := l.writeBatch(true, func(w *writer) {
		for _, change := range changes {
			if change.Checkpoint != nil {
				w.setMessage(encodeKey(prefixCheckpoint), change.Checkpoint)
			}
			if index := max(change.CompactIndex, change.Checkpoint.GetPosition().GetIndex()); index != 0 {
				w.deleteRange(encodeKey(prefixEntry, l.firstIndex), encodeKey(prefixEntry, index+1))
				l.firstIndex, hasCheckpoint = index+1, true
			}
			if change.TruncateIndex != 0 {
				l.truncateEntries(w, change.TruncateIndex)
			}
			for _, entry := range change.Entries {
				l.truncateEntries(w, entry.GetIndex())
				w.setMessage(encodeKey(prefixEntry, entry.GetIndex()), entry)
				l.lastIndex = entry.GetIndex()
			}
			if change.HardState != nil {
				w.setMessage(encodeKey(prefixHardState), change.HardState)
			}
			if change.IncarnationNumbers != nil {
				w.setMessage(encodeKey(prefixIncarnationNumbers), &wire.StoredIncarnationNumbers{Numbers: change.IncarnationNumbers})
			}
		}
	})
	if err != nil || !hasCheckpoint {
		return err
	}
	// The memtable now holds little but deleted entries. Left to fill up, it would grow for minutes.
	return l.startFlush()
}

func (l *Log) truncateEntries(w *writer, fromIndex uint64) {
	if fromIndex <= l.lastIndex {
		w.deleteRange(encodeKey(prefixEntry, fromIndex), encodeKey(prefixEntry, l.lastIndex+1))
		l.lastIndex = fromIndex - 1
	}
}
