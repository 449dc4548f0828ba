package restore

import (
	"errors"
	"iter"
	"math"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

const (
	decidedHeight     = 50
	decidedGeneration = 3
)

// listWitnessLists returns no witness, and one in each reading with an earlier, equal and later generation and height. changeFlag
// makes a second variant of each.
func listWitnessLists(name string, changeFlag func(*witness)) [][]witness {
	lists := [][]witness{nil}
	for _, state := range []reading{readingKnown, readingAbsent, readingFailed} {
		for generation := block.Generation(decidedGeneration - 1); generation <= decidedGeneration+1; generation++ {
			for _, height := range []block.Height{0, decidedHeight, decidedHeight + 1} {
				plain := witness{name: name, reading: state, generation: generation, lastGeneration: generation, finalHeight: height, cause: errors.New("cause")}
				changed := plain
				changeFlag(&changed)
				lists = append(lists, []witness{plain}, []witness{changed})
			}
		}
	}
	return lists
}

func iterateDecisionInputs() iter.Seq2[evidence, consent] {
	return func(yield func(evidence, consent) bool) {
		for _, nodes := range listWitnessLists("node", func(node *witness) { node.isWritable = true }) {
			for _, locations := range listWitnessLists("location", func(recorded *witness) { recorded.isSuperseded = true }) {
				for bits := range 1 << 6 {
					found := evidence{
						height: decidedHeight, sourceGeneration: decidedGeneration, final: survivors.FinalHeight{Height: decidedHeight},
						nodes: nodes, locations: locations, isSealed: bits&1 != 0, undecidedCount: bits & 2,
					}
					accepted := consent{replaced: decidedGeneration, heightLimit: math.MaxUint64, waivesLocationCheck: bits&4 != 0}
					if bits&8 != 0 {
						found.unconfirmed.Height = decidedHeight
					}
					if bits&16 != 0 {
						accepted.heightLimit = decidedHeight
					}
					if bits&32 != 0 {
						accepted.replaced++
					}
					if !yield(found, accepted) {
						return
					}
				}
			}
		}
	}
}

func TestRestoreIsRefusedExactlyIfSomeRiskLacksItsConsent(t *testing.T) {
	t.Parallel()
	for found, accepted := range iterateDecisionInputs() {
		isComplete := found.isSealed && accepted.replaced == decidedGeneration
		isForbidden, needsWaiver := false, false
		needsDiscard := found.undecidedCount > 0 || found.unconfirmed.Height > 0
		expectedHeight, expectedUnchecked := block.Height(decidedHeight), []string(nil)
		for _, other := range slices.Concat(found.nodes, found.locations) {
			isNode, isUnknown := other.name == "node", other.reading != readingKnown && !other.isSuperseded
			isForbidden = isForbidden || other.isWritable || other.generation > accepted.replaced
			needsWaiver = needsWaiver || isUnknown && !isNode
			isCurrent := other.generation >= decidedGeneration && (!isNode || !isComplete)
			if isCurrent {
				expectedHeight = max(expectedHeight, other.finalHeight)
				needsDiscard = needsDiscard || other.finalHeight > decidedHeight || isUnknown && isNode
			}
			if isUnknown && !isComplete && (isCurrent || !isNode) {
				expectedUnchecked = append(expectedUnchecked, other.name)
			}
		}
		isRefused := isForbidden || needsWaiver && !accepted.waivesLocationCheck || needsDiscard && accepted.heightLimit > decidedHeight
		result, err := decideRestore(found, accepted)
		var unchecked []string
		for _, other := range result.unchecked {
			unchecked = append(unchecked, other.name)
		}
		if (err != nil) != isRefused || err == nil && (result.final.Height != expectedHeight || !slices.Equal(unchecked, expectedUnchecked)) {
			t.Fatalf("%+v with %+v gives %+v and error %v, expected a refusal: %t, or height %d and the unchecked %q",
				found, accepted, result, err, isRefused, expectedHeight, expectedUnchecked)
		}
	}
}
