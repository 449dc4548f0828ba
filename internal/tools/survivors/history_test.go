package survivors_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/tools/restore"
)

func listHeights(first, last int) (heights []int) {
	for height := first; height <= last; height++ {
		heights = append(heights, height)
	}
	return heights
}

func TestNodeContinuesALocationWithoutProofs(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(25)
	// The log also has the bodies of dropped blocks, with the same epochs and numbers as ordered ones.
	r.writeNode("node-1", allShards, r.chain.Blocks, forkChain(t, 28).Blocks[28:30])
	result := r.restoreNewest("node-1")
	if unproven := result.requireChain(t, r.chain.Blocks); !slices.Equal(unproven, listHeights(26, chainHeight)) || result.warnings != "" {
		t.Errorf("the heights %v lack proofs, expected 26 to %d; warnings: %s", unproven, chainHeight, result.warnings)
	}
	result.requireUnrestored(t, nil, nil)
	r.runRestore(restore.Options{Height: 30}, "node-1").requireChain(t, r.chain.Blocks[:30])
	r.runRestore(restore.Options{Height: chainHeight + 1}, "node-1").requireFailure(t, "height 41 is above the sources' height of 40")
}

func TestMostUpToDateLogDecidesTheUncommittedBlocks(t *testing.T) {
	t.Parallel()
	r, fork := newRemains(t), forkChain(t, 30)
	r.writeLocation(10)
	r.writeNode("node-1", allShards, r.chain.Blocks[:30], slices.Concat(r.chain.Blocks[30:], fork.Blocks[30:]))
	r.writeOrderer("orderer-1", 2, fork.Blocks, 28) // It is longer, but of an earlier term.
	r.writeOrderer("orderer-2", 3, r.chain.Blocks[:33], 28)
	r.writeOrderer("orderer-3", 3, r.chain.Blocks[:36], 20)
	result := r.restoreNewest("node-1", "orderer-1", "orderer-2", "orderer-3")
	if unproven := result.requireChain(t, r.chain.Blocks[:36]); len(unproven) > 0 || result.warnings != "" {
		t.Errorf("the heights %v lack proofs, expected none; warnings: %s", unproven, result.warnings)
	}
	result.requireUnrestored(t, nil, nil)
}

func TestFinalBlocksOverruleAReplacedLog(t *testing.T) {
	t.Parallel()
	r, fork := newRemains(t), forkChain(t, 30)
	r.writeLocation(10)
	r.writeOrderer("orderer-1", 2, fork.Blocks, 26)
	r.writeNode("node-1", allShards, r.chain.Blocks[:34], fork.Blocks[30:])
	r.restoreNewest("node-1", "orderer-1").requireFailure(t, "may have reported as final", "--discard-above 34 ")
	if unproven := r.restoreDiscarding(34, "node-1", "orderer-1").requireChain(t, r.chain.Blocks[:34]); !slices.Equal(unproven, listHeights(31, 34)) {
		t.Errorf("the heights %v lack proofs, expected 31 to 34", unproven)
	}

	// Only the link from a later block shows that this log was replaced.
	height := 31
	for r.chain.Blocks[height].Header.Shard == r.chain.Blocks[height-1].Header.Shard {
		height++
	}
	r.writeNode("node-2", allShards, r.chain.Blocks[:30], fork.Blocks[30:])
	r.writeNode("node-3", []block.ShardID{r.chain.Blocks[height].Header.Shard}, r.chain.Blocks, nil)
	r.writeOrderer("orderer-2", 2, fork.Blocks[:height], 26)
	r.restoreNewest("node-2", "node-3", "orderer-2").requireFailure(t, "--discard-above 30")

	r.writeLocation(32)
	r.restoreDiscarding(32, "node-2", "orderer-1").requireChain(t, r.chain.Blocks[:32])
}

