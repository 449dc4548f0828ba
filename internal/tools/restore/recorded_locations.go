package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// A restore from a copy or from data directories also reads the locations that its sources record for the old cluster, since
// those may know of a later restore or of later blocks. It writes only to one whose chain is sealed, which would otherwise
// allow another restore without an assertion. In any other, a successor object would end a cluster that the operator has
// not named. See journal/seal.md.

// recordedLocationTimeout limits the reads of one such location, and its writes. Its outage may be the reason for the restore.
const recordedLocationTimeout = 10 * time.Second

// recordedLocation is the result of reading one such location.
type recordedLocation struct {
	head *location.Head
	// predecessors get a successor object if the location is sealed.
	predecessors []block.Generation
	// successionErr is why predecessors is empty.
	successionErr error
	// finalHeight is the greatest height that the generation of head is known to have reached.
	finalHeight block.Height
}

// listRecordedLocations follows rebuildData.
func (r *restorer) listRecordedLocations() []string {
	names := []string{r.state.Config.GetHistory().GetLocation()}
	for _, config := range r.sourceConfigs {
		names = append(names, config.GetHistory().GetLocation(), config.GetSeal().GetLocation())
	}
	if r.Head != nil {
		names = append(names, r.Head.SealLocation)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return name == "" })
}

// checkRecordedLocations returns an error if one of them forbids the restore, and sets claim.sealedLocations. It follows rebuildData.
func (r *restorer) checkRecordedLocations(ctx context.Context) error {
	for _, name := range r.listRecordedLocations() {
		if r.Head != nil && name == r.Head.Objects().String() {
			if r.claim.state == successionUnrecorded {
				r.warnOfUninformedLocation(name, errors.New("it is write-protected"))
			}
			continue
		}
		recorded, err := r.readRecordedLocation(ctx, name)
		if err != nil {
			r.warnOfUninformedLocation(name, err)
			continue
		}
		if newest := slices.Max(append(recorded.predecessors, recorded.head.GetGeneration())); newest > r.claim.replaced {
			return fmt.Errorf("according to the old cluster's location %s, %w", name, newStaleAssertionError(r.claim.replaced, newest))
		}
		if err := r.checkLocationNotAhead(recorded); err != nil {
			return err
		}
		if recorded.successionErr != nil {
			r.warnOfUninformedLocation(name, recorded.successionErr)
			continue
		}
		isNamedBySeal := func(config *wire.Config) bool { return config.GetSeal().GetLocation() == name }
		// The location may get the manifest with the seal only after this restore.
		if recorded.head.SealLocation != "" || slices.ContainsFunc(r.sourceConfigs, isNamedBySeal) || r.Head != nil && r.Head.SealLocation == name {
			r.claim.sealedLocations = append(r.claim.sealedLocations, recorded)
		} else {
			r.warnOfUninformedLocation(name, errors.New("it has no seal, and is not the source"))
		}
	}
	return context.Cause(ctx)
}

func (r *restorer) readRecordedLocation(ctx context.Context, name string) (*recordedLocation, error) {
	if r.OpenLocation == nil {
		return nil, errors.New("the restore accesses only its sources")
	}
	ctx, cancel := context.WithTimeout(ctx, recordedLocationTimeout)
	defer cancel()
	objects, err := r.OpenLocation(name)
	if err != nil {
		return nil, err
	}
	head, err := location.Open(ctx, objects)
	if err != nil {
		return nil, err
	}
	if head.ChainID != r.state.ChainID.String() {
		return nil, fmt.Errorf("it holds chain %s", head.ChainID)
	}
	// Each of the further reads can fail by itself, and what the others have shown still holds.
	recorded := &recordedLocation{head: head, finalHeight: findListedFinalHeight(ctx, head)}
	recorded.predecessors, recorded.successionErr = findPredecessors(ctx, head, &r.claim.replaced)
	notedHeight, err := head.ReadBacklog(ctx, head.GetGeneration())
	if err != nil {
		r.Warn(fmt.Sprintf("The old cluster's location %s may know of final blocks above height %d, which this restore would lose (%v).", name, recorded.finalHeight, err))
	}
	recorded.finalHeight = max(recorded.finalHeight, notedHeight)
	return recorded, nil
}

// findListedFinalHeight returns the greatest height that head shows its generation to have reached. A manifest that a restore
// has written may list blocks whose loss the operator has already accepted. One that `pollard backup` has written has no
// uploader either, but ends in a block of its own generation.
func findListedFinalHeight(ctx context.Context, head *location.Head) block.Height {
	restoredHeight, isRestored := head.Restores[head.GetGeneration()]
	if !isRestored || head.Uploader != "" || head.Height <= restoredHeight {
		return max(head.Height, restoredHeight)
	}
	for raw, readErr := range head.ReadBlocks(ctx, head.Height, head.Height) {
		if entry, err := block.DecodeEntry(raw.GetEntry()); readErr == nil && err == nil && entry.Header.Epoch.Generation() == head.GetGeneration() {
			return head.Height
		}
	}
	return restoredHeight
}

// checkLocationNotAhead refuses the loss of blocks that only a recorded location knows of. An earlier generation's manifest
// may list blocks whose loss the operator has already accepted.
func (r *restorer) checkLocationNotAhead(recorded *recordedLocation) error {
	if r.Height >= min(r.heightLimit, recorded.finalHeight) || recorded.head.GetGeneration() < r.getSourceGeneration() {
		return nil
	}
	return fmt.Errorf("the sources end at height %d, but the old cluster's location %s knows of final blocks up to height %d: pass it with --from. "+
		"Otherwise --discard-above %[1]d accepts their loss", r.Height, recorded.head.Objects(), recorded.finalHeight)
}

// claimSealedLocations creates the successor objects of claim.sealedLocations. It fails only if another restore was first.
func (r *restorer) claimSealedLocations(ctx context.Context) error {
	for _, sealed := range r.claim.sealedLocations {
		objects := sealed.head.Objects()
		writeContext, cancel := context.WithTimeout(ctx, recordedLocationTimeout)
		err := location.CreateSuccessors(writeContext, objects, sealed.head.ChainID, sealed.predecessors, r.claim.generation, r.claim.attempt)
		cancel()
		if errors.Is(err, location.ErrConflict) {
			return newLostRaceError(objects)
		}
		r.claim.hasWrittenSealedLocation = true
		if err != nil {
			r.warnOfUninformedLocation(objects.String(), err)
		}
	}
	return context.Cause(ctx)
}

func (r *restorer) warnOfUninformedLocation(name string, cause error) {
	r.Warn(fmt.Sprintf("The old cluster's location %s does not learn of this restore (%v). Do not restore from it "+
		"unless 'pollard cluster set-history' has given it to the new cluster.", name, cause))
}
