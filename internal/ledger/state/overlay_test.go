package state_test

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

func cloneShared(base *state.State) *state.State {
	cloner := base.StartClone()
	for cloner.AllocateMemory(); cloner.CopyStep(); {
	}
	return cloner.FinishShared()
}

func listShardBlocks(chain *ledgertest.Chain, shard block.ShardID) (blocks []*state.SealedBlock) {
	for _, ordered := range chain.Blocks {
		if ordered.Header.Shard == shard {
			blocks = append(blocks, ordered.SealedBlock)
		}
	}
	return blocks
}

func TestSharedBuilderIsExactAheadOfAndBehindItsBase(t *testing.T) {
	chain, random := newRandomChain(t, 600), rand.New(rand.NewPCG(1, 2))
	for shard := range block.ShardID(ledgertest.ShardCount) {
		blocks, base := listShardBlocks(chain, shard), ledgertest.NewGenesisState(shard)
		// The base applies a block before the Builder has hashed its copy.
		clone := cloneShared(base)
		requireNoError(t, base.ApplyBody(blocks[0].Body, nil))
		builder := state.NewBuilder(clone, chain.ChainID, 0, 0, block.Hash{})
		for baseCount, builtCount := 1, 0; baseCount < len(blocks) || builtCount < len(blocks); {
			if builtCount == len(blocks) || baseCount < len(blocks) && random.IntN(12) > 6+baseCount-builtCount {
				requireNoError(t, base.ApplyBody(blocks[baseCount].Body, nil))
				baseCount++
			} else {
				next := blocks[builtCount]
				adopted, err := builder.AdoptBlock(&next.Header, next.EncodedBody)
				requireNoError(t, err)
				requireNoError(t, state.VerifyBlock(&next.Header, next.EncodedBody, adopted.Witness))
				builtCount++
			}
			if root := builder.State().ComputeRoot(); root != builder.Root() {
				t.Fatalf("after %d blocks of the base and %d of the Builder, its accounts have root %s, expected %s", baseCount, builtCount, root, builder.Root())
			}
			if count := builder.CountOverlayGroups(); baseCount == builtCount && count != 0 {
				t.Fatalf("after %d blocks of both, the Builder has %d groups of its own, expected 0", baseCount, count)
			}
		}
	}
}

// A deposed leader's store commits the blocks of another leader. The table also grows past its idle size and shrinks.
func TestSharedBuilderIgnoresOtherBlocksOfItsBase(t *testing.T) {
	const accountCount, blockCount = 400_000, 8
	other, random := newRichBuilder(accountCount), rand.New(rand.NewPCG(1, 2))
	base := other.State().Clone()
	shared := state.NewBuilder(cloneShared(base), block.Hash{1}, 1, 0, block.Hash{})
	transfers, initialRoot := make([]block.Operation, block.MaxSegmentCredits), shared.Root()
	var blocks []*state.SealedBlock
	for range blockCount {
		generateTraffic(random, accountCount, transfers, nil)
		other.OpenBlock(benchmarkTime)
		for index := range transfers {
			other.Execute(&transfers[index])
		}
		blocks = append(blocks, other.Seal())
		requireNoError(t, base.ApplyBody(blocks[len(blocks)-1].Body, nil))
	}
	if root, count := shared.State().ComputeRoot(), shared.CountOverlayGroups(); root != initialRoot || count < 40_000 {
		t.Fatalf("the Builder has root %s and %d groups, expected %s and at least 40000", root, count, initialRoot)
	}
	for _, next := range blocks {
		requireNoError(t, shared.FollowBlock(&next.Header, next.EncodedBody))
	}
	if root, count := shared.State().ComputeRoot(), shared.CountOverlayGroups(); root != other.Root() || count != 0 {
		t.Fatalf("the Builder has root %s and %d groups, expected %s and 0", root, count, other.Root())
	}
}

func TestSharedBuilderFollowsBlocksWhileItsBaseAppliesThem(t *testing.T) {
	chain := newRandomChain(t, 300)
	blocks, base := listShardBlocks(chain, 0), ledgertest.NewGenesisState(0)
	clone := cloneShared(base)
	var follower sync.WaitGroup
	defer follower.Wait()
	follower.Go(func() {
		builder := state.NewBuilder(clone, chain.ChainID, 0, 0, block.Hash{})
		for _, next := range blocks {
			if err := builder.FollowBlock(&next.Header, next.EncodedBody); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for _, next := range blocks {
		requireNoError(t, base.ApplyBody(next.Body, nil))
	}
}

// The race detector fails this test if a read of the base accesses the Builder's table, which grows meanwhile.
func TestBaseServesReadsWhileItsSharedBuilderExecutes(t *testing.T) {
	const accountCount = 4000
	base := newRichBuilder(accountCount).State().Clone()
	shared := state.NewBuilder(cloneShared(base), block.Hash{1}, 1, 0, block.Hash{})
	transfers := make([]block.Operation, 500)
	generateTraffic(rand.New(rand.NewPCG(1, 2)), accountCount, transfers, nil)
	indexes, accounts := []uint64{transfers[0].From.Index(base.ShardCount())}, make([]state.Account, 1)
	expected := base.GetAccount(indexes[0])
	var reader sync.WaitGroup
	var isDone atomic.Bool
	started := make(chan struct{})
	reader.Go(func() {
		close(started)
		for isLast := false; !isLast; {
			isLast = isDone.Load()
			base.GetAccounts(indexes, accounts)
		}
	})
	<-started
	shared.OpenBlock(benchmarkTime)
	for index := range transfers {
		shared.Execute(&transfers[index])
	}
	isDone.Store(true)
	reader.Wait()
	if accounts[0] != expected {
		t.Errorf("the base has the account %+v, expected %+v", accounts[0], expected)
	}
}

func TestBaseDropsTheOverlayOfAnUnreachableBuilder(t *testing.T) {
	base := ledgertest.NewGenesisState(0)
	kept := state.NewBuilder(cloneShared(base), block.Hash{}, 0, 0, block.Hash{})
	state.NewBuilder(cloneShared(base), block.Hash{}, 0, 0, block.Hash{})
	for deadline := time.Now().Add(time.Minute); base.CountOverlays() > 1 && time.Now().Before(deadline); {
		runtime.GC()
		requireNoError(t, base.ApplyBody(new(block.Body), nil))
	}
	if count := base.CountOverlays(); count != 1 {
		t.Errorf("the base has %d overlays, expected 1", count)
	}
	runtime.KeepAlive(kept)
}
