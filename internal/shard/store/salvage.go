package store

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const (
	// salvagePageBytes is the unit in which a segment is read again after an I/O error.
	salvagePageBytes = 4096
	// maxIndexedSegments limits the segments whose body positions a Salvager keeps in memory.
	maxIndexedSegments = 16
)

// Salvager reads the intact bodies in the log of a damaged, closed store. It needs no other file, and changes none.
// Its methods block, and are safe from any goroutine.
type Salvager struct {
	options Options
	seed    uint64

	mutex    sync.Mutex
	segments []*salvagedSegment
	// indexed has the segments whose bodies field is set, in the order of their scans.
	indexed []*salvagedSegment
}

type salvagedSegment struct {
	id   uint32
	path string
	// minNumber and maxNumber bound the numbers of its bodies. Before a scan only the manifest limits them.
	minNumber, maxNumber block.Number
	bodies               map[block.Hash]savedBody
	hasReadError         bool
}

func (s *salvagedSegment) resetIndex() {
	s.minNumber, s.maxNumber, s.bodies, s.hasReadError = 0, math.MaxUint64, nil, false
}

// NewSalvager uses the FS, Directory, ChainID and Shard of options. It does not block.
func NewSalvager(options Options) *Salvager {
	return &Salvager{options: options, seed: new(newEmptyManifest(&options)).getSeed()}
}

// NewInstaller starts the empty directory in which the store is rebuilt. It fails if the disk lacks the space, or if an
// I/O error covers even the manifest, which suggests an outage and not a bad sector.
func (s *Salvager) NewInstaller() (*Installer, error) {
	fs, directory := s.options.FS, s.options.Directory
	listed, err := readManifest(fs, directory)
	if errors.Is(err, syscall.EIO) {
		return nil, err
	}
	var size int64
	for _, file := range listed.listFiles(0) {
		size += file.Size
	}
	if err := CheckSpace(fs, fs.PathDir(directory), size); err != nil {
		return nil, err
	}
	return NewInstaller(fs, directory)
}

// ReadBody returns the encoding of a body, or ErrNotFound if the log has no intact copy.
func (s *Salvager) ReadBody(number block.Number, hash block.Hash) (encoded []byte, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.visitSegments(number, number, func(segment *salvagedSegment) (err error) {
		if saved, exists := segment.bodies[hash]; exists {
			encoded, err = s.readRecord(segment, hash, saved)
		}
		return err
	}, func() bool { return encoded != nil })
	if err != nil || encoded != nil {
		return encoded, err
	}
	// An I/O error may pass, so the next call reads those segments again.
	for _, segment := range s.segments {
		if segment.hasReadError {
			segment.resetIndex()
		}
	}
	return nil, ErrNotFound
}

// readBodiesAbove returns the encodings of the intact bodies above number, in log order.
func (s *Salvager) readBodiesAbove(number block.Number) (bodies [][]byte, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.visitSegments(number+1, math.MaxUint64, func(segment *salvagedSegment) error {
		var hashes []block.Hash
		for hash, saved := range segment.bodies {
			if saved.number > number {
				hashes = append(hashes, hash)
			}
		}
		slices.SortFunc(hashes, func(a, b block.Hash) int { return int(segment.bodies[a].start - segment.bodies[b].start) })
		for _, hash := range hashes {
			if encoded, err := s.readRecord(segment, hash, segment.bodies[hash]); err != nil {
				return err
			} else if encoded != nil {
				bodies = append(bodies, encoded)
			}
		}
		return nil
	}, func() bool { return false })
	return bodies, err
}

// visitSegments indexes and visits each segment that may have a body from first to last, until isDone.
func (s *Salvager) visitSegments(first, last block.Number, visit func(*salvagedSegment) error, isDone func() bool) error {
	if err := s.listSegments(); err != nil {
		return err
	}
	for _, segment := range s.segments {
		if last < segment.minNumber || first > segment.maxNumber {
			continue
		}
		if err := s.indexSegment(segment); err != nil {
			return err
		}
		if err := visit(segment); err != nil || isDone() {
			return err
		}
	}
	return nil
}

func (s *Salvager) listSegments() error {
	if s.segments != nil {
		return nil
	}
	names, err := s.options.FS.List(s.options.Directory)
	slices.Sort(names)
	// Without a manifest, no segment can be skipped.
	listed, _ := readManifest(s.options.FS, s.options.Directory)
	for _, name := range names {
		segment := &salvagedSegment{path: s.options.FS.PathJoin(s.options.Directory, name)}
		if _, scanErr := fmt.Sscanf(name, "%d.log", &segment.id); err == nil && scanErr == nil && name == formatSegmentName(segment.id) {
			segment.resetIndex()
			if index := int(segment.id) - int(listed.getFirstSegment()); 0 <= index && index < len(listed.SealedSegments) {
				segment.maxNumber = listed.SealedSegments[index].MaxNumber
			}
			s.segments = append(s.segments, segment)
		}
	}
	return err
}

