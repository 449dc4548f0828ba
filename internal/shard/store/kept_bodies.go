package store

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// logTail describes what Open would find in the log of a copy.
type logTail struct {
	tipNumber block.Number
	hasBody   map[block.Hash]bool
	end       logPosition
}

// keepLaterBodies appends to the copy's log, and syncs, each intact body of the old store that is above the copy's tip.
//
// The replica may have acknowledged such a body, and a proposal that relies on that can be ordered at any later time, so no view
// of the chain shows that the copy is recent enough. A body that the chain has excluded is discarded after Open, as after any restart.
func (i *Installer) keepLaterBodies() error {
	if _, err := i.fs.Stat(i.directory); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	listed, err := readManifest(i.fs, i.staging)
	if err != nil {
		return err
	}
	tail, err := i.readLogTail(&listed)
	if err != nil {
		return err
	}
	salvager := &Salvager{options: Options{FS: i.fs, Directory: i.directory}, seed: listed.getSeed()}
	bodies, err := salvager.readBodiesAbove(tail.tipNumber)
	if err != nil {
		return disk.WrapReadError(i.directory, err)
	}
	var records []byte
	for _, body := range bodies {
		if hash := block.HashBody(body); !tail.hasBody[hash] {
			records = appendRecord(records, salvager.seed, tail.end.add(len(records)), kindBody, hash[:], body)
		}
	}
	if len(records) == 0 {
		return nil
	}
	// The marker needs no fsync of its own, since no store opens the copy before this one has completed.
	records = appendRecord(records, salvager.seed, tail.end.add(len(records)), kindSyncMarker)
	file, err := i.fs.OpenReadWrite(i.fs.PathJoin(i.staging, formatSegmentName(listed.ActiveSegment)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(records, tail.end.getOffset())
	return errors.Join(err, file.Sync(), file.Close())
}

// readLogTail scans the records of the copy that its tables do not cover.
func (i *Installer) readLogTail(listed *manifest) (logTail, error) {
	tail := logTail{tipNumber: listed.IndexedNumber, hasBody: map[block.Hash]bool{}}
	for start := listed.ReplayFrom; start.getSegment() <= listed.ActiveSegment; start = newLogPosition(start.getSegment()+1, 0) {
		data, err := disk.ReadFrom(i.fs, i.fs.PathJoin(i.staging, formatSegmentName(start.getSegment())), start.getOffset())
		if err != nil {
			return tail, err
		}
		if index := int(start.getSegment() - listed.getFirstSegment()); index < len(listed.SealedSegments) {
			// A torn write may follow.
			data = data[:min(int64(len(data)), listed.SealedSegments[index].Size-start.getOffset())]
		}
		validSize, err := scanRecords(data, listed.getSeed(), start, false, tail.addRecord)
		if err != nil {
			return tail, err
		}
		tail.end = start.add(validSize)
	}
	return tail, nil
}

func (t *logTail) addRecord(_ logPosition, kind recordKind, payload []byte) error {
	switch {
	case kind == kindBody && len(payload) > hashBytes:
		t.hasBody[block.Hash(payload)] = true
	case kind == kindCommit:
		entry, err := block.DecodeEntry(payload)
		t.tipNumber = max(t.tipNumber, entry.Header.Number)
		return err
	}
	return nil
}
