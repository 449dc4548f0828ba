package location

import (
	"context"
	"errors"
	"iter"
	"path"
	"sync"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

const (
	// maxRefreshSteps is the number of manifests after which a listing is cheaper than reading each.
	maxRefreshSteps = 4
	// These limit the chunks that ReadBlocks reads ahead.
	maxPrefetchedChunks = 64
	maxPrefetchedBytes  = 16 * MaxChunkBytes
)

// Head is a location as one manifest describes it. It is immutable, and its methods block.
type Head struct {
	Manifest
	// IsDamaged means that the manifest of Number is unreadable. The other fields are from an earlier read of it, or else
	// those of the last intact one.
	IsDamaged bool
	// DamagedCount is the number of manifests, up to Number, that OpenBeforeDamage has skipped.
	DamagedCount uint64
	objects      objectstore.Store
	// legacyOrigin is set for a manifest of format 1, which holds its origin itself.
	legacyOrigin *Origin
}

// Open reads the newest manifest. The error wraps ErrNoBackup if there is none.
func Open(ctx context.Context, objects objectstore.Store) (*Head, error) {
	number, err := findNewestManifest(ctx, objects)
	if err != nil {
		return nil, err
	} else if number == 0 {
		return openLegacyHead(ctx, objects)
	}
	head, err := OpenManifest(ctx, objects, number)
	if err != nil {
		return nil, err
	}
	return head.openLaterPrefix(ctx)
}

// OpenOrEmpty is Open, but returns an empty head for a location that holds no backup.
func OpenOrEmpty(ctx context.Context, objects objectstore.Store) (*Head, error) {
	head, err := Open(ctx, objects)
	if errors.Is(err, ErrNoBackup) {
		return &Head{objects: objects}, nil
	}
	return head, err
}

// IsEmpty reports whether the location holds no backup.
func (h *Head) IsEmpty() bool { return h.ChainID == "" }

// OpenManifest reads a manifest that should exist.
func OpenManifest(ctx context.Context, objects objectstore.Store, number uint64) (*Head, error) {
	manifest, err := readManifest(ctx, objects, number)
	if errors.Is(err, objectstore.ErrNotFound) {
		err = newMissingError(objects, FormatManifestName(number))
	}
	if err != nil {
		return nil, err
	}
	return &Head{Manifest: manifest, objects: objects}, nil
}

// Objects returns the location's store.
func (h *Head) Objects() objectstore.Store { return h.objects }

// IsCopy reports whether the objects were copied from another location.
func (h *Head) IsCopy() bool { return h.Location != "" && h.Location != h.objects.String() }

// Refresh returns the newest head of h's generation, which may be h, or a head of a later generation. It costs one request
// if nothing has changed.
func (h *Head) Refresh(ctx context.Context) (*Head, error) {
	return h.RefreshReportingDamage(ctx, func() {})
}

// RefreshReportingDamage is Refresh, but calls reportDamage at a damaged manifest, before it lists the later ones.
func (h *Head) RefreshReportingDamage(ctx context.Context, reportDamage func()) (*Head, error) {
	for range maxRefreshSteps {
		manifest, err := readManifest(ctx, h.objects, h.getNextNumber())
		if errors.Is(err, objectstore.ErrNotFound) {
			return h, nil
		} else if err != nil {
			if errors.Is(err, ErrDamaged) {
				reportDamage()
			}
			break
		}
		h = &Head{Manifest: manifest, objects: h.objects}
	}
	return Open(ctx, h.objects)
}

// CheckStored returns an error unless the location still has h's manifest, which Refresh does not read. The error wraps
// ErrDamaged if that is missing or replaced. A wrong checksum sets only isDamaged, since the next manifest supersedes it.
func (h *Head) CheckStored(ctx context.Context) (isDamaged bool, _ error) {
	if h.Number == 0 {
		return false, nil
	}
	switch stored, err := readManifest(ctx, h.objects, h.Number); {
	case errors.Is(err, objectstore.ErrNotFound):
		return false, newMissingError(h.objects, FormatManifestName(h.Number))
	case errors.Is(err, ErrDamaged):
		return true, nil
	case err == nil && stored.checksum != h.checksum:
		return false, newDamageError(h.objects, FormatManifestName(h.Number), "its content has changed")
	default:
		return false, err
	}
}

// Amend creates the next manifest, which is h's as change modifies it. It returns ErrConflict unless h is the newest.
func (h *Head) Amend(ctx context.Context, change func(*Manifest)) (*Head, error) {
	next := h.Manifest
	next.clearTransientFields()
	change(&next)
	next.Number = h.getNextNumber()
	return h.createNext(ctx, next)
}

// createNext creates next, which has its number, as the manifest after h.
func (h *Head) createNext(ctx context.Context, next Manifest) (*Head, error) {
	next.Location = h.objects.String()
	if err := h.prepareNext(ctx, &next); err != nil {
		return nil, err
	}
	if err := createManifest(h.anchorWrites(ctx), h.objects, &next); err != nil {
		return nil, err
	}
	return &Head{Manifest: next, objects: h.objects}, nil
}

func (h *Head) prepareNext(ctx context.Context, next *Manifest) (err error) {
	if h.Number == 0 {
		if next.Origin == "" {
			if next.Origin, err = h.legacyOrigin.write(ctx, h.objects); err != nil {
				return err
			}
		}
		return writeVersionMarker(ctx, h.objects)
	}
	// A location that was emptied or rolled back accepts writes. They must not continue the sequence there.
	_, err = h.CheckStored(ctx)
	return err
}

// anchorWrites returns the context for the next manifest, and for the objects that it will list without a read-back.
func (h *Head) anchorWrites(ctx context.Context) context.Context {
	if h.Number == 0 {
		return ctx
	}
	name := FormatManifestName(h.Number)
	return objectstore.WithAnchor(ctx, name, newMissingError(h.objects, name))
}

// ReadBlocks yields the blocks from height first to last. An error ends the sequence. It makes concurrent requests, none
// of which outlives the iteration.
func (h *Head) ReadBlocks(ctx context.Context, first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		var next block.Height // The chunks of an UnlistedTail may overlap.
		for read := range h.readChunks(ctx, first, last) {
			if !read.yieldBlocks(ctx, max(first, next), last, yield) {
				return
			}
			next = read.chunk.Last + 1
		}
	}
}

