package audit

import (
	"fmt"
	"hash/maphash"
	"os"
	"sync"
	"sync/atomic"

	"github.com/pollard-pay/pollard/internal/platform/codec"
)

const (
	partitionCount = 256
	// defaultChunkBytes is the size at which a partition's buffer is written: 64 MiB of buffers in all.
	defaultChunkBytes = 256 << 10
	// defaultGroupFacts limits the facts that one core checks at a time, to about 150 MB of hash table. A
	// partition is read once per group, so once up to 500 million transfers.
	defaultGroupFacts = 4 << 20
)

// factLog is an external hash partitioning of facts by key, in one temporary file. Appending is safe
// for concurrent use, and keeps the order of each goroutine's facts.
type factLog struct {
	chunkBytes, groupFacts int

	seed       maphash.Seed
	file       *os.File
	fileSize   atomic.Int64
	writeError atomic.Pointer[error]
	partitions [partitionCount]partition
}

type partition struct {
	mutex     sync.Mutex
	chunks    []chunk
	buffer    []byte // the facts after chunks
	factCount int
}

type chunk struct{ offset, size int64 }

func newFactLog(directory string) (*factLog, error) {
	file, err := os.CreateTemp(directory, "pollard-audit-")
	if err != nil {
		return nil, err
	}
	// Where an open file can be unlinked, it then disappears even if the process is killed.
	_ = os.Remove(file.Name())
	return &factLog{chunkBytes: defaultChunkBytes, groupFacts: defaultGroupFacts, seed: maphash.MakeSeed(), file: file}, nil
}

func (l *factLog) close() {
	l.file.Close()
	os.Remove(l.file.Name())
}

func (l *factLog) appendFact(f *fact) {
	p := &l.partitions[maphash.Comparable(l.seed, f.key)%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.factCount++
	p.buffer = f.appendEncoding(p.buffer)
	if len(p.buffer) < l.chunkBytes {
		return
	}
	size := int64(len(p.buffer))
	offset := l.fileSize.Add(size) - size
	if _, err := l.file.WriteAt(p.buffer, offset); err != nil {
		l.writeError.Store(&err)
	}
	p.chunks, p.buffer = append(p.chunks, chunk{offset: offset, size: size}), p.buffer[:0]
}

// getError returns the error of any earlier appendFact.
func (l *factLog) getError() error {
	if err := l.writeError.Load(); err != nil {
		return fmt.Errorf("temporary file: %w", *err)
	}
	return nil
}

// factGroup is the facts of one partition whose keys hash to index, modulo count.
type factGroup struct {
	log            *factLog
	partition      *partition
	index, count   uint64
	estimatedCount int
}

// visitGroups splits a partition into groups of about groupFacts. No appendFact may run.
func (l *factLog) visitGroups(partitionIndex int, visit func(factGroup) error) error {
	p := &l.partitions[partitionIndex]
	count := (p.factCount + l.groupFacts - 1) / l.groupFacts
	for index := range count {
		if err := visit(factGroup{log: l, partition: p, index: uint64(index), count: uint64(count), estimatedCount: p.factCount / count}); err != nil {
			return err
		}
	}
	return nil
}

// scanFacts calls visit for each fact of the group, in the order of appending.
func (g factGroup) scanFacts(visit func(*fact) error) error {
	var buffer []byte
	for _, chunk := range g.partition.chunks {
		buffer = append(buffer[:0], make([]byte, chunk.size)...)
		if _, err := g.log.file.ReadAt(buffer, chunk.offset); err != nil {
			return fmt.Errorf("temporary file: %w", err)
		}
		if err := g.scanChunk(buffer, visit); err != nil {
			return err
		}
	}
	return g.scanChunk(g.partition.buffer, visit)
}

func (g factGroup) scanChunk(data []byte, visit func(*fact) error) error {
	var f fact
	for reader := codec.NewReader(data); reader.Offset() < len(data); {
		f.decode(reader)
		if reader.Err() != nil {
			return fmt.Errorf("temporary file: %w", reader.Err())
		}
		if g.count == 1 || maphash.Comparable(g.log.seed, f.key)/partitionCount%g.count == g.index {
			if err := visit(&f); err != nil {
				return err
			}
		}
	}
	return nil
}
