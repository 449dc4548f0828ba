package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/objectstore"
	"github.com/pollard-pay/pollard/internal/wire"
)

// Backup is the newest complete backup at a location.
type Backup struct {
	*Manifest
	objects      objectstore.Store
	manifestName string
}

// Open reads the newest manifest. The error wraps ErrNoBackup if there is none.
func Open(ctx context.Context, objects objectstore.Store) (*Backup, error) {
	names, err := objects.ListObjects(ctx, manifestGroup)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", objects, err)
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%s %w", objects, ErrNoBackup)
	}
	name := names[len(names)-1]
	manifest, err := readManifest(ctx, objects, name)
	return &Backup{Manifest: manifest, objects: objects, manifestName: name}, err
}

// listChunks returns the chunks that hold the heights from first to last, in order.
func (b *Backup) listChunks(ctx context.Context, first, last block.Height) (chunks []Chunk, err error) {
	if last > b.Height {
		return nil, fmt.Errorf("height %d is above the backup's height of %d", last, b.Height)
	}
	height, chainHash := b.Height, b.ChainHash
	for manifest := b.Manifest; ; {
		for _, chunk := range slices.Backward(manifest.Chunks) {
			if chunk.Last != height || chunk.ChainHash != chainHash {
				return nil, fmt.Errorf("%s/%s does not end at height %d with chain hash %s", b.objects, chunk.Name, height, chainHash)
			}
			if chunk.First <= last && chunk.Last >= first {
				chunks = append(chunks, chunk)
			}
			height, chainHash = chunk.First-1, chunk.PreviousHash
		}
		if height < max(first, 1) {
			slices.Reverse(chunks)
			return chunks, nil
		}
		if manifest, err = readManifest(ctx, b.objects, manifest.Previous); err != nil {
			return nil, err
		}
	}
}

// VisitOpeningStates calls visit concurrently with each shard's imported state at height 0, once verified.
func (b *Backup) VisitOpeningStates(ctx context.Context, visit func(*ledger.State) error) error {
	genesis, err := b.DecodeGenesis()
	if err != nil || genesis.GetUniformBalance() != 0 {
		return err
	}
	if len(b.OpeningStates) != len(genesis.GetShards()) {
		return fmt.Errorf("the backup has %d opening states, expected %d", len(b.OpeningStates), len(genesis.GetShards()))
	}
	return runConcurrently(ctx, len(b.OpeningStates), func(ctx context.Context, shard int) error {
		data, err := readObject(ctx, b.objects, b.OpeningStates[shard])
		if err != nil {
			return err
		}
		state, err := decodeOpeningState(genesis, shard, data)
		if err != nil {
			return err
		}
		return visit(state)
	})
}

func decodeOpeningState(genesis *wire.Genesis, shard int, data []byte) (*ledger.State, error) {
	state, err := ledger.ReadState(bytes.NewReader(data))
	if err != nil {
		return nil, fmt.Errorf("opening state of shard %d: %w", shard, err)
	}
	if root, expected := state.ComputeRoot(), genesis.GetShards()[shard].GetStateRoot(); !bytes.Equal(root[:], expected) {
		return nil, fmt.Errorf("opening state of shard %d has root %s, expected %x", shard, root, expected)
	}
	return state, nil
}

// Verify reads back the opening states and the blocks from height first to last, and checks that all
// earlier chunks still exist.
func (b *Backup) Verify(ctx context.Context, first, last block.Height, report ProgressFunc) error {
	earlier, err := b.listChunks(ctx, 1, first-1)
	if err != nil {
		return err
	}
	names, err := b.objects.ListObjects(ctx, chunkGroup)
	if err != nil {
		return err
	}
	for _, chunk := range earlier {
		if _, exists := slices.BinarySearch(names, chunk.Name); !exists {
			return fmt.Errorf("%s/%s is missing", b.objects, chunk.Name)
		}
	}
	height := first
	for _, err := range b.ReadBlocks(ctx, first, last) {
		if err != nil {
			return err
		}
		report("Verified", height, last)
		height++
	}
	return b.VisitOpeningStates(ctx, func(*ledger.State) error { return nil })
}
