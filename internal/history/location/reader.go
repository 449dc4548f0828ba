package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// DefaultCacheBytes holds the pages and offset tables of a busy hour, and a few thousand blocks.
	DefaultCacheBytes = 128 << 20
	// readTimeout bounds a read on which an API call waits.
	readTimeout = 4 * time.Second
	// maxRequests limits concurrent reads, and so the threads that a hung file system can block.
	maxRequests = 256
	// maxConcurrentRangeBytes limits the chunks that one ListRecords reads at a time.
	maxConcurrentRangeBytes = 8 << 20
	// spanBytes approximates the memory of a decoded Span.
	spanBytes = 160
)

var errNotConfigured = errors.New("the cluster has no history location")

// Reader is a node's access to the location that the chain names. It reads small ranges through a bounded cache. It is
// safe for concurrent use, and no goroutine outlives a call. All methods but the setters block.
type Reader struct {
	open     func(location string) (objectstore.Store, error)
	cache    *cache
	requests *semaphore.Weighted
	timeout  time.Duration

	mutex   sync.Mutex
	config  *wire.HistoryConfig
	objects objectstore.Store
	// head is a verified manifest of objects, or nil. An old one serves all heights that it covers.
	head *Head
	// rewindCount counts the falls of the verified manifest's number.
	rewindCount int
	// substitutions are the chain's, with which a chunk that no manifest lists must agree.
	substitutions Substitutions
}

// NewReader returns a reader without a location. open must not block.
func NewReader(open func(location string) (objectstore.Store, error), cacheBytes int) *Reader {
	return &Reader{open: open, cache: newCache(cacheBytes), requests: semaphore.NewWeighted(maxRequests), timeout: readTimeout}
}

// NewReader returns a command's reader of the head's blocks and objects. Only a stall fails its requests.
func (h *Head) NewReader() *Reader {
	r := NewReader(nil, DefaultCacheBytes)
	r.timeout = math.MaxInt64
	r.config, r.objects, r.head = &wire.HistoryConfig{Location: h.objects.String(), VerifiedManifest: h.Number}, h.objects, h
	return r
}

// SetConfig follows the chain's configuration. config may be nil.
func (r *Reader) SetConfig(config *wire.HistoryConfig) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if config.GetLocation() != r.config.GetLocation() {
		r.objects, r.head = nil, nil
	} else if config.GetVerifiedManifest() < r.config.GetVerifiedManifest() {
		r.head = nil // It lists objects that the location has lost.
		r.rewindCount++
	}
	r.config = config
}

// SetSubstitutions takes a result of ListSubstitutions. It must precede the SetConfig of the same configuration.
func (r *Reader) SetSubstitutions(substitutions Substitutions) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.substitutions = substitutions
}

func (r *Reader) getSubstitutions() Substitutions {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.substitutions
}

// OpenStore returns the store of the current location.
func (r *Reader) OpenStore() (_ objectstore.Store, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.GetLocation() == "" {
		return nil, errNotConfigured
	}
	if r.objects == nil {
		objects, err := r.open(r.config.GetLocation())
		if err != nil {
			return nil, err
		}
		r.objects = objects
	}
	return r.objects, nil
}

// WriteObject stores data and returns its name, which is prefix and then its hash.
func (r *Reader) WriteObject(ctx context.Context, prefix string, data []byte) (string, error) {
	objects, err := r.OpenStore()
	if err != nil {
		return "", err
	}
	return writeObject(ctx, objects, prefix, data)
}

// ReadObject returns a whole result of WriteObject, after checking its hash. It bypasses the cache.
func (r *Reader) ReadObject(ctx context.Context, name string) ([]byte, error) {
	objects, err := r.OpenStore()
	if err != nil {
		return nil, err
	}
	return readObject(ctx, objects, name)
}

