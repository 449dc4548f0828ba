package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// workerCount limits the opening states that are in memory at one time.
	workerCount           = 8
	defaultChunkBytes     = 12 << 20
	defaultManifestChunks = 64
)

// ProgressFunc receives the height that an action has reached. Calls are frequent.
type ProgressFunc func(action string, height, lastHeight block.Height)

// Result describes one run of Write.
type Result struct {
	*Backup
	NewBlockCount uint64
	WrittenBytes  atomic.Int64
}

type writer struct {
	Result
	cluster Cluster
	report  ProgressFunc
	// chunkBytes is the size from which another chunk starts.
	chunkBytes int
	// manifestChunks is the number of chunks in a full manifest. A run repeats the chunks of one that is not
	// full, so frequent runs do not lengthen the list of manifests that a restore follows.
	manifestChunks int
}

// Write extends the backup in objects, or starts one, up to the cluster's current height.
func Write(ctx context.Context, cluster Cluster, objects objectstore.Store, report ProgressFunc) (*Result, error) {
	w := &writer{cluster: cluster, report: report, chunkBytes: defaultChunkBytes, manifestChunks: defaultManifestChunks}
	return &w.Result, w.extendBackup(ctx, objects)
}

func (w *writer) extendBackup(ctx context.Context, objects objectstore.Store) error {
	// The backup is opened first, so that one that a concurrent run extends is not ahead of chain.
	current, openErr := Open(ctx, objects)
	if openErr != nil && !errors.Is(openErr, ErrNoBackup) {
		return openErr
	}
	chain, err := callMethod(ctx, w.cluster, services.GetChain, new(pollardv1.GetChainRequest))
	if err != nil {
		return err
	}
	config, err := callMethod(ctx, w.cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest))
	if err != nil {
		return err
	}
	if w.Backup = current; openErr == nil {
		err = w.checkSameHistory(ctx, chain)
	} else {
		w.Backup = &Backup{objects: objects, Manifest: &Manifest{Version: formatVersion, ChainHash: chain.GetChainId(), Genesis: chain.GetGenesis()}}
		err = w.copyOpeningStates(ctx)
	}
	lastHeight, settings := block.Height(chain.GetHeight()), Settings{
		ConfigVersion: config.GetConfigVersion(), ProofIterations: config.GetProofIterations(),
		ProofTime: time.Duration(config.GetProofTimeMicros()) * time.Microsecond, MaxBlocksPerProof: config.GetMaxBlocksPerProof(),
	}
	if err != nil || w.Height == lastHeight && w.Settings == settings {
		return err
	}
	w.NewBlockCount, w.Settings = uint64(lastHeight-w.Height), settings
	if err := w.copyBlocks(ctx, lastHeight); err != nil {
		return err
	}
	w.manifestName, err = writeManifest(ctx, objects, w.Manifest)
	return err
}

// checkSameHistory returns an error unless the backup is a prefix of the cluster's chain.
func (w *writer) checkSameHistory(ctx context.Context, chain *pollardv1.GetChainResponse) error {
	genesis, err := w.DecodeGenesis()
	if err != nil {
		return err
	}
	if chainID := ordering.ComputeChainID(genesis).String(); chainID != chain.GetChainId() {
		return fmt.Errorf("%s holds a backup of chain %s, but the cluster runs chain %s", w.objects, chainID, chain.GetChainId())
	}
	if uint64(w.Height) <= chain.GetHeight() {
		if chainHash, err := callMethod(ctx, w.cluster, services.fetchChainHash, w.Height); err != nil || chainHash == w.ChainHash {
			return err
		}
	}
	return fmt.Errorf("the cluster does not have the block at height %d of the backup in %s, so their histories have diverged: use another location",
		w.Height, w.objects)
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
	w.WrittenBytes.Add(int64(len(data)))
	return writeObject(ctx, w.objects, prefix, data)
}

func (w *writer) copyOpeningStates(ctx context.Context) error {
	genesis, err := w.DecodeGenesis()
	if err != nil || genesis.GetUniformBalance() != 0 {
		return err
	}
	w.OpeningStates = make([]string, len(genesis.GetShards()))
	return runConcurrently(ctx, len(genesis.GetShards()), func(ctx context.Context, shard int) error {
		data, err := callMethod(ctx, w.cluster, services.fetchOpeningState, shard)
		if err != nil {
			return err
		}
		if _, err := decodeOpeningState(genesis, shard, data); err != nil {
			return err
		}
		w.OpeningStates[shard], err = w.writeObject(ctx, fmt.Sprintf("%s/%04d", stateGroup, shard), data)
		return err
	})
}

// copyBlocks adds the blocks up to lastHeight. It writes every manifest but the last.
func (w *writer) copyBlocks(ctx context.Context, lastHeight block.Height) error {
	var blocks []*pollardv1.RawBlock
	size := 0
	for raw, err := range iterateBlocks(ctx, w.cluster, w.Height+1, lastHeight) {
		if err != nil {
			return err
		}
		blocks, size = append(blocks, raw), size+proto.Size(raw)
		if size >= w.chunkBytes || w.Height+block.Height(len(blocks)) == lastHeight {
			if err := w.appendChunk(ctx, blocks); err != nil {
				return err
			}
			blocks, size = nil, 0
			w.report("Copied", w.Height, lastHeight)
		}
	}
	return nil
}

func (w *writer) appendChunk(ctx context.Context, blocks []*pollardv1.RawBlock) error {
	if len(w.Chunks) >= w.manifestChunks {
		name, err := writeManifest(ctx, w.objects, w.Manifest)
		if err != nil {
			return err
		}
		w.Previous, w.Chunks = name, nil
	}
	last, err := block.DecodeEntry(blocks[len(blocks)-1].GetEntry())
	chunk := Chunk{First: w.Height + 1, Last: last.Height, PreviousHash: w.ChainHash, ChainHash: last.ChainHash.String()}
	if err = cmp.Or(err, chunk.verifyBlocks(blocks)); err != nil {
		return fmt.Errorf("the cluster sent invalid data: %w", err)
	}
	data, err := proto.Marshal(&pollardv1.ListRawBlocksResponse{Blocks: blocks})
	if err == nil {
		chunk.Name, err = w.writeObject(ctx, fmt.Sprintf("%s/%020d", chunkGroup, chunk.First), data)
	}
	w.Chunks, w.Height, w.ChainHash = append(w.Chunks, chunk), chunk.Last, chunk.ChainHash
	return err
}
