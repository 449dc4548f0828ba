package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/objectstore"
	"github.com/pollard-pay/pollard/internal/ordering"
)

const (
	// workerCount limits the concurrent calls to the cluster, and so a backup's effect on payments.
	workerCount = 8
	// rangeBlocks is the number of consecutive blocks that one worker copies.
	rangeBlocks = 1024
	// manifestRanges is the number of ranges per manifest. An interrupted backup resumes at its last manifest.
	manifestRanges = 64
	// chunkBytes is the size from which a worker starts another object.
	chunkBytes = 12 << 20
)

// ProgressFunc receives the height that an action has reached. Calls are frequent and may be concurrent.
type ProgressFunc func(action string, height, lastHeight block.Height)

// Result describes one run of Write.
type Result struct {
	*Backup
	NewBlockCount uint64
	WrittenBytes  int64
}

type writer struct {
	cluster      Cluster
	backup       *Backup
	lastHeight   block.Height
	report       ProgressFunc
	copiedHeight atomic.Uint64
	writtenBytes atomic.Int64
}

// Write extends the backup in objects, or starts one, up to the cluster's current height.
func Write(ctx context.Context, cluster Cluster, objects objectstore.Store, report ProgressFunc) (*Result, error) {
	// The backup is opened first, so that one that a concurrent run extends is not ahead of chain.
	current, openErr := Open(ctx, objects)
	if openErr != nil && !errors.Is(openErr, ErrNoBackup) {
		return nil, openErr
	}
	chain, err := callMethod(ctx, cluster, services.GetChain, new(pollardv1.GetChainRequest))
	if err != nil {
		return nil, err
	}
	config, err := callMethod(ctx, cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
	if err != nil {
		return nil, err
	}
	w := &writer{cluster: cluster, backup: current, lastHeight: block.Height(chain.GetHeight()), report: report}
	if openErr == nil {
		err = w.checkSameHistory(ctx, chain)
	} else {
		w.backup = &Backup{objects: objects, Manifest: &Manifest{Version: formatVersion, ChainHash: chain.GetChainId(), Genesis: chain.GetGenesis()}}
		err = w.copyOpeningStates(ctx)
	}
	settings := Settings{
		ConfigVersion: config.GetConfigVersion(), ProofIterations: config.GetProofIterations(),
		ProofTime: time.Duration(config.GetProofTimeMicros()) * time.Microsecond, MaxBlocksPerProof: config.GetMaxBlocksPerProof(),
	}
	startHeight := w.backup.Height
	w.copiedHeight.Store(uint64(startHeight))
	for err == nil && (w.backup.Height < w.lastHeight || w.backup.Settings != settings) {
		err = w.appendManifest(ctx, settings)
	}
	return &Result{Backup: w.backup, NewBlockCount: uint64(w.lastHeight - startHeight), WrittenBytes: w.writtenBytes.Load()}, err
}

// checkSameHistory returns an error unless the backup is a prefix of the cluster's chain.
func (w *writer) checkSameHistory(ctx context.Context, chain *pollardv1.GetChainResponse) error {
	genesis, err := w.backup.DecodeGenesis()
	if err != nil {
		return err
	}
	if chainID := ordering.ComputeChainID(genesis).String(); chainID != chain.GetChainId() {
		return fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", w.backup.objects, chainID, chain.GetChainId())
	}
	if w.backup.Height <= w.lastHeight {
		if chainHash, err := callMethod(ctx, w.cluster, services.fetchChainHash, w.backup.Height); err != nil || chainHash == w.backup.ChainHash {
			return err
		}
	}
	return fmt.Errorf("the cluster does not have the block at height %d of the backup in %s, so their histories have diverged: use another location",
		w.backup.Height, w.backup.objects)
}

func runConcurrently(ctx context.Context, taskCount int, runTask func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := range taskCount {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return runTask(ctx, index)
		})
	}
	return group.Wait()
}

func (w *writer) writeObject(ctx context.Context, prefix string, data []byte) (string, error) {
	w.writtenBytes.Add(int64(len(data)))
	return writeObject(ctx, w.backup.objects, prefix, data)
}

