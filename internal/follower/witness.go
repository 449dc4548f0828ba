package follower

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/eventloop"
	"github.com/pollard-pay/pollard/internal/store/disk"
	"github.com/pollard-pay/pollard/internal/wire"
)

// The witness file has two slots that are overwritten in turn, so a torn write leaves the previous
// record, and no write changes the file's size. A slot is: format version, chain ID, four varints,
// zero padding, CRC-32.
const (
	witnessFileName      = "witness"
	witnessFormatVersion = 1
	witnessSlotBytes     = 4096
	witnessSlotCount     = 2
	// maxWitnessBacklog limits the callbacks that wait for a slow disk.
	maxWitnessBacklog = 4096
)

// witnessRecord is what a node tells a recovering orderer. No field ever decreases.
type witnessRecord struct {
	// position is at or after everything that the node has exposed.
	position *wire.LogPosition
	// fenceTerm is the least term from which the node accepts updates.
	fenceTerm uint64
	// reservedTerm is the greatest term that an orderer has announced as a future fence.
	reservedTerm uint64
}

func (r witnessRecord) merge(other witnessRecord) witnessRecord {
	return witnessRecord{
		position:     wire.MaxPosition(r.position, other.position),
		fenceTerm:    max(r.fenceTerm, other.fenceTerm, other.position.GetTerm()),
		reservedTerm: max(r.reservedTerm, other.reservedTerm),
	}
}

func encodeWitnessSlot(chainID block.Hash, record witnessRecord) []byte {
	slot := append(append(make([]byte, 0, witnessSlotBytes), witnessFormatVersion), chainID[:]...)
	for _, value := range []uint64{record.position.GetTerm(), record.position.GetIndex(), record.fenceTerm, record.reservedTerm} {
		slot = binary.AppendUvarint(slot, value)
	}
	slot = slot[:witnessSlotBytes-crc32.Size]
	return binary.LittleEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

// decodeWitnessSlot returns the zero record for an unwritten or damaged slot. That is equivalent to an
// old disk, which the recovery protocol allows for.
func decodeWitnessSlot(chainID block.Hash, slot *[witnessSlotBytes]byte) (witnessRecord, error) {
	content := slot[:witnessSlotBytes-crc32.Size]
	if binary.LittleEndian.Uint32(slot[len(content):]) != crc32.ChecksumIEEE(content) {
		return witnessRecord{}, nil
	}
	reader := codec.NewReader(content)
	reader.ReadVersion(witnessFormatVersion)
	var storedChainID block.Hash
	if reader.ReadFixed(storedChainID[:]); storedChainID != chainID {
		reader.Failf("it belongs to chain %s, expected %s", storedChainID, chainID)
	}
	position := &wire.LogPosition{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
	return witnessRecord{position: position, fenceTerm: reader.ReadUvarint(), reservedTerm: reader.ReadUvarint()}, reader.Err()
}

// witness keeps a witnessRecord durable, with one write in flight.
type witness struct {
	loop         eventloop.Loop
	file         vfs.File
	chainID      block.Hash
	writeSeconds prometheus.Observer

	// record includes changes that are not durable yet.
	record             witnessRecord
	isDirty, isWriting bool
	nextSlot           int
	callbacks          []func()
}

func openWitness(loop eventloop.Loop, fs vfs.FS, directory string, chainID block.Hash, writeSeconds prometheus.Observer) (*witness, error) {
	if err := disk.CreateDirectory(fs, directory); err != nil {
		return nil, fmt.Errorf("create directory %s: %w", directory, err)
	}
	path := fs.PathJoin(directory, witnessFileName)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	w := &witness{loop: loop, file: file, chainID: chainID, writeSeconds: writeSeconds}
	if err := errors.Join(w.loadRecord(), disk.SyncDirectory(fs, directory)); err != nil {
		return nil, fmt.Errorf("open %s: %w", path, errors.Join(err, file.Close()))
	}
	return w, nil
}

func (w *witness) loadRecord() error {
	for index := range witnessSlotCount {
		var slot [witnessSlotBytes]byte
		if _, err := w.file.ReadAt(slot[:], int64(index)*witnessSlotBytes); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		record, err := decodeWitnessSlot(w.chainID, &slot)
		if err != nil {
			return err
		}
		if merged := w.record.merge(record); merged != w.record {
			w.record, w.nextSlot = merged, (index+1)%witnessSlotCount
		}
	}
	// The previous process may have stopped between its write and its fsync.
	return w.file.SyncData()
}

// raiseRecord raises each field of the record to that of other.
func (w *witness) raiseRecord(other witnessRecord) {
	if merged := w.record.merge(other); merged != w.record {
		w.record, w.isDirty = merged, true
	}
}

func (w *witness) isBacklogFull() bool { return len(w.callbacks) >= maxWitnessBacklog }

// runWhenDurable runs callback once the current record is durable, after all earlier callbacks.
func (w *witness) runWhenDurable(callback func()) {
	w.callbacks = append(w.callbacks, callback)
	if !w.isWriting {
		w.isWriting = true
		// Posting lets the messages that are already queued share the write.
		w.loop.Post(w.writeRecord)
	}
}

func (w *witness) writeRecord() {
	callbacks := w.callbacks
	w.callbacks = nil
	finish := func() {
		for _, callback := range callbacks {
			callback()
		}
		if w.isWriting = len(w.callbacks) > 0; w.isWriting {
			w.writeRecord()
		}
	}
	if !w.isDirty {
		finish()
		return
	}
	slot, offset, startedAt := encodeWitnessSlot(w.chainID, w.record), int64(w.nextSlot)*witnessSlotBytes, w.loop.Now()
	w.isDirty, w.nextSlot = false, (w.nextSlot+1)%witnessSlotCount
	var err error
	w.loop.Go(func() {
		if _, err = w.file.WriteAt(slot, offset); err == nil {
			err = w.file.SyncData()
		}
	}, func() {
		if err != nil {
			w.loop.Fail(fmt.Errorf("write the witness file: %w", err))
			return
		}
		w.writeSeconds.Observe(w.loop.Now().Sub(startedAt).Seconds())
		finish()
	})
}
