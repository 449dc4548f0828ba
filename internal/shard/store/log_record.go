package store

import (
	"encoding/binary"
	"fmt"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// A log segment is a sequence of records:
//
//	checksum of the rest (4) | payload size (4) | kind (1) | payload
const recordHeaderBytes = 9

type recordKind uint8

const (
	// kindBody holds a body's hash and its encoding.
	kindBody recordKind = iota + 1
	// kindCommit holds the block.Entry of a body that precedes it.
	kindCommit
	// kindSyncMarker is empty. It is written only after an fsync of all that precedes it, so an invalid
	// record before a valid marker is damage and not a torn write.
	kindSyncMarker
)

// logPosition is the segment ID in the upper 32 bits and the offset in the lower.
type logPosition uint64

func newLogPosition(segment uint32, offset int64) logPosition {
	return logPosition(segment)<<32 | logPosition(offset)
}
func (p logPosition) getSegment() uint32       { return uint32(p >> 32) }
func (p logPosition) getOffset() int64         { return int64(uint32(p)) }
func (p logPosition) add(size int) logPosition { return p + logPosition(size) }
func (p logPosition) String() string {
	return fmt.Sprintf("offset %d of %s", p.getOffset(), formatSegmentName(p.getSegment()))
}

func formatSegmentName(segment uint32) string { return fmt.Sprintf("%08d.log", segment) }

// appendRecord appends the record that will be written at start.
func appendRecord(buffer []byte, seed uint64, start logPosition, kind recordKind, payloadParts ...[]byte) []byte {
	offset := len(buffer)
	buffer = append(binary.LittleEndian.AppendUint64(buffer, 0), byte(kind))
	for _, part := range payloadParts {
		buffer = append(buffer, part...)
	}
	record := buffer[offset:]
	binary.LittleEndian.PutUint32(record[4:], uint32(len(record)-recordHeaderBytes))
	binary.LittleEndian.PutUint32(record, disk.ComputeChecksum(seed+uint64(start), record[4:]))
	return buffer
}

// getRecordSize returns the unverified size of the record with header.
func getRecordSize(header []byte) int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint32(header[4:]))
}

// parseRecord parses the first record of data, which was read at start. kind is 0 if it is invalid.
func parseRecord(data []byte, seed uint64, start logPosition) (kind recordKind, payload []byte) {
	if len(data) < recordHeaderBytes {
		return 0, nil
	}
	end := getRecordSize(data)
	if end > len(data) || disk.ComputeChecksum(seed+uint64(start), data[4:end]) != binary.LittleEndian.Uint32(data) {
		return 0, nil
	}
	return recordKind(data[recordHeaderBytes-1]), data[recordHeaderBytes:end]
}

type recordVisitor func(start logPosition, kind recordKind, payload []byte) error

// scanRecords visits the records of data, which was read at start, and returns their total size. The
// rest of data is a torn write if mayBeTorn is set and no sync marker follows; otherwise it is damage.
func scanRecords(data []byte, seed uint64, start logPosition, mayBeTorn bool, visit recordVisitor) (int, error) {
	offset := 0
	for offset < len(data) {
		kind, payload := parseRecord(data[offset:], seed, start.add(offset))
		if kind == 0 {
			if mayBeTorn && !containsSyncMarker(data[offset:], seed, start.add(offset)) {
				break
			}
			return 0, disk.NewCorruptionError("synced log record at %v is invalid", start.add(offset))
		}
		if err := visit(start.add(offset), kind, payload); err != nil {
			return 0, err
		}
		offset += recordHeaderBytes + len(payload)
	}
	return offset, nil
}

func containsSyncMarker(data []byte, seed uint64, start logPosition) bool {
	for offset := 0; offset+recordHeaderBytes <= len(data); offset++ {
		if kind, _ := parseRecord(data[offset:offset+recordHeaderBytes], seed, start.add(offset)); kind == kindSyncMarker {
			return true
		}
	}
	return false
}
