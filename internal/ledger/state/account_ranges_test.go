package state_test

import (
	"bytes"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// createInGeneration creates one account on a copy of before, and proves the block.
func createInGeneration(t *testing.T, before *state.State, generation block.Generation) (*state.State, block.AccountID) {
	t.Helper()
	builder := state.NewBuilder(before.Clone(), block.Hash{1}, generation.FirstEpoch()+1, 0, block.Hash{})
	builder.OpenBlock(1)
	id := builder.Execute(&block.Operation{Kind: block.KindCreateAccount, ID: block.OperationID{1}, Details: &block.Details{Shard: 1}}).Details.Resolved.Account
	sealed := builder.Seal()
	if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness); err != nil {
		t.Fatal(err)
	}
	var encoded bytes.Buffer
	if _, err := builder.State().WriteTo(&encoded); err != nil {
		t.Fatal(err)
	}
	after, err := state.ReadState(&encoded)
	if err != nil || after.ComputeRoot() != sealed.Header.NewRoot {
		t.Fatalf("the decoded state does not have root %s, with error %v", sealed.Header.NewRoot, err)
	}
	return after, id
}

func TestLostAccountIDNamesNoAccountOfALaterGeneration(t *testing.T) {
	backup := ledgertest.NewGenesisState(1)
	_, lost := createInGeneration(t, backup, 0)
	_, lostAgain := createInGeneration(t, backup, 1)
	restored, kept := createInGeneration(t, backup, 2)
	restored, newest := createInGeneration(t, restored, block.GetMaxGeneration(ledgertest.ShardCount))
	for id, expected := range map[block.AccountID]bool{1: true, lost: false, lostAgain: false, kept: true, newest: true, newest - ledgertest.ShardCount: false} {
		if restored.HasAccount(id) != expected || id.Shard(ledgertest.ShardCount) != 1 {
			t.Errorf("HasAccount(%d) is %t on shard %d, expected %t on shard 1", id, !expected, id.Shard(ledgertest.ShardCount), expected)
		}
	}

	path, err := restored.ProveAccount(kept)
	if err != nil {
		t.Fatal(err)
	}
	for id, expected := range map[block.AccountID]bool{kept: true, lost: false, lostAgain: false} {
		if _, err := state.VerifyAccount(restored.ComputeRoot(), id, path); (err == nil) != expected {
			t.Errorf("the path of account %d gives error %v for account %d", kept, err, id)
		}
	}
	payment := block.Operation{ID: block.OperationID{2}, From: 1, To: lost, Amount: 1}
	if err := restored.ApplyBody(&block.Body{Shard: 1, Timestamp: 1, Operations: []block.Operation{payment}}, nil); err == nil {
		t.Errorf("a block pays the lost account %d", lost)
	}
}

func TestLargestAccountIDIsExactInJSON(t *testing.T) {
	for shardCount := 1; shardCount <= block.MaxShardCount; shardCount++ {
		generation := block.GetMaxGeneration(shardCount)
		if id := generation.NewAccountID(0, state.MaxAccountCount-1, shardCount); id >= 1<<53 ||
			id.Index(shardCount) != state.MaxAccountCount-1 || id.Generation(shardCount) != generation {
			t.Fatalf("the largest ID of %d shards is %d, expected one below 2^53 with the largest index and generation", shardCount, id)
		}
	}
	if epoch := (block.ReadOnlyGeneration + 1).FirstEpoch(); epoch >= 1<<53 {
		t.Fatalf("the epochs end at %d, expected a number below 2^53", epoch)
	}
}
