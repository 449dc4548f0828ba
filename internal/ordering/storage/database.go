package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const (
	// pebbleFormat may change only together with formatVersion. An older release would otherwise treat the newer
	// database as damaged instead of refusing it.
	pebbleFormat = pebble.FormatTableFormatV6
	// logMemtableBytes spans two checkpoint intervals at high load.
	logMemtableBytes   = 64 << 20
	chainMemtableBytes = 8 << 20
	// maxMemtables lets a flush fall behind by 10 s of a log that grows by 12 MB/s before writes stall.
	maxMemtables = 3
	// cacheBytes includes the memtables. Only the chain is read after the start.
	cacheBytes = 32 << 20
	// logLevel0Threshold delays a compaction of the log until most of its input is deleted. The chain has Pebble's default.
	logLevel0Threshold   = 16
	chainLevel0Threshold = 4
	// maxLevel0Sublevels is far above Pebble's default, since a write stall costs more than a slow read.
	maxLevel0Sublevels = 200
)

var errClosed = errors.New("the orderer's storage is closed")

// database is a Pebble database with checksummed values, whose fatal errors reach the caller.
type database struct {
	pebble            *pebble.DB
	path              string
	onError           func(error)
	hasBackgroundWork bool
	// readErrorReports limits the reports of a background read, which Pebble repeats without a delay.
	readErrorReports rate.Sometimes

	// mutex is held for reading by each call, and for writing by close.
	mutex    sync.RWMutex
	isClosed bool

	failOnce sync.Once
	failed   chan struct{}
	failure  error
}

func openDatabase(options Options, path string, memtableBytes uint64, level0Threshold int) (*database, error) {
	d := &database{path: path, onError: options.OnError, hasBackgroundWork: !options.DisableBackgroundWork, failed: make(chan struct{})}
	d.readErrorReports.Interval = 100 * time.Millisecond
	if d.onError == nil || options.DisableBackgroundWork {
		d.onError = func(error) {}
	}
	pebbleOptions := &pebble.Options{
		FS: fatalFS{options.FS, d}, Logger: d, FormatMajorVersion: pebbleFormat, ReadOnly: options.isReadOnly,
		CacheSize: cacheBytes, MemTableSize: memtableBytes, MemTableStopWritesThreshold: maxMemtables, L0StopWritesThreshold: maxLevel0Sublevels,
		L0CompactionThreshold:       level0Threshold,
		DisableAutomaticCompactions: options.DisableBackgroundWork, DisableTableStats: options.DisableBackgroundWork,
		// Damage also reaches the reader or BackgroundError as an error. The default listener would exit.
		EventListener: &pebble.EventListener{BackgroundError: d.handleBackgroundError, DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	// Hashes, proofs and operation IDs do not compress.
	pebbleOptions.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	err := d.runGuarded(func() (err error) {
		if d.pebble, err = pebble.Open(path, pebbleOptions); err == nil && options.DisableBackgroundWork {
			d.pebble.TestOnlyWaitForCleaning()
		}
		return d.classifyReadError(err)
	})
	return d, err
}

// classifyReadError treats every error as damage except a system call's refusal, because Pebble does not
// mark all errors that damaged files cause.
func (d *database) classifyReadError(err error) error {
	var errno syscall.Errno
	if err == nil || errors.Is(err, ErrCorrupt) || errors.As(err, &errno) {
		err = disk.WrapReadError(d.path, err)
	} else {
		err = disk.NewCorruptionError("read %s: %w", d.path, err)
	}
	if errors.Is(err, ErrCorrupt) && filepath.Base(d.path) == chainDirectory {
		return fmt.Errorf("%w: %w", ErrChainCorrupt, err)
	}
	return err
}

// Infof implements pebble.Logger.
func (d *database) Infof(string, ...any) {}

// Errorf implements pebble.Logger. Errors that matter also reach a caller or handleBackgroundError.
func (d *database) Errorf(string, ...any) {}

// Fatalf implements pebble.Logger. It fails all calls and never returns, because Pebble would then
// report a failed commit as a success.
func (d *database) Fatalf(format string, arguments ...any) {
	d.failOnce.Do(func() {
		d.failure = fmt.Errorf("write %s: %s", d.path, fmt.Sprintf(format, arguments...))
		d.onError(d.failure)
		close(d.failed)
	})
	select {}
}

func (d *database) handleBackgroundError(err error) {
	switch pathError, _ := errors.AsType[*os.PathError](err); {
	case errors.Is(err, pebble.ErrCancelledCompaction):
	case pebble.IsCorruptionError(err):
		d.onError(d.classifyReadError(err))
	case pathError != nil && (pathError.Op == "read" || pathError.Op == "open"): // fatalFS takes the failed creations.
		d.readErrorReports.Do(func() { d.onError(d.classifyReadError(err)) })
	default:
		d.Fatalf("%v", err)
	}
}

// runGuarded returns the result of call, or the error of a Fatalf that keeps call from returning.
func (d *database) runGuarded(call func() error) error {
	select {
	case <-d.failed:
		return d.failure
	default:
	}
	result := make(chan error, 1)
	go func() {
		// Pebble panics after some failed writes.
		defer func() {
			if cause := recover(); cause != nil {
				d.Fatalf("%v", cause)
			}
		}()
		result <- call()
	}()
	select {
	case err := <-result:
		return err
	case <-d.failed:
		return d.failure
	}
}

func (d *database) runIfOpen(call func() error) error {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if d.isClosed {
		return errClosed
	}
	return d.runGuarded(call)
}

func (d *database) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed = true
	return d.runGuarded(d.pebble.Close)
}

// encodeKey returns a key that sorts by prefix and then by values.
func encodeKey(prefix byte, values ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(values)), prefix)
	for _, value := range values {
		key = binary.BigEndian.AppendUint64(key, value)
	}
	return key
}

