package locationtest

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

const (
	// RoundInterval is the time in which each shard of a PeakChain orders one block.
	RoundInterval = 250 * time.Millisecond
	// creditDelayRounds separate a credit's block from the one that consumes it: a block's interval, its proof and its ordering.
	creditDelayRounds = 3
	accountsPerShard  = 1024
	openingBalance    = 1_000_000
	proofBytes        = 200
)

// PeakChain is a chain of plain transfers between uniformly drawn accounts, whose credits wait as long as they do under load.
// Its proofs are arbitrary bytes.
type PeakChain struct {
	Genesis *wire.Genesis
	Config  *wire.Config
	// Entries[h-1] and Raw[h-1] belong to height h. Block n of shard s has the height (n-1)*shardCount+s+1.
	Entries []block.Entry
	Raw     []*pollardv1.RawBlock
}

// NewPeakChain returns roundCount rounds, in each of which every shard has a block of blockTransfers transfers.
func NewPeakChain(t testing.TB, shardCount, roundCount, blockTransfers int) *PeakChain {
	c := &PeakChain{
		Genesis: &wire.Genesis{
			FormatVersion: chain.FormatVersion, SaltKey: ledgertest.SaltKey[:], ShardCount: uint32(shardCount),
			UniformBalance: openingBalance, Supply: uint64(shardCount) * accountsPerShard * openingBalance,
		},
		Config: &wire.Config{ActiveVersion: version.Max, Placements: make([]*wire.Placement, shardCount)},
	}
	builders := c.createBuilders()
	chainHash, inboxes := chain.ComputeChainID(c.Genesis), make([][]block.InboxSegment, shardCount)
	for round := range roundCount {
		timestamp, sealed := block.NewTimestamp(time.Unix(1, 0).Add(time.Duration(round)*RoundInterval)), make([]*state.SealedBlock, shardCount)
		_ = parallel.ForEach(shardCount, runtime.GOMAXPROCS(0), func(shard int) error {
			builders[shard].OpenBlock(timestamp)
			for ; len(inboxes[shard]) > 0 && int(inboxes[shard][0].Height) <= (round+1-creditDelayRounds)*shardCount; inboxes[shard] = inboxes[shard][1:] {
				builders[shard].ConsumeSegment(inboxes[shard][0])
			}
			executeTransfers(builders[shard], rand.New(rand.NewPCG(uint64(round), uint64(shard))), blockTransfers)
			sealed[shard] = builders[shard].Seal()
			return nil
		})
		for _, next := range sealed {
			height, config := block.Height(len(c.Raw)+1), c.Config
			if height > 1 {
				config = nil
			}
			chainHash = block.ExtendChainHash(chainHash, height, timestamp, next.Header.Hash())
			entry := block.Entry{Header: next.Header, Height: height, Timestamp: timestamp, ChainHash: chainHash}
			raw, err := location.NewRawBlock(&entry, make([]byte, proofBytes), next.EncodedBody, config)
			if err != nil {
				t.Fatal(err)
			}
			c.Entries, c.Raw = append(c.Entries, entry), append(c.Raw, raw)
			for _, segment := range next.Outbox {
				inboxes[segment.Destination] = append(inboxes[segment.Destination], block.InboxSegment{Height: height, Credits: segment.Credits})
			}
		}
	}
	return c
}

// createBuilders also adds the shards to the genesis.
func (c *PeakChain) createBuilders() (builders []*state.Builder) {
	var states []*state.State
	for shard := range block.ShardID(c.Genesis.GetShardCount()) {
		opening := state.NewState(ledgertest.SaltKey, shard, int(c.Genesis.GetShardCount()), accountsPerShard, func(uint64) state.Account {
			return state.Account{Balance: openingBalance}
		})
		root := opening.ComputeRoot()
		c.Genesis.Shards = append(c.Genesis.Shards, &wire.GenesisShard{AccountCount: accountsPerShard, TotalMoney: opening.TotalMoney(), StateRoot: root[:]})
		states = append(states, opening)
	}
	for _, opening := range states {
		builder := state.NewBuilder(opening, chain.ComputeChainID(c.Genesis), 1, 0, block.Hash{})
		builder.Configure(state.Settings{Format: block.NewestFormat})
		builders = append(builders, builder)
	}
	return builders
}

func executeTransfers(builder *state.Builder, random *rand.Rand, count int) {
	accountCount := uint64(builder.State().ShardCount()) * accountsPerShard
	for count > 0 {
		request := block.Operation{
			Kind: block.KindTransfer, Amount: 1 + random.Uint64N(100),
			From: builder.State().GetAccountID(random.Uint64N(accountsPerShard)), To: block.AccountID(1 + random.Uint64N(accountCount)),
		}
		binary.LittleEndian.PutUint64(request.ID[:], random.Uint64())
		if request.From != request.To {
			builder.Execute(&request)
			count--
		}
	}
}
