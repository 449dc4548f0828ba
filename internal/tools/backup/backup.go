// Package backup implements the commands that write a location through the public API: backup and archive. They use
// the same writer and format as a cluster's own upload.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"reflect"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

const (
	// defaultManifestChunks is the most chunks that an interrupted run loses.
	defaultManifestChunks = 64
	// maxConflicts limits the restarts of a run that concurrent writers overtake.
	maxConflicts = 10
)

// ProgressFunc receives the height that an action has reached. Calls are frequent.
type ProgressFunc func(action string, height, lastHeight block.Height)

// Options configure Write and Archive.
type Options struct {
	Cluster  Cluster
	Objects  objectstore.Store
	Progress ProgressFunc
	// Repair reads every chunk, and copies the blocks of each damaged or missing one again.
	Repair bool
	// Timeout bounds a wait in which the cluster's own upload makes no progress.
	Timeout time.Duration

	// chunkBytes and manifestChunks select their defaults if they are 0.
	chunkBytes, manifestChunks int
}

// Result describes one run of Write.
type Result struct {
	*location.Head
	NewBlockCount uint64
	WrittenBytes  int64
}

// run is one attempt of Write.
type run struct {
	Options
	chain    *pollardv1.GetChainResponse
	settings *pollardv1.GetBackupSettingsResponse
	head     *location.Head
	writer   *location.Writer
	// tableRefusalCount is the number of answers by nodes without the table of imported references.
	tableRefusalCount int
}

// Write extends the backup, or starts one, up to the cluster's current height. It succeeds only if every object that
// a restore needs exists.
func Write(ctx context.Context, options Options) (*Result, error) {
	options.chunkBytes, options.manifestChunks = cmp.Or(options.chunkBytes, location.MaxChunkBytes), cmp.Or(options.manifestChunks, defaultManifestChunks)
	for conflictCount := 0; ; conflictCount++ {
		result, err := (&run{Options: options}).extendBackup(ctx)
		if errors.Is(err, location.ErrDamaged) && !options.Repair {
			err = fmt.Errorf("%w; 'pollard backup --repair' copies again what the nodes still hold", err)
		}
		if !errors.Is(err, location.ErrConflict) || conflictCount == maxConflicts {
			return result, err
		}
	}
}

func (r *run) extendBackup(ctx context.Context) (*Result, error) {
	if err := r.inspect(ctx); err != nil {
		return nil, err
	}
	result, lastHeight := &Result{Head: r.head}, block.Height(r.chain.GetHeight())
	var err error
	switch settings := r.getSettings(); {
	case r.isHistoryLocation():
		if err = r.repairInPlace(ctx); err == nil {
			result.Head, err = r.waitForUpload(ctx, lastHeight)
		}
	case r.Repair || r.head.IsCopy() || r.head.Height != lastHeight || !reflect.DeepEqual(r.head.Settings, settings):
		if err = r.writeBlocks(ctx, lastHeight, settings); err == nil {
			result.Head, result.WrittenBytes = r.writer.Head(), r.writer.WrittenBytes
		}
	}
	if err == nil {
		result.Head, err = result.AddReferences(ctx, r.newReferenceReader(ctx))
	}
	if err != nil {
		return nil, err
	}
	result.NewBlockCount = uint64(result.Height - r.head.Height)
	return result, result.CheckPresence(ctx)
}

func (r *run) isHistoryLocation() bool {
	return isSameLocation(r.settings.GetHistory().GetLocation(), r.Objects.String())
}

// isSameLocation also recognizes another path of one directory, such as a symbolic link.
func isSameLocation(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return first == second || firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}

// inspect reads the location and the cluster, and returns an error unless the backup is a prefix of the cluster's chain.
func (r *run) inspect(ctx context.Context) (err error) {
	// The location is opened first, so that a backup that a concurrent run extends is not ahead of chain.
	if r.head, err = location.OpenOrEmpty(ctx, r.Objects); err != nil {
		return err
	}
	if r.chain, err = callMethod(ctx, r.Cluster, services.GetChain, new(pollardv1.GetChainRequest)); err != nil {
		return err
	}
	if r.settings, err = callMethod(ctx, r.Cluster, services.GetBackupSettings, new(pollardv1.GetBackupSettingsRequest)); err != nil {
		return err
	}
	if r.isAwaitingHandOver(r.head) {
		if err := r.waitForHandOver(ctx); err != nil {
			return err
		}
		return r.inspect(ctx)
	}
	return r.head.CheckContinuation(ctx, location.Cluster{
		ChainID: r.chain.GetChainId(), Height: block.Height(r.chain.GetHeight()), Generation: block.Generation(r.chain.GetGeneration()),
		ReadChainHash: func(height block.Height) (string, error) {
			return callMethod(ctx, r.Cluster, services.fetchChainHash, height)
		},
	})
}

