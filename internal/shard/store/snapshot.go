package store

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// snapshotInfo describes the file with the state after block Number. Number 0 is genesis and has no file.
type snapshotInfo struct {
	Number   block.Number
	Size     int64
	Checksum uint32
	// Entry is the encoded entry of block Number. Before format 3 only the log has it.
	Entry []byte `json:",omitempty"`
	// IndexedEntries is manifest.countIndexedEntries when the manifest first listed the file.
	IndexedEntries int
}

func (i *snapshotInfo) formatName() string { return fmt.Sprintf("state-%d.snapshot", i.Number) }

// snapshotPhase advances in the order of its values, and then returns to snapshotIdle.
type snapshotPhase uint8

const (
	snapshotIdle snapshotPhase = iota
	snapshotWritingFile
	// snapshotAwaitingFlush lasts until the tables cover the file's block.
	snapshotAwaitingFlush
	snapshotUpdatingManifest
)

// snapshotProgress decides when the state is written.
type snapshotProgress struct {
	phase snapshotPhase
	// written describes the new file in snapshotAwaitingFlush.
	written snapshotInfo
	// entryCount has been flushed since the last snapshot started. The next one is due from threshold on.
	entryCount, threshold int
}

// forceSnapshot takes a snapshot soon, unless no block has followed the last one.
func (s *Store) forceSnapshot() {
	s.flush.threshold, s.snapshot.threshold = 0, 0
	s.maybeStartFlush()
	if s.flush.phase == flushIdle {
		s.maybeStartSnapshot()
	}
}

func (s *Store) maybeStartSnapshot() {
	if s.snapshot.phase != snapshotIdle || s.snapshot.entryCount < max(s.snapshot.threshold, 1) || s.jobs.isStopped() {
		return
	}
	s.snapshot = snapshotProgress{phase: snapshotWritingFile, threshold: s.drawSnapshotThreshold()}
	var info snapshotInfo
	s.jobs.runInSlot(smallJobSlots, func(*jobSlot) (err error) {
		info, err = s.writeSnapshot()
		return err
	}, func() {
		s.snapshot.phase, s.snapshot.written = snapshotAwaitingFlush, info
		if info.Number > s.flush.indexedNumber {
			s.flush.threshold = 0
			s.maybeStartFlush()
		}
		s.maybeListSnapshot()
	})
}

// writeSnapshot writes a copy of the state after checking it against the ordered root.
func (s *Store) writeSnapshot() (snapshotInfo, error) {
	if listed := s.catalog.getManifest().Snapshot; listed.Number == s.Tip().Header.Number {
		return listed, nil
	}
	state, entry, err := s.cloneVerifiedState()
	if err != nil {
		return snapshotInfo{}, err
	}
	return writeSnapshotFile(s.options.FS, s.options.Directory, state, &entry)
}

func (s *Store) cloneVerifiedState() (*state.State, block.Entry, error) {
	state, entry := s.CloneState()
	if root := state.ComputeRoot(); root != entry.Header.NewRoot && state.GetLostHeight() == 0 { // The next block checks a substitute's.
		return nil, entry, disk.NewCorruptionError("state root after block %d is %v, expected %v", entry.Header.Number, root, entry.Header.NewRoot)
	}
	return state, entry, nil
}

func writeSnapshotFile(fs vfs.FS, directory string, state *state.State, entry *block.Entry) (snapshotInfo, error) {
	info := snapshotInfo{Number: entry.Header.Number, Entry: entry.AppendEncoding(nil)}
	checksum := crc32.New(disk.ChecksumTable)
	err := disk.WriteFile(fs, fs.PathJoin(directory, info.formatName()), func(writer io.Writer) (err error) {
		info.Size, err = state.WriteTo(io.MultiWriter(checksum, writer))
		return err
	})
	info.Checksum = checksum.Sum32()
	return info, err
}

// maybeListSnapshot adds the written snapshot to the manifest once the tables cover its block.
func (s *Store) maybeListSnapshot() {
	info := s.snapshot.written
	if s.snapshot.phase != snapshotAwaitingFlush || info.Number > s.flush.indexedNumber || s.jobs.isStopped() {
		return
	}
	s.snapshot.phase = snapshotUpdatingManifest
	s.jobs.run(func() error {
		return s.catalog.updateManifest(func(next *manifest) {
			info.IndexedEntries = next.countIndexedEntries()
			next.Snapshot = info
		})
	}, func() {
		s.snapshot.phase = snapshotIdle
		s.deleter.schedule()
		s.maybeStartSnapshot()
	})
}

// rebuildState loads a snapshot and applies the following blocks up to last, whose entry it also returns.
func (s *Store) rebuildState(snapshot snapshotInfo, last block.Number) (state *state.State, entry block.Entry, err error) {
	if snapshot.Number == 0 {
		state, err = s.options.LoadGenesis()
	} else if state, err = readSnapshot(s.options.FS, s.options.Directory, snapshot); err == nil {
		entry, err = block.DecodeEntry(snapshot.Entry)
	}
	var decoder block.BodyDecoder
	for number := snapshot.Number + 1; number <= last && err == nil; number++ {
		if err = s.jobs.ctx.Err(); err == nil {
			entry, err = s.replayBlock(&decoder, state, number)
		}
	}
	return state, entry, err
}

func (s *Store) replayBlock(decoder *block.BodyDecoder, state *state.State, number block.Number) (block.Entry, error) {
	entry, info, err := s.readEntry(number)
	if err != nil {
		return entry, err
	}
	body, err := s.decodeBodyAt(decoder, info.bodyStart, info.bodySize)
	if err != nil {
		return entry, err
	}
	return entry, applyBody(state, &entry.Header, body, nil)
}

// readSnapshot verifies the whole file before it decodes any of it.
func readSnapshot(fs vfs.FS, directory string, info snapshotInfo) (_ *state.State, err error) {
	path := fs.PathJoin(directory, info.formatName())
	if err := newSnapshotVerifier(disk.NewCachedReader(fs, path), info).verifyAll(verificationStepBytes); err != nil {
		return nil, err
	}
	file, err := fs.Open(path)
	if err != nil {
		return nil, disk.WrapReadError(path, err)
	}
	defer func() { err = disk.WrapReadError(path, errors.Join(err, file.Close())) }()
	return state.ReadState(bufio.NewReaderSize(io.NewSectionReader(file, 0, info.Size), disk.BufferBytes))
}
