package state_test

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"pgregory.net/rapid"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// TestMain gives rapid a fixed seed, which -rapid.seed overrides.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func requireNoError(t ledgertest.Failer, err error) {
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func newRandomChain(t testing.TB, blockCount int) *ledgertest.Chain {
	chain := ledgertest.NewChain(t, rand.New(rand.NewPCG(1, 1)).IntN)
	chain.UpgradeHeight, chain.ChangesRules = block.Height(blockCount/4), true
	chain.AppendRandomBlocks(blockCount)
	return chain
}

// checkAllRoles requires a prover, a replica that restarts from snapshots and an auditor to agree with the leader.
func checkAllRoles(t ledgertest.Failer, chain *ledgertest.Chain) {
	var replicas [ledgertest.ShardCount]*state.State
	var auditors [ledgertest.ShardCount]*state.Builder
	for shard := range block.ShardID(ledgertest.ShardCount) {
		replicas[shard] = ledgertest.NewGenesisState(shard)
		auditors[shard] = state.NewBuilder(replicas[shard].Clone(), chain.ChainID, 0, 0, block.Hash{})
	}
	for _, ordered := range chain.Blocks {
		header := &ordered.Header
		requireNoError(t, state.VerifyBlock(header, ordered.EncodedBody, ordered.Witness))
		_, err := auditors[header.Shard].ReplayBlock(header, ordered.EncodedBody)
		requireNoError(t, err)

		shardState := replicas[header.Shard]
		previous, visited := shardState.Clone(), map[uint64]bool{}
		requireNoError(t, shardState.ApplyBody(ordered.Body, func(index uint64, stored state.ShortWords) {
			before := shardState.GetAccount(index)
			if !visited[index] && before != previous.GetAccount(index) || !stored.IsMarker() && stored.Decode() != before {
				t.Fatalf("visit of account %d has %x and %+v (repeated: %t), expected %+v", index, stored, before, visited[index], previous.GetAccount(index))
			}
			visited[index] = true
		}))
		var indexes []uint64
		for asset, totals := range shardState.ListAssets() {
			sums := block.AssetTotals{AccountCount: totals.AccountCount}
			for _, index := range listAssetIndexes(block.AssetID(asset), totals.AccountCount) {
				account := shardState.GetAccount(index)
				if !visited[index] && account != previous.GetAccount(index) {
					t.Fatalf("account %d changed without a visit", index)
				}
				sums.Money, sums.Debt, indexes = sums.Money+account.Balance, sums.Debt+account.Overdrawn, append(indexes, index)
			}
			if expected := previous.ListAssets().ApplyHeader(header).Get(block.AssetID(asset)); sums != expected {
				t.Fatalf("the accounts of asset %d have the totals %+v, expected %+v", asset, sums, expected)
			}
		}
		if root := shardState.ComputeRoot(); root != header.NewRoot {
			t.Fatalf("replica has root %s, expected %s", root, header.NewRoot)
		}
		id := shardState.GetAccountID(indexes[int(header.Number)%len(indexes)])
		path, err := shardState.ProveAccount(id)
		requireNoError(t, err)
		if account, err := state.VerifyAccount(header.NewRoot, id, path); err != nil || account != shardState.GetAccount(id.Index(ledgertest.ShardCount)) {
			t.Fatalf("the path of account %d shows %+v, %v", id, account, err)
		}
		if header.Number%4 == 0 {
			var snapshot bytes.Buffer
			_, err = shardState.WriteTo(&snapshot)
			requireNoError(t, err)
			replicas[header.Shard], err = state.ReadState(&snapshot)
			requireNoError(t, err)
		}
	}
}

func TestAllRolesAgreeWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		chain := ledgertest.NewChain(t, func(limit int) int { return rapid.IntRange(0, limit-1).Draw(t, "choice") })
		chain.UpgradeHeight, chain.ChangesRules = block.Height(rapid.IntRange(0, 60).Draw(t, "upgradeHeight")), true
		chain.AppendRandomBlocks(rapid.IntRange(1, 60).Draw(t, "blockCount"))
		checkAllRoles(t, chain)
	})
}

