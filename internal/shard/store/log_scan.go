package store

import (
	"context"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// BodyLocator identifies an intact body in a log. The log also holds bodies that were never ordered.
type BodyLocator struct {
	Hash           block.Hash
	Epoch          block.Epoch
	Number         block.Number
	Position, Size uint64
}

// LogVisitor receives the intact records of a log, in no particular order. An error ends the scan.
type LogVisitor struct {
	VisitCommit func(*block.Entry) error
	VisitBody   func(BodyLocator) error
	// SkipCommit, if set, gets the number of each commit that the scan finds below its minHeight.
	SkipCommit func(block.Number)
}

// ScanLog visits the commits from minHeight on and at least the bodies of all later blocks. It holds one segment in
// memory. isDamaged means that a synced record is unreadable.
func (s *Salvager) ScanLog(ctx context.Context, minHeight block.Height, visitor LogVisitor) (isDamaged bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.listSegments(); err != nil {
		return false, err
	}
	// Without a manifest, no segment can be skipped.
	listed, _ := readManifest(s.options.FS, s.options.Directory)
	// The blocks up to skippedNumber are below minHeight.
	var skippedNumber block.Number
	for _, segment := range slices.Backward(s.segments) {
		if slices.ContainsFunc(listed.SealedSegments, func(sealed segmentInfo) bool { return sealed.ID == segment.id && sealed.MaxNumber <= skippedNumber }) {
			continue
		}
		data, err := s.readSegment(segment)
		if err != nil {
			return false, err
		}
		for record := range iterateIntactRecords(data, s.seed, segment.id) {
			isDamaged = isDamaged || record.kind == kindSyncMarker && record.followsInvalidData
			if body, isBody := record.parseBody(); isBody && body.number > skippedNumber {
				err = visitor.VisitBody(BodyLocator{block.Hash(record.payload), body.epoch, body.number, uint64(body.start), uint64(body.size)})
			} else if record.kind == kindCommit {
				var entry block.Entry
				if entry, err = block.DecodeEntry(record.payload); err == nil && entry.Height >= minHeight {
					err = visitor.VisitCommit(&entry)
				} else {
					skippedNumber = max(skippedNumber, entry.Header.Number)
					if visitor.SkipCommit != nil {
						visitor.SkipCommit(entry.Header.Number)
					}
				}
			}
			if err != nil {
				return false, err
			}
		}
		if ctx.Err() != nil {
			return false, context.Cause(ctx)
		}
	}
	return isDamaged, nil
}

// ReadLocatedBody returns the encoding of a body that ScanLog has visited, or nil if it has become unreadable.
func (s *Salvager) ReadLocatedBody(body BodyLocator) ([]byte, error) {
	start := logPosition(body.Position)
	segment := &salvagedSegment{path: s.options.FS.PathJoin(s.options.Directory, formatSegmentName(start.getSegment()))}
	return s.readRecord(segment, body.Hash, savedBody{start: start, size: int(body.Size)})
}
