// Package ledgertest builds random chains of several shards for tests, and checks each block against a
// reference model.
package ledgertest

import (
	"maps"
	"slices"

	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/ledger"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// The genesis of every Chain. Account 1 is a treasury account.
const (
	ShardCount     = 3
	AccountCount   = 20
	OpeningBalance = 1000
)

// Failer is the part of testing.T and rapid.T that reports a mismatch with the model.
type Failer interface {
	Fatalf(format string, arguments ...any)
}

// Block is an ordered block.
type Block struct {
	*ledger.SealedBlock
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

	builders [ShardCount]*ledger.Builder
	model    model
	requests requestGenerator
	failer   Failer
}

// SaltKey is the salt key of every Chain.
var SaltKey = ledger.SaltKey([]byte("ledgertest salts"))

// NewGenesisState returns a shard's state at height 0.
func NewGenesisState(shard block.ShardID) *ledger.State {
	return ledger.NewState(SaltKey, shard, ShardCount, block.CountShardAccounts(AccountCount, shard, ShardCount), func(index uint64) ledger.Account {
		return ledger.Account{Balance: OpeningBalance, Treasury: block.NewAccountID(shard, index, ShardCount) == 1}
	})
}

// NewChain returns a chain at height 0. draw returns a random number below its argument.
func NewChain(failer Failer, draw func(limit int) int) *Chain {
	c := &Chain{
		Genesis: &wire.Genesis{FormatVersion: ordering.FormatVersion, SaltKey: SaltKey[:], ShardCount: ShardCount, Supply: AccountCount * OpeningBalance},
		failer:  failer,
		model: model{
			shardCount: ShardCount, accounts: map[block.AccountID]Account{}, holds: map[block.Key]block.Operation{},
			paid: map[receivedPayment]uint64{}, refunded: map[receivedPayment]uint64{}, now: 1_000_000,
		},
	}
	c.requests = requestGenerator{model: &c.model, draw: draw}
	for id := block.AccountID(1); id <= AccountCount; id++ {
		c.model.accounts[id] = Account{Account: ledger.Account{Balance: OpeningBalance, Treasury: id == 1}}
	}
	for shard := range block.ShardID(ShardCount) {
		state := NewGenesisState(shard)
		root := state.ComputeRoot()
		c.Genesis.Shards = append(c.Genesis.Shards, &wire.GenesisShard{AccountCount: state.AccountCount(), TotalMoney: state.TotalMoney(), StateRoot: root[:]})
	}
	c.ChainID = ordering.ComputeChainID(c.Genesis)
	for shard := range block.ShardID(ShardCount) {
		c.builders[shard] = ledger.NewBuilder(NewGenesisState(shard), c.ChainID, 1, 0, block.Hash{})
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

// Payments returns the model's payments, in global order.
func (c *Chain) Payments() []Payment { return c.model.payments }

// AppendBlock orders a block that fill builds. The model does not see its content.
func (c *Chain) AppendBlock(shard block.ShardID, fill func(*ledger.Builder)) Block {
	height, builder := c.Height()+1, c.builders[shard]
	c.model.height, c.model.now = height, c.model.now+1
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
	snapshot := Snapshot{Accounts: maps.Clone(c.model.accounts), Inboxes: c.Inboxes, Numbers: c.Snapshots[height-1].Numbers}
	snapshot.Numbers[shard]++
	c.Snapshots = append(c.Snapshots, snapshot)
	return c.Blocks[height-1]
}

// AppendRandomBlocks orders blocks of random shards, with operations of every kind and lagging inboxes.
func (c *Chain) AppendRandomBlocks(count int) {
	draw := c.requests.draw
	for range count {
		shard := block.ShardID(draw(ShardCount))
		header := c.AppendBlock(shard, func(builder *ledger.Builder) {
			for range 1 + draw(10) {
				c.runRandomStep(shard, builder)
			}
		}).Header
		// A new leader derives its trees and hold indexes from the flat state.
		if draw(8) == 1 {
			c.builders[shard] = ledger.NewBuilder(c.builders[shard].State().Clone(), c.ChainID, header.Epoch+1, header.Number, header.Hash())
		}
		for id, expected := range c.model.accounts {
			if actual := c.builders[id.Shard(ShardCount)].GetAccount(id.Index(ShardCount)); actual != expected.Account {
				c.failer.Fatalf("account %d at height %d is %+v, expected %+v", id, c.Height(), actual, expected.Account)
			}
		}
	}
}

func (c *Chain) runRandomStep(shard block.ShardID, builder *ledger.Builder) {
	switch choice := c.requests.draw(12); {
	case choice >= 9 && len(c.Inboxes[shard]) > 0:
		builder.ConsumeSegment(c.Inboxes[shard][0])
		for _, credit := range c.Inboxes[shard][0].Credits {
			c.model.consumeCredit(credit)
		}
		c.Inboxes[shard] = c.Inboxes[shard][1:]
	case choice == 8:
		for builder.ExpireNextHold() {
			c.checkOperation(&builder.Operations()[len(builder.Operations())-1])
		}
		for key, hold := range c.model.holds {
			if key.From.Shard(ShardCount) == shard && c.model.isExpired(&hold) {
				c.failer.Fatalf("hold %+v is still open at %d", hold, c.model.now)
			}
		}
	default:
		request := c.requests.generateRequest(shard)
		if err := request.Validate(); err != nil {
			c.failer.Fatalf("generated request %+v: %v", request, err)
		}
		c.checkOperation(builder.Execute(request))
	}
}

func (c *Chain) checkOperation(executed *block.Operation) {
	if expected := c.model.decideResult(executed); executed.Result != expected {
		c.failer.Fatalf("%+v with %+v has result %s, expected %s", executed, executed.Details, executed.Result, expected)
	}
	if executed.Result == block.ResultOK {
		c.model.applyOperation(executed)
	}
}