// fetchCached is loadCached within the limits of a read on which an API call waits.
func fetchCached[T any](ctx context.Context, r *Reader, key cacheKey, load func(context.Context, objectstore.Store) (T, int, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	return loadCached(ctx, r.cache, key, func() (value T, _ int, _ error) {
		objects, err := r.OpenStore()
		if err == nil {
			err = r.requests.Acquire(ctx, 1)
		}
		if err != nil {
			return value, 0, err
		}
		defer r.requests.Release(1)
		return load(ctx, objects)
	})
}

// ReadRange returns a range of an object that has passed verify. The caller must not modify it.
func (r *Reader) ReadRange(ctx context.Context, name string, offset int64, size int, verify func([]byte) error) ([]byte, error) {
	return fetchCached(ctx, r, cacheKey{name, offset, size}, func(ctx context.Context, objects objectstore.Store) ([]byte, int, error) {
		data, err := objects.ReadRange(ctx, name, offset, size)
		if err != nil {
			return nil, 0, wrapReadError(objects, name, err)
		}
		if err := verify(data); err != nil {
			return nil, 0, newDamageError(objects, name, "%v", err)
		}
		return data, cap(data), nil
	})
}

// LoadManifest reads the verified manifest unless the reader has it, which spares the next cold read that request.
func (r *Reader) LoadManifest(ctx context.Context) error {
	r.mutex.Lock()
	config := r.config
	r.mutex.Unlock()
	if config.GetVerifiedManifest() == 0 {
		return nil
	}
	_, err := r.fetchVerified(ctx, config)
	return err
}

// getHead returns a verified manifest that covers height.
func (r *Reader) getHead(ctx context.Context, height block.Height) (*Head, error) {
	r.mutex.Lock()
	head, config := r.head, r.config
	r.mutex.Unlock()
	if head != nil && height <= head.Height {
		return head, nil
	}
	if config.GetLocation() == "" {
		return nil, fmt.Errorf("%w: run 'pollard cluster set-history' on the archive that has height %d", errNotConfigured, height)
	}
	if config.GetVerifiedManifest() == 0 {
		return nil, fmt.Errorf("height %d has not been read back from the history location yet", height)
	}
	return r.fetchVerified(ctx, config)
}

func (r *Reader) fetchVerified(ctx context.Context, config *wire.HistoryConfig) (*Head, error) {
	r.mutex.Lock()
	rewindCount := r.rewindCount
	r.mutex.Unlock()
	// A location that has lost its last manifests uses their numbers again.
	key := cacheKey{name: fmt.Sprint(config.GetLocation(), "@", config.GetVerifiedHeight(), "#", rewindCount), offset: int64(config.GetVerifiedManifest()), size: -1}
	head, err := fetchCached(ctx, r, key, func(ctx context.Context, objects objectstore.Store) (*Head, int, error) {
		head, err := openVerified(ctx, objects, config)
		if err != nil {
			return nil, 0, err
		}
		return head, len(head.Spans) * spanBytes, nil
	})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && r.config == config {
		r.head = head
	}
	return head, err
}

func (r *Reader) readPage(ctx context.Context, page Span) ([]Span, error) {
	return fetchCached(ctx, r, cacheKey{name: page.Name, size: -1}, func(ctx context.Context, objects objectstore.Store) (spans []Span, _ int, err error) {
		err = readJSON(ctx, objects, page.Name, &spans)
		return spans, len(spans) * spanBytes, err
	})
}

// ListBlocks returns the blocks from height first, up to last or to the end of first's chunk. The caller must not
// modify them.
func (r *Reader) ListBlocks(ctx context.Context, first, last block.Height) ([]*pollardv1.RawBlock, error) {
	head, err := r.getHead(ctx, first)
	if err != nil {
		return nil, err
	}
	for chunk, err := range head.walkSpans(ctx, first, first, r.readPage) {
		if err != nil {
			return nil, err
		}
		return r.readChunkRange(ctx, head, chunk, int(first-chunk.First), int(min(last, chunk.Last)-chunk.First)+1)
	}
	return nil, fmt.Errorf("height %d has no block", first)
}

// readChunkRange returns the blocks of chunk from index first up to end.
func (r *Reader) readChunkRange(ctx context.Context, head *Head, chunk Span, first, end int) ([]*pollardv1.RawBlock, error) {
	if chunk.IsLost {
		return nil, head.findLostRange(chunk)
	}
	if chunk.Size == 0 {
		blocks, err := fetchCached(ctx, r, cacheKey{name: chunk.Name, size: -1}, func(ctx context.Context, _ objectstore.Store) ([]*pollardv1.RawBlock, int, error) {
			blocks, err := head.ReadChunk(ctx, chunk)
			return blocks, chunk.estimateSize(), err
		})
		if err != nil {
			return nil, err
		}
		return blocks[first:end], nil
	}
	table := offsetTable{blockCount: chunk.countBlocks()}
	var err error
	if table.data, err = r.ReadRange(ctx, chunk.Name, 0, getTableEnd(table.blockCount), chunk.verifyOffsetTable); err != nil {
		return nil, err
	}
	offset := table.getOffset(first)
	data, err := r.ReadRange(ctx, chunk.Name, int64(offset), table.getOffset(end)-offset, func(data []byte) error {
		if err := table.verifyBlocks(data, first, end); err != nil {
			return err
		}
		blocks, err := decodeBlocks(data[:table.getOffset(first+1)-offset], 1)
		if err != nil {
			return err
		}
		return checkBlockHeight(blocks[0], chunk.First+block.Height(first))
	})
	if err != nil {
		// The table may be another chunk's, and must not outlast the object's repair.
		if errors.Is(err, ErrDamaged) {
			r.cache.removeEntry(cacheKey{chunk.Name, 0, len(table.data)})
		}
		return nil, err
	}
	return decodeBlocks(data, end-first)
}

// ReadBlock returns the entry at height and its encoded body, which the caller must not modify.
func (r *Reader) ReadBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error) {
	type verifiedBlock struct {
		entry block.Entry
		body  []byte
	}
	// Each record of a block is read on its own, and must not cost the hash of the whole body.
	verified, err := loadCached(ctx, r.cache, cacheKey{offset: int64(height), size: -1}, func() (verifiedBlock, int, error) {
		blocks, err := r.ListBlocks(ctx, height, height)
		if err != nil {
			return verifiedBlock{}, 0, err
		}
		body := blocks[0].GetBody()
		entry, err := block.DecodeEntry(blocks[0].GetEntry())
		if err == nil && (entry.Height != height || block.HashBody(body) != entry.Header.BodyHash) {
			return verifiedBlock{}, 0, fmt.Errorf("%w: the location has a block of height %d for height %d, or its body does not match", ErrDamaged, entry.Height, height)
		}
		return verifiedBlock{entry, body}, len(blocks[0].GetEntry()) + cap(body), err
	})
	return verified.entry, verified.body, err
}

