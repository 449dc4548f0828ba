// Package backup implements the commands that write a location through the public API: backup, repair and archive. They use
// the same writer and format as a cluster's own upload.
package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"time"

	"connectrpc.com/connect/v2"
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

// Options configure Write, Archive and Repair.
type Options struct {
	Cluster  Cluster
	Objects  objectstore.Store
	Progress ProgressFunc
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
		if errors.Is(err, location.ErrDamaged) {
			err = fmt.Errorf("%w; see \"Repair\" in docs/backup.md, and 'pollard backup --repair'", err)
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
		result.Head, err = r.waitForUpload(ctx, lastHeight)
	case r.head.IsCopy() || r.head.LacksNextManifest() || r.head.Height != lastHeight || !reflect.DeepEqual(r.head.Settings, settings):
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
	return result, cmp.Or(result.CheckPresence(ctx), result.CheckRestorable(ctx))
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
			hash, err := callMethod(ctx, r.Cluster, services.fetchChainHash, height)
			if connect.CodeOf(err) == connect.CodeDataLoss {
				err = cmp.Or(r.checkLostRanges(), err)
			}
			return hash, err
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
		HistoryLocation: r.settings.GetHistory().GetLocation(),
	}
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
		if head.IsEmpty() || head.LacksNextManifest() || head.Number < r.settings.GetVerifiedManifest() {
			return head.Height, false, nil
		}
		// After a loss, a restore needs the snapshot that the cluster is about to write.
		return head.Height, head.CheckRestorable(ctx) == nil, nil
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
		case min(height, target) > reached:
			reached, progressTime = height, time.Now()
			o.Progress("The cluster has handled", height, target)
		case time.Since(progressTime) > o.Timeout:
			return fmt.Errorf("the cluster's %s has stayed at height %d of %d for %s: see 'pollard status'", task, height, target, o.Timeout)
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
}

// checkLostRanges returns an error if the cluster has lost blocks that the location lacks.
func (r *run) checkLostRanges() error {
	if lost := r.listLostRanges(); len(lost) > 0 && lost[len(lost)-1].Last > r.head.Height {
		return fmt.Errorf("%s ends at height %d, and in the cluster %v. A backup above them needs a snapshot: copy the objects of %s with any tool",
			r.Objects, r.head.Height, lost[len(lost)-1], r.settings.GetHistory().GetLocation())
	}
	return nil
}

func (r *run) writeBlocks(ctx context.Context, lastHeight block.Height, settings location.Settings) error {
	if err := r.checkLostRanges(); err != nil {
		return err
	}
	if err := r.openWriter(ctx); err != nil {
		return err
	}
	next := &r.writer.Next
	r.writer.Generation, r.writer.ClusterVersion = block.Generation(r.chain.GetGeneration()), r.settings.GetClusterVersion()
	next.Settings, next.LastGeneration = settings, max(next.LastGeneration, r.writer.Generation)
	if err := r.copyBlocks(ctx, lastHeight); err != nil {
		return err
	}
	return r.writer.Commit(ctx)
}

func (r *run) openWriter(ctx context.Context) (err error) {
	if !r.head.IsEmpty() {
		r.writer, err = location.OpenWriter(ctx, r.head, r.head)
		return err
	}
	origin, err := r.newOriginSource(ctx)
	if err == nil {
		r.writer, err = location.CreateWriter(ctx, r.head, origin)
	}
	return err
}

func (r *run) newOriginSource(ctx context.Context) (location.OriginSource, error) {
	genesis, err := evidence.DecodeGenesis(r.chain.GetGenesis())
	return location.OriginSource{
		Genesis: genesis,
		LoadState: func(shard block.ShardID) (*state.State, error) {
			data, err := callMethod(ctx, r.Cluster, services.fetchOpeningState, shard)
			if err != nil {
				return nil, err
			}
			return state.ReadState(bytes.NewReader(data))
		},
		ReadReferences: r.newReferenceReader(ctx),
	}, err
}

// copyBlocks adds the blocks up to lastHeight. It writes every manifest but the last.
func (r *run) copyBlocks(ctx context.Context, lastHeight block.Height) error {
	var blocks []*pollardv1.RawBlock
	next, size, chunkCount := &r.writer.Next, 0, 0
	for raw, err := range iterateBlocks(ctx, r.Cluster, next.Height+1, lastHeight) {
		if err != nil {
			return err
		}
		blocks, size = append(blocks, raw), size+proto.Size(raw)
		if size < r.chunkBytes && next.Height+block.Height(len(blocks)) < lastHeight {
			continue
		}
		err = r.writer.AppendBlocks(ctx, blocks)
		chunkCount++
		if err == nil && chunkCount%r.manifestChunks == 0 && next.Height < lastHeight {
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

// Verify reads back the origin, and the blocks from height first to last that are not recorded as lost.
func Verify(ctx context.Context, head *location.Head, first, last block.Height, report ProgressFunc) error {
	for raw, err := range head.ReadSurvivingBlocks(ctx, first, last) {
		if err != nil {
			return err
		}
		entry, err := block.DecodeEntry(raw.GetEntry())
		if err != nil {
			return err
		}
		report("Verified", entry.Height, last)
	}
	return head.VerifyOrigin(ctx)
}
