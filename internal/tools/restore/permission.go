package restore

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// maxUnknownRestores limits the generations that a mistyped --replaces-generation can use up to an eighth of those that remain.
const maxUnknownRestores = 4

// beginSuccession decides whether the restored cluster may be writable, and chooses its generation. A destroyed cluster and
// a partitioned one look alike, so that takes the old chain's seal or the operator's assertion.
func (r *restorer) beginSuccession(ctx context.Context) (_ *succession, err error) {
	s := &succession{head: r.Head, attempt: rand.Text()}
	// newest is the last generation that a source knows to have been restored, and used the greatest one in any use.
	var newest, used block.Generation
	if r.Head != nil {
		if s.predecessors, err = findPredecessors(ctx, r.Head, r.ReplacedGeneration); err != nil {
			return nil, err
		}
		newest, used = max(slices.Max(s.predecessors), r.tail.Generation), max(r.Head.LastGeneration, r.tail.Generation)
	}
	for _, config := range r.sourceConfigs {
		recorded := max((&chain.View{Config: config}).Generation(), block.Generation(config.GetSeal().GetSuccessorGeneration()))
		newest, used = max(newest, recorded), max(used, recorded)
	}
	switch asserted := r.ReplacedGeneration; {
	case asserted == nil:
		if err := r.checkSeal(newest); err != nil {
			return nil, fmt.Errorf("%w. If generation %d is the one that ran last, and it will never run again, pass --replaces-generation %[2]d", err, newest)
		}
		s.isSealed = true
	case *asserted < newest:
		return nil, newStaleAssertionError(*asserted, newest)
	case r.Generation == 0 && *asserted > computeMaxPlausibleGeneration(used, int(r.genesis.GetShardCount())):
		return nil, fmt.Errorf("--replaces-generation is %d, far above any that a source knows, and would use up the generations below it for good: "+
			"check the number and, if it is right, add --generation with a greater one", *asserted)
	default:
		newest = *asserted
	}
	s.replaced = newest
	if s.generation, err = chooseGeneration(r.Generation, max(newest, used), int(r.genesis.GetShardCount())); err != nil {
		return nil, err
	}
	if newest > r.getSourceGeneration() {
		r.Warn(fmt.Sprintf("No source has data of generation %d, so the restore lacks what only that cluster has ordered.", newest))
	}
	if r.Head == nil {
		return s, nil
	}
	return s, s.checkWritable(ctx, r.Generation != 0, r.Warn)
}

func newStaleAssertionError(asserted, newest block.Generation) error {
	return fmt.Errorf("--replaces-generation is %d, but a restore has since created generation %d: if that one will never run either, pass --replaces-generation %[2]d",
		asserted, newest)
}

// getSourceGeneration returns the greatest generation whose data a source has.
func (r *restorer) getSourceGeneration() (generation block.Generation) {
	if r.Head != nil {
		generation = max(r.Head.GetGeneration(), r.tail.Generation)
	}
	for _, config := range r.sourceConfigs {
		generation = max(generation, (&chain.View{Config: config}).Generation())
	}
	return generation
}

// computeMaxPlausibleGeneration bounds the generations that maxUnknownRestores after known can have drawn.
func computeMaxPlausibleGeneration(known block.Generation, shardCount int) block.Generation {
	return known + maxUnknownRestores*block.GetMaxGenerationStep(known, shardCount)
}

// checkSeal returns an error unless the location has the seal of the generation newest, and is the one that this names. Only
// there does the successor object exclude every other restore that relies on the seal.
func (r *restorer) checkSeal(newest block.Generation) error {
	switch {
	case r.Head == nil:
		return errors.New("without --from, nothing shows that the old cluster has ended and that no other restore has replaced it")
	case newest != r.Head.GetGeneration():
		return fmt.Errorf("a restore has already replaced generation %d", r.Head.GetGeneration())
	case r.Head.Owner == nil:
		return fmt.Errorf("%s is a backup by command, which records no seal and cannot show that the old cluster has ended. "+
			"If that cluster still pays, run 'pollard cluster seal' and back it up again", r.Head.Objects())
	case r.Head.SealLocation == "":
		return fmt.Errorf("%s has no seal, so the old cluster may still pay: if it runs and uploads there, end it with 'pollard cluster seal'", r.Head.Objects())
	case r.Head.SealLocation != r.Head.Objects().String():
		return fmt.Errorf("the old cluster's seal names the location %s, and not %s", r.Head.SealLocation, r.Head.Objects())
	}
	return nil
}

// chooseGeneration returns requested or, for 0, a random generation above used.
func chooseGeneration(requested, used block.Generation, shardCount int) (block.Generation, error) {
	switch limit := block.GetMaxGeneration(shardCount); {
	case requested == 0 || used >= limit:
		var random [8]byte
		rand.Read(random[:])
		return block.DrawGeneration(used, shardCount, binary.LittleEndian.Uint64(random[:]))
	case requested > limit:
		return 0, fmt.Errorf("--generation %d is above the limit of %d", requested, limit)
	case requested <= used:
		return 0, fmt.Errorf("--generation %d may be in use, as are those up to %d", requested, used)
	default:
		return requested, nil
	}
}
