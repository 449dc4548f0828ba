// Package ledgertest builds random chains of several shards for tests, and checks each block against a
// reference model.
package ledgertest

import (
	"maps"
	"slices"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The genesis of every Chain. Account 1 is a treasury account.
const (
	ShardCount     = 3
	AccountCount   = 20
	OpeningBalance = 1000
	// debtLimit is far below what the supply allows, so that chains reach it.
	debtLimit = OpeningBalance / 2
)

// blocksBeforeMidnight lets a long chain, whose blocks are one microsecond apart, reach a second day.
const blocksBeforeMidnight = 50

// Failer is the part of testing.T and rapid.T that reports a mismatch with the model.
type Failer interface {
	Fatalf(format string, arguments ...any)
}

// Block is an ordered block.
type Block struct {
	*state.SealedBlock
	Entry block.Entry
}

// Snapshot is the expected state at one height.
type Snapshot struct {
	Accounts map[block.AccountID]Account
	Inboxes  [ShardCount][]block.InboxSegment
	Numbers  [ShardCount]block.Number
}

// Chain plays all shard leaders and the orderers.
type Chain struct {
	Genesis *wire.Genesis
	ChainID block.Hash
	// Blocks[h-1] and Snapshots[h] belong to height h.
	Blocks    []Block
	Snapshots []Snapshot
	// Inboxes has the unconsumed segments. A caller that consumes one itself also removes it.
	Inboxes [ShardCount][]block.InboxSegment
	// UpgradeHeight is the last height with a block of block.Format4. Later ones have the newest format.
	UpgradeHeight block.Height

	// If ChangesRules is set, random blocks also change Rules, which the next block of each shard adopts.
	ChangesRules bool
	Rules        *block.LimitRules

	builders [ShardCount]*state.Builder
	model    model
	requests requestGenerator
	failer   Failer
}

// SaltKey is the salt key of every Chain.
var SaltKey = state.SaltKey([]byte("ledgertest salts"))

// NewGenesisState returns a shard's state at height 0.
func NewGenesisState(shard block.ShardID) *state.State {
	return state.NewState(SaltKey, shard, ShardCount, block.CountShardAccounts(AccountCount, shard, ShardCount), func(index uint64) state.Account {
		return state.Account{Balance: OpeningBalance, Treasury: block.NewAccountID(shard, index, ShardCount) == 1}
	})
}

// NewChain returns a chain at height 0. draw returns a random number below its argument.
func NewChain(failer Failer, draw func(limit int) int) *Chain {
	c := &Chain{
		Genesis: &wire.Genesis{FormatVersion: chain.FormatVersion, SaltKey: SaltKey[:], ShardCount: ShardCount, Supply: AccountCount * OpeningBalance},
		failer:  failer,
		model: model{
			shardCount: ShardCount, accounts: map[block.AccountID]Account{}, holds: map[block.Key]block.Operation{},
			diverted: map[block.Payment]diversion{}, unreleased: map[block.Payment]uint64{},
			counted: map[block.Key]countedParts{},
			paid:    map[block.Payment]uint64{}, refunded: map[block.Payment]uint64{}, now: block.NewTimestamp(time.Date(1970, 1, 2, 0, 0, 0, 0, time.UTC)) - blocksBeforeMidnight,
		},
	}
	c.requests = requestGenerator{model: &c.model, draw: draw}
	for id := block.AccountID(1); id <= AccountCount; id++ {
		c.model.accounts[id] = Account{Account: state.Account{Balance: OpeningBalance, Treasury: id == 1}}
	}
	for shard := range block.ShardID(ShardCount) {
		shardState := NewGenesisState(shard)
		root := shardState.ComputeRoot()
		c.Genesis.Shards = append(c.Genesis.Shards, &wire.GenesisShard{AccountCount: shardState.AccountCount(), TotalMoney: shardState.TotalMoney(), StateRoot: root[:]})
	}
	c.ChainID = chain.ComputeChainID(c.Genesis)
	for shard := range block.ShardID(ShardCount) {
		c.builders[shard] = state.NewBuilder(NewGenesisState(shard), c.ChainID, 1, 0, block.Hash{})
	}
	c.Snapshots = []Snapshot{{Accounts: maps.Clone(c.model.accounts)}}
	return c
}

// Height returns the chain's height.
func (c *Chain) Height() block.Height { return block.Height(len(c.Blocks)) }

// GetChainHash returns the chain hash at height.
func (c *Chain) GetChainHash(height block.Height) block.Hash {
	if height == 0 {
		return c.ChainID
	}
	return c.Blocks[height-1].Entry.ChainHash
}

// StartGeneration gives all later blocks an epoch of generation.
func (c *Chain) StartGeneration(generation block.Generation) {
	tips := make([]block.Header, ShardCount)
	for index := range c.Blocks {
		tips[c.Blocks[index].Header.Shard] = c.Blocks[index].Header
	}
	for shard, tip := range tips {
		var hash block.Hash
		if tip.Number > 0 {
			hash = tip.Hash()
		}
		c.builders[shard] = state.NewBuilder(c.builders[shard].State().Clone(), c.ChainID, generation.FirstEpoch()+1, tip.Number, hash)
	}
}

// Payments returns the model's payments, in global order.
func (c *Chain) Payments() []Payment { return c.model.payments }

// AppendBlock orders a block that fill builds. The model does not see its content.
func (c *Chain) AppendBlock(shard block.ShardID, fill func(*state.Builder)) Block {
	height, builder := c.Height()+1, c.builders[shard]
	c.model.height, c.model.now = height, c.model.now+1
	c.model.format = block.NewestFormat
	if height <= c.UpgradeHeight {
		c.model.format = block.Format4
	}
	builder.Configure(state.Settings{Format: c.model.format, DebtLimit: debtLimit, Rules: c.Rules})
	c.model.rules[shard], c.model.times[shard] = c.Rules, c.model.now
	builder.OpenBlock(c.model.now)
	fill(builder)
	sealed := builder.Seal()
	c.Blocks = append(c.Blocks, Block{SealedBlock: sealed, Entry: block.Entry{
		Header: sealed.Header, Height: height, Timestamp: c.model.now,
		ChainHash: block.ExtendChainHash(c.GetChainHash(height-1), height, c.model.now, sealed.Header.Hash()),
	}})
	for _, segment := range sealed.Outbox {
		c.Inboxes[segment.Destination] = append(slices.Clip(c.Inboxes[segment.Destination]), block.InboxSegment{Height: height, Credits: segment.Credits})
	}
	snapshot := Snapshot{Accounts: c.model.projectAccounts(c.Inboxes), Inboxes: c.Inboxes, Numbers: c.Snapshots[height-1].Numbers}
	snapshot.Numbers[shard]++
	c.Snapshots = append(c.Snapshots, snapshot)
	return c.Blocks[height-1]
}

// AppendRandomBlocks orders blocks of random shards, with operations of every kind and lagging inboxes.
func (c *Chain) AppendRandomBlocks(count int) {
	draw := c.requests.draw
	for range count {
		if c.ChangesRules && c.model.format >= block.Format5 && draw(12) == 1 {
			c.Rules = c.requests.changeRules(c.Rules)
		}
		shard := block.ShardID(draw(ShardCount))
		header := c.AppendBlock(shard, func(builder *state.Builder) {
			for range 1 + draw(10) {
				c.runRandomStep(shard, builder)
			}
		}).Header
		// A new leader derives its trees and hold indexes from the flat state.
		if draw(8) == 1 {
			c.builders[shard] = state.NewBuilder(c.builders[shard].State().Clone(), c.ChainID, header.Epoch+1, header.Number, header.Hash())
		}
		for id, expected := range c.model.accounts {
			if actual := c.builders[id.Shard(ShardCount)].GetAccount(id.Index(ShardCount)); actual != expected.Account {
				c.failer.Fatalf("account %d at height %d is %+v, expected %+v", id, c.Height(), actual, expected.Account)
			}
		}
	}
}

func (c *Chain) runRandomStep(shard block.ShardID, builder *state.Builder) {
	firstDiversion := len(builder.Operations())
	switch choice := c.requests.draw(12); {
	case choice >= 9 && len(c.Inboxes[shard]) > 0:
		builder.ConsumeSegment(c.Inboxes[shard][0])
		for _, credit := range c.Inboxes[shard][0].Credits {
			c.model.consumeCredit(credit)
		}
		c.Inboxes[shard] = c.Inboxes[shard][1:]
	case choice == 8:
		for builder.ExpireNextHold() {
			c.checkGroup(builder.Operations()[firstDiversion:])
			firstDiversion++
		}
		for key, hold := range c.model.holds {
			if key.From.Shard(ShardCount) == shard && c.model.isExpired(&hold) {
				c.failer.Fatalf("hold %+v is still open at %d", hold, c.model.now)
			}
		}
	case choice == 7:
		if group := c.requests.generateGroup(shard); block.ValidateGroup(group, ShardCount) == nil {
			predicted := builder.PredictRejection(group)
			c.checkPrediction(predicted, builder.ExecuteGroup(group))
			firstDiversion += len(group)
		}
	default:
		request := c.requests.generateRequest(shard, requestKinds)
		if err := request.Validate(); err != nil {
			c.failer.Fatalf("generated request %+v: %v", request, err)
		}
		predicted := builder.PredictRejection([]block.Operation{*request})
		c.checkPrediction(predicted, []block.Operation{*builder.Execute(request)})
		firstDiversion++
	}
	c.checkDiversions(builder.Operations()[firstDiversion:])
}

// checkPrediction is checkGroup, and also requires the outcome predicted.
func (c *Chain) checkPrediction(predicted state.Rejection, executed []block.Operation) {
	c.checkGroup(executed)
	if actual := executed[predicted.Member].Result; actual != predicted.Result {
		c.failer.Fatalf("member %d of %+v has result %s, but %s was predicted", predicted.Member, executed, actual, predicted.Result)
	}
}

func (c *Chain) checkGroup(executed []block.Operation) {
	for index, expected := range c.model.runGroup(executed) {
		if operation := &executed[index]; operation.Result != expected {
			c.failer.Fatalf("%+v with %+v has result %s, expected %s", operation, operation.Details, operation.Result, expected)
		}
	}
}
