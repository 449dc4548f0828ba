package chain

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const testAsset block.AssetID = 2

func getAssetAccount(shard block.ShardID, position uint64) block.AccountID {
	return block.NewAccountID(shard, testAsset.GetFirstIndex()+position, testShardCount)
}

// buildAssetBlock returns a block that leaves totals of testAsset, and sends credits to shard 0.
func (c *testChain) buildAssetBlock(shard block.ShardID, totals block.AssetTotals, credits ...block.Credit) block.RunBlock {
	built := c.buildBlock(shard, nil)
	built.Header.Format, built.Header.Assets = block.Format5, block.AssetChanges("").Append(testAsset, totals)
	if len(credits) > 0 {
		built.Outbox = block.Outbox{block.NewSegment(0, credits)}
		built.Header.OutboxRoot = built.Outbox.ComputeRoot()
	}
	return built
}

// newAssetChain returns a chain with two accounts of testAsset on shard 0, and two on shard 2.
func newAssetChain(t *testing.T) *testChain {
	chain := newTestChain(t)
	for _, shard := range []block.ShardID{0, 2} {
		chain.expectEvents(newRun(chain.buildAssetBlock(shard, block.AssetTotals{AccountCount: 2})), 1)
	}
	return chain
}

func TestEachAssetIsConserved(t *testing.T) {
	chain := newAssetChain(t)
	issuer, payee, limit := getAssetAccount(2, 0), getAssetAccount(0, 1), block.ComputeDebtLimit(0, testShardCount)
	issued := block.AssetTotals{AccountCount: 2, Debt: 5}
	converted := chain.buildAssetBlock(2, block.AssetTotals{AccountCount: 2, Money: 5})
	converted.Header.TotalMoney -= 5
	unlisted := chain.buildAssetBlock(2, issued, block.Credit{From: issuer, To: payee, Amount: 5})
	unlisted.Header.Assets = ""
	for name, refused := range map[string]block.RunBlock{
		"minted money":       chain.buildAssetBlock(2, block.AssetTotals{AccountCount: 2, Money: 1}),
		"debt without money": chain.buildAssetBlock(2, issued),
		"converted money":    converted,
		"unlisted change":    unlisted,
		"excess debt":        chain.buildAssetBlock(2, block.AssetTotals{AccountCount: 2, Money: limit + 1, Debt: limit + 1}),
		"deleted account":    chain.buildAssetBlock(2, block.AssetTotals{AccountCount: 1}),
		"excess accounts":    chain.buildAssetBlock(2, block.AssetTotals{AccountCount: 13}),
		"unknown payee":      chain.buildAssetBlock(2, issued, block.Credit{From: issuer, To: getAssetAccount(0, 2), Amount: 5}),
		"system payee":       chain.buildAssetBlock(2, issued, block.Credit{From: issuer, To: block.NewOverflowAccountID(0, testAsset, testShardCount), Amount: 5}),
		"foreign payee":      chain.buildAssetBlock(2, issued, block.Credit{From: issuer, To: 3, Amount: 5}),
		"foreign payer":      chain.buildAssetBlock(2, issued, block.Credit{From: 2, To: payee, Amount: 5}),
	} {
		chain.expectRefusal(name, newRun(refused), ErrInvalid)
	}
	chain.expectEvents(newRun(chain.buildAssetBlock(2, issued, block.Credit{From: issuer, To: payee, Amount: 5})), 1)

	consuming := chain.buildBlock(0, chain.getInbox(0))
	consuming.Header.Format = block.Format5
	chain.expectRefusal("credit in the genesis asset", newRun(consuming), ErrInvalid)
	consuming.Header.TotalMoney -= 5
	chain.expectRefusal("lost credit", newRun(consuming), ErrInvalid)
	consuming.Header.Assets = block.AssetChanges("").Append(testAsset, block.AssetTotals{AccountCount: 2, Money: 5})
	chain.expectEvents(newRun(consuming), 1)
}

