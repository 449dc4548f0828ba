package state_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

// listAssetIndexes returns the indexes of the asset's created accounts and of its system accounts.
func listAssetIndexes(asset block.AssetID, accountCount uint64) (indexes []uint64) {
	for position := range accountCount {
		indexes = append(indexes, asset.GetFirstIndex()+position)
	}
	return append(indexes, asset.GetOverflowIndex(), asset.GetOverflowIndex()+1)
}

func openAssetBuilder(before *state.State, generation block.Generation) *state.Builder {
	builder := state.NewBuilder(before.Clone(), block.Hash{1}, generation.FirstEpoch()+1, 0, block.Hash{})
	builder.Configure(state.Settings{Format: block.Format5})
	builder.OpenBlock(1)
	return builder
}

func createAssetAccount(builder *state.Builder, asset block.AssetID) *block.Operation {
	details := &block.Details{Shard: 1, RequestFields: block.RequestFields{Asset: asset}}
	return builder.Execute(&block.Operation{Kind: block.KindCreateAccount, ID: block.OperationID{1}, Details: details})
}

func forceTransfer(builder *state.Builder, from, to block.AccountID, amount uint64) block.Result {
	details := &block.Details{Extension: block.Extension{Force: true}}
	return builder.Execute(&block.Operation{ID: block.OperationID{2}, From: from, To: to, Amount: amount, Details: details}).Result
}

// sealAndReload proves the open block, and returns the state after it from a snapshot.
func sealAndReload(t *testing.T, builder *state.Builder) (*state.SealedBlock, *state.State) {
	t.Helper()
	sealed := builder.Seal()
	requireNoError(t, state.VerifyBlock(&sealed.Header, sealed.EncodedBody, sealed.Witness))
	var encoded bytes.Buffer
	_, err := builder.State().WriteTo(&encoded)
	requireNoError(t, err)
	after, err := state.ReadState(&encoded)
	if err != nil || after.ComputeRoot() != sealed.Header.NewRoot {
		t.Fatalf("the decoded state does not have root %s, with error %v", sealed.Header.NewRoot, err)
	}
	return sealed, after
}

func TestEachAssetHasItsOwnDebtLimit(t *testing.T) {
	builder := openAssetBuilder(ledgertest.NewGenesisState(1), 0)
	limit := block.ComputeDebtLimit(0, ledgertest.ShardCount)
	for _, asset := range []block.AssetID{1, block.MaxAssetCount - 1} {
		issuer, holder := createAssetAccount(builder, asset).Details.Resolved.Account, createAssetAccount(builder, asset).Details.Resolved.Account
		if first, second := forceTransfer(builder, issuer, holder, limit), forceTransfer(builder, issuer, holder, 1); first != block.ResultOK || second != block.ResultExceedsDebtLimit {
			t.Errorf("issuing the limit of asset %d gives %s, and one more %s", asset, first, second)
		}
	}
	sealed, after := sealAndReload(t, builder)
	totals := block.AssetTotals{AccountCount: 2, Money: limit, Debt: limit}
	if expected := block.AssetChanges("").Append(1, totals).Append(block.MaxAssetCount-1, totals); sealed.Header.Assets != expected || sealed.Header.TotalDebt != 0 {
		t.Errorf("the header has the assets %x and a debt of %d, expected %x and 0", sealed.Header.Assets, sealed.Header.TotalDebt, expected)
	}
	builder = openAssetBuilder(after, 0)
	forceTransfer(builder, 1, 4, 1)
	if sealed, _ := sealAndReload(t, builder); sealed.Header.Assets != "" {
		t.Errorf("a block of the genesis asset lists the assets %x", sealed.Header.Assets)
	}
}

func TestFullRangeRejectsACreation(t *testing.T) {
	builder := openAssetBuilder(ledgertest.NewGenesisState(1), 0)
	createAssetAccount(builder, 1)
	builder.FillRange(1)
	if full, other := createAssetAccount(builder, 1).Result, createAssetAccount(builder, 2).Result; full != block.ResultAccountRangeFull || other != block.ResultOK {
		t.Errorf("a creation in the full range gives %s, and one in the next range %s", full, other)
	}
}

func TestEachAssetHasItsOwnGenerations(t *testing.T) {
	create := func(before *state.State, generation block.Generation, asset block.AssetID) (*state.State, block.AccountID) {
		builder := openAssetBuilder(before, generation)
		id := createAssetAccount(builder, asset).Details.Resolved.Account
		_, after := sealAndReload(t, builder)
		return after, id
	}
	backup, old := create(ledgertest.NewGenesisState(1), 0, 1)
	_, lost := create(backup, 0, 1)
	_, lostOfNewAsset := create(backup, 0, 2)
	restored, kept := create(backup, 3, 1)
	restored, keptOfNewAsset := create(restored, 3, 2)
	for id, expected := range map[block.AccountID]bool{1: true, old: true, lost: false, lostOfNewAsset: false, kept: true, keptOfNewAsset: true} {
		path, _ := restored.ProveAccount(restored.GetAccountID(id.Index(ledgertest.ShardCount)))
		if _, err := state.VerifyAccount(restored.ComputeRoot(), id, path); restored.HasAccount(id) != expected || (err == nil) != expected {
			t.Errorf("HasAccount(%d) is %t and its path gives %v, expected that it exists: %t", id, restored.HasAccount(id), err, expected)
		}
	}
}

