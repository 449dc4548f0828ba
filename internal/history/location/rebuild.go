package location

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// RebuildManifest makes the verified heights readable although the verified manifest is damaged and no later one lists
// them. It writes nothing. It lists and reads the chunks that the last intact manifest lacks, so it has no timeout.
func (r *Reader) RebuildManifest(ctx context.Context) error {
	r.mutex.Lock()
	head, config := r.head, r.config
	r.mutex.Unlock()
	if config.GetVerifiedChainHash() == "" || head != nil && uint64(head.Height) >= config.GetVerifiedHeight() {
		return nil
	}
	objects, err := r.OpenStore()
	if err != nil {
		return err
	}
	if head, err = rebuildVerified(ctx, objects, config, r.getSubstitutions()); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.config.GetLocation() == config.GetLocation() && r.config.GetVerifiedManifest() == config.GetVerifiedManifest() {
		r.head = head
	}
	return nil
}

// rebuildVerified returns a head of the verified height of history. It is only for reading blocks.
func rebuildVerified(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig, substitutions Substitutions) (*Head, error) {
	number, height := history.GetVerifiedManifest(), block.Height(history.GetVerifiedHeight())
	head, err := OpenManifest(ctx, objects, number)
	for count := uint64(1); errors.Is(err, ErrDamaged) && count < number && count <= maxDamagedManifests; count++ {
		head, err = OpenManifest(ctx, objects, number-count)
	}
	if err != nil {
		return nil, err
	}
	if head.Height >= height {
		err = head.checkHistory(ctx, history)
	} else {
		var chunks []Span
		chunks, err = head.findUnlistedChunks(ctx, history, substitutions)
		head.Spans, head.ChainHash = slices.Concat(head.Spans, chunks), history.GetVerifiedChainHash()
	}
	if err != nil {
		return nil, err
	}
	head.Number, head.Height = number, height
	return head, nil
}

// RelistVerified is for a location that has lost its last manifests, but not the objects that they listed. It writes the next
// manifest, with the verified blocks and snapshot of config. The error wraps ErrDamaged if the location lacks those.
func (h *Head) RelistVerified(ctx context.Context, config *wire.Config, generation block.Generation) (*Head, error) {
	history := config.GetHistory()
	if _, err := h.ReadSnapshot(ctx, history.GetSnapshot().GetName()); err != nil {
		return nil, err
	}
	var chunks []Span
	var err error
	if uint64(h.Height) < history.GetVerifiedHeight() {
		if chunks, err = h.findUnlistedChunks(ctx, history, ListSubstitutions(config)); err != nil {
			return nil, err
		}
	}
	writer, err := OpenWriter(ctx, h, h)
	if err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		blocks, err := h.ReadChunk(ctx, chunk)
		if err == nil {
			err = writer.AdoptChunk(ctx, chunk, blocks)
		}
		if err != nil {
			return nil, err
		}
	}
	writer.Generation, writer.Next.Snapshot, writer.Next.PendingSnapshot = generation, history.GetSnapshot().GetName(), ""
	if err := writer.Commit(ctx); err != nil {
		return nil, err
	}
	return writer.Head(), nil
}

// findUnlistedChunks returns the chunks that lead from h to the verified chain hash of history.
func (h *Head) findUnlistedChunks(ctx context.Context, history *wire.HistoryConfig, substitutions Substitutions) ([]Span, error) {
	hash, err := parseHash(h.ChainHash)
	if err != nil {
		return nil, err
	}
	search := chunkSearch{history: history, substitutions: substitutions, lister: heightLister{objects: h.objects, group: "blocks"}, isVisited: map[block.Hash]bool{}}
	return search.findChunks(ctx, chainTip{height: h.Height, hash: hash})
}

// findUnlistedBlock returns a head that is only for reading height, which is above h.Height. Its chunk may be of another history.
func (h *Head) findUnlistedBlock(ctx context.Context, height block.Height, substitutions Substitutions) (*Head, error) {
	lister := heightLister{objects: h.objects, group: "blocks"}
	listed, err := lister.listObjects(ctx, h.Height+1, height)
	if err != nil {
		return nil, err
	}
	for _, object := range slices.Backward(listed) {
		chunk, blocks, _, err := readUnlistedChunk(ctx, h.objects, object)
		if err == nil && chunk.Last >= height && substitutions.countMatchingBlocks(blocks[height-chunk.First:][:1]) == 1 {
			return &Head{Manifest: Manifest{Number: h.Number, Height: chunk.Last, Spans: []Span{chunk}}, objects: h.objects}, nil
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%s has no chunk with height %d", h.objects, height)
}

// chunkSearch is a depth-first search for the chunks that lead to the verified chain hash. Several chunks can start at one height.
type chunkSearch struct {
	history       *wire.HistoryConfig
	substitutions Substitutions
	lister        heightLister
	// isVisited has the chain hashes from which the search has continued.
	isVisited map[block.Hash]bool
}

// findChunks returns the chunks from the block after tip up to the verified height. The error wraps ErrDamaged if there are none.
func (s *chunkSearch) findChunks(ctx context.Context, tip chainTip) ([]Span, error) {
	if tip.hash.String() == s.history.GetVerifiedChainHash() {
		return nil, nil
	}
	notFoundErr := fmt.Errorf("%s is %w: no chunks from height %d lead to the verified chain hash", s.lister.objects, ErrDamaged, tip.height+1)
	if s.isVisited[tip.hash] || uint64(tip.height) >= s.history.GetVerifiedHeight() {
		return nil, notFoundErr
	}
	s.isVisited[tip.hash] = true
	listed, err := s.lister.listObjects(ctx, tip.height+1, tip.height+1)
	if err != nil {
		return nil, err
	}
	for _, object := range listed {
		chunk, next, err := s.readChunk(ctx, object, tip)
		var chunks []Span
		if err == nil {
			chunks, err = s.findChunks(ctx, next)
		}
		if err == nil {
			return slices.Insert(chunks, 0, chunk), nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, notFoundErr
}

// readChunk returns the span of object, and the tip after it. The error wraps ErrDamaged unless its entries extend tip, and
// it has exactly the chain's substitutes.
func (s *chunkSearch) readChunk(ctx context.Context, object listedObject, tip chainTip) (Span, chainTip, error) {
	chunk, blocks, _, err := readUnlistedChunk(ctx, s.lister.objects, object)
	for _, raw := range blocks {
		entry, err := block.DecodeEntry(raw.GetEntry())
		if err == nil {
			err = tip.extend(&entry)
		}
		if err != nil {
			return chunk, tip, newDamageError(s.lister.objects, object.name, "%v", err)
		}
	}
	if count := s.substitutions.countMatchingBlocks(blocks); count < len(blocks) {
		return chunk, tip, newDamageError(s.lister.objects, object.name, "it disagrees with the chain on whether the block at height %d is lost", chunk.First+block.Height(count))
	}
	return chunk, tip, err
}
