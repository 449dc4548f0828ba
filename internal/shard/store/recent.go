package store

import (
	"runtime"
	"sync"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/codec"
)

const (
	// A generation of recent operations ends after 4 s of blocks, or earlier at one of the other limits.
	maxGenerationBlocks     = 16
	maxGenerationOperations = 4 * block.MaxWeight
	maxGenerationBytes      = 4 << 20
	// operationsPerLookup may be cached for each lookup: reading one from the disk costs about as much as caching twice that.
	operationsPerLookup = 32
	// recentBatchKeys have their cache misses overlapped.
	recentBatchKeys = 64
)

// recentOperations is a cache of the operations of the newest blocks, which callers poll for. It costs nothing in a store
// without lookups. See journal/batched-reads.md.
type recentOperations struct {
	mutex sync.Mutex
	// generations has the current one first.
	generations [2]recentGeneration
	// budget is the number of operations that lookups have paid for. A block is cached if it is positive.
	budget int
}

type recentGeneration struct {
	records recentTable
	// blocks has a zero element for each block that is not cached.
	blocks    []recentBlock
	byteCount int
}

type recentBlock struct {
	number  block.Number
	height  block.Height
	epoch   block.Epoch
	encoded []byte
}

// addBlock keeps encoded, which may be nil. recordValues has the values of the ID tree's entry for each of body's operations.
func (r *recentOperations) addBlock(entry *block.Entry, body *block.Body, encoded []byte, recordValues [][2]uint64, seed uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := &r.generations[0]
	if len(current.blocks) == maxGenerationBlocks || current.records.count >= maxGenerationOperations || current.byteCount >= maxGenerationBytes {
		r.generations = [2]recentGeneration{1: *current}
	}
	if r.budget <= 0 || encoded == nil {
		current.blocks = append(current.blocks, recentBlock{})
		return
	}
	current.records.reserve(max(current.records.count+len(body.Operations), r.generations[1].records.count))
	var buffer [recentBatchKeys]recentRecord
	batch := buffer[:0]
	for position := range body.Operations {
		if operation := &body.Operations[position]; operation.Kind.HasID() {
			key := operation.Key()
			batch = append(batch, newRecentRecord(computeFingerprint(&key, seed), len(current.blocks), position, recordValues[position][0]>>offsetShift))
		}
		if len(batch) == len(buffer) || position == len(body.Operations)-1 {
			current.records.addRecords(batch)
			batch = buffer[:0]
		}
	}
	current.blocks = append(current.blocks, recentBlock{number: entry.Header.Number, height: entry.Height, epoch: entry.Header.Epoch, encoded: encoded})
	current.byteCount += len(encoded)
	r.budget -= len(body.Operations)
}

// PrefetchRecentOperations loads what FindRecentOperation needs for the first of count keys, so that the cache misses overlap.
func (s *Store) PrefetchRecentOperations(count int, getKey func(index int) block.Key) {
	var buffer [recentBatchKeys]uint64
	fingerprints := buffer[:min(count, len(buffer))]
	for index := range fingerprints {
		key := getKey(index)
		fingerprints[index] = computeFingerprint(&key, s.catalog.seed)
	}
	r := &s.recent
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.generations {
		prefetchSlots(&r.generations[index].records, fingerprints)
	}
	var sum byte
	for index := range r.generations {
		generation := &r.generations[index]
		for _, fingerprint := range fingerprints {
			for found := range generation.records.listCandidates(fingerprint) {
				sum += generation.blocks[found.getBlockIndex()].encoded[found.getOffset()]
			}
		}
	}
	runtime.KeepAlive(sum)
}

// FindRecentOperation returns the record of the operation with the identity key if that is in memory, and decodes it into
// operation, which it may overwrite in any case. It reads no disk. FindRecords also visits the records that refer to key.
func (s *Store) FindRecentOperation(key block.Key, operation *block.Operation) (_ Record, isFound bool) {
	r := &s.recent
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.budget = min(r.budget+operationsPerLookup, maxGenerationOperations)
	fingerprint := computeFingerprint(&key, s.catalog.seed)
	for index := range r.generations {
		generation := &r.generations[index]
		for found := range generation.records.listCandidates(fingerprint) {
			source := &generation.blocks[found.getBlockIndex()]
			reader := codec.NewReader(source.encoded[found.getOffset():])
			operation.Decode(reader)
			if reader.Err() == nil && operation.Key() == key {
				return Record{Number: source.number, Height: source.height, Epoch: source.epoch, Position: found.getPosition(), Operation: operation}, true
			}
		}
	}
	return Record{}, false
}
