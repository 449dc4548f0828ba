package index

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/cespare/xxhash/v2"
)

const (
	// chunkBytes is the least size of one read of a cold table. Its transfer takes a small part of a request's latency.
	chunkBytes = 64 << 10
	// objectBytes is the least size of a cold table's objects, of which a job holds one per input in memory.
	objectBytes = 4 << 20
)

// ErrUnavailable means that the answer is in the history location, and could not be read from there. It is temporary,
// and never a fault of the local files.
var ErrUnavailable = errors.New("the history location is unavailable")

// NewUnavailableError returns an error that wraps ErrUnavailable, and none of the arguments.
func NewUnavailableError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrUnavailable, fmt.Sprintf(format, arguments...))
}

// Objects holds immutable objects. Its methods block, and are safe for concurrent use.
type Objects interface {
	// WriteObject returns the name of the new object, which is prefix and then its hash.
	WriteObject(ctx context.Context, prefix string, data []byte) (name string, err error)
	// ReadObject checks the object's hash, and uses no cache.
	ReadObject(ctx context.Context, name string) ([]byte, error)
	// ReadRange returns and caches only data that passes verify. The caller must not modify it.
	ReadRange(ctx context.Context, name string, offset int64, size int, verify func([]byte) error) ([]byte, error)
}

// Extent is a range of an object, with its XXH64.
type Extent struct {
	Offset   int `json:",omitempty"`
	Size     int
	Checksum uint64
}

func (e *Extent) verifyData(data []byte) error {
	if len(data) != e.Size || xxhash.Sum64(data) != e.Checksum {
		return fmt.Errorf("checksum mismatch in %d bytes at offset %d", e.Size, e.Offset)
	}
	return nil
}

// coldTable is sorted entries in objects. An object is a sequence of chunks, and a chunk a sequence of pages.
type coldTable struct {
	Objects []string
	Chunks  []chunk
}

type chunk struct {
	// Key and Number are those of the first entry.
	Key, Number uint64
	EntryCount  int
	ObjectIndex int `json:",omitempty"`
	Extent
}

// selectChunks returns the chunks that may have entries of query.
func (t *coldTable) selectChunks(query *rangeQuery) []chunk {
	first := sort.Search(len(t.Chunks), func(index int) bool {
		current := &t.Chunks[index]
		return current.Key > query.keys.First || current.Key == query.keys.First && current.Number >= query.first
	})
	end := sort.Search(len(t.Chunks), func(index int) bool {
		current := &t.Chunks[index]
		return current.Key > query.keys.Last || current.Key == query.keys.Last && current.Number > query.last
	})
	return t.Chunks[min(max(first-1, 0), end):end]
}

// writeColdTable uploads the entries of source, and sets the EntryCount and KeyRanges of span.
func (c *coldClient) writeColdTable(span *Span, source pageSource) (written coldTable, _ error) {
	var values pageValues
	var buffer [maxPageBytes]byte
	var object []byte
	var open chunk
	span.KeyRanges = emptyKeyRanges
	for isEnd := false; !isEnd; {
		if err := source(&values); err != nil {
			return written, err
		}
		isEnd = values.count == 0
		if !isEnd {
			if open.EntryCount == 0 {
				first := values.getEntry(0)
				open = chunk{Key: first.Key, Number: first.Number, ObjectIndex: len(written.Objects), Extent: Extent{Offset: len(object)}}
			}
			object = append(object, values.encode(&buffer)...)
			open.Size, open.EntryCount, span.EntryCount = len(object)-open.Offset, open.EntryCount+values.count, span.EntryCount+values.count
			span.KeyRanges.addSorted(values.columns[keyColumn][:values.count])
		}
		if open.Size < c.options.ChunkBytes && !isEnd {
			continue
		}
		if open.EntryCount > 0 {
			open.Checksum = xxhash.Sum64(object[open.Offset:])
			written.Chunks, open = append(written.Chunks, open), chunk{}
		}
		if len(object) >= c.options.ChunkBytes*(objectBytes/chunkBytes) || isEnd && len(object) > 0 {
			name, err := c.writeObject(span, "table", object)
			if err != nil {
				return written, err
			}
			written.Objects, object = append(written.Objects, name), object[:0]
		}
	}
	return written, nil
}

// newColdSource reads the chunks of a table from one of them to the end. Whole objects bypass the cache.
func (c *coldClient) newColdSource(source *coldTable, chunks []chunk, pace Pace) pageSource {
	var object, pages []byte
	return func(values *pageValues) (err error) {
		values.count = 0
		if len(pages) == 0 {
			if len(chunks) == 0 {
				return nil
			}
			if len(object) == 0 {
				if object, err = c.readObjectSuffix(source, chunks); err != nil {
					return err
				}
			}
			pages, object, chunks = object[:chunks[0].Size], object[chunks[0].Size:], chunks[1:]
		}
		var next page
		if pages, err = next.parseFromChunk(pages); err != nil {
			return err
		}
		next.decode(values)
		return pace()
	}
}

// readObjectSuffix returns the verified data of the first of chunks, and of all that follow it in its object.
func (c *coldClient) readObjectSuffix(source *coldTable, chunks []chunk) (data []byte, err error) {
	first := chunks[0]
	chunks = chunks[:sort.Search(len(chunks), func(index int) bool { return chunks[index].ObjectIndex > first.ObjectIndex })]
	name, size := source.Objects[first.ObjectIndex], chunks[len(chunks)-1].Offset+chunks[len(chunks)-1].Size-first.Offset
	verify := func(data []byte) (err error) {
		if len(data) != size {
			return fmt.Errorf("%d bytes follow offset %d, expected %d", len(data), first.Offset, size)
		}
		for index := 0; index < len(chunks) && err == nil; index++ {
			err = chunks[index].verifyData(data[chunks[index].Offset-first.Offset:][:chunks[index].Size])
		}
		return err
	}
	if first.Offset > 0 {
		data, err = c.options.Objects.ReadRange(c.ctx, name, int64(first.Offset), size, verify)
	} else if data, err = c.options.Objects.ReadObject(c.ctx, name); err == nil {
		err = verify(data)
	}
	return data, wrapObjectError(name, err)
}

// parseFromChunk parses the first page of data, and returns the remaining pages.
func (p *page) parseFromChunk(data []byte) ([]byte, error) {
	size := p.parsePrefix(data)
	if size == 0 {
		return nil, NewUnavailableError("a page of a cold table is malformed")
	}
	return data[size:], nil
}

func wrapObjectError(name string, err error) error {
	if err == nil {
		return nil
	}
	return NewUnavailableError("object %s: %v", name, err)
}
