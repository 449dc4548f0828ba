package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/detector"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/groupcommit"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The position file has two slots that are overwritten in turn, so a torn write leaves the previous
// record, and no write changes the file's size. A slot is: format version, chain ID, four varints,
// an exposedState, the incarnation numbers, the receipt height, zero padding, CRC-32. Unset values are encoded as zeros,
// like the padding.
const (
	positionFileName      = "witness"
	positionFormatVersion = 1
	positionSlotBytes     = 4096
	positionSlotCount     = 2
	// maxPositionBacklog limits the callbacks that wait for a slow disk.
	maxPositionBacklog = 4096
)

// positionRecord is what a node tells a recovering orderer. No field ever decreases.
type positionRecord struct {
	// position is at or after everything that the node has exposed.
	position *wire.LogPosition
	// fenceTerm is the least term from which the node accepts updates.
	fenceTerm uint64
	// reservedTerm is the greatest term that an orderer has announced as a future fence.
	reservedTerm uint64
	// exposed is at or before position. It is zero in a record from before cluster version 4.
	exposed exposedState
	// incarnationNumbers go wherever fenceTerm goes, so that no replaced incarnation takes part in a term range.
	incarnationNumbers [chain.MaxOrderers]uint64
	// receiptHeight is the greatest height of a final receipt that the node has passed on before its view had reached it.
	receiptHeight block.Height
}

// encodeIncarnationNumbers returns nil until an orderer has sent the numbers.
func (r positionRecord) encodeIncarnationNumbers(ordererCount int) wire.IncarnationNumbers {
	if r.incarnationNumbers == [chain.MaxOrderers]uint64{} {
		return nil
	}
	return r.incarnationNumbers[:ordererCount]
}

// exposedState identifies a view. A position alone does not: orderers with old disks can use a term again.
type exposedState struct {
	height                       block.Height
	chainHash                    block.Hash
	configVersion, nodeNamesHash uint64
	// index is the last log entry in the view. leaderIncarnation is that of its wire.LeaderSpan, or 0.
	index, leaderIncarnation uint64
}

// encodeExposed returns nil if the record has no exposed state.
func (r positionRecord) encodeExposed() *wire.ExposedState {
	if r.exposed == (exposedState{}) {
		return nil
	}
	return &wire.ExposedState{
		Position: r.position, Height: uint64(r.exposed.height), ChainHash: r.exposed.chainHash[:],
		ConfigVersion: r.exposed.configVersion, NodeNamesHash: r.exposed.nodeNamesHash,
		Index: r.exposed.index, LeaderIncarnation: r.exposed.leaderIncarnation,
	}
}

func (r positionRecord) merge(other positionRecord) positionRecord {
	if r.exposed == (exposedState{}) || other.exposed.index > r.exposed.index {
		r.exposed = other.exposed
	}
	for index, number := range other.incarnationNumbers {
		r.incarnationNumbers[index] = max(r.incarnationNumbers[index], number)
	}
	return positionRecord{
		incarnationNumbers: r.incarnationNumbers,
		exposed:            r.exposed,
		position:           wire.MaxPosition(r.position, other.position),
		fenceTerm:          max(r.fenceTerm, other.fenceTerm, other.position.GetTerm()),
		reservedTerm:       max(r.reservedTerm, other.reservedTerm),
		receiptHeight:      max(r.receiptHeight, other.receiptHeight),
	}
}

func encodePositionSlot(chainID block.Hash, record positionRecord) []byte {
	slot := append(append(make([]byte, 0, positionSlotBytes), positionFormatVersion), chainID[:]...)
	for _, value := range []uint64{
		record.position.GetTerm(), record.position.GetIndex(), record.fenceTerm, record.reservedTerm,
		uint64(record.exposed.height), record.exposed.configVersion, record.exposed.nodeNamesHash,
	} {
		slot = binary.AppendUvarint(slot, value)
	}
	slot = binary.AppendUvarint(append(slot, record.exposed.chainHash[:]...), record.exposed.index)
	slot = binary.AppendUvarint(slot, record.exposed.leaderIncarnation)
	for _, number := range record.incarnationNumbers {
		slot = binary.AppendUvarint(slot, number)
	}
	slot = binary.AppendUvarint(slot, uint64(record.receiptHeight))
	slot = slot[:positionSlotBytes-crc32.Size]
	return binary.LittleEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
}

