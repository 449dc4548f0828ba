package store

import (
	"context"
	"io"
	"math"

	"golang.org/x/sync/semaphore"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// maxConcurrentReads limits the blocks, keys or accounts that one call reads from the location at a time.
const maxConcurrentReads = 128

// ErrUnavailable means that the answer is in the history location, which failed or which the Store may not read. It is
// temporary, and no fault of the store.
var ErrUnavailable = index.ErrUnavailable

// Location is the history location. Its methods block, and are safe for concurrent use. Each of its errors is temporary.
type Location interface {
	index.Objects
	// ReadBlock returns the ordered entry at height and its body, which matches the entry and must not be modified.
	ReadBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error)
	// ReadUploadedBlock is ReadBlock, but also returns a block that has not been read back, and may be of another chain.
	ReadUploadedBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error)
	// PrefetchPages shortens a later ReadBlock of a height up to limit that was ordered at about the time at.
	PrefetchPages(ctx context.Context, at block.Timestamp, limit block.Height)
}

// coldInfo is the boundary of the blocks that the store reads from the location.
type coldInfo struct {
	// Number is the newest cold block, and Height its height.
	Number block.Number
	Height block.Height
	// IDKeyLimit is the first fingerprint of that block's time. The entries of later and of random IDs stay local, so
	// the duplicate check of a new ID never needs the location.
	IDKeyLimit uint64
	Spans      [treeCount][]index.Span
}

func newColdInfo(last *block.Entry, descriptor *snapshotDescriptor) coldInfo {
	return coldInfo{Number: last.Header.Number, Height: last.Height, IDKeyLimit: computeTimeFingerprint(uint64(last.Timestamp) / 1000), Spans: descriptor.Spans}
}

func (c *coldInfo) getTreePart(tree int) index.Cold {
	part := index.Cold{Number: uint64(c.Number), KeyLimit: math.MaxUint64, Spans: c.Spans[tree]}
	if tree == idTree {
		part.KeyLimit = c.IDKeyLimit
	}
	return part
}

// WithContext returns the same store, for one request whose reads may wait for the location until ctx ends. Without it
// they fail at once with ErrUnavailable.
func (s *Store) WithContext(ctx context.Context) *Store {
	if s.options.Location == nil {
		return s
	}
	handle := &Store{content: s.content, ctx: ctx}
	for tree := range s.trees {
		handle.trees[tree] = s.trees[tree].WithContext(ctx)
	}
	return handle
}

// GetColdNumber returns the newest block that is read from the location, or 0.
func (s *Store) GetColdNumber() block.Number { return s.cold.Load().Number }

// GetColdHeight returns the height of block GetColdNumber, or 0.
func (s *Store) GetColdHeight() block.Height { return s.cold.Load().Height }

// ForEachRead calls read with each index below count, and returns the first error. The calls overlap if they may wait for
// the location.
func (s *Store) ForEachRead(count int, read func(index int) error) error {
	if s.ctx == nil {
		return parallel.ForEach(count, 1, read)
	}
	return parallel.ForEach(count, maxConcurrentReads, read)
}

// PrefetchBlocks brings those of the committed blocks that are cold into the location's cache, concurrently.
func (s *Store) PrefetchBlocks(numbers []block.Number) {
	if coldNumber := s.GetColdNumber(); s.ctx != nil && len(numbers) > 1 {
		_ = s.ForEachRead(len(numbers), func(position int) (err error) { // The read that needs a block reports its error.
			if numbers[position] <= coldNumber {
				_, _, err = s.ReadBlock(numbers[position])
			}
			return err
		})
	}
}

func (s *Store) readColdBlock(number block.Number, height block.Height) (block.Entry, []byte, error) {
	if s.ctx == nil {
		return block.Entry{}, nil, index.NewUnavailableError("height %d is not on this disk", height)
	}
	return readLocationBlock(s.ctx, s.options.Location, s.options.Shard, number, height)
}

func readLocationBlock(ctx context.Context, location Location, shard block.ShardID, number block.Number, height block.Height) (block.Entry, []byte, error) {
	entry, encoded, err := location.ReadBlock(ctx, height)
	if err = checkLocationBlock(&entry, err, shard, number, height); err != nil {
		return block.Entry{}, nil, err
	}
	return entry, encoded, nil
}

// checkLocationBlock takes the result of a read of height, and returns an ErrUnavailable unless that is block number of shard.
func checkLocationBlock(entry *block.Entry, readErr error, shard block.ShardID, number block.Number, height block.Height) error {
	if readErr != nil {
		return index.NewUnavailableError("read height %d: %v", height, readErr)
	}
	if header := &entry.Header; header.Shard != shard || header.Number != number {
		return index.NewUnavailableError("height %d has block %d of shard %d, expected block %d of shard %d", height, header.Number, header.Shard, number, shard)
	}
	return nil
}

// coldStateSlots limits the whole states that the reads of a process hold in memory.
var coldStateSlots = semaphore.NewWeighted(4)

// visitColdState calls visit with the oldest state in the location that is at or after the cold block number, and with that
// state's block.
func (s *Store) visitColdState(number block.Number, visit func(*state.State, block.Number) error) error {
	span, names, err := s.trees[historyTree].FindSpan(func(span index.Span) bool { return span.LastNumber >= uint64(number) })
	if err != nil {
		return err
	}
	if err := coldStateSlots.Acquire(s.ctx, 1); err != nil {
		return index.NewUnavailableError("wait for other reads of a state: %v", err)
	}
	defer coldStateSlots.Release(1)
	exported, err := readStateObjects(s.ctx, s.options.Location, names)
	if err != nil {
		return err
	}
	return visit(exported, block.Number(span.LastNumber))
}

func readStateObjects(ctx context.Context, location Location, names []string) (*state.State, error) {
	exported, err := state.ReadState(&objectReader{ctx: ctx, location: location, names: names})
	if err != nil {
		return nil, index.NewUnavailableError("%v", err)
	}
	return exported, nil
}

// objectReader reads the concatenation of objects.
type objectReader struct {
	ctx      context.Context
	location Location
	names    []string
	data     []byte
}

func (r *objectReader) Read(buffer []byte) (count int, err error) {
	if len(r.data) == 0 {
		if len(r.names) == 0 {
			return 0, io.EOF
		}
		if r.data, err = r.location.ReadObject(r.ctx, r.names[0]); err != nil {
			return 0, err
		}
		r.names = r.names[1:]
	}
	count = copy(buffer, r.data)
	r.data = r.data[count:]
	return count, nil
}