// isAwaitingHandOver reports whether head is an earlier generation's in the cluster's own location, as just after
// `set-history` or after a loss of the location's newest objects. Only the nodes may continue it.
func (r *run) isAwaitingHandOver(head *location.Head) bool {
	return r.isHistoryLocation() && r.settings.GetClusterVersion() >= version.V5 && head.Owner != nil && *head.Owner < block.Generation(r.chain.GetGeneration())
}

func (r *run) waitForHandOver(ctx context.Context) error {
	return r.waitForHeight(ctx, "upload to "+r.Objects.String(), r.head.Height, func() (_ block.Height, isValid bool, _ error) {
		head, err := location.OpenOrEmpty(ctx, r.Objects)
		if err != nil {
			return 0, false, err
		}
		return head.Height, !r.isAwaitingHandOver(head), nil
	})
}

func (r *run) getSettings() location.Settings {
	return location.Settings{
		ConfigVersion: r.settings.GetConfigVersion(), ProofIterations: r.settings.GetProofIterations(),
		ProofTime: time.Duration(r.settings.GetProofTimeMicros()) * time.Microsecond, MaxBlocksPerProof: r.settings.GetMaxBlocksPerProof(),
		LocalRetention: r.settings.GetHistory().GetLocalRetention().AsDuration(), Assets: location.ListAssetSettings(r.settings.GetAssets()),
	}
}

// repairInPlace is the repair of a location whose manifests the cluster writes. The same blocks encode to the same
// objects, so it needs a manifest only for a chunk that an earlier release has encoded differently, or whose
// heights only a lost page recorded.
func (r *run) repairInPlace(ctx context.Context) (err error) {
	if !r.Repair {
		return nil
	}
	if err := r.openWriter(ctx); err != nil {
		return err
	}
	if err := r.repairChunks(ctx); err != nil {
		return err
	}
	if r.head, err = r.writer.CommitReplacements(ctx); err != nil {
		return err
	}
	return Verify(ctx, r.head, 1, r.head.Height, r.Progress)
}

// waitForUpload returns a head of at least height, which the cluster itself writes.
func (r *run) waitForUpload(ctx context.Context, height block.Height) (*location.Head, error) {
	head := r.head
	err := r.waitForHeight(ctx, "upload to "+r.Objects.String(), height, func() (_ block.Height, isValid bool, err error) {
		if head.IsInPrefixBefore(block.Generation(r.chain.GetGeneration())) {
			head, err = location.Open(ctx, r.Objects)
		} else {
			head, err = head.Refresh(ctx)
		}
		if err != nil {
			return 0, false, err
		}
		return head.Height, !head.IsEmpty(), nil
	})
	return head, err
}