// readChunks yields, in order, the reads of the chunks that hold the heights from first to last. It reads ahead.
func (h *Head) readChunks(ctx context.Context, first, last block.Height) iter.Seq[chunkRead] {
	return func(yield func(chunkRead) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		var reads []chan chunkRead
		pendingBytes := 0
		yieldOldest := func() bool {
			read := <-reads[0]
			reads, pendingBytes = reads[1:], pendingBytes-read.chunk.estimateSize()
			return yield(read)
		}
		for chunk, err := range h.ListChunks(ctx, first, last) {
			result := make(chan chunkRead, 1)
			readers.Go(func() { result <- h.readListedChunk(ctx, chunk, err) })
			reads, pendingBytes = append(reads, result), pendingBytes+chunk.estimateSize()
			for len(reads) > maxPrefetchedChunks || pendingBytes > maxPrefetchedBytes {
				if !yieldOldest() {
					return
				}
			}
		}
		for len(reads) > 0 && yieldOldest() {
		}
	}
}

func (s *Span) estimateSize() int {
	if s.Size == 0 {
		return MaxChunkBytes
	}
	return s.Size
}

type chunkRead struct {
	chunk  Span
	blocks []*pollardv1.RawBlock
	err    error
}

// readListedChunk takes one element of ListChunks.
func (h *Head) readListedChunk(ctx context.Context, chunk Span, err error) chunkRead {
	read := chunkRead{chunk: chunk, err: err}
	if err == nil {
		read.blocks, read.err = h.ReadChunk(ctx, chunk)
	}
	return read
}

// yieldBlocks yields the error, or the chunk's blocks from height first to last. It reports whether to continue.
func (r *chunkRead) yieldBlocks(ctx context.Context, first, last block.Height, yield func(*pollardv1.RawBlock, error) bool) bool {
	if r.err == nil {
		r.err = context.Cause(ctx)
	}
	if r.err != nil {
		yield(nil, r.err)
		return false
	}
	for _, raw := range r.blocks[max(first, r.chunk.First)-r.chunk.First : min(last, r.chunk.Last)-r.chunk.First+1] {
		if !yield(raw, nil) {
			return false
		}
	}
	return true
}

// CheckPresence returns an error unless every object that a replay from genesis needs exists, is not empty and
// has the recorded size, if there is one. It reads no chunk, and passes the lost ranges.
func (h *Head) CheckPresence(ctx context.Context) error { return h.CheckPresenceAbove(ctx, 0) }

// CheckPresenceAbove is CheckPresence without the chunks that end at or below height.
func (h *Head) CheckPresenceAbove(ctx context.Context, height block.Height) error {
	var listedDirectory string
	var children objectstore.Listing
	checkObject := func(name string, expectedSize int) (err error) {
		if directory := path.Dir(name); directory != listedDirectory {
			if children, err = h.objects.ListChildren(ctx, directory); err != nil {
				return wrapReadError(h.objects, directory, err)
			}
			listedDirectory = directory
		}
		switch size, exists := children[path.Base(name)]; {
		case !exists:
			return newMissingError(h.objects, name)
		case size == 0:
			return newDamageError(h.objects, name, "it is empty")
		case expectedSize != 0 && size != int64(expectedSize):
			return newDamageError(h.objects, name, "it has %d bytes, expected %d", size, expectedSize)
		}
		return nil
	}
	origin, _, err := h.readOrigin(ctx)
	if err != nil {
		return err
	}
	for _, name := range origin.listObjects() {
		if err := checkObject(name, 0); err != nil {
			return err
		}
	}
	for chunk, err := range h.ListChunks(ctx, height+1, h.Height) {
		if err == nil && !chunk.IsLost {
			err = checkObject(chunk.Name, chunk.Size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