// decodePositionSlot returns the zero record for an unwritten or damaged slot. That is equivalent to an
// old disk, which the recovery protocol allows for.
func decodePositionSlot(chainID block.Hash, slot *[positionSlotBytes]byte) (positionRecord, error) {
	content := slot[:positionSlotBytes-crc32.Size]
	if binary.LittleEndian.Uint32(slot[len(content):]) != crc32.ChecksumIEEE(content) {
		return positionRecord{}, nil
	}
	reader := codec.NewReader(content)
	reader.ReadVersion(positionFormatVersion)
	var storedChainID block.Hash
	reader.ReadFixed(storedChainID[:])
	if storedChainID != chainID {
		reader.Failf("it belongs to chain %s, expected %s", storedChainID, chainID)
	}
	position := &wire.LogPosition{Term: reader.ReadUvarint(), Index: reader.ReadUvarint()}
	record := positionRecord{position: position, fenceTerm: reader.ReadUvarint(), reservedTerm: reader.ReadUvarint()}
	record.exposed = exposedState{height: block.Height(reader.ReadUvarint()), configVersion: reader.ReadUvarint(), nodeNamesHash: reader.ReadUvarint()}
	reader.ReadFixed(record.exposed.chainHash[:])
	record.exposed.index, record.exposed.leaderIncarnation = reader.ReadUvarint(), reader.ReadUvarint()
	for index := range record.incarnationNumbers {
		record.incarnationNumbers[index] = reader.ReadUvarint()
	}
	record.receiptHeight = block.Height(reader.ReadUvarint())
	return record, reader.Err()
}

// positionFile keeps a positionRecord durable, with one write in flight.
type positionFile struct {
	loop         eventloop.Loop
	file         vfs.File
	chainID      block.Hash
	writeSeconds prometheus.Observer

	// record includes changes that are not durable yet.
	record     positionRecord
	isDirty    bool
	nextSlot   int
	committer  *groupcommit.Committer
	writeDelay detector.DelayEstimator
}

func openPositionFile(loop eventloop.Loop, fs vfs.FS, directory string, chainID block.Hash, writeSeconds prometheus.Observer) (*positionFile, error) {
	if err := disk.CreateDirectory(fs, directory); err != nil {
		return nil, fmt.Errorf("create directory %s: %w", directory, err)
	}
	path := fs.PathJoin(directory, positionFileName)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	p := &positionFile{loop: loop, file: file, chainID: chainID, writeSeconds: writeSeconds}
	// Posting lets the messages that are already queued share the write.
	p.committer = groupcommit.New(func(done func()) { loop.Post(func() { p.writeRecord(done) }) })
	if err := errors.Join(p.loadRecord(), disk.SyncDirectory(fs, directory)); err != nil {
		return nil, fmt.Errorf("open %s: %w", path, errors.Join(err, file.Close()))
	}
	return p, nil
}

// ReadExposedHeight returns the greatest height that the stopped node with the data in directory has seen to be final, and
// its chain hash. It changes nothing. The height is 0 if the file is missing, damaged or from before cluster version 4.
func ReadExposedHeight(fs vfs.FS, directory string, chainID block.Hash) (block.Height, block.Hash, error) {
	path := fs.PathJoin(directory, positionFileName)
	file, err := fs.Open(path)
	p := &positionFile{file: file, chainID: chainID}
	if err == nil {
		err = errors.Join(p.readSlots(), file.Close())
	}
	if err = disk.WrapReadError(path, err); errors.Is(err, disk.ErrCorrupt) {
		err = nil
	}
	return p.record.exposed.height, p.record.exposed.chainHash, err
}

func (p *positionFile) loadRecord() error {
	if err := p.readSlots(); err != nil {
		return err
	}
	// The previous process may have stopped between its write and its fsync.
	return p.file.SyncData()
}

func (p *positionFile) readSlots() error {
	for index := range positionSlotCount {
		var slot [positionSlotBytes]byte
		if _, err := p.file.ReadAt(slot[:], int64(index)*positionSlotBytes); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		record, err := decodePositionSlot(p.chainID, &slot)
		if err != nil {
			return err
		}
		if merged := p.record.merge(record); merged != p.record {
			p.record, p.nextSlot = merged, (index+1)%positionSlotCount
		}
	}
	return nil
}

// raiseRecord raises each field of the record to that of other.
func (p *positionFile) raiseRecord(other positionRecord) {
	if merged := p.record.merge(other); merged != p.record {
		p.record, p.isDirty = merged, true
	}
}

func (p *positionFile) raiseIncarnationNumbers(numbers wire.IncarnationNumbers) {
	var other positionRecord
	copy(other.incarnationNumbers[:], numbers)
	p.raiseRecord(other)
}

func (p *positionFile) isBacklogFull() bool { return p.committer.CountWaiting() >= maxPositionBacklog }

// runWhenDurable runs callback in a later task, once the current record is durable and after all earlier callbacks.
func (p *positionFile) runWhenDurable(callback func()) { p.committer.Commit(callback) }

func (p *positionFile) writeRecord(done func()) {
	if !p.isDirty {
		done()
		return
	}
	slot, offset, startedAt := encodePositionSlot(p.chainID, p.record), int64(p.nextSlot)*positionSlotBytes, p.loop.Now()
	p.isDirty, p.nextSlot = false, (p.nextSlot+1)%positionSlotCount
	var err error
	p.loop.Go(func() {
		if _, err = p.file.WriteAt(slot, offset); err == nil {
			err = p.file.SyncData()
		}
	}, func() {
		if err != nil {
			p.loop.Fail(fmt.Errorf("write the position file: %w", err))
			return
		}
		duration := p.loop.Now().Sub(startedAt)
		p.writeSeconds.Observe(duration.Seconds())
		p.writeDelay.Observe(duration)
		done()
	})
}
