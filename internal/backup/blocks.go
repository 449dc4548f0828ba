package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"iter"
	"sort"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/audit"
	"github.com/pollard-pay/pollard/internal/block"
)

// cachedChunks covers the concurrent reads of audit.IterateBlocks.
const cachedChunks = 8

// verifyBlocks checks that blocks are the ones that lead from the chunk's PreviousHash to its ChainHash.
func (c *Chunk) verifyBlocks(blocks []*pollardv1.RawBlock) error {
	previous, err := hex.DecodeString(c.PreviousHash)
	if err != nil || len(previous) != len(block.Hash{}) {
		return fmt.Errorf("chain hash %q is malformed", c.PreviousHash)
	}
	height, chainHash := c.First-1, block.Hash(previous)
	for _, raw := range blocks {
		entry, err := block.DecodeEntry(raw.GetEntry())
		if err != nil {
			return err
		}
		height++
		chainHash = block.ExtendChainHash(chainHash, height, entry.Timestamp, entry.Header.Hash())
		if entry.Height != height || entry.ChainHash != chainHash || block.HashBody(raw.GetBody()) != entry.Header.BodyHash {
			return fmt.Errorf("the block at height %d does not match its hashes", height)
		}
	}
	if height != c.Last || chainHash.String() != c.ChainHash {
		return fmt.Errorf("the blocks end at height %d with chain hash %s, expected %d and %s", height, chainHash, c.Last, c.ChainHash)
	}
	return nil
}

func (b *Backup) readChunk(ctx context.Context, chunk Chunk) ([]*pollardv1.RawBlock, error) {
	data, err := readObject(ctx, b.objects, chunk.Name)
	if err != nil {
		return nil, err
	}
	var content pollardv1.ListRawBlocksResponse
	if err = proto.Unmarshal(data, &content); err == nil {
		err = chunk.verifyBlocks(content.GetBlocks())
	}
	if err != nil {
		return nil, fmt.Errorf("%s/%s is damaged: %w", b.objects, chunk.Name, err)
	}
	return content.GetBlocks(), nil
}

// blockReader is an audit.BlockSource for the heights of some chunks.
type blockReader struct {
	backup *Backup
	chunks []Chunk
	// cache holds memoized reads by chunk index, so that concurrent callers share one.
	cache *lru.Cache[int, func() ([]*pollardv1.RawBlock, error)]
}

func (b *Backup) openBlocks(ctx context.Context, first, last block.Height) (_ *blockReader, err error) {
	reader := &blockReader{backup: b}
	if reader.chunks, err = b.listChunks(ctx, first, last); err == nil {
		reader.cache, err = lru.New[int, func() ([]*pollardv1.RawBlock, error)](cachedChunks)
	}
	return reader, err
}

func (r *blockReader) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	first := block.Height(fromHeight)
	index := sort.Search(len(r.chunks), func(index int) bool { return r.chunks[index].Last >= first })
	read := sync.OnceValues(func() ([]*pollardv1.RawBlock, error) { return r.backup.readChunk(ctx, r.chunks[index]) })
	if cached, isCached, _ := r.cache.PeekOrAdd(index, read); isCached {
		read = cached
	}
	blocks, err := read()
	if err != nil {
		return nil, err
	}
	blocks = blocks[first-r.chunks[index].First:]
	return blocks[:min(int(limit), len(blocks))], nil
}

// ReadBlocks yields the verified blocks from height first to last. An error ends the sequence.
func (b *Backup) ReadBlocks(ctx context.Context, first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		if reader, err := b.openBlocks(ctx, first, last); err != nil {
			yield(nil, err)
		} else {
			iterateBlocks(ctx, reader, first, last)(yield)
		}
	}
}

func iterateBlocks(ctx context.Context, source audit.BlockSource, first, last block.Height) iter.Seq2[*pollardv1.RawBlock, error] {
	return func(yield func(*pollardv1.RawBlock, error) bool) {
		for batch, err := range audit.IterateBlocks(ctx, source, uint64(first), uint64(last)) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(nil, err)
				return
			}
			for _, raw := range batch {
				if !yield(raw, nil) {
					return
				}
			}
		}
	}
}

type archivedSource struct {
	audit.Source
	archive *blockReader
}

// WrapSource returns a source that reads blocks from the backup as far as it reaches, and all else from cluster.
func (b *Backup) WrapSource(ctx context.Context, cluster audit.Source) (audit.Source, error) {
	archive, err := b.openBlocks(ctx, 1, b.Height)
	return archivedSource{Source: cluster, archive: archive}, err
}

func (s archivedSource) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	if block.Height(fromHeight) <= s.archive.backup.Height {
		return s.archive.ListRawBlocks(ctx, fromHeight, limit)
	}
	return s.Source.ListRawBlocks(ctx, fromHeight, limit)
}
