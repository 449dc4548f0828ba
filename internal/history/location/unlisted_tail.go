package location

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

// OpenForRestore is Open, but stands in for damaged newest manifests with the last intact one of their generation. FindUnlistedTail
// has the blocks that only those list. In the shared prefix a damaged manifest remains an error, since it may be a takeover.
func OpenForRestore(ctx context.Context, objects objectstore.Store) (*Head, error) {
	head, err := Open(ctx, objects)
	if !errors.Is(err, ErrDamaged) {
		return head, err
	}
	if head, earlierErr := OpenBeforeDamage(ctx, objects); earlierErr == nil && !isSharedNumber(head.Number) && head.GetIntactNumber()%manifestsPerPrefix != 0 {
		return head, nil
	}
	return nil, err
}

// GetIntactNumber returns the number of the manifest that has h's content.
func (h *Head) GetIntactNumber() uint64 { return h.Number - h.DamagedCount }

// UnlistedTail describes the chunks above a head. Their manifests are damaged, lost or were never written. A cluster uploads
// only final blocks, and writes each chunk before its manifest.
type UnlistedTail struct {
	// Head also has the blocks of those chunks that continue the hash chain. It is only for reading blocks.
	*Head
	// FinalHeight is the greatest height in any chunk of this history. Invariant: FinalHeight >= Head.Height.
	FinalHeight block.Height
	// Generation is the greatest one that has ordered a block of those chunks, or 0.
	Generation block.Generation
}

// FindUnlistedTail reads the chunks above h. substitutions are those of a surviving configuration, which may be newer than h's.
func (h *Head) FindUnlistedTail(ctx context.Context, substitutions Substitutions) (UnlistedTail, error) {
	extended := *h
	tail := UnlistedTail{Head: &extended, FinalHeight: h.Height}
	extended.Spans = slices.Clone(h.Spans)
	if len(substitutions) >= len(h.Substitutions) {
		extended.Substitutions = substitutions
	}
	candidates, err := h.listTailCandidates(ctx)
	if err != nil {
		return tail, err
	}
	var chunks []unlistedChunk
	for _, object := range candidates {
		span, _, last, err := readUnlistedChunk(ctx, h.objects, object)
		switch {
		case IsUnreadable(err):
			tail.FinalHeight = max(tail.FinalHeight, object.height)
		case err != nil:
			return tail, err
		case span.Last > h.Height && h.mayBeContinuedBy(&last):
			chunk := unlistedChunk{Span: span, generation: last.Header.Epoch.Generation()}
			chunks, tail.Generation = append(chunks, chunk), max(tail.Generation, chunk.generation)
			tail.FinalHeight = max(tail.FinalHeight, span.Last)
		}
	}
	if len(chunks) > 0 {
		extended.SealLocation = "" // They are of a later generation.
	}
	for index, chunk := range chunks {
		// A replaced generation may have gone on uploading from the height at which its successor started.
		isReplaced := slices.ContainsFunc(chunks[index+1:min(index+1+maxEarlierChunks, len(chunks))], func(other unlistedChunk) bool {
			return other.First <= chunk.Last && other.generation > chunk.generation
		})
		if isReplaced || chunk.First > extended.Height+1 || chunk.Last <= extended.Height {
			continue
		}
		blocks, err := h.ReadChunk(ctx, chunk.Span)
		if err != nil {
			return tail, err
		}
		if chainHash, isContinued := extended.computeExtendedHash(blocks[extended.Height+1-chunk.First:]); isContinued {
			extended.Spans, extended.Height, extended.ChainHash = append(extended.Spans, chunk.Span), chunk.Last, chainHash
		}
	}
	return tail, nil
}

type unlistedChunk struct {
	Span
	// generation has ordered the last block.
	generation block.Generation
}

// listTailCandidates returns, by height, the chunks that start above h, and the last few before them, which may reach above it.
func (h *Head) listTailCandidates(ctx context.Context) ([]listedObject, error) {
	lister := heightLister{objects: h.objects, group: "blocks"}
	directories, err := h.objects.ListChildren(ctx, lister.group)
	if err != nil {
		return nil, fmt.Errorf("list %s/%s: %w", h.objects, lister.group, err)
	}
	lastHeight := h.Height + 1
	for name := range directories {
		if millions, err := strconv.ParseUint(name, 10, 32); err == nil && len(name) == len("000000") {
			lastHeight = max(lastHeight, block.Height(millions+1)*heightsPerDirectory-1)
		}
	}
	earlier, err := lister.listObjects(ctx, h.Height-min(h.Height, earlierChunkHeights), h.Height)
	if err != nil {
		return nil, err
	}
	earlier = slices.DeleteFunc(slices.Clone(earlier[max(len(earlier)-maxEarlierChunks, 0):]), func(object listedObject) bool {
		return slices.ContainsFunc(h.Spans, func(span Span) bool { return span.Name == object.name })
	})
	later, err := lister.listObjects(ctx, h.Height+1, lastHeight)
	return slices.Concat(earlier, later), err
}

// mayBeContinuedBy reports whether entry, which is above h, is of h's chain, and no restore or recovery has left it out.
func (h *Head) mayBeContinuedBy(entry *block.Entry) bool {
	generation := h.GetGeneration()
	return entry.Header.ChainID.String() == h.ChainID && (entry.Header.Epoch.Generation() >= generation || entry.Height <= h.Restores[generation])
}

// computeExtendedHash returns the chain hash after blocks, and whether they follow h and have exactly its substitutes.
func (h *Head) computeExtendedHash(blocks []*pollardv1.RawBlock) (chainHash string, isContinued bool) {
	hash, err := parseHash(h.ChainHash)
	tip := chainTip{height: h.Height, hash: hash}
	for _, raw := range blocks {
		entry, decodeErr := block.DecodeEntry(raw.GetEntry())
		if err = errors.Join(err, decodeErr, tip.extend(&entry)); err != nil {
			return "", false
		}
	}
	return tip.hash.String(), h.Substitutions.countMatchingBlocks(blocks) == len(blocks)
}
