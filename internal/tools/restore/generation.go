package restore

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// restoreChain fills workDirectory, and makes state the first one of the new cluster.
func (r *restorer) restoreChain(ctx context.Context, clusterDirectory string) error {
	if r.IsReadOnly {
		if err := r.rebuildData(ctx, clusterDirectory, true); err != nil {
			return err
		}
		if r.snapshot != nil {
			r.continueHistory(r.Head.GetIntactNumber())
		}
		r.startGeneration(block.ReadOnlyGeneration)
		// A block of its own would expire holds and escrows that the ledger may have ended otherwise.
		r.state.Config.Seal = new(wire.Seal)
		return nil
	}
	claim, err := r.beginSuccession(ctx)
	if err != nil {
		return err
	}
	r.claim = claim
	// A cluster that does not continue the location must not depend on it. One that ends below the location's height leaves the later
	// blocks listed there, unless lost history rules out a replay from the genesis.
	mayContinue := claim.state == successionPending && r.Head.Owner != nil &&
		(r.Height >= r.Head.Height || len(r.Head.LostRanges) > 0 && r.Head.LostRanges[0].First <= r.Height)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return claim.waitForSilence(groupContext) })
	group.Go(func() error { return r.rebuildData(groupContext, clusterDirectory, mayContinue) })
	if err := group.Wait(); err != nil {
		return err
	}
	for _, warning := range claim.warnings {
		r.Warn(warning)
	}
	if mayContinue && r.Height < r.Head.Height && r.snapshot != nil {
		if claim.truncated, err = r.Head.Truncate(ctx, r.snapshot, r.Height, location.ListSubstitutions(r.state.Config)); err != nil {
			return err
		}
		r.Head = claim.truncated
	}
	if mayContinue && r.Height >= r.Head.Height {
		r.continueHistory(location.GetFirstManifestNumber(claim.generation))
	}
	r.startGeneration(claim.generation)
	return nil
}

func (r *restorer) describeCluster() location.RestoredCluster {
	config := r.genesis.GetConfig()
	restored := location.RestoredCluster{Height: r.Height, Snapshot: r.snapshot, Endpoints: liveness.ListEndpoints(config)}
	if config.GetHistory() == nil && r.Head.Snapshot != "" {
		restored.Snapshot = &wire.HistorySnapshot{Name: r.Head.Snapshot}
	}
	return restored
}

// startGeneration gives state the new cluster's configuration, with what that keeps of the old one.
func (r *restorer) startGeneration(generation block.Generation) {
	next := r.genesis.GetConfig()
	next.Generations, next.CallerNames = r.state.Config.GetGenerations(), chain.ListCallerNames(r.state.Config)
	next.Assets = r.settings.ListAssets()
	if r.state.Config.GetVersion() > r.settings.ConfigVersion {
		next.Assets = r.state.Config.GetAssets()
	}
	r.state.NameLostAssets(next)
	next.LimitRules, next.LimitRequests = r.state.Config.GetLimitRules(), r.state.Config.GetLimitRequests()
	next.EndedUtcOffsets = r.state.Config.GetEndedUtcOffsets()
	next.BlockLosses, next.SuspendedShards = r.state.Config.GetBlockLosses(), r.state.Config.GetSuspendedShards()
	// The configuration of a block without a proof may be from above the restored height.
	next.FirstVersion4Height = min(r.state.Config.GetFirstVersion4Height(), uint64(r.state.Height)+1)
	r.state.StartGeneration(generation, next)
	if r.Head != nil {
		r.state.RecordSiblings(r.Head.Restores)
	}
}

// replaceOldCluster is the last step before the new cluster can start. Its data must be durable.
func (r *restorer) replaceOldCluster(ctx context.Context) error {
	if r.claim == nil {
		return nil
	}
	if err := r.claimSealedLocations(ctx); err != nil || r.claim.state == successionUnrecorded {
		return err
	}
	return r.claim.handOver(ctx, r.describeCluster())
}

// explainFailure adds to err, which may be nil, what the failed restore may have changed.
func (r *restorer) explainFailure(err error) error {
	if err != nil && r.claim != nil && (r.claim.state == successionAttempted || r.claim.hasWrittenSealedLocation) {
		return fmt.Errorf("%w; the location may already name generation %d, which will never run: repeat the restore with --replaces-generation %[2]d", err, r.claim.generation)
	}
	return err
}