func TestSystemAccountExistsWithoutACreation(t *testing.T) {
	const asset = block.AssetID(5)
	overflow, genesis := block.NewOverflowAccountID(1, asset, ledgertest.ShardCount), ledgertest.NewGenesisState(1)
	builder := openAssetBuilder(genesis, 0)
	builder.ConsumeSegment(block.InboxSegment{Height: 1, Credits: []block.Credit{{From: 2, To: overflow, Amount: 7}}})
	_, after := sealAndReload(t, builder)
	if totals := after.GetAssetTotals(asset); totals != (block.AssetTotals{Money: 7}) || after.TotalMoney() != genesis.TotalMoney() || after.HasAccount(overflow) {
		t.Errorf("the asset has the totals %+v, and HasAccount is %t", totals, after.HasAccount(overflow))
	}
	for _, test := range []struct {
		state   *state.State
		id      block.AccountID
		balance uint64
	}{{genesis, overflow, 0}, {after, overflow, 7}, {after, overflow - ledgertest.ShardCount, 0}, {after, overflow + ledgertest.ShardCount, 0}} {
		path, err := test.state.ProveAccount(test.id)
		requireNoError(t, err)
		expected := state.Account{Balance: test.balance, Treasury: true}
		if account, err := state.VerifyAccount(test.state.ComputeRoot(), test.id, path); err != nil || account != expected || test.state.GetAccount(test.id.Index(ledgertest.ShardCount)) != expected {
			t.Errorf("the path of account %d shows %+v, %v, expected %+v", test.id, account, err, expected)
		}
	}
	emptyPath, _ := after.ProveAccount(overflow + ledgertest.ShardCount)
	if account, err := state.VerifyAccount(after.ComputeRoot(), overflow, emptyPath); err == nil {
		t.Errorf("the path of an account without a record shows %+v for the overflow account", account)
	}
}

func TestNoOrdinaryOperationNamesASystemAccount(t *testing.T) {
	overflow := block.NewOverflowAccountID(1, block.GenesisAsset, ledgertest.ShardCount)
	for _, operation := range []block.Operation{
		{From: 1, To: overflow, Amount: 1},
		{From: 1, To: overflow + 1, Amount: 1},
		{From: overflow, To: 1, Amount: 1, Details: &block.Details{Extension: block.Extension{Force: true}}},
		{Kind: block.KindSplit, From: 1, Amount: 1, Details: &block.Details{Legs: []block.Leg{{To: overflow, Amount: 1}}}},
		{Kind: block.KindCloseAccount, From: overflow},
		{Kind: block.KindFreeze, From: overflow + ledgertest.ShardCount},
	} {
		operation.ID = block.OperationID{1}
		body := &block.Body{Format: block.Format5, DebtLimit: 10, Shard: 1, Operations: []block.Operation{operation}}
		if err := ledgertest.NewGenesisState(1).ApplyBody(body, nil); err == nil || !strings.Contains(err.Error(), "system account") {
			t.Errorf("%+v gives %v, expected an error about a system account", operation, err)
		}
	}
}

func TestNewRangeStartsEmptyInAWitness(t *testing.T) {
	builder := openAssetBuilder(ledgertest.NewGenesisState(1), 0)
	createAssetAccount(builder, 3)
	sealed := builder.Seal()
	forged, err := state.ForgeNewRange(sealed.Witness, 1000)
	requireNoError(t, err)
	if err := state.VerifyBlock(&sealed.Header, sealed.EncodedBody, forged); err == nil || !strings.Contains(err.Error(), "empty array") {
		t.Errorf("a witness with money in the new range gives %v", err)
	}
}

func TestDamageToAnUpperRangeIsDetected(t *testing.T) {
	builder := openAssetBuilder(ledgertest.NewGenesisState(1), 0)
	issuer, holder := createAssetAccount(builder, 1).Details.Resolved.Account, createAssetAccount(builder, 1).Details.Resolved.Account
	forceTransfer(builder, issuer, holder, 5)
	_, before := sealAndReload(t, builder)
	builder = openAssetBuilder(before, 1)
	createAssetAccount(builder, 2)
	forceTransfer(builder, issuer, holder, 5)
	sealed, after := sealAndReload(t, builder)
	var snapshot bytes.Buffer
	_, err := after.WriteTo(&snapshot)
	requireNoError(t, err)
	issuerPath, _ := after.ProveAccount(issuer)
	genesisPath, _ := after.ProveAccount(1)
	for name, test := range map[string]struct {
		encoded []byte
		check   func([]byte) error
	}{
		"witness":  {sealed.Witness, func(data []byte) error { return state.VerifyBlock(&sealed.Header, sealed.EncodedBody, data) }},
		"snapshot": {snapshot.Bytes(), func(data []byte) error { _, err := state.ReadState(bytes.NewReader(data)); return err }},
		"path": {issuerPath, func(data []byte) error {
			_, err := state.VerifyAccount(sealed.Header.NewRoot, issuer, data)
			return err
		}},
		"genesis asset's path": {genesisPath, func(data []byte) error { _, err := state.VerifyAccount(sealed.Header.NewRoot, 1, data); return err }},
	} {
		requireNoError(t, test.check(test.encoded))
		for offset := range test.encoded {
			damaged := bytes.Clone(test.encoded)
			damaged[offset] ^= 1
			if test.check(damaged) == nil || test.check(test.encoded[:offset]) == nil {
				t.Errorf("damage or truncation at byte %d of the %s is not detected", offset, name)
			}
		}
	}
}