func (w *writer) copyOpeningStates(ctx context.Context) error {
	genesis, err := w.backup.DecodeGenesis()
	if err != nil || genesis.GetUniformBalance() != 0 {
		return err
	}
	w.backup.OpeningStates = make([]string, len(genesis.GetShards()))
	return runConcurrently(ctx, len(genesis.GetShards()), func(ctx context.Context, shard int) error {
		data, err := callMethod(ctx, w.cluster, services.fetchOpeningState, shard)
		if err != nil {
			return err
		}
		if _, err := decodeOpeningState(genesis, shard, data); err != nil {
			return err
		}
		w.backup.OpeningStates[shard], err = w.writeObject(ctx, fmt.Sprintf("%s/%04d", stateGroup, shard), data)
		return err
	})
}

// appendManifest copies the next blocks and then writes the manifest that lists them.
func (w *writer) appendManifest(ctx context.Context, settings Settings) (err error) {
	previous, next := w.backup, *w.backup.Manifest
	next.Previous, next.Settings, next.Height = previous.manifestName, settings, min(w.lastHeight, previous.Height+manifestRanges*rangeBlocks)
	ranges := make([][]Chunk, (next.Height-previous.Height+rangeBlocks-1)/rangeBlocks)
	err = runConcurrently(ctx, len(ranges), func(ctx context.Context, index int) (err error) {
		base := previous.Height + block.Height(index*rangeBlocks)
		ranges[index], err = w.copyRange(ctx, base+1, min(base+rangeBlocks, next.Height))
		return err
	})
	if err != nil {
		return err
	}
	next.Chunks = slices.Concat(ranges...)
	if next.ChainHash, err = callMethod(ctx, w.cluster, services.fetchChainHash, next.Height); err != nil {
		return err
	}
	w.backup = &Backup{Manifest: &next, objects: previous.objects}
	if _, err := w.backup.listChunks(ctx, previous.Height, next.Height); err != nil { // checks that the chunks link up
		return err
	}
	w.backup.manifestName, err = writeManifest(ctx, previous.objects, &next)
	return err
}

func (w *writer) copyRange(ctx context.Context, first, last block.Height) (chunks []Chunk, _ error) {
	chainHash, err := callMethod(ctx, w.cluster, services.fetchChainHash, first-1)
	for first <= last && err == nil {
		chunk := Chunk{First: first, Last: first - 1, PreviousHash: chainHash}
		err = w.copyChunk(ctx, &chunk, last)
		chunks, first, chainHash = append(chunks, chunk), chunk.Last+1, chunk.ChainHash
	}
	return chunks, err
}

// copyChunk fills the empty chunk until it has chunkBytes or reaches the height last, and writes it.
func (w *writer) copyChunk(ctx context.Context, chunk *Chunk, last block.Height) error {
	var blocks []*pollardv1.RawBlock
	for size := 0; size < chunkBytes && chunk.Last < last; {
		request := &pollardv1.ListRawBlocksRequest{FromHeight: uint64(chunk.Last + 1), Limit: uint32(last - chunk.Last)}
		page, err := callMethod(ctx, w.cluster, services.ListRawBlocks, request)
		if err == nil && len(page.GetBlocks()) == 0 {
			err = errors.New("the response is empty")
		}
		if err != nil {
			return fmt.Errorf("read the blocks from height %d: %w", request.GetFromHeight(), err)
		}
		blocks, size = append(blocks, page.GetBlocks()...), size+proto.Size(page)
		chunk.Last += block.Height(len(page.GetBlocks()))
		w.report("Copied", block.Height(w.copiedHeight.Add(uint64(len(page.GetBlocks())))), w.lastHeight)
	}
	entry, err := block.DecodeEntry(blocks[len(blocks)-1].GetEntry())
	if err != nil {
		return err
	}
	chunk.ChainHash = entry.ChainHash.String()
	if err := chunk.verifyBlocks(blocks); err != nil {
		return fmt.Errorf("the cluster sent invalid data: %w", err)
	}
	data, err := proto.Marshal(&pollardv1.ListRawBlocksResponse{Blocks: blocks})
	if err == nil {
		chunk.Name, err = w.writeObject(ctx, fmt.Sprintf("%s/%020d", chunkGroup, chunk.First), data)
	}
	return err
}