func TestEachAssetHasItsOwnClosures(t *testing.T) {
	chain := newAssetChain(t)
	closing := chain.buildAssetBlock(0, block.AssetTotals{AccountCount: 2})
	closing.Header.Closures = encodeClosures(testAsset.GetFirstIndex() + 2)
	chain.expectRefusal("unknown account", newRun(closing), ErrInvalid)
	closing.Header.Closures = encodeClosures(testAsset.GetFirstIndex()+1, 0)
	before := chain.state.Clone()
	chain.expectEvents(newRun(closing), 1)
	for id, expected := range map[block.AccountID]bool{getAssetAccount(0, 0): false, getAssetAccount(0, 1): true, getAssetAccount(2, 1): false, 3: true, 6: false} {
		if chain.state.IsClosed(id) != expected || before.IsClosed(id) {
			t.Errorf("IsClosed(%d) is %t, and %t before the block, expected %t and false", id, chain.state.IsClosed(id), before.IsClosed(id), expected)
		}
	}
}

func TestRestoreStartsAGenerationInEachAsset(t *testing.T) {
	s := newAssetChain(t).state
	s.StartGeneration(4, proto.CloneOf(s.Config))
	first := testAsset.GetFirstIndex()
	for _, test := range []struct {
		shard    block.ShardID
		index    uint64
		expected block.Generation
	}{{0, first + 1, 0}, {0, first + 2, 4}, {1, first, 4}, {0, (testAsset + 1).GetFirstIndex(), 4}, {0, testAsset.GetOverflowIndex(), 0}} {
		id := test.expected.NewAccountID(test.shard, test.index, testShardCount)
		if actual := s.GetAccountID(test.shard, test.index); actual != id {
			t.Errorf("index %d of shard %d has ID %d, expected %d", test.index, test.shard, actual, id)
		}
		var generations []block.Generation
		for _, accounts := range s.ListGenerationAccounts() {
			if accounts.FirstIndexes[test.shard] <= test.index && test.index < accounts.EndIndexes[test.shard] {
				generations = append(generations, accounts.Generation)
			}
		}
		if block.GetIndexAsset(test.index) <= testAsset && (len(generations) != 1 || generations[0] != test.expected) {
			t.Errorf("index %d of shard %d is listed in the generations %v, expected %d", test.index, test.shard, generations, test.expected)
		}
	}
}

func TestAssetsArePermanent(t *testing.T) {
	chain := newTestChain(t)
	setAssets := func(assets ...*wire.AssetConfig) *wire.Command {
		next := proto.CloneOf(chain.state.Config)
		next.Assets = assets
		return &wire.Command{Command: &wire.Command_ConfigChange{ConfigChange: &wire.ConfigChange{PreviousVersion: next.GetVersion(), Config: next}}}
	}
	unnamed, points, pesos := new(wire.AssetConfig), &wire.AssetConfig{Code: "PTS"}, &wire.AssetConfig{Code: "PHP", Scale: 2}
	chain.expectEvents(setAssets(unnamed, points), 1)
	tooMany := []*wire.AssetConfig{unnamed, points}
	for len(tooMany) <= block.MaxAssetCount {
		tooMany = append(tooMany, &wire.AssetConfig{Code: fmt.Sprint("A", len(tooMany))})
	}
	for name, command := range map[string]*wire.Command{
		"removed":       setAssets(unnamed),
		"moved":         setAssets(unnamed, pesos, points),
		"other scale":   setAssets(unnamed, &wire.AssetConfig{Code: "PTS", Scale: 1}),
		"repeated code": setAssets(unnamed, points, &wire.AssetConfig{Code: "pts"}),
		"no code":       setAssets(unnamed, points, unnamed),
		"large scale":   setAssets(unnamed, points, &wire.AssetConfig{Code: "ETH", Scale: MaxAssetScale + 1}),
		"too many":      setAssets(tooMany...),
	} {
		chain.expectRefusal(name, command, ErrInvalid)
	}
	chain.expectEvents(setAssets(pesos, points), 1)
	chain.expectRefusal("renamed genesis asset", setAssets(unnamed, points), ErrInvalid)
}

func TestAssetWithAccountsGetsACodeIfItsConfigurationIsLost(t *testing.T) {
	s := newAssetChain(t).state
	s.NameLostAssets(s.Config)
	if asset, exists := ListAssets(s.Config).Find("lost-asset-2"); !exists || asset != testAsset || validateAssets(s.Config.GetAssets()) != nil {
		t.Errorf("the assets are %v, expected a valid list in which asset %d is lost-asset-2", s.Config.GetAssets(), testAsset)
	}
}
