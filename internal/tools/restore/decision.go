package restore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

// consent is what the operator has asserted and accepted.
type consent struct {
	// replaced is the generation that ran last.
	replaced block.Generation
	// heightLimit is the height above which all blocks may be lost.
	heightLimit block.Height
	// waivesLocationCheck is Options.WaiveLocationCheck.
	waivesLocationCheck bool
}

// loss is what an allowed restore must report.
type loss struct {
	// final is the greatest height that anything knows to be final.
	final survivors.FinalHeight
	// unchecked has the nodes and locations that may know of later blocks.
	unchecked []witness
}

// decideRestore returns the loss of a writable restore, or the refusal. It has no effect.
func decideRestore(found evidence, accepted consent) (loss, error) {
	if err := checkNoClusterRuns(found, accepted); err != nil {
		return loss{}, err
	}
	result := loss{final: found.final}
	// A seal ends its own generation's blocks, and says nothing of a later one's.
	isComplete := found.isSealed && found.sourceGeneration == accepted.replaced
	isLossAccepted := found.height >= accepted.heightLimit
	for _, node := range found.nodes {
		if isComplete || node.generation < found.sourceGeneration {
			continue
		}
		finding := fmt.Sprint("has seen final blocks up to height ", node.finalHeight)
		if node.reading != readingKnown {
			finding, result.unchecked = "runs without the orderers, and may have later blocks", append(result.unchecked, node)
		}
		if !isLossAccepted && (node.reading != readingKnown || node.finalHeight > found.height) {
			return loss{}, fmt.Errorf("the sources end at height %d, but the node at %s %s. %s. Otherwise --discard-above %[1]d accepts their loss",
				found.height, node.name, finding, survivorsAdvice)
		}
		result.final.Raise(node.finalHeight, node.name)
	}
	for _, recorded := range found.locations {
		// An earlier generation's manifest may list blocks whose loss the operator has already accepted.
		if recorded.generation >= found.sourceGeneration {
			if len(recorded.discarded) > 0 {
				return loss{}, newDiscardedBlocksError(recorded)
			}
			if !isLossAccepted && recorded.finalHeight > found.height {
				return loss{}, fmt.Errorf("the sources end at height %d, but the old cluster's location %s knows of final blocks up to height %d: pass it with --from. "+
					"Otherwise --discard-above %[1]d accepts their loss", found.height, recorded.name, recorded.finalHeight)
			}
			result.final.Raise(recorded.finalHeight, recorded.name)
		}
		if recorded.reading == readingKnown || recorded.isSuperseded {
			continue
		}
		if !accepted.waivesLocationCheck {
			return loss{}, newUncheckedLocationError(recorded.name, recorded.cause)
		}
		if !isComplete {
			result.unchecked = append(result.unchecked, recorded)
		}
	}
	if isLossAccepted {
		return result, nil
	}
	return result, checkSourcesAreDecided(found)
}

// checkNoClusterRuns refuses beside a cluster that takes payments, and after one that the operator has not named.
func checkNoClusterRuns(found evidence, accepted consent) error {
	var live []string
	for _, node := range found.nodes {
		if node.isWritable {
			live = append(live, node.name)
		}
	}
	if len(live) > 0 {
		return fmt.Errorf("a live cluster of this ledger answers at %s: %s", strings.Join(live, ", "), liveClusterAdvice)
	}
	for _, other := range slices.Concat(found.locations, found.nodes) {
		if other.lastGeneration > accepted.replaced {
			return fmt.Errorf("according to %s, %w", other.name, newStaleAssertionError(accepted.replaced, other.lastGeneration))
		}
	}
	return nil
}

// checkSourcesAreDecided refuses if the sources have blocks that may or may not have been final.
func checkSourcesAreDecided(found evidence) error {
	const advice = "The data directories of three orderers would decide that: pass them with --from-data-dir"
	switch first := found.unconfirmed.Height; {
	case first > 0:
		return fmt.Errorf("the blocks of heights %d to %d are only in the uncommitted end of the raft log in %s. They may have been final, or a later leader may "+
			"have dropped them and ordered others. %s. Otherwise look up their operations in your own records: --discard-above %[2]d keeps them and "+
			"accepts the loss of any others, and --discard-above %[5]d lists their operations in %s instead",
			first, found.height, found.unconfirmed.SourceName, advice, first-1, UnrestoredFile)
	case found.undecidedCount > 0:
		return fmt.Errorf("the sources end at height %d, and have %d later operations that a lost node may have reported as final. %s. "+
			"Otherwise --discard-above %[1]d accepts their loss, and lists them in %[4]s", found.height, found.undecidedCount, advice, UnrestoredFile)
	}
	return nil
}

func newDiscardedBlocksError(recorded witness) error {
	first := recorded.discarded[0]
	return fmt.Errorf("the sources have block %d of shard %d, which a recovery has since discarded according to the old cluster's location %s, "+
		"so its operations may have been paid again or reported as not paid: pass that location with --from. "+
		"Otherwise pass --discard-above with a height below the first_height of that recovery's report", first.FirstNumber, first.Shard, recorded.name)
}

func newUncheckedLocationError(name string, cause error) error {
	return fmt.Errorf("the old cluster's location %s cannot be checked or cannot record this restore (%w). It may have later final blocks, or a seal "+
		"that would let a second restore spend the same money. Mount it or make it accessible, and repeat the command. "+
		"If it is lost for good, --waive-location-check accepts the loss of those blocks, and asserts that no restore has used or will use it", name, cause)
}