// writer fills a batch and keeps its errors.
type writer struct {
	batch *pebble.Batch
	err   error
}

func (w *writer) setValue(key, value []byte) {
	operation := w.batch.SetDeferred(len(key), len(value)+crc32.Size)
	copy(operation.Key, key)
	binary.LittleEndian.PutUint32(operation.Value[copy(operation.Value, value):], computeChecksum(key, value))
	w.err = errors.Join(w.err, operation.Finish())
}

func (w *writer) setMessage(key []byte, message proto.Message) {
	value, err := proto.Marshal(message)
	w.err = errors.Join(w.err, err)
	w.setValue(key, value)
}

func (w *writer) deleteRange(start, end []byte) {
	w.err = errors.Join(w.err, w.batch.DeleteRange(start, end, nil))
}

func (d *database) writeBatch(isSynced bool, fill func(*writer)) error {
	return d.runIfOpen(func() error {
		w := &writer{batch: d.pebble.NewBatch()}
		fill(w)
		if w.err == nil {
			w.err = w.batch.Commit(&pebble.WriteOptions{Sync: isSynced})
		}
		return errors.Join(w.err, w.batch.Close())
	})
}

// startFlush replaces the memtable and flushes it in the background, unless background work is disabled.
func (d *database) startFlush() error {
	if !d.hasBackgroundWork {
		return nil
	}
	return d.runIfOpen(func() error {
		_, err := d.pebble.AsyncFlush()
		return err
	})
}

// reader reads one consistent view of a database. After the first error it finds nothing.
type reader struct {
	snapshot *pebble.Snapshot
	err      error
}

// scanRange visits the values from key start up to, not including, key end, while visit returns true.
func (r *reader) scanRange(start, end []byte, visit func(value []byte) bool) {
	if r.err != nil {
		return
	}
	var iterator *pebble.Iterator
	iterator, r.err = r.snapshot.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if r.err != nil {
		return
	}
	for isValid := iterator.First(); isValid && r.err == nil; isValid = iterator.Next() {
		var value []byte
		value, r.err = verifyChecksum(iterator.Key(), iterator.Value())
		if r.err != nil || !visit(value) {
			break
		}
	}
	r.err = errors.Join(r.err, iterator.Close())
}

// getValue visits the value of key, and reports whether it exists and visit returned true.
func (r *reader) getValue(key []byte, visit func(value []byte) bool) (isFound bool) {
	r.scanRange(key, append(key[:len(key):len(key)], 0), func(value []byte) bool {
		isFound = visit(value)
		return false
	})
	return isFound
}

func (r *reader) getMessage(key []byte, message proto.Message) bool {
	return r.getValue(key, func(value []byte) bool { return r.decodeMessage(value, message) })
}

func (r *reader) decodeMessage(value []byte, message proto.Message) bool {
	r.err = proto.Unmarshal(value, message)
	return r.err == nil
}

func (d *database) readSnapshot(read func(*reader)) error {
	return d.runIfOpen(func() error {
		r := &reader{snapshot: d.pebble.NewSnapshot()}
		read(r)
		return d.classifyReadError(errors.Join(r.err, r.snapshot.Close()))
	})
}