func TestUncommittedLogOfAMinorityNeedsTheOperatorsDecision(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(10)
	r.writeNode("node-1", allShards, r.chain.Blocks[:30], r.chain.Blocks[30:33])
	r.writeOrderer("orderer-1", 2, r.chain.Blocks[:33], 28)
	r.restoreNewest("node-1", "orderer-1").requireFailure(t, "heights 31 to 33 are only in the uncommitted end", "--discard-above 33 keeps", "--discard-above 30 lists")
	kept := r.restoreDiscarding(33, "node-1", "orderer-1")
	kept.requireChain(t, r.chain.Blocks[:33])
	if !strings.Contains(kept.warnings, "may have reported their operations as dropped") {
		t.Errorf("the warnings are %q, expected one about the kept blocks", kept.warnings)
	}
	discarded := r.restoreDiscarding(30, "node-1", "orderer-1")
	discarded.requireChain(t, r.chain.Blocks[:30])
	discarded.requireUnrestored(t, nil, r.chain.Blocks[30:33])

	// A sealed chain has no block above its location.
	r.writeLocation(30)
	_, err := r.openHead().Amend(t.Context(), func(next *location.Manifest) { next.SealLocation = "memory" })
	requireNoError(t, err)
	sealed := r.restoreNewest("node-1", "orderer-1")
	sealed.requireChain(t, r.chain.Blocks[:30])
	sealed.requireUnrestored(t, nil, nil)
}

func TestBodyOfALaterEpochOverrulesAReplacedLog(t *testing.T) {
	t.Parallel()
	r, deposed := newRemains(t), forkChain(t, 30)
	replacement := deposed.Blocks[30]
	body := *replacement.Body
	body.Epoch++
	replacement.Body, replacement.EncodedBody = &body, body.Encode()
	replacement.Header.BodyHash = block.HashBody(replacement.EncodedBody)
	r.writeLocation(30)
	r.writeNode("node-1", allShards, r.chain.Blocks[:30], []ledgertest.Block{deposed.Blocks[30], replacement})
	r.writeOrderer("orderer-1", 2, deposed.Blocks[:31], 30)
	r.restoreNewest("node-1", "orderer-1").requireFailure(t, "the sources end at height 30")
	r.restoreDiscarding(31, "node-1", "orderer-1").requireFailure(t, "the sources end at height 30")
}

func TestBodiesWithoutARecordAreListedAndNotRestored(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(10)
	r.writeNode("node-1", allShards, r.chain.Blocks[:30], r.chain.Blocks[30:31])
	r.restoreNewest("node-1").requireFailure(t, "2 later operations that a lost node may have reported as final", "--discard-above 30 ")
	r.restoreDiscarding(31, "node-1").requireFailure(t, "--discard-above 30 ")
	result := r.restoreDiscarding(30, "node-1")
	result.requireChain(t, r.chain.Blocks[:30])
	result.requireUnrestored(t, nil, r.chain.Blocks[30:31])
	if !strings.Contains(result.warnings, "STATUS_UNKNOWN") {
		t.Errorf("the warnings are %q, expected one about the undecided operations", result.warnings)
	}

	// A later body has consumed the credits of one of them, which therefore was final.
	consumesLaterCredits := func(later ledgertest.Block) bool {
		return slices.ContainsFunc(later.Body.Segments, func(segment block.ConsumedSegment) bool { return segment.Height > 30 })
	}
	for !slices.ContainsFunc(r.chain.Blocks, consumesLaterCredits) {
		r.chain.AppendRandomBlocks(1)
	}
	r.writeNode("node-2", allShards, r.chain.Blocks[:30], r.chain.Blocks[30:])
	r.restoreNewest("node-2").requireFailure(t, "has consumed its credits", "--discard-above 30")
	r.restoreDiscarding(30, "node-1", "node-2").requireUnrestored(t, nil, r.chain.Blocks[30:])
}