// waitForHeight polls until getHeight returns a valid height of at least target. task names what the cluster is doing.
func (o *Options) waitForHeight(ctx context.Context, task string, target block.Height, getHeight func() (_ block.Height, isValid bool, _ error)) error {
	const pollInterval = 200 * time.Millisecond
	for reached, progressTime := block.Height(0), time.Now(); ; time.Sleep(pollInterval) {
		switch height, isValid, err := getHeight(); {
		case err != nil || isValid && height >= target:
			return err
		case height > reached:
			reached, progressTime = height, time.Now()
			o.Progress("The cluster has handled", height, target)
		case time.Since(progressTime) > o.Timeout:
			return fmt.Errorf("the cluster's %s has stayed at height %d of %d for %s: see 'pollard status'", task, height, target, o.Timeout)
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

func (r *run) writeBlocks(ctx context.Context, lastHeight block.Height, settings location.Settings) error {
	if err := r.openWriter(ctx); err != nil {
		return err
	}
	next := &r.writer.Next
	r.writer.Generation, r.writer.ClusterVersion = block.Generation(r.chain.GetGeneration()), r.settings.GetClusterVersion()
	next.Settings, next.LastGeneration = settings, max(next.LastGeneration, r.writer.Generation)
	if r.Repair {
		if err := r.repairChunks(ctx); err != nil {
			return err
		}
	}
	if err := r.copyBlocks(ctx, lastHeight); err != nil {
		return err
	}
	return r.writer.Commit(ctx)
}

func (r *run) openWriter(ctx context.Context) (err error) {
	if !r.head.IsEmpty() && !r.Repair {
		r.writer, err = location.OpenWriter(ctx, r.head, r.head)
		return err
	}
	genesis, err := evidence.DecodeGenesis(r.chain.GetGenesis())
	if err != nil {
		return err
	}
	r.writer, err = location.CreateWriter(ctx, r.head, location.OriginSource{
		Genesis: genesis,
		LoadState: func(shard block.ShardID) (*state.State, error) {
			data, err := callMethod(ctx, r.Cluster, services.fetchOpeningState, shard)
			if err != nil {
				return nil, err
			}
			return state.ReadState(bytes.NewReader(data))
		},
		ReadReferences: r.newReferenceReader(ctx),
	})
	return err
}

// repairChunks brings the writer from height 0 to the head's height.
func (r *run) repairChunks(ctx context.Context) error {
	next := &r.writer.Next
	next.Snapshot, next.PendingSnapshot, next.RepairedManifest = r.head.Snapshot, r.head.PendingSnapshot, r.head.RepairedManifest
	next.RelistedManifest = r.head.Number + 1
	if err := r.head.RepairPages(ctx); err != nil {
		return err
	}
	for chunk, err := range r.recoverChunks(ctx, 1) {
		if errors.Is(err, location.ErrDamaged) {
			break // In a plain backup, the chunks after a page that is still damaged are all copied again.
		} else if err != nil {
			return err
		}
		blocks, err := r.head.ReadChunk(ctx, chunk)
		if errors.Is(err, location.ErrDamaged) {
			if err = r.copyBlocks(ctx, chunk.Last); err != nil {
				err = fmt.Errorf("the backup is %w: repair %s: %w; later chunks written again: %d", location.ErrDamaged, chunk.Name, err, r.rewriteChunks(ctx, chunk.Last+1))
				err = errors.Join(err, r.head.RepairPages(ctx))
			}
		} else if err == nil {
			err = r.writer.AdoptChunk(ctx, chunk, blocks)
		}
		if err != nil {
			return err
		}
		r.Progress("Checked", chunk.Last, r.head.Height)
	}
	if next.Height > 0 && next.Height == r.head.Height && next.ChainHash != r.head.ChainHash {
		return fmt.Errorf("the backup is %w: its chunks lead to chain hash %s, expected %s", location.ErrDamaged, next.ChainHash, r.head.ChainHash)
	}
	return nil
}

// recoverChunks lists the chunks from height first on. It ends at a damaged page only in a plain backup, and if the
// cluster can serve all blocks from that page on.
func (r *run) recoverChunks(ctx context.Context, first block.Height) iter.Seq2[location.Span, error] {
	var maxPageHeight block.Height
	if r.isHistoryLocation() {
		maxPageHeight = r.head.Height
	} else if r.settings.GetHistory().GetLocation() == "" {
		maxPageHeight = block.Height(r.settings.GetArchivedHeight())
	}
	return r.head.RecoverChunks(ctx, first, maxPageHeight)
}

// rewriteChunks is for the damaged chunks from height first on, which the writer cannot reach. It writes them again under
// their names, and returns their number. The nodes hold the newest blocks, so it goes backward, up to the first failure.
func (r *run) rewriteChunks(ctx context.Context, first block.Height) (rewrittenCount int) {
	var damagedChunks []location.Span
	for chunk, err := range r.recoverChunks(ctx, first) {
		if err == nil {
			_, err = r.head.ReadChunk(ctx, chunk)
		}
		if chunk.Name == "" || err != nil && !errors.Is(err, location.ErrDamaged) {
			break
		} else if err != nil {
			damagedChunks = append(damagedChunks, chunk)
		}
		r.Progress("Checked", chunk.Last, r.head.Height)
	}
damagedChunkLoop:
	for _, chunk := range slices.Backward(damagedChunks) {
		var blocks []*pollardv1.RawBlock
		size := 0
		for raw, err := range iterateBlocks(ctx, r.Cluster, chunk.First, chunk.Last) {
			if err != nil {
				return rewrittenCount
			} else if size > 2*location.MaxChunkBytes {
				continue damagedChunkLoop // This is a gap of several chunks.
			}
			blocks, size = append(blocks, raw), size+proto.Size(raw)
		}
		if isRewritten, err := r.head.RewriteChunk(ctx, chunk, blocks); err != nil {
			break
		} else if isRewritten {
			rewrittenCount++
		}
	}
	return rewrittenCount
}

// copyBlocks adds the blocks up to lastHeight. It writes every manifest but the last.
func (r *run) copyBlocks(ctx context.Context, lastHeight block.Height) error {
	var blocks []*pollardv1.RawBlock
	next, size, chunkCount := &r.writer.Next, 0, 0
	for raw, err := range iterateBlocks(ctx, r.Cluster, next.Height+1, lastHeight) {
		if err != nil {
			return err
		}
		if blocks, size = append(blocks, raw), size+proto.Size(raw); size < r.chunkBytes && next.Height+block.Height(len(blocks)) < lastHeight {
			continue
		}
		err = r.writer.AppendBlocks(ctx, blocks)
		if chunkCount++; err == nil && chunkCount%r.manifestChunks == 0 && r.head.Height <= next.Height && next.Height < lastHeight {
			err = r.writer.Commit(ctx)
		}
		if err != nil {
			return err
		}
		blocks, size = nil, 0
		r.Progress("Copied", next.Height, lastHeight)
	}
	return nil
}

// Verify reads back the origin, and the blocks from height first to last.
func Verify(ctx context.Context, head *location.Head, first, last block.Height, report ProgressFunc) error {
	height := first
	for _, err := range head.ReadBlocks(ctx, first, last) {
		if err != nil {
			return err
		}
		report("Verified", height, last)
		height++
	}
	return head.VerifyOrigin(ctx)
}
