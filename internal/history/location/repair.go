package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// maxCheckedChunks limits the chunks that a repair reads at a time.
	maxCheckedChunks = 8
	// earlierChunkHeights is how far below a damaged range a repair looks for an unlisted chunk that reaches into it, and
	// maxEarlierChunks how many of those it reads.
	earlierChunkHeights = 1 << 16
	maxEarlierChunks    = 4
	// maxCommitAttempts limits the races for the next manifest with an uploader, which writes one each second.
	maxCommitAttempts = 30
)

// ErrNewSnapshot means that the cluster has written a snapshot during a repair.
var ErrNewSnapshot = errors.New("the location has a new snapshot")

// RepairSource is the cluster from which a repair takes what the location has lost. The zero value has nothing.
type RepairSource struct {
	// Origin, if not nil, is written again.
	Origin *OriginSource
	// ReadBlocks, if not nil, yields blocks. It is called only for heights outside Lacks, and its failure fails the repair.
	ReadBlocks func(first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error]
	// Lacks ascend.
	Lacks []LostRange
	// ReadChainState, if not nil, returns the orderers' current state.
	ReadChainState func() (*chain.State, error)
}

// Repair builds a manifest that lists only intact objects. Only chunks and the origin are irreplaceable, so it reads every chunk,
// checks their hash chain, and writes the pages and the orderers' state anew. It relies on no object having its earlier name.
// Nothing refers to its objects before Commit. Its methods block, and after an error other than ErrConflict it is undefined.
type Repair struct {
	// Head describes the repaired location. It is only for reading.
	*Head
	// RecordedSnapshots has each verified snapshot that a block's configuration records, oldest first.
	RecordedSnapshots []*wire.HistorySnapshot
	// LastNumbers has each shard's newest block that is not lost.
	LastNumbers []block.Number

	source   RepairSource
	progress func(block.Height)
	// stored is the manifest whose blocks Head has.
	stored *Head
	tip    chainTip
	// lineage is the view of an intact chain state, or nil.
	lineage *chain.View
	chunks  heightLister
	// isPageIntact has the pages that have been read back.
	isPageIntact map[string]bool
	// ioErr is the first I/O error during the current call of recoverSpan. See repair_unreadable.go.
	ioErr error
	// isChanged means that stored lists an object that Head does not, or the reverse.
	isChanged bool
}