// ReadUploadedBlock is ReadBlock, but falls back to the newest intact manifest, which may not have been read back, and then
// to the chunks after it. The caller must compare the result with the chain.
func (r *Reader) ReadUploadedBlock(ctx context.Context, height block.Height) (block.Entry, []byte, error) {
	if entry, body, err := r.ReadBlock(ctx, height); err == nil {
		return entry, body, nil
	}
	objects, err := r.OpenStore()
	if err != nil {
		return block.Entry{}, nil, err
	}
	// The upload cannot supersede a damaged manifest without the blocks of the replica that calls.
	head, err := OpenBeforeDamage(ctx, objects)
	if err == nil && height > head.Height {
		head, err = head.findUnlistedBlock(ctx, height, r.getSubstitutions())
	}
	if err != nil {
		return block.Entry{}, nil, err
	}
	return head.NewReader().ReadBlock(ctx, height)
}

// ListRecords returns the orderers' records of the heights from first to last. It reads their chunks concurrently.
func (r *Reader) ListRecords(ctx context.Context, first, last block.Height) ([]*wire.ChainRecord, error) {
	if first > last {
		return nil, nil
	}
	head, err := r.getHead(ctx, last)
	if err != nil {
		return nil, err
	}
	r.prefetchRange(ctx, head.Spans, first, last)
	var chunks []Span
	concurrency := maxPrefetchedChunks
	for chunk, err := range head.walkSpans(ctx, first, last, r.readPage) {
		if err != nil {
			return nil, err
		}
		chunks, concurrency = append(chunks, chunk), min(concurrency, max(maxConcurrentRangeBytes/chunk.estimateSize(), 1))
	}
	records := make([]*wire.ChainRecord, last-first+1)
	// After one timeout, the other chunks must not each wait for their own.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err = parallel.ForEach(len(chunks), concurrency, func(index int) error {
		start := max(first, chunks[index].First)
		blocks, err := r.readChunkRange(ctx, head, chunks[index], int(start-chunks[index].First), int(min(last, chunks[index].Last)-chunks[index].First)+1)
		for offset := 0; err == nil && offset < len(blocks); offset++ {
			records[int(start-first)+offset], err = DecodeRecord(blocks[offset])
		}
		if errors.Is(err, context.DeadlineExceeded) {
			cancel(err)
		}
		return err
	})
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return records, nil
}

