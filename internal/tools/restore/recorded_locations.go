package restore

import (
	"cmp"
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

// recordedLocation is a sealed location that is no source.
type recordedLocation struct {
	name string
	head *location.Head
	// predecessors get a successor object.
	predecessors []block.Generation
}

// locationQueue has the locations to read. It grows, since each may name others.
type locationQueue struct {
	names []string
	// isLater marks those that a location names, and that the cluster has therefore used at least as late as that one.
	isLater map[string]bool
}

// addLaterLocations adds the cluster's location at the time of head, that of its seal, and the one to which it has moved since.
func (q *locationQueue) addLaterLocations(ctx context.Context, head *location.Head) error {
	target, err := head.FindMoveTarget(ctx)
	for _, name := range []string{head.Settings.HistoryLocation, head.SealLocation, target} {
		if name == "" {
			continue
		}
		q.isLater[name] = true
		if !slices.Contains(q.names, name) {
			q.names = append(q.names, name)
		}
	}
	return err
}

// listRecordedLocations follows the replay.
func (r *restorer) listRecordedLocations() []string {
	names := []string{r.state.Config.GetHistory().GetLocation()}
	for _, config := range r.sourceConfigs {
		names = append(names, config.GetHistory().GetLocation(), config.GetSeal().GetLocation())
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return name == "" })
}

// readRecordedLocations returns those that are not the source, and sets claim.sealedLocations.
func (r *restorer) readRecordedLocations(ctx context.Context) (locations []witness) {
	queue := locationQueue{names: r.listRecordedLocations(), isLater: map[string]bool{}}
	if r.Head != nil {
		if err := queue.addLaterLocations(ctx, r.Head); err != nil {
			locations = append(locations, witness{name: r.Head.Objects().String(), cause: err})
		}
	}
	for position := 0; position < len(queue.names); position++ {
		name := queue.names[position]
		if r.Head != nil && name == r.Head.Objects().String() {
			if r.claim.state == successionUnrecorded {
				r.claim.addUninformedLocation(name, errors.New("it is write-protected"))
			}
			continue
		}
		found := witness{name: name, isSuperseded: !queue.isLater[name] && r.isSuperseded(name)}
		found.cause = r.readRecordedLocation(ctx, &found, &queue)
		if found.cause == nil {
			found.reading = readingKnown
		}
		isClaimed := slices.ContainsFunc(r.claim.sealedLocations, func(sealed *recordedLocation) bool { return sealed.name == name })
		if !isClaimed {
			r.claim.addUninformedLocation(name, cmp.Or(found.cause, errors.New("it has no seal, and is not the source")))
		}
		locations = append(locations, found)
	}
	return locations
}

// isSuperseded reports whether the cluster has uploaded to Head after every configuration that names the location name.
func (r *restorer) isSuperseded(name string) bool {
	if r.Head == nil || r.Head.Owner == nil || r.Head.IsCopy() || r.isNamedBySeal(name) {
		return false
	}
	return !slices.ContainsFunc(append(slices.Clip(r.sourceConfigs), r.state.Config), func(config *wire.Config) bool {
		return config.GetHistory().GetLocation() == name && config.GetVersion() >= r.Head.Settings.ConfigVersion
	})
}

func (r *restorer) isNamedBySeal(name string) bool {
	return r.Head != nil && r.Head.SealLocation == name ||
		slices.ContainsFunc(r.sourceConfigs, func(config *wire.Config) bool { return config.GetSeal().GetLocation() == name })
}

// readRecordedLocation fills found with what it can read, also if it returns an error.
func (r *restorer) readRecordedLocation(ctx context.Context, found *witness, queue *locationQueue) error {
	if r.OpenLocation == nil {
		return errors.New("the restore accesses only its sources")
	}
	ctx, cancel := context.WithTimeout(ctx, recordedLocationTimeout)
	defer cancel()
	objects, err := r.OpenLocation(found.name)
	if err != nil {
		return err
	}
	head, err := location.OpenForRestore(ctx, objects)
	if err == nil && head.ChainID != r.state.ChainID.String() {
		err = fmt.Errorf("it %w of this ledger, but one of chain %s", location.ErrNoBackup, head.ChainID)
	}
	if errors.Is(err, location.ErrNoBackup) {
		found.reading = readingAbsent
	}
	if err != nil {
		return err
	}
	found.discarded = r.listRestoredOriginals(head.Substitutions)
	// Each of the further reads can fail by itself, and what the others have shown still holds.
	listedHeight, listedErr := findListedFinalHeight(ctx, head)
	predecessors, successionErr := findPredecessors(ctx, head, &r.claim.replaced)
	notedHeight, backlogErr := head.ReadBacklog(ctx, head.GetGeneration())
	tail, tailErr := head.FindUnlistedTail(ctx, nil)
	found.generation, found.finalHeight = max(head.GetGeneration(), tail.Generation), max(listedHeight, notedHeight)
	if tail.FinalHeight > head.Height {
		found.finalHeight = max(found.finalHeight, tail.FinalHeight)
	}
	found.lastGeneration = slices.Max(append(predecessors, found.generation))
	var moveErr error
	if !found.isSuperseded {
		moveErr = queue.addLaterLocations(ctx, head)
	}
	readErr := cmp.Or(successionErr, listedErr, backlogErr, tailErr, moveErr)
	// The location may get the manifest with the seal only after this restore.
	switch isSealed := head.SealLocation != "" || r.isNamedBySeal(found.name); {
	case !isSealed && head.IsDamaged:
		return errors.New("its newest manifest is damaged, and may have a seal")
	case !isSealed || successionErr != nil:
		return readErr
	}
	if err := location.CheckConditionalWrites(ctx, objects); err != nil {
		return err
	}
	r.claim.sealedLocations = append(r.claim.sealedLocations, &recordedLocation{name: found.name, head: head, predecessors: predecessors})
	return readErr
}

// findListedFinalHeight returns the greatest height that head shows its generation to have reached. A manifest that a restore
// has written may list blocks whose loss the operator has already accepted. One that `pollard backup` has written has no
// uploader either, but ends in a block of its own generation.
func findListedFinalHeight(ctx context.Context, head *location.Head) (block.Height, error) {
	restoredHeight, isRestored := head.Restores[head.GetGeneration()]
	if !isRestored || head.Uploader != "" || head.Height <= restoredHeight {
		return max(head.Height, restoredHeight), nil
	}
	for raw, err := range head.ReadBlocks(ctx, head.Height, head.Height) {
		if err != nil {
			return restoredHeight, err
		}
		if entry, err := block.DecodeEntry(raw.GetEntry()); err == nil && entry.Header.Epoch.Generation() == head.GetGeneration() {
			return head.Height, nil
		}
	}
	return restoredHeight, nil
}

// claimSealedLocations creates the successor objects of claim.sealedLocations.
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
		if err != nil && !r.WaiveLocationCheck {
			return newUncheckedLocationError(objects.String(), err)
		} else if err != nil {
			r.Warn(describeUninformedLocation(objects.String(), err))
		}
	}
	return context.Cause(ctx)
}

func (s *succession) addUninformedLocation(name string, cause error) {
	s.warnings = append(s.warnings, describeUninformedLocation(name, cause))
}

func describeUninformedLocation(name string, cause error) string {
	return fmt.Sprintf("The old cluster's location %s does not learn of this restore (%v). Do not restore from it "+
		"unless 'pollard cluster set-history' has given it to the new cluster.", name, cause)
}
