package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// errSegmentDeleted means that a record has left this disk. The block is then read from the location.
var errSegmentDeleted = errors.New("the log segment was deleted")

// logReader serves one series of reads. It keeps the last sealed segment open only until close, so an idle store holds one
// file descriptor whatever its history.
type logReader struct {
	log *blockLog
	// file, if not nil, is that of segment.
	file    vfs.File
	segment uint32
}

func (r *logReader) close() {
	if r.file != nil {
		_ = r.file.Close() // It was only read.
		r.file = nil
	}
}

// readAt fills buffer from within one record. The caller verifies the data.
func (r *logReader) readAt(buffer []byte, start logPosition) error {
	l, segment := r.log, start.getSegment()
	if segment < l.firstSegment.Load() {
		return errSegmentDeleted
	}
	if len(buffer) == 0 {
		return nil // At the end of a file, an io.ReaderAt may return io.EOF even for no bytes.
	}
	if r.file == nil || r.segment != segment {
		if isRead, err := l.readActive(buffer, start); isRead {
			return err
		}
		r.close()
		file, err := l.catalog.fs.Open(l.getPath(segment))
		if err != nil {
			return r.wrapError(segment, err)
		}
		r.file, r.segment = file, segment
	}
	_, err := r.file.ReadAt(buffer, start.getOffset())
	return r.wrapError(segment, err)
}

func (r *logReader) wrapError(segment uint32, err error) error {
	if err == nil {
		return nil
	}
	err = disk.WrapReadError(r.log.getPath(segment), err)
	if errors.Is(err, ErrCorrupt) && segment < r.log.firstSegment.Load() {
		return errSegmentDeleted
	}
	return err
}

// readAt is logReader.readAt for a single read.
func (l *blockLog) readAt(buffer []byte, start logPosition) error {
	reader := logReader{log: l}
	defer reader.close()
	return reader.readAt(buffer, start)
}

// readActive reads from the batches in memory or the open segment, if one of them has start.
func (l *blockLog) readActive(buffer []byte, start logPosition) (isRead bool, _ error) {
	if l.readBuffered(buffer, start) {
		return true, nil
	}
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	if start.getSegment() != l.fileSegment {
		return false, nil
	}
	if _, err := l.file.ReadAt(buffer, start.getOffset()); err != nil {
		return true, disk.WrapReadError(l.getPath(l.fileSegment), err)
	}
	return true, nil
}

func (l *blockLog) readBuffered(buffer []byte, start logPosition) bool {
	l.batchMutex.RLock()
	defer l.batchMutex.RUnlock()
	for _, batch := range [...]*logBatch{&l.writing, &l.open} {
		if start >= batch.start && start < batch.start.add(len(batch.data)) {
			copy(buffer, batch.data[start-batch.start:])
			return true
		}
	}
	return false
}

// readRecord returns the verified payload of the record at start, in the capacity of the empty buffer.
func (l *blockLog) readRecord(buffer *[]byte, start logPosition, expectedKind recordKind, payloadSize int) ([]byte, error) {
	*buffer = slices.Grow(*buffer, recordHeaderBytes+payloadSize)
	data := (*buffer)[:recordHeaderBytes+payloadSize]
	if err := l.readAt(data, start); err != nil {
		return nil, err
	}
	kind, payload := parseRecord(data, l.catalog.seed, start)
	if kind != expectedKind || len(payload) != payloadSize {
		return nil, disk.NewCorruptionError("log record at %v in %s is invalid", start, l.catalog.directory)
	}
	return payload, nil
}