// prefetchRange caches the pages below spans that lead to the heights from first to last, one level at a time.
func (r *Reader) prefetchRange(ctx context.Context, spans []Span, first, last block.Height) {
	pages := slices.DeleteFunc(slices.Clone(spans), func(span Span) bool { return span.Level == 0 || span.Last < first || span.First > last })
	children := make([][]Span, len(pages))
	if err := parallel.ForEach(len(pages), maxPrefetchedChunks, func(index int) (err error) {
		children[index], err = r.readPage(ctx, pages[index])
		return err
	}); err == nil && len(pages) > 0 {
		r.prefetchRange(ctx, slices.Concat(children...), first, last)
	}
}

// FindHeight returns the newest height up to limit that was ordered at or before at, or 0.
func (r *Reader) FindHeight(ctx context.Context, at block.Timestamp, limit block.Height) (block.Height, error) {
	head, chunk, err := r.findChunk(ctx, at, limit)
	if err != nil {
		return 0, err
	}
	height := limit
	if chunk != nil {
		height, err = r.searchChunk(ctx, head, *chunk, at, limit)
	}
	if err != nil || height == 0 || len(head.LostRanges) == 0 {
		return height, err
	}
	// The time of a lost block is known only from a ChainEnd.
	_, _, err = head.readRecordOrEnd(ctx, height)
	return height, err
}

// PrefetchPages caches the pages that lead to the blocks up to limit that were ordered at about the time at. A failure is
// left for the read of a block to report.
func (r *Reader) PrefetchPages(ctx context.Context, at block.Timestamp, limit block.Height) {
	_, _, _ = r.findChunk(ctx, at, limit)
}

// findChunk returns the first chunk with a block that was ordered after at, or nil if that starts above limit.
func (r *Reader) findChunk(ctx context.Context, at block.Timestamp, limit block.Height) (*Head, *Span, error) {
	head, err := r.getHead(ctx, limit)
	if err != nil {
		return nil, nil, err
	}
	for spans := head.Spans; err == nil; {
		index := sort.Search(len(spans), func(index int) bool { return spans[index].LastTime > at })
		if index == len(spans) || spans[index].First > limit {
			break
		}
		if spans[index].Level == 0 {
			return head, &spans[index], nil
		}
		spans, err = r.readPage(ctx, spans[index])
	}
	return head, nil, err
}

func (r *Reader) searchChunk(ctx context.Context, head *Head, chunk Span, at block.Timestamp, limit block.Height) (block.Height, error) {
	blocks, err := r.readChunkRange(ctx, head, chunk, 0, chunk.countBlocks())
	count := sort.Search(len(blocks), func(index int) bool {
		entry, decodeErr := block.DecodeEntry(blocks[index].GetEntry())
		err = errors.Join(err, decodeErr)
		return entry.Timestamp > at
	})
	return min(chunk.First-1+block.Height(count), limit), err
}