// readSegment returns as much of a segment as is readable, and sets its hasReadError.
func (s *Salvager) readSegment(segment *salvagedSegment) ([]byte, error) {
	data, err := disk.ReadFrom(s.options.FS, segment.path, 0)
	segment.hasReadError = errors.Is(err, ErrCorrupt)
	if segment.hasReadError {
		err = nil
		for offset := 0; offset < len(data) && !disk.IsResourceError(err); offset += salvagePageBytes {
			// The records of a page that fails have invalid checksums.
			err = disk.ReadAt(s.options.FS, segment.path, data[offset:min(offset+salvagePageBytes, len(data))], int64(offset))
		}
	}
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	return data, nil
}

func (s *Salvager) indexSegment(segment *salvagedSegment) error {
	if segment.bodies != nil {
		return nil
	}
	data, err := s.readSegment(segment)
	if err != nil {
		return err
	}
	segment.minNumber, segment.maxNumber, segment.bodies = math.MaxUint64, 0, findIntactBodies(data, s.seed, segment.id)
	for _, saved := range segment.bodies {
		segment.minNumber, segment.maxNumber = min(segment.minNumber, saved.number), max(segment.maxNumber, saved.number)
	}
	s.indexed = append(slices.DeleteFunc(s.indexed, func(other *salvagedSegment) bool { return other == segment }), segment)
	if len(s.indexed) > maxIndexedSegments {
		s.indexed[0].bodies, s.indexed = nil, s.indexed[1:]
	}
	return nil
}

func findIntactBodies(data []byte, seed uint64, segment uint32) map[block.Hash]savedBody {
	bodies := map[block.Hash]savedBody{}
	for record := range iterateIntactRecords(data, seed, segment) {
		if body, isBody := record.parseBody(); isBody {
			bodies[block.Hash(record.payload)] = body
		}
	}
	return bodies
}

type intactRecord struct {
	start   logPosition
	kind    recordKind
	payload []byte
	// followsInvalidData covers all earlier bytes of the segment.
	followsInvalidData bool
}

func (r *intactRecord) parseBody() (_ savedBody, isBody bool) {
	if r.kind != kindBody || len(r.payload) <= hashBytes {
		return savedBody{}, false
	}
	body, err := block.PeekBody(r.payload[hashBytes:])
	if err != nil {
		return savedBody{}, false
	}
	return savedBody{epoch: body.Epoch, number: body.Number, start: r.start, size: len(r.payload) - hashBytes}, true
}

// iterateIntactRecords scans a segment. After an invalid record it tries each offset, since the record's size may be wrong.
func iterateIntactRecords(data []byte, seed uint64, segment uint32) iter.Seq[intactRecord] {
	return func(yield func(intactRecord) bool) {
		var record intactRecord
		for offset := 0; offset+recordHeaderBytes <= len(data); {
			record.start, record.kind = newLogPosition(segment, int64(offset)), 0
			if isPlausibleRecordHeader(data[offset:]) {
				record.kind, record.payload = parseRecord(data[offset:], seed, record.start)
			}
			if record.kind == 0 {
				offset, record.followsInvalidData = offset+1, true
				continue
			}
			offset += recordHeaderBytes + len(record.payload)
			if !yield(record) {
				return
			}
		}
	}
}

// isPlausibleRecordHeader saves the checksum at most offsets of damaged data.
func isPlausibleRecordHeader(header []byte) bool {
	switch payloadSize := getRecordSize(header) - recordHeaderBytes; recordKind(header[recordHeaderBytes-1]) {
	case kindBody:
		return true
	case kindCommit:
		return payloadSize <= block.MaxEntryBytes
	case kindSyncMarker:
		return payloadSize == 0
	default:
		return false
	}
}

// readRecord returns nil and no error if the record has become unreadable since the scan.
func (s *Salvager) readRecord(segment *salvagedSegment, hash block.Hash, saved savedBody) ([]byte, error) {
	encoded := make([]byte, saved.size)
	err := disk.ReadAt(s.options.FS, segment.path, encoded, saved.start.add(recordHeaderBytes+hashBytes).getOffset())
	switch {
	case err != nil && !errors.Is(err, ErrCorrupt):
		return nil, err
	case err != nil || block.HashBody(encoded) != hash:
		return nil, nil
	}
	return encoded, nil
}