func TestLongChainCoversEveryKindAndResult(t *testing.T) {
	chain := newRandomChain(t, 600)
	checkAllRoles(t, chain)
	// TestGroupsAgreeWithTheWalletModel has the kinds of escrow.
	kinds, results := map[block.Kind]bool{block.KindCancel: true, block.KindEscrow: true, block.KindReturnEscrow: true}, map[block.Result]bool{block.ResultAccountRangeFull: true} // See TestFullRangeRejectsACreation.
	for _, ordered := range chain.Blocks {
		for _, operation := range ordered.Body.Operations {
			results[operation.Result] = true
			if operation.Result == block.ResultOK {
				kinds[operation.Kind] = true
			}
		}
	}
	if len(kinds) != int(block.KindCount) || len(results) != int(block.ResultCount) {
		t.Fatalf("the chain has only the successful kinds %v and the results %v", kinds, results)
	}
}

func newRichBuilder(accountCount uint64) *state.Builder {
	shardState := state.NewState(state.SaltKey{}, 1, 64, accountCount, func(uint64) state.Account { return state.Account{Balance: richBalance} })
	return state.NewBuilder(shardState, block.Hash{1}, 1, 0, block.Hash{})
}

func TestHasRoomKeepsBlocksWithinTheirLimits(t *testing.T) {
	builder := newRichBuilder(10)
	builder.OpenBlock(1)
	hold := builder.Execute(&block.Operation{ID: block.OperationID{9}, Kind: block.KindHold, From: 1, To: 2, Amount: 1}).Key()
	fillBlock := func(to block.AccountID) (count int) {
		for transfer := (&block.Operation{ID: block.OperationID{1}, From: 1, To: to, Amount: 1}); builder.HasRoom(transfer); count++ {
			builder.Execute(transfer)
		}
		return count
	}
	if count := fillBlock(2); count != block.MaxSegmentCredits {
		t.Fatalf("the block took %d transfers to one shard, expected %d", count, block.MaxSegmentCredits)
	}
	for _, operation := range []*block.Operation{
		{Kind: block.KindCapture, From: 1, Details: &block.Details{Target: hold}},
		{Kind: block.KindSplit, From: 1, Details: &block.Details{Legs: []block.Leg{{To: 3}, {To: 66}}}},
	} {
		if builder.HasRoom(operation) {
			t.Errorf("a %s fits although it pays a full segment", operation.Kind)
		}
	}
	fillBlock(65)
	if builder.Weight() != block.MaxWeight {
		t.Fatalf("the full block has weight %d", builder.Weight())
	}
	sealed := builder.Seal()
	requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
}

func TestTimestampNeverDecreases(t *testing.T) {
	builder := newRichBuilder(10)
	builder.OpenBlock(50)
	builder.Seal()
	builder.OpenBlock(90)
	builder.AbandonEmptyBlock()
	if builder.State().ComputeRoot() != builder.Root() {
		t.Fatal("an abandoned block changed the state")
	}
	builder.OpenBlock(20)
	if timestamp := builder.Seal().Header.Timestamp; timestamp != 50 {
		t.Fatalf("timestamp is %d, expected 50", timestamp)
	}
}

func TestEmptyShardGetsItsFirstAccount(t *testing.T) {
	builder := newRichBuilder(0)
	builder.OpenBlock(1)
	created := builder.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindCreateAccount, Details: &block.Details{Shard: 1}})
	if id := created.Details.Resolved.Account; id != 1 {
		t.Fatalf("the new account has ID %d, expected 1", id)
	}
	sealed := builder.Seal()
	requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
}

func encodeSmallState(t testing.TB) []byte {
	builder := newRichBuilder(5)
	builder.OpenBlock(1)
	builder.Execute(&block.Operation{ID: block.OperationID{1}, Kind: block.KindHold, From: 1, To: 2, Amount: 1})
	var encoded bytes.Buffer
	_, err := builder.State().WriteTo(&encoded)
	requireNoError(t, err)
	return encoded.Bytes()
}

func TestReadStateDetectsDamage(t *testing.T) {
	encoded := encodeSmallState(t)
	for offset := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 4
		for _, input := range [][]byte{damaged, encoded[:offset]} {
			if _, err := state.ReadState(bytes.NewReader(input)); err == nil {
				t.Fatalf("damage or truncation at byte %d is not detected", offset)
			}
		}
	}
}

func FuzzReadState(f *testing.F) {
	f.Add(encodeSmallState(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := state.ReadState(bytes.NewReader(data)); err == nil {
			var encoded bytes.Buffer
			if _, err := state.WriteTo(&encoded); err != nil || !bytes.HasPrefix(data, encoded.Bytes()) {
				t.Fatalf("the state encodes differently (%v)", err)
			}
		}
	})
}
