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
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

const (
	pollInterval = 250 * time.Millisecond
	// uploadSilence is the time within which a cluster that still pays uploads a block.
	uploadSilence     = 2 * time.Second
	liveClusterAdvice = "seal that cluster with 'pollard cluster seal' or stop all its processes, or pass --read-only for a copy that takes no payments"
	unrecordedAdvice  = "pass --replaces-generation, and --generation with a number that no restore of this ledger has had. " +
		"The location then cannot refuse a second restore, so never restore from it again"
	// The attempts to hand the location over span 15 s. After an interruption, they continue for handOverGracePeriod.
	maxHandOverAttempts = 6
	handOverGracePeriod = 10 * time.Second
)

// successionState is how far a restore has come with its location.
type successionState int

const (
	// successionUnrecorded means that the restore has no location, or one that cannot be written.
	successionUnrecorded successionState = iota
	// successionPending means that the restore has written nothing that stops the old cluster.
	successionPending
	// successionAttempted means that the location may name the new generation.
	successionAttempted
)

// succession makes the new generation the successor of the old one in the location. That happens only once every process's
// data is durable, so a restore that fails or is refused before stops nothing.
type succession struct {
	state successionState
	// generation replaces replaced, the one that ran last. attempt is that of location.Successor.
	generation, replaced block.Generation
	attempt              string
	// head is nil without a location. Otherwise it is the one that is restored, or a probe with its blocks.
	head *location.Head
	// truncated, if not nil, has the blocks of head that the new generation's first manifest lists.
	truncated *location.Head
	// predecessors are the generations that get a successor object, in ascending order.
	predecessors []block.Generation
	// isSealed means that the restore relies on the old chain's seal, and not on the operator's assertion.
	isSealed bool
	// sealedLocations are no sources, and get only successor objects. hasWrittenSealedLocation means that one may name generation.
	sealedLocations          []*recordedLocation
	hasWrittenSealedLocation bool
	// warnings are printed unless the restore is refused.
	warnings []string
}

// checkWritable decides whether the location will record the succession, and probes an owner of cluster version 4.
// isGenerationExplicit allows for a location that cannot be written.
func (s *succession) checkWritable(ctx context.Context, isGenerationExplicit bool, warn func(string)) error {
	objects := s.head.Objects()
	err := location.CheckConditionalWrites(ctx, objects)
	if err == nil && isGenerationExplicit && !s.isSealed {
		err = location.CheckFreeSpace(ctx, objects)
	}
	switch {
	case errors.Is(err, location.ErrUnconditionalWrites):
		return fmt.Errorf("%w, and restore from a copy of the objects there, or pass --read-only", err)
	case (objectstore.IsWriteProtected(err) || objectstore.IsFull(err)) && isGenerationExplicit && !s.isSealed:
		warn(fmt.Sprintf("The location does not record generation %d, so it cannot refuse another restore or stop the old cluster: %v", s.generation, err))
		return nil
	case objectstore.IsWriteProtected(err):
		return fmt.Errorf("%w; for a location that cannot be written, %s", err, unrecordedAdvice)
	case err != nil:
		return s.explainWriteError(err)
	}
	s.state = successionPending
	if s.head.Owner == nil || !s.head.ContinuesSharedPrefix() {
		return nil
	}
	probe, err := s.head.Probe(ctx)
	if err == nil {
		s.head = probe
	}
	return s.explainWriteError(err)
}

func (s *succession) newLiveError() error {
	return fmt.Errorf("a live cluster or another restore is writing to %s: %s", s.head.Objects(), liveClusterAdvice)
}

func newLostRaceError(objects objectstore.Store) error {
	return fmt.Errorf("another restore has replaced the old cluster in %s meanwhile: use the cluster of that one", objects)
}

func (s *succession) explainWriteError(err error) error {
	switch {
	case errors.Is(err, location.ErrConflict):
		return s.newLiveError()
	case objectstore.IsFull(err):
		return fmt.Errorf("%w; a restore writes a few small objects there, which record its generation: free some space, or %s", err, unrecordedAdvice)
	default:
		return err
	}
}

// waitForSilence returns an error if the location shows that the old cluster runs.
func (s *succession) waitForSilence(ctx context.Context) error {
	if s.isSealed || s.head == nil || s.head.Owner == nil {
		return nil
	}
	duration := uploadSilence
	if s.head.IsProbe {
		duration = location.ProbeTimeout
	}
	for deadline := time.Now().Add(duration); ; time.Sleep(pollInterval) {
		isLast := time.Now().After(deadline)
		if err := s.checkSilence(ctx); err != nil || isLast {
			return err
		}
	}
}

// checkSilence returns an error if the location has got blocks that the restore lacks, or an answer to its probe. Nodes
// without an ordering majority may go on writing manifests, which have no new block.
func (s *succession) checkSilence(ctx context.Context) error {
	switch newest, err := s.head.Refresh(ctx); {
	case err != nil || ctx.Err() != nil:
		return errors.Join(err, context.Cause(ctx))
	case newest.Height > s.head.Height || s.head.ContinuesSharedPrefix() && newest.Number != s.head.Number:
		return s.newLiveError()
	}
	return nil
}

// handOver writes the successor objects and the new generation's first manifest.
func (s *succession) handOver(ctx context.Context, restored location.RestoredCluster) error {
	if err := s.checkSilence(ctx); err != nil {
		return err
	}
	// A failed write may have sealed the old cluster, so neither an error nor an interruption ends this step at once.
	writeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(handOverGracePeriod, cancel) })()
	restored.Generation, restored.Predecessors, restored.Attempt = s.generation, s.predecessors, s.attempt
	for attempt := 1; ; attempt++ {
		_, err := cmp.Or(s.truncated, s.head).HandOver(writeContext, restored)
		if errors.Is(err, location.ErrConflict) {
			s.state = successionPending
			if s.head.ContinuesSharedPrefix() {
				return s.newLiveError()
			}
			return newLostRaceError(s.head.Objects())
		}
		s.state = successionAttempted
		if err == nil || attempt == maxHandOverAttempts || writeContext.Err() != nil {
			return s.explainWriteError(err)
		}
		time.Sleep(pollInterval << attempt)
	}
}

// findPredecessors returns the end of the succession of the location's own generation, and of asserted, which may be nil.
func findPredecessors(ctx context.Context, head *location.Head, asserted *block.Generation) ([]block.Generation, error) {
	firsts := []block.Generation{head.GetGeneration()}
	if head.Owner == nil {
		firsts = append(firsts, head.LastGeneration)
	}
	if asserted != nil {
		firsts = append(firsts, *asserted)
	}
	var predecessors []block.Generation
	for _, first := range firsts {
		last, err := location.FindLastSuccessor(ctx, head.Objects(), head.ChainID, first)
		if err != nil {
			return nil, err
		}
		predecessors = append(predecessors, last)
	}
	return slices.Compact(slices.Sorted(slices.Values(predecessors))), nil
}
