package location

import (
	"cmp"
	"context"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

const (
	// chunkBytes is the size from which a writer starts another chunk.
	chunkBytes          = 4 << 20
	maxConcurrentWrites = 16
)

// Writer extends a location. It replays each block on the orderers' state before it stores it, so a location holds
// only a valid chain, and a snapshot has the credits in flight. Its methods block. After an
// error the Writer is undefined.
type Writer struct {
	// Next is the manifest that Commit creates. The caller may set the fields that do not describe blocks.
	Next Manifest
	// Generation is that of the cluster whose blocks the caller appends.
	Generation block.Generation
	// ClusterVersion is that cluster's active one. From version 5 on, Commit writes under the generation's own prefix.
	ClusterVersion uint32
	// WrittenBytes counts the chunks.
	WrittenBytes int64
	// WritesStateInBackground lets Commit return before a large chain state is stored, so that a later Commit lists it. That
	// write ends with the context of the first one.
	WritesStateInBackground bool

	head  *Head
	state *chain.State
	// backfill is nil unless state is above Next.Height, as after a loss. The blocks up to it are checked by their hash chain alone.
	backfill *chainTip
	decoders [maxDecoderCount]block.BodyDecoder
	// stateWrite is nil unless a chain state is being written in the background, and then gets the result.
	stateWrite chan stateWriteResult
	// These count the chunks after that state, or else after Next.ChainState.
	newChunkCount, newChunkBytes int
}

// CreateWriter stores the origin of a chain, and returns a writer at height 0. head is the newest one, which may be
// empty. The first Commit discards its blocks.
func CreateWriter(ctx context.Context, head *Head, source OriginSource) (*Writer, error) {
	origin, err := source.write(ctx, head)
	if err != nil {
		return nil, err
	}
	w := &Writer{head: head, state: chain.NewState(source.Genesis)}
	w.setBase(Manifest{ChainID: w.state.ChainID.String(), ChainHash: w.state.ChainID.String(), Origin: origin})
	return w, nil
}

// OpenWriter returns a writer that continues the blocks of base, and whose first Commit follows head. base is head
// itself unless later blocks are to be written again.
func OpenWriter(ctx context.Context, head, base *Head) (_ *Writer, err error) {
	w := &Writer{head: head}
	w.setBase(base.Manifest)
	if w.state, err = base.ReadChainState(ctx, base.ChainState); err != nil {
		return nil, err
	}
	if w.state.Height > base.Height {
		w.backfill = &chainTip{height: base.Height, timestamp: base.GetLastTime()}
		w.backfill.hash, err = parseHash(base.ChainHash)
		return w, err
	}
	// Format 1 has neither a state nor pages, and its chunks lack their times.
	if base.ChainState == "" {
		w.Next.Spans, w.Next.Weight = nil, 0
	}
	for read := range base.readChunks(ctx, w.state.Height+1, base.Height) {
		chunk := read.chunk
		if err = read.err; err == nil && base.ChainState == "" {
			err = w.AdoptChunk(ctx, chunk, read.blocks)
		} else if err == nil {
			// After a repair, the state may be at a height within the first chunk.
			_, err = w.replayBlocks(read.blocks[w.state.Height+1-chunk.First:])
			w.newChunkCount, w.newChunkBytes = w.newChunkCount+1, w.newChunkBytes+chunk.Size
		}
		if err != nil {
			return nil, err
		}
	}
	if w.state.ChainHash.String() != base.ChainHash {
		return nil, newDamageError(base.objects, FormatManifestName(base.Number), "its blocks lead to chain hash %s, expected %s", w.state.ChainHash, base.ChainHash)
	}
	return w, nil
}

// setBase takes the blocks from base. What restores have recorded stays that of the newest manifest.
func (w *Writer) setBase(base Manifest) {
	w.Next = base
	w.Next.clearTransientFields()
	w.Next.Owner, w.Next.LastGeneration = w.head.Owner, w.head.LastGeneration
	w.Next.Restores, w.Next.Endpoints = w.head.Restores, w.head.Endpoints
}

// Head returns the result of the last Commit, or else the head that the writer was opened at.
func (w *Writer) Head() *Head { return w.head }

// View returns the orderers' view after the last block. It is valid until the writer next changes.
func (w *Writer) View() *chain.View { return &w.state.View }

// IsBackfilling reports whether the writer's state, and so View, is above its last block.
func (w *Writer) IsBackfilling() bool { return w.backfill != nil }

func (w *Writer) getTip() chainTip {
	if w.backfill != nil {
		return *w.backfill
	}
	return chainTip{height: w.state.Height, timestamp: w.state.Timestamp, hash: w.state.ChainHash}
}

// AppendBlocks stores the blocks that follow Next.Height. It writes several chunks concurrently if they exceed
// chunkBytes, since one connection to an object store carries only a part of what a node's link does. It replays
// each chunk while the earlier ones are being written.
func (w *Writer) AppendBlocks(ctx context.Context, blocks []*pollardv1.RawBlock) error {
	chunkBlocks := splitIntoChunks(blocks)
	chunks := make([]Span, len(chunkBlocks))
	writes, writeContext := errgroup.WithContext(w.head.anchorWrites(ctx))
	writes.SetLimit(maxConcurrentWrites)
	var weight uint64
	var err error
	for index, content := range chunkBlocks {
		first := w.getTip().height + 1
		chunkWeight, replayErr := w.replayBlocks(content)
		if replayErr != nil {
			err = fmt.Errorf("the cluster's blocks do not continue those in %s: %w", w.head.objects, replayErr)
			break
		}
		chunks[index], weight = Span{First: first, Last: w.getTip().height, LastTime: w.getTip().timestamp}, weight+chunkWeight
		writes.Go(func() error { return writeChunk(writeContext, w.head.objects, &chunks[index], content) })
	}
	if err := cmp.Or(err, writes.Wait()); err != nil {
		return err
	}
	for _, chunk := range chunks {
		w.WrittenBytes += int64(chunk.Size)
	}
	return w.listChunks(ctx, chunks, weight)
}

// splitIntoChunks returns the blocks of each chunk.
func splitIntoChunks(blocks []*pollardv1.RawBlock) (chunks [][]*pollardv1.RawBlock) {
	for len(blocks) > 0 {
		count := 0
		for size := 0; count < len(blocks) && size < chunkBytes; count++ {
			size += proto.Size(blocks[count])
		}
		chunks, blocks = append(chunks, blocks[:count]), blocks[count:]
	}
	return chunks
}

// AdoptChunk is AppendBlocks for a chunk that the location has, and that the caller has just read.
func (w *Writer) AdoptChunk(ctx context.Context, chunk Span, blocks []*pollardv1.RawBlock) error {
	weight, err := w.replayBlocks(blocks)
	if err != nil {
		return newDamageError(w.head.objects, chunk.Name, "%v", err)
	}
	chunk.LastTime = w.getTip().timestamp
	return w.listChunks(ctx, []Span{chunk}, weight)
}

func (w *Writer) replayBlocks(blocks []*pollardv1.RawBlock) (weight uint64, _ error) {
	for decoded, err := range decodeForReplay(blocks, len(w.state.Shards), w.decoders[:]) {
		height := w.getTip().height + 1
		if err == nil && w.backfill != nil {
			err = w.extendBackfill(&decoded.Entry)
		} else if err == nil {
			err = decoded.Replay(w.state)
		}
		if err != nil {
			return 0, fmt.Errorf("block at height %d: %w", height, err)
		}
		if substitute := decoded.Body.Substitute; substitute != nil {
			w.Next.Substitutions = w.Next.Substitutions.addRange(Substitution{decoded.Body.Shard, substitute.FirstNumber, decoded.Body.Number, substitute.PlanHash})
		}
		weight += uint64(decoded.Entry.Header.Weight)
	}
	return weight, nil
}

func (w *Writer) extendBackfill(entry *block.Entry) error {
	if err := w.backfill.extend(entry); err != nil || entry.Height < w.state.Height {
		return err
	}
	if entry.ChainHash != w.state.ChainHash {
		return newDamageError(w.head.objects, w.Next.ChainState, "it has chain hash %s, expected %s", w.state.ChainHash, entry.ChainHash)
	}
	w.backfill = nil
	return nil
}

func (w *Writer) listChunks(ctx context.Context, chunks []Span, weight uint64) (err error) {
	w.Next.Height, w.Next.ChainHash, w.Next.Weight = w.getTip().height, w.getTip().hash.String(), w.Next.Weight+weight
	for _, chunk := range chunks {
		w.newChunkCount, w.newChunkBytes = w.newChunkCount+1, w.newChunkBytes+chunk.estimateSize()
		if w.Next.Spans, err = appendSpan(w.head.anchorWrites(ctx), w.head.objects, w.Next.Spans, chunk); err != nil {
			return err
		}
	}
	return nil
}

// Commit creates the next manifest. It returns ErrConflict if another writer has done so.
func (w *Writer) Commit(ctx context.Context) (err error) {
	if err := w.updateChainState(ctx); err != nil {
		return err
	}
	w.recordGeneration()
	var head *Head
	if w.ClusterVersion < version.V5 && w.head.ContinuesSharedPrefix() {
		head, err = w.head.Amend(ctx, func(next *Manifest) { *next = w.Next })
	} else {
		head, err = w.head.commitInOwnPrefix(ctx, w.Next, w.Generation)
	}
	if err == nil {
		w.head, w.Next = head, head.Manifest
	}
	return err
}

// recordGeneration notes that Generation shares all blocks so far, or those up to its restore once a block names it. A location
// has no such record from a takeover if the cluster was restored from another one.
func (w *Writer) recordGeneration() {
	sharedHeight, isNamed := w.Next.Height, w.state.SharesHeight(w.Generation, 0)
	if isNamed {
		sharedHeight = 0
		for _, generation := range w.state.Config.GetGenerations() {
			if block.Generation(generation.GetNumber()) == w.Generation {
				sharedHeight = block.Height(generation.GetParentHeight())
			}
		}
	}
	if height, isRecorded := w.Next.Restores[w.Generation]; isRecorded && height < sharedHeight || !isRecorded && !isNamed {
		restores := map[block.Generation]block.Height{}
		maps.Copy(restores, w.Next.Restores)
		restores[w.Generation], w.Next.Restores = sharedHeight, restores
	}
}