// StartRepair checks and lists all blocks of h. progress receives each height that is done.
func (h *Head) StartRepair(ctx context.Context, source RepairSource, progress func(block.Height)) (_ *Repair, err error) {
	repaired := *h
	repaired.Spans, repaired.LostRanges = nil, nil
	r := &Repair{Head: &repaired, source: source, progress: progress, stored: h, chunks: heightLister{objects: h.objects, group: "blocks"}, isPageIntact: map[string]bool{}}
	if source.Origin != nil {
		if r.Origin, err = source.Origin.write(ctx, h); err != nil {
			return nil, err
		}
	}
	genesis, err := r.ReadGenesis(ctx)
	if err == nil {
		err = r.VerifyOrigin(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.LastNumbers, r.tip.hash = make([]block.Number, genesis.GetShardCount()), chain.ComputeChainID(genesis)
	if state, err := r.ReadChainState(ctx, h.ChainState); err == nil {
		r.lineage = &state.View
	} else if !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	if err := r.addBlocksOf(ctx, h); err != nil {
		return nil, err
	}
	r.isChanged = r.Origin != h.Origin || !slices.Equal(r.Spans, h.Spans)
	return r, r.replaceChainState(ctx)
}

// addBlocksOf brings the repair from its tip to the height of head.
func (r *Repair) addBlocksOf(ctx context.Context, head *Head) error {
	r.Substitutions = head.Substitutions
	if err := r.addSpans(ctx, head.Spans); err != nil {
		return err
	}
	if r.tip.height != head.Height || r.tip.hash != (block.Hash{}) && r.tip.hash.String() != head.ChainHash {
		return fmt.Errorf("%s is %w: its chunks lead to chain hash %s at height %d, expected %s at height %d",
			r.objects, ErrDamaged, r.tip.hash, r.tip.height, head.ChainHash, head.Height)
	}
	r.Height, r.ChainHash, r.Weight, r.stored = head.Height, head.ChainHash, head.Weight, head
	return nil
}

// addSpans adds the heights of spans that are above the tip.
func (r *Repair) addSpans(ctx context.Context, spans []Span) error {
	spans = slices.DeleteFunc(slices.Clone(spans), func(span Span) bool { return span.Last <= r.tip.height })
	for batch := range slices.Chunk(spans, maxCheckedChunks) {
		reads, pages := make([]chunkRead, len(batch)), make([][]Span, len(batch))
		_ = parallel.ForEach(len(batch), len(batch), func(index int) error { // Each read keeps its own error.
			if batch[index].Level > 0 {
				pages[index], reads[index].err = r.readPage(ctx, batch[index])
			} else {
				reads[index] = r.readListedChunk(ctx, batch[index], nil)
			}
			return nil
		})
		for index, span := range batch {
			err := reads[index].err
			switch {
			case errors.Is(err, ErrDamaged):
				err = r.recoverSpan(ctx, span, nil)
			case isIOError(err):
				err = r.recoverSpan(ctx, span, err)
			case err != nil:
			case span.Level > 0:
				err = r.addSpans(ctx, pages[index])
			default:
				err = r.addChunk(ctx, span, reads[index].blocks)
			}
			if err != nil {
				return err
			}
			r.progress(r.tip.height)
		}
	}
	return context.Cause(ctx)
}

// recoverSpan adds the heights of a span that is damaged or lost: from other chunks, or else from the source, or else as lost.
// ioErr is nil unless the span's read has failed with an I/O error.
func (r *Repair) recoverSpan(ctx context.Context, span Span, ioErr error) error {
	r.ioErr = ioErr
	defer func() { r.ioErr = nil }()
	earlier, err := r.chunks.listObjects(ctx, span.First-min(span.First, earlierChunkHeights), span.First-1)
	if err != nil {
		return err
	}
	within, err := r.chunks.listObjects(ctx, span.First, span.Last)
	if err != nil {
		return err
	}
	// A chunk that starts at the span needs no new object, so it comes before the earlier ones.
	startCount := len(slices.DeleteFunc(slices.Clone(within), func(object listedObject) bool { return object.height > span.First }))
	for _, object := range slices.Concat(within[:startCount], earlier[max(len(earlier)-maxEarlierChunks, 0):], within[startCount:]) {
		if r.tip.height == span.Last {
			break
		}
		chunk, blocks, last, err := readUnlistedChunk(ctx, r.objects, object)
		if isIOError(err) {
			r.ioErr = cmp.Or(r.ioErr, err)
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		if err != nil || chunk.Last <= r.tip.height || !r.isOfOwnHistory(&last) {
			continue
		}
		knownCount := int(max(chunk.First, r.tip.height+1) - chunk.First)
		blocks = blocks[:min(chunk.Last, span.Last)-chunk.First+1]
		blocks = blocks[:knownCount+r.Substitutions.countMatchingBlocks(blocks[knownCount:])]
		if len(blocks) == knownCount {
			continue
		}
		if err := r.fillGap(ctx, chunk.First-1, span); err != nil {
			return err
		}
		if _, err := r.checkBlocks(blocks[r.tip.height+1-chunk.First:]); err != nil {
			continue // It is of another history.
		}
		if err := r.addChunk(ctx, chunk, blocks); err != nil {
			return err
		}
	}
	return r.fillGap(ctx, span.Last, span)
}

// isOfOwnHistory reports whether no restore has replaced the block of entry. A generation uploads only its final blocks, so
// this decides for a chunk that a lost range separates from the hash chain.
func (r *Repair) isOfOwnHistory(entry *block.Entry) bool {
	generation, newest := entry.Header.Epoch.Generation(), r.stored.GetGeneration()
	// Restores also has generations that have never paid, so it is used only for those that the lineage lacks.
	lastInLineage := generation
	if r.lineage != nil && generation <= r.lineage.Generation() {
		if !r.lineage.SharesHeight(generation, entry.Height) {
			return false
		}
		lastInLineage = r.lineage.Generation()
	}
	for later, restoredHeight := range r.stored.Restores {
		if lastInLineage < later && later <= newest && entry.Height > restoredHeight {
			return false
		}
	}
	return generation <= newest
}

// checkedBlocks is what a repair learns from consecutive blocks.
type checkedBlocks struct {
	tip         chainTip
	lastNumbers []block.Number
	snapshots   []*wire.HistorySnapshot
}

// checkBlocks returns an error unless blocks follow the repair's tip.
func (r *Repair) checkBlocks(blocks []*pollardv1.RawBlock) (checkedBlocks, error) {
	var decoder block.BodyDecoder
	checked := checkedBlocks{tip: r.tip, lastNumbers: slices.Clone(r.LastNumbers)}
	for _, raw := range blocks {
		decoded, err := DecodeBlock(raw, len(r.LastNumbers), &decoder)
		header := &decoded.Entry.Header
		if err == nil && (header.ChainID.String() != r.ChainID || int(header.Shard) >= len(r.LastNumbers)) {
			err = fmt.Errorf("it is of shard %d of chain %s", header.Shard, header.ChainID)
		}
		if err == nil {
			err = checked.tip.extend(&decoded.Entry)
		}
		if err != nil {
			return checked, fmt.Errorf("%s is %w: block at height %d: %w", r.objects, ErrDamaged, checked.tip.height+1, err)
		}
		checked.lastNumbers[header.Shard] = header.Number
		if snapshot := decoded.Record.GetConfig().GetHistory().GetSnapshot(); snapshot != nil {
			checked.snapshots = append(checked.snapshots, snapshot)
		}
	}
	return checked, nil
}

// addChunk adds those of blocks, which start at chunk.First, that are above the tip. Unless they are the whole of a stored chunk,
// it writes them as a new one.
func (r *Repair) addChunk(ctx context.Context, chunk Span, blocks []*pollardv1.RawBlock) error {
	first := r.tip.height + 1
	if chunk.First > first {
		return newDamageError(r.objects, FormatManifestName(r.stored.Number), "it lists no chunk with height %d", first)
	}
	blocks = blocks[first-chunk.First:]
	checked, err := r.checkBlocks(blocks)
	if err != nil {
		return err
	}
	for _, snapshot := range checked.snapshots {
		if count := len(r.RecordedSnapshots); count == 0 || r.RecordedSnapshots[count-1].GetName() != snapshot.GetName() {
			r.RecordedSnapshots = append(r.RecordedSnapshots, snapshot)
		}
	}
	if chunk.Name == "" || len(blocks) != chunk.countBlocks() {
		chunk = Span{First: first, Last: checked.tip.height}
		if err := r.writeReadableChunk(ctx, &chunk, blocks); err != nil {
			return err
		}
		if _, err := readObject(ctx, r.objects, chunk.Name); err != nil {
			return err
		}
	}
	chunk.LastTime, r.tip, r.LastNumbers = checked.tip.timestamp, checked.tip, checked.lastNumbers
	r.Spans, err = appendSpan(ctx, r.objects, r.Spans, chunk)
	return err
}

// fillGap adds the heights up to last, which are within damaged and which no chunk has.
func (r *Repair) fillGap(ctx context.Context, last block.Height, damaged Span) error {
	lacks := r.source.Lacks
	if r.source.ReadBlocks == nil {
		lacks = []LostRange{{First: 1, Last: last}}
	}
	for _, lacked := range lacks {
		if err := r.copyBlocks(ctx, min(lacked.First-1, last)); err != nil {
			return err
		}
		if err := r.addLostRange(ctx, min(lacked.Last, last), damaged); err != nil {
			return err
		}
	}
	return r.copyBlocks(ctx, last)
}

// copyBlocks adds the heights up to last from the source.
func (r *Repair) copyBlocks(ctx context.Context, last block.Height) error {
	if last <= r.tip.height {
		return nil
	}
	var blocks []*pollardv1.RawBlock
	size := 0
	for raw, err := range r.source.ReadBlocks(r.tip.height+1, last) {
		if err != nil {
			return err
		}
		blocks, size = append(blocks, raw), size+proto.Size(raw)
		if size < chunkBytes && r.tip.height+block.Height(len(blocks)) < last {
			continue
		}
		if err := r.addChunk(ctx, Span{First: r.tip.height + 1}, blocks); err != nil {
			return err
		}
		blocks, size = nil, 0
		r.progress(r.tip.height)
	}
	return nil
}

// addLostRange records the heights up to last, which are within damaged, as lost.
func (r *Repair) addLostRange(ctx context.Context, last block.Height, damaged Span) (err error) {
	if last <= r.tip.height {
		return nil
	}
	if err := r.refuseLossAfterIOError(r.tip.height+1, last); err != nil {
		return err
	}
	// The time of last may be unknown. That of the previous height keeps the times ascending: see Reader.FindHeight.
	lost := Span{First: r.tip.height + 1, Last: last, LastTime: r.GetLastTime(), IsLost: true}
	if last == damaged.Last {
		lost.LastTime, lost.End = damaged.LastTime, damaged.End
	}
	if count := len(r.LostRanges); count > 0 && r.LostRanges[count-1].Last == r.tip.height {
		r.LostRanges[count-1].Last = last
	} else {
		r.LostRanges = append(r.LostRanges, LostRange{First: lost.First, Last: last})
	}
	r.tip = chainTip{height: last}
	r.Spans, err = appendSpan(ctx, r.objects, r.Spans, lost)
	return err
}

// Commit writes the next manifest if the repair has changed anything, and returns the newest head. That has the blocks that a
// cluster has uploaded meanwhile, which Commit checks too. replacement, unless nil, becomes its snapshot. The error wraps
// ErrNewSnapshot if replacement precedes one that the location has got meanwhile. Head then lists that one.
func (r *Repair) Commit(ctx context.Context, replacement *wire.HistorySnapshot) (*Head, error) {
	if !r.isChanged && replacement == nil {
		return r.stored, nil
	}
	if len(r.LostRanges) > 0 && r.ContinuesSharedPrefix() {
		return nil, fmt.Errorf("in %s, %w. Recording that needs cluster version 5: run 'pollard cluster finish-upgrade' first", r.objects, r.LostRanges[0])
	}
	// Most pages are read before the race with the uploader begins.
	if err := r.readBackPages(ctx, r.Spans); err != nil {
		return nil, err
	}
	for range maxCommitAttempts {
		previous := r.stored
		// A repair can outlast the manifests after previous, and Refresh would then take that for the newest.
		newest, err := Open(ctx, r.objects)
		if err != nil {
			return nil, err
		}
		// Only the cluster may answer a probe.
		if newest.IsProbe || newest.Height < r.Height || newest.LastGeneration != previous.LastGeneration {
			break
		}
		if err := r.addBlocksOf(ctx, newest); err != nil {
			return nil, err
		}
		if newest.ChainState != previous.ChainState {
			if _, err := readObject(ctx, r.objects, newest.ChainState); err == nil {
				r.ChainState = newest.ChainState
			} else if !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		}
		isKnown := func(name string) bool {
			return name == "" || name == previous.Snapshot || name == previous.PendingSnapshot
		}
		r.Snapshot, r.PendingSnapshot = newest.Snapshot, newest.PendingSnapshot
		if replacement != nil && (!isKnown(newest.Snapshot) || !isKnown(newest.PendingSnapshot)) {
			return nil, ErrNewSnapshot
		}
		if err := r.readBackPages(ctx, r.Spans); err != nil {
			return nil, err
		}
		next, err := newest.Amend(ctx, func(next *Manifest) {
			next.Spans, next.LostRanges, next.ChainState, next.RelistedManifest = r.Spans, r.LostRanges, r.ChainState, newest.getNextNumber()
			if r.source.Origin != nil {
				next.Origin = r.Origin
			}
			if replacement != nil {
				next.Snapshot, next.PendingSnapshot = replacement.GetName(), ""
			}
		})
		if !errors.Is(err, ErrConflict) {
			return next, err
		}
	}
	return nil, ErrConflict
}

// readBackPages reads those pages below spans that it has not read before. The cluster takes the repair's manifest for verified.
func (r *Repair) readBackPages(ctx context.Context, spans []Span) error {
	for _, span := range spans {
		if span.Level == 0 || r.isPageIntact[span.Name] {
			continue
		}
		children, err := r.readPage(ctx, span)
		if err == nil {
			err = r.readBackPages(ctx, children)
		}
		if err != nil {
			return err
		}
		r.isPageIntact[span.Name] = true
	}
	return nil
}
