package state_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

func TestFollowerCanAdoptAfterAnyBlock(t *testing.T) {
	chain := newRandomChain(t, 400)
	var followers [ledgertest.ShardCount]*state.Builder
	for shard := range block.ShardID(ledgertest.ShardCount) {
		followers[shard] = state.NewBuilder(ledgertest.NewGenesisState(shard), chain.ChainID, 0, 0, block.Hash{})
	}
	for index, ordered := range chain.Blocks {
		header := &ordered.Header
		if index%5 != 0 {
			requireNoError(t, followers[header.Shard].FollowBlock(header, ordered.EncodedBody))
			continue
		}
		adopted, err := followers[header.Shard].AdoptBlock(header, ordered.EncodedBody)
		requireNoError(t, err)
		requireNoError(t, state.VerifyBlock(header, ordered.EncodedBody, adopted.Witness))
	}
}

// The block is large enough for the radix sort, and its shard for three digits of it.
func TestFollowerOfALargeBlockDetectsAWrongAccount(t *testing.T) {
	const accountCount = 1 << 17
	leader, transfers := newRichBuilder(accountCount), make([]block.Operation, 500)
	wrongState := leader.State().Clone()
	wrongState.SetAccount(block.Format3, 0, state.Account{Balance: richBalance + 1})
	generateTraffic(rand.New(rand.NewPCG(1, 2)), accountCount, transfers, nil)
	leader.OpenBlock(1)
	for index := range transfers {
		leader.Execute(&transfers[index])
	}
	sealed := leader.Seal()
	requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
	if root := leader.State().ComputeRoot(); root != sealed.Header.NewRoot {
		t.Fatalf("the header has the root %s, expected %s", sealed.Header.NewRoot, root)
	}
	requireNoError(t, newRichBuilder(accountCount).FollowBlock(&sealed.Header, sealed.EncodedBody))
	err := state.NewBuilder(wrongState, block.Hash{1}, 1, 0, block.Hash{}).FollowBlock(&sealed.Header, sealed.EncodedBody)
	if err == nil || !strings.Contains(err.Error(), "state root") {
		t.Errorf("a follower with a wrong account returned %v, expected an error about the state root", err)
	}
}
