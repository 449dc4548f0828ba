package store

import (
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// verificationStepBytes is the size of one read of a verification.
const verificationStepBytes = 256 << 10

// fileVerifier checks the checksums of about the next stepBytes of a file.
type fileVerifier func(stepBytes int) (isDone bool, err error)

func (verifyNext fileVerifier) verifyAll(stepBytes int) error {
	for {
		if isDone, err := verifyNext(stepBytes); isDone || err != nil {
			return err
		}
	}
}

// verifyFile checks every checksum of a file that listed names.
func verifyFile(fs vfs.FS, directory string, listed *manifest, file File) error {
	verifier, err := newFileVerifier(disk.NewCachedReader(fs, fs.PathJoin(directory, file.Name)), listed, file)
	if err != nil {
		return err
	}
	return verifier.verifyAll(verificationStepBytes)
}

func newFileVerifier(read disk.RangeReader, listed *manifest, file File) (fileVerifier, error) {
	if file.Name == listed.Snapshot.formatName() {
		return newSnapshotVerifier(read, listed.Snapshot), nil
	}
	for _, table := range listed.listTables() {
		if table.Name == file.Name {
			verifier, err := index.NewTableVerifier(read, listed.getSeed(), table)
			return verifier.VerifyNext, err
		}
	}
	var segment uint32
	if _, err := fmt.Sscanf(file.Name, "%d.log", &segment); err != nil {
		return nil, fmt.Errorf("parse segment name %q: %w", file.Name, err)
	}
	return newSegmentVerifier(read, listed.getSeed(), segment, file.Size), nil
}

func newSnapshotVerifier(read disk.RangeReader, info snapshotInfo) fileVerifier {
	var offset int64
	var checksum uint32
	return func(stepBytes int) (bool, error) {
		data, err := read(offset, min(stepBytes, int(info.Size-offset)))
		offset, checksum = offset+int64(len(data)), crc32.Update(checksum, disk.ChecksumTable, data)
		if err == nil && offset == info.Size && checksum != info.Checksum {
			err = disk.NewCorruptionError("%s has checksum %08x, expected %08x", info.formatName(), checksum, info.Checksum)
		}
		return offset == info.Size, err
	}
}

func newSegmentVerifier(read disk.RangeReader, seed uint64, segment uint32, size int64) fileVerifier {
	start, end := newLogPosition(segment, 0), newLogPosition(segment, size)
	return func(stepBytes int) (bool, error) {
		remainingBytes := int(end - start)
		data, err := read(start.getOffset(), min(stepBytes, remainingBytes))
		if err != nil {
			return false, err
		}
		// The step covers each record whose header it has read.
		stepEnd := 0
		for stepEnd+recordHeaderBytes <= len(data) {
			stepEnd += getRecordSize(data[stepEnd:])
		}
		if stepEnd > remainingBytes-recordHeaderBytes {
			stepEnd = remainingBytes
		}
		if stepEnd > len(data) {
			rest, err := read(start.add(len(data)).getOffset(), stepEnd-len(data))
			if err != nil {
				return false, err
			}
			data = append(data, rest...)
		}
		_, err = scanRecords(data[:stepEnd], seed, start, false, func(logPosition, recordKind, []byte) error { return nil })
		start = start.add(stepEnd)
		return start == end, err
	}
}
