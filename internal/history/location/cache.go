package location

import (
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverheadBytes approximates the memory of a cache entry apart from its value.
const entryOverheadBytes = 320

// cacheKey names a range of an object. A size of -1 is the object's decoded content. Without a name, it is the
// block whose height is offset.
type cacheKey struct {
	name   string
	offset int64
	size   int
}

type cacheEntry struct {
	// done is closed once value and err are set.
	done  chan struct{}
	value any
	err   error
	// isAbandoned means that the load failed after its caller's context had ended, so err is not for other readers.
	isAbandoned bool
	// cost is 0 while the value is being loaded. The cache's mutex guards it.
	cost int
}

// cache keeps the most recently used values within maxBytes. Concurrent readers of a key share one request, and an
// error is not kept.
type cache struct {
	maxBytes int

	mutex     sync.Mutex
	entries   *simplelru.LRU[cacheKey, *cacheEntry]
	usedBytes int
}

func newCache(maxBytes int) *cache {
	c := &cache{maxBytes: maxBytes}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, entry *cacheEntry) { c.usedBytes -= entry.cost }) // The size is positive.
	return c
}

// loadCached returns the value of key, from load if necessary. load also returns the value's size.
func loadCached[T any](ctx context.Context, c *cache, key cacheKey, load func() (T, int, error)) (value T, _ error) {
	c.mutex.Lock()
	entry, isCached := c.entries.Get(key)
	if !isCached {
		entry = &cacheEntry{done: make(chan struct{})}
		c.entries.Add(key, entry)
	}
	c.mutex.Unlock()
	if !isCached {
		var size int
		entry.value, size, entry.err = load()
		entry.isAbandoned = entry.err != nil && ctx.Err() != nil
		c.finishLoad(key, entry, size)
	}
	select {
	case <-entry.done:
		if entry.isAbandoned && ctx.Err() == nil {
			return loadCached(ctx, c, key, load)
		}
		return entry.value.(T), entry.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

func (c *cache) removeEntry(key cacheKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Remove(key)
}

func (c *cache) finishLoad(key cacheKey, entry *cacheEntry, size int) {
	defer close(entry.done)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch current, _ := c.entries.Peek(key); {
	case current != entry:
	case entry.err != nil:
		c.entries.Remove(key)
	default:
		entry.cost = size + entryOverheadBytes
		for c.usedBytes += entry.cost; c.usedBytes > c.maxBytes; {
			c.entries.RemoveOldest()
		}
	}
}