func TestHeightThatANodeHasExposedIsFinal(t *testing.T) {
	t.Parallel()
	r, fork := newRemains(t), forkChain(t, 30)
	// A power loss has taken the last commit record, which was not synced.
	r.writeNode("node-1", allShards, r.chain.Blocks[:30], slices.Concat(r.chain.Blocks[30:31], fork.Blocks[30:31]))
	r.writeWitness("node-1", r.chain.Blocks[30])
	r.restoreNewest("node-1").requireFailure(t, "up to at least height 31, according to "+r.GetDataDirectory("node-1"), "--discard-above 30")

	r.writeOrderer("orderer-1", 2, fork.Blocks[:31], 30)
	r.restoreNewest("node-1", "orderer-1").requireFailure(t, "--discard-above 30")
	r.writeOrderer("orderer-2", 3, r.chain.Blocks[:31], 30)
	r.restoreNewest("node-1", "orderer-1", "orderer-2").requireFailure(t, "may have reported as final", "--discard-above 31 ")
	r.restoreDiscarding(31, "node-1", "orderer-1", "orderer-2").requireChain(t, r.chain.Blocks[:31])

	r.writeWitness("node-2", fork.Blocks[30])
	r.restoreNewest("node-1", "node-2").requireFailure(t, "have different final blocks at height 31")
}

func TestBlocksAboveALostShardAreDiscardedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	r.writeNode("node-1", []block.ShardID{1, 2}, r.chain.Blocks, nil)
	r.writeOrderer("orderer-1", 2, r.chain.Blocks, chainHeight)
	var lostHeights []int
	surviving := slices.DeleteFunc(slices.Clone(r.chain.Blocks[20:]), func(ordered ledgertest.Block) bool {
		if ordered.Header.Shard == 0 {
			lostHeights = append(lostHeights, int(ordered.Entry.Height))
		}
		return ordered.Header.Shard == 0
	})
	last, names := lostHeights[0]-1, []string{"node-1", "orderer-1"}
	expected := []string{fmt.Sprintf("no source has the block at height %d, block", last+1), "of shard 0", "up to at least height 40", fmt.Sprint("--discard-above ", last)}
	r.restoreNewest(names...).requireFailure(t, expected...)
	r.restoreDiscarding(last+1, names...).requireFailure(t, expected...)

	result := r.restoreDiscarding(last, names...)
	result.requireChain(t, r.chain.Blocks[:last])
	result.requireUnrestored(t, surviving[last-20:], nil)
	if !slices.Equal(result.missingHeights, lostHeights) {
		t.Errorf("the missing heights are %v, expected %v", result.missingHeights, lostHeights)
	}
	r.restoreDiscarding(17, names...).requireUnrestored(t, slices.Concat(r.chain.Blocks[17:20], surviving), nil)
	r.runRestore(restore.Options{HeightRule: restore.NewestHeight, IsReadOnly: true}, names...).requireChain(t, r.chain.Blocks[:last])
}

func TestDamageIsCoveredByAnotherSource(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	r.objects.DeleteObject(r.objects.ListNames("blocks/")[1])
	r.restoreNewest().requireFailure(t, "no source has the block at height 6", "--discard-above 5")
	partial := r.restoreDiscarding(5)
	partial.requireUnrestored(t, r.chain.Blocks[10:20], nil)
	if !slices.Equal(partial.missingHeights, listHeights(6, 10)) {
		t.Errorf("the missing heights are %v, expected 6 to 10", partial.missingHeights)
	}

	damagedBody, damagedCommit := r.chain.Blocks[29], r.chain.Blocks[24]
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	r.damageBytes(r.getStorePath("node-1", damagedBody.Header.Shard), damagedBody.EncodedBody)
	r.damageBytes(r.getStorePath("node-1", damagedCommit.Header.Shard), damagedCommit.Entry.AppendEncoding(nil))
	r.restoreNewest("node-1").requireFailure(t, "--discard-above 24")
	r.restoreDiscarding(24, "node-1").requireUnrestored(t, slices.Concat(r.chain.Blocks[25:29], r.chain.Blocks[30:]), r.chain.Blocks[24:25])

	r.writeNode("node-2", allShards, r.chain.Blocks[:30], nil) // An old disk.
	r.writeOrderer("orderer-1", 2, r.chain.Blocks, chainHeight)
	r.damageBytes(r.GetDataDirectory("orderer-1"), r.chain.Blocks[0].Header.BodyHash[:])
	result := r.restoreNewest("node-1", "node-2", "orderer-1")
	if unproven := result.requireChain(t, r.chain.Blocks); !slices.Equal(unproven, slices.Concat(listHeights(6, 10), listHeights(21, chainHeight))) {
		t.Errorf("the heights %v lack proofs, expected 6 to 10 and those above 20", unproven)
	}
	for _, expected := range []string{"damaged block log", "Taking heights 6 to 10 from the data directories"} {
		if !strings.Contains(result.warnings, expected) {
			t.Errorf("the warnings lack %q:\n%s", expected, result.warnings)
		}
	}
}

