package location

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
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
	if head, err = rebuildVerified(ctx, objects, config); err != nil {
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
func rebuildVerified(ctx context.Context, objects objectstore.Store, history *wire.HistoryConfig) (*Head, error) {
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
		chunks, err = head.findUnlistedChunks(ctx, history)
		head.Spans, head.ChainHash = slices.Concat(head.Spans, chunks), history.GetVerifiedChainHash()
	}
	if err != nil {
		return nil, err
	}
	head.Number, head.Height = number, height
	return head, nil
}

// RelistVerified is for a location that has lost its last manifests, but not the objects that they listed. It writes the next
// manifest, with the verified blocks and snapshot of history. The error wraps ErrDamaged if the location lacks those.
func (h *Head) RelistVerified(ctx context.Context, history *wire.HistoryConfig, generation block.Generation) (*Head, error) {
	if _, err := h.ReadSnapshot(ctx, history.GetSnapshot().GetName()); err != nil {
		return nil, err
	}
	var chunks []Span
	var err error
	if uint64(h.Height) < history.GetVerifiedHeight() {
		if chunks, err = h.findUnlistedChunks(ctx, history); err != nil {
			return nil, err
		}
	}
	writer, err := OpenWriter(ctx, h, h)
	if err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		// A repair recognizes a page by the hash of its complete spans.
		if err := readChunkSpan(ctx, h.objects, &chunk); err != nil {
			return nil, err
		}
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
func (h *Head) findUnlistedChunks(ctx context.Context, history *wire.HistoryConfig) ([]Span, error) {
	search := chunkSearch{head: h, history: history, names: map[string][]string{}, isVisited: map[string]bool{}}
	return search.findChunks(ctx, h.Height, h.ChainHash)
}

// findUnlistedBlock returns a head that is only for reading height, which is above h.Height. Its chunk may be of another history.
func (h *Head) findUnlistedBlock(ctx context.Context, height block.Height) (*Head, error) {
	listings := map[string][]string{}
	for first := height; first > h.Height; first-- {
		names, err := listObjectsAt(ctx, h.objects, listings, "blocks", first)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			chunk := Span{Name: name, First: first}
			if err := readChunkSpan(ctx, h.objects, &chunk); err == nil && chunk.Last >= height {
				return &Head{Manifest: Manifest{Number: h.Number, Height: chunk.Last, Spans: []Span{chunk}}, objects: h.objects}, nil
			} else if err != nil && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		}
	}
	return nil, fmt.Errorf("%s has no chunk with height %d", h.objects, height)
}

// chunkSearch is a depth-first search for the chunks that lead to the verified chain hash. Several chunks can start at
// one height, since a writer that loses the race for a manifest leaves its own, which may be of another history.
type chunkSearch struct {
	head    *Head
	history *wire.HistoryConfig
	// names has the listing of each directory, and isVisited the chain hashes from which the search has continued.
	names     map[string][]string
	isVisited map[string]bool
}

// findChunks returns the chunks from the block after height, which has chainHash, up to the verified height. The error
// wraps ErrDamaged if there are none.
func (s *chunkSearch) findChunks(ctx context.Context, height block.Height, chainHash string) ([]Span, error) {
	if chainHash == s.history.GetVerifiedChainHash() {
		return nil, nil
	}
	notFoundErr := fmt.Errorf("%s is %w: no chunks from height %d lead to the verified chain hash", s.head.objects, ErrDamaged, height+1)
	if s.isVisited[chainHash] || uint64(height) >= s.history.GetVerifiedHeight() {
		return nil, notFoundErr
	}
	s.isVisited[chainHash] = true
	names, err := listObjectsAt(ctx, s.head.objects, s.names, "blocks", height+1)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		last, err := s.readLastEntry(ctx, name, chainHash)
		var chunks []Span
		if err == nil {
			chunks, err = s.findChunks(ctx, last.Height, last.ChainHash.String())
		}
		if err == nil {
			// Without a Size, each read checks the hash of the whole chunk.
			return slices.Insert(chunks, 0, Span{Name: name, First: height + 1, Last: last.Height, LastTime: last.Timestamp}), nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return nil, notFoundErr
}

// readLastEntry returns the last entry of the chunk name. The error wraps ErrDamaged unless its entries extend parentHash.
func (s *chunkSearch) readLastEntry(ctx context.Context, name, parentHash string) (entry block.Entry, _ error) {
	data, err := readObject(ctx, s.head.objects, name)
	if err != nil {
		return entry, err
	}
	var content pollardv1.ListRawBlocksResponse
	var chainHash block.Hash
	digest, err := hex.DecodeString(parentHash)
	copy(chainHash[:], digest)
	if errors.Join(err, proto.Unmarshal(data, &content)) != nil || len(content.GetBlocks()) == 0 {
		return entry, newDamageError(s.head.objects, name, "it is not a chunk")
	}
	for _, raw := range content.GetBlocks() {
		entry, err = block.DecodeEntry(raw.GetEntry())
		if chainHash = block.ExtendChainHash(chainHash, entry.Height, entry.Timestamp, entry.Header.Hash()); err != nil || entry.ChainHash != chainHash {
			return entry, newDamageError(s.head.objects, name, "it does not extend chain hash %s", parentHash)
		}
	}
	return entry, nil
}
