package chain

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func TestProofOrdersOnlyPrefixesOfItsRun(t *testing.T) {
	chain := newTestChain(t)
	blocks := chain.buildBlocks(3, block.MaxWeight/2)
	encodedProof := proveBlocks(registeredKey, testIterations, blocks...)
	chain.expectEvents(newRunWithProof(encodedProof, blocks[:1]...), 1)
	chain.expectRefusal("later block alone", newRunWithProof(encodedProof, blocks[1]), ErrInvalidProof)
	chain.expectEvents(newRunWithProof(encodedProof, blocks[:2]...), 1)
	chain.expectRefusal("above the capacity", newRunWithProof(encodedProof, blocks...), ErrInvalidProof)
}

func TestBlockLimitCountsEveryBlockOfTheProof(t *testing.T) {
	chain := newTestChain(t)
	blocks := chain.buildBlocks(int(chain.state.Config.GetMaxBlocksPerProof())+1, 1)
	chain.expectRefusal("prefix", newRunWithProof(proveBlocks(registeredKey, testIterations, blocks...), blocks[0]), ErrInvalidProof)
}