func TestUnreadableChunkAndStoreAreCoveredByAnotherSource(t *testing.T) {
	t.Parallel()
	r := newRemains(t)
	r.writeLocation(20)
	unreadable := r.objects.ListNames("blocks/")[1]
	r.objects.Hook = func(_ objectstoretest.Operation, name string) error {
		return map[string]error{unreadable: syscall.EIO}[name]
	}
	r.restoreNewest().requireFailure(t, "no source has the block at height 6", syscall.EIO.Error())
	r.writeNode("node-1", allShards, r.chain.Blocks, nil)
	requireNoError(t, os.Symlink(filepath.Join(t.TempDir(), "missing"), r.getStorePath("node-2", 0)))
	result := r.restoreNewest("node-1", "node-2")
	result.requireChain(t, r.chain.Blocks)
	if !strings.Contains(result.warnings, "without the unreadable store") {
		t.Errorf("the warnings are %q, expected one about the store", result.warnings)
	}
}

// Each source has a random part of the chain. The restore has every height up to the first one whose record or body none has.
func TestRandomSurvivorsGiveTheLongestCompleteChain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRemains(t), rand.New(rand.NewPCG(seed, seed))
			uploadedHeight, loggedHeight := 1+random.IntN(20), random.IntN(chainHeight+1)
			r.writeLocation(uploadedHeight)
			r.writeOrderer("orderer-1", 2, r.chain.Blocks[:loggedHeight], random.IntN(loggedHeight+1))
			var commitHeights, bodyHeights [ledgertest.ShardCount]int
			for _, name := range []string{"node-1", "node-2"} {
				for _, shard := range allShards {
					commitHeight := 15 + random.IntN(chainHeight-14)
					bodyHeight := min(commitHeight+random.IntN(10), chainHeight)
					r.writeNode(name, []block.ShardID{shard}, r.chain.Blocks[:commitHeight], r.chain.Blocks[commitHeight:bodyHeight])
					commitHeights[shard], bodyHeights[shard] = max(commitHeights[shard], commitHeight), max(bodyHeights[shard], bodyHeight)
				}
			}
			completeHeight, finalHeight, hasLaterOperations := uploadedHeight, uploadedHeight, false
			for height := uploadedHeight + 1; height <= chainHeight; height++ {
				ordered := r.chain.Blocks[height-1]
				hasRecord, hasBody := height <= max(loggedHeight, commitHeights[ordered.Header.Shard]), height <= bodyHeights[ordered.Header.Shard]
				if hasRecord && hasBody && completeHeight == height-1 {
					completeHeight = height
				}
				if hasRecord {
					finalHeight = height
				}
				hasLaterOperations = hasLaterOperations || height > completeHeight && hasBody && len(ordered.Body.Operations) > 0
				for _, segment := range ordered.Body.Segments {
					if hasBody {
						finalHeight = max(finalHeight, int(segment.Height))
					}
				}
			}
			names := []string{"node-1", "node-2", "orderer-1"}
			result := r.restoreNewest(names...)
			if finalHeight > completeHeight || hasLaterOperations {
				result.requireFailure(t, fmt.Sprintf("--discard-above %d ", completeHeight))
				result = r.restoreDiscarding(completeHeight, names...)
			}
			result.requireChain(t, r.chain.Blocks[:completeHeight])
		})
	}
}
