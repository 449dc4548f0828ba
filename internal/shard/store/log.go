package store

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/groupcommit"
)

// blockLog is the segmented append-only log. The loop appends records to a batch in memory. One batch at a
// time is written and synced off the loop, so the records that arrive meanwhile share the next fsync.
type blockLog struct {
	catalog   *catalog
	jobs      *jobGroup
	committer *groupcommit.Committer
	// isSyncRequested means that the committer's next write must be durable.
	isSyncRequested bool
	// firstSegment is the oldest segment that has not been deleted.
	firstSegment atomic.Uint32
	// writtenEnd is the position after the last completed batch.
	writtenEnd atomic.Uint64

	// batchMutex guards the start and data of both batches. Only the loop writes them.
	batchMutex sync.RWMutex
	open       logBatch
	writing    logBatch // has no data while no write is in progress

	// fileMutex keeps file open during a read. Only the job that writes a batch changes these fields.
	fileMutex   sync.RWMutex
	file        vfs.File
	fileSegment uint32
}

// bufferPool holds empty buffers for batches and for bodies that are read only to be decoded.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

type logBatch struct {
	start logPosition
	data  []byte
	// maxNumber is an upper bound of the block numbers in this batch and all earlier ones.
	maxNumber block.Number
}

func newBlockLog(catalog *catalog, jobs *jobGroup) *blockLog {
	l := &blockLog{catalog: catalog, jobs: jobs}
	l.committer = groupcommit.New(l.startWrite)
	return l
}

// appendRecord buffers a record about block number. It is durable after the next sync.
func (l *blockLog) appendRecord(kind recordKind, number block.Number, payloadParts ...[]byte) logPosition {
	start := l.getEnd()
	l.batchMutex.Lock()
	defer l.batchMutex.Unlock()
	if l.open.data == nil {
		l.open.data = *bufferPool.Get().(*[]byte)
	}
	l.open.data = appendRecord(l.open.data, l.catalog.seed, start, kind, payloadParts...)
	l.open.maxNumber = max(l.open.maxNumber, number)
	return start
}

func (l *blockLog) getEnd() logPosition { return l.open.start.add(len(l.open.data)) }

// isDurable reports whether the record at start has been synced.
func (l *blockLog) isDurable(start logPosition) bool {
	return start < l.open.start && (l.writing.data == nil || start < l.writing.start)
}

// sync calls done in a later task of the loop, once all records appended so far are durable.
func (l *blockLog) sync(done func()) {
	if l.open.data == nil && l.writing.data == nil {
		l.jobs.options.Loop.Post(done)
	} else {
		l.isSyncRequested = true
		l.committer.Commit(done)
	}
}

// writeUnsynced hands the records appended so far to the kernel, which keeps them if the process is killed. They stay
// in the open batch, so the next sync writes the same bytes again.
func (l *blockLog) writeUnsynced() {
	if l.committer.CountWaiting() == 0 {
		l.committer.Commit(func() {})
	}
}

// startWrite is the committer's write function.
func (l *blockLog) startWrite(done func()) {
	batch, isSynced := l.open, l.isSyncRequested
	l.isSyncRequested = false
	switch {
	case batch.data == nil:
		done()
	case isSynced:
		l.startSyncedWrite(batch, done)
	default:
		l.jobs.run(func() error {
			_, err := l.file.WriteAt(batch.data, batch.start.getOffset())
			return l.wrapWriteError(batch.start, err)
		}, done)
	}
}

func (l *blockLog) wrapWriteError(start logPosition, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write block log at %v in %s: %w", start, l.catalog.directory, err)
}

func (l *blockLog) startSyncedWrite(batch logBatch, done func()) {
	next := logBatch{start: l.getEnd().add(recordHeaderBytes), maxNumber: batch.maxNumber}
	var sealed *segmentInfo
	if end := next.start; end.getOffset() >= int64(l.jobs.options.Tuning.SegmentBytes) {
		sealed = &segmentInfo{ID: end.getSegment(), Size: end.getOffset(), MaxNumber: batch.maxNumber}
		next.start = newLogPosition(end.getSegment()+1, 0)
	}
	l.batchMutex.Lock()
	l.writing, l.open = batch, next
	l.batchMutex.Unlock()
	l.jobs.run(func() error { return l.writeBatch(batch.start, batch.data, sealed) }, func() {
		l.batchMutex.Lock()
		l.writing = logBatch{}
		l.batchMutex.Unlock()
		bufferPool.Put(new(batch.data[:0]))
		done()
	})
}

// writeBatch writes and syncs data, and then writes a sync marker. If sealed is set, it ends the segment.
func (l *blockLog) writeBatch(start logPosition, data []byte, sealed *segmentInfo) error {
	markerStart := start.add(len(data))
	_, err := l.file.WriteAt(data, start.getOffset())
	if err == nil {
		err = l.file.SyncData()
	}
	if err == nil {
		_, err = l.file.WriteAt(appendRecord(nil, l.catalog.seed, markerStart, kindSyncMarker), markerStart.getOffset())
	}
	if err == nil && sealed != nil {
		err = l.file.SyncData()
	}
	if err != nil {
		return l.wrapWriteError(start, err)
	}
	l.writtenEnd.Store(uint64(markerStart.add(recordHeaderBytes)))
	if sealed != nil {
		return l.sealSegment(*sealed)
	}
	return nil
}

// sealSegment records the end of the active segment, which must be synced, and starts the next one.
func (l *blockLog) sealSegment(sealed segmentInfo) error {
	if err := l.openSegment(sealed.ID + 1); err != nil {
		return err
	}
	return l.catalog.updateManifest(func(next *manifest) {
		next.SealedSegments, next.ActiveSegment = append(next.SealedSegments, sealed), sealed.ID+1
	})
}

// openSegment makes segment, which is empty or does not exist, the one that batches are written to.
func (l *blockLog) openSegment(segment uint32) error {
	file, err := l.catalog.fs.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified)
	if err == nil {
		l.replaceFile(file, segment)
	}
	return err
}

func (l *blockLog) replaceFile(file vfs.File, segment uint32) {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	if l.file != nil {
		_ = l.file.Close() // Every record that matters was synced, with its error checked.
	}
	l.file, l.fileSegment = file, segment
}

func (l *blockLog) getPath(segment uint32) string {
	return l.catalog.getPath(formatSegmentName(segment))
}
