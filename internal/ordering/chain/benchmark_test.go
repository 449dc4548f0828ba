package chain

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// The national peak: a million payments a second in 256 blocks, 96% of them across shards.
const (
	peakShardCount        = 64
	peakAccountsPerShard  = 1_000_000_000 / peakShardCount
	peakPaymentsPerBlock  = 1_000_000 / 256
	peakCreditsPerBlock   = peakPaymentsPerBlock * 96 / 100
	peakNodeCount         = 24
	peakShardsPerNode     = 3 * peakShardCount / peakNodeCount
	peakStreamsPerOrderer = (peakNodeCount + 4) / 5
)

func newPeakGenesis() *wire.Genesis {
	genesis := newTestGenesis()
	genesis.ShardCount, genesis.Supply = peakShardCount, peakShardCount<<50
	genesis.Shards[0].AccountCount, genesis.Shards[0].TotalMoney = peakAccountsPerShard, 1<<50
	for len(genesis.Shards) < peakShardCount {
		genesis.Shards, genesis.Config.Placements = append(genesis.Shards, nil), append(genesis.Config.Placements, genesis.Config.Placements[0])
	}
	for shard := range genesis.Shards {
		genesis.Shards[shard] = genesis.Shards[0]
	}
	return genesis
}

// buildPeakBlock returns a block that consumes the shard's whole inbox, and pays random accounts of all other shards.
func buildPeakBlock(state *State, shard block.ShardID, random *rand.Rand) block.RunBlock {
	tip := &state.Shards[shard]
	header := block.Header{
		ChainID: state.ChainID, Shard: shard, Epoch: tip.Epoch, Number: tip.Number + 1, ParentHash: tip.Hash, OldRoot: tip.Root,
		AccountCount: tip.AccountCount, TotalMoney: tip.TotalMoney, InboxCursor: tip.InboxEnd, InboxHash: tip.InboxHash,
	}
	for _, segment := range state.inboxes[shard] {
		header.InboxHash = block.ExtendInboxHash(header.InboxHash, segment.height, segment.hash)
		header.TotalMoney += segment.amounts.genesis
	}
	chooseAccount := func(shard block.ShardID) block.AccountID {
		return block.NewAccountID(shard, random.Uint64N(peakAccountsPerShard), peakShardCount)
	}
	credits := make([][]block.Credit, peakShardCount)
	for range peakCreditsPerBlock {
		destination := (shard + 1 + block.ShardID(random.IntN(peakShardCount-1))) % peakShardCount
		credit := block.Credit{From: chooseAccount(shard), To: chooseAccount(destination), Amount: 1 + random.Uint64N(10_000)}
		binary.LittleEndian.PutUint64(credit.ID[8:], random.Uint64())
		credits[destination], header.TotalMoney = append(credits[destination], credit), header.TotalMoney-credit.Amount
	}
	var outbox block.Outbox
	for destination, segment := range credits {
		if len(segment) > 0 {
			outbox = append(outbox, block.NewSegment(block.ShardID(destination), segment))
		}
	}
	header.OutboxRoot = outbox.ComputeRoot()
	return block.RunBlock{Header: header, Outbox: outbox}
}

// BenchmarkNationalPeak reports, for each payment, the time and bytes of the steps that do not divide among machines. One
// ns is a thousandth of a core at that peak. An orderer applies and encodes on its one loop, and prepares beside it.
func BenchmarkNationalPeak(b *testing.B) {
	genesis, random := newPeakGenesis(), rand.New(rand.NewPCG(1, 2))
	chain := &testChain{t: b, state: NewState(genesis), follower: NewView(genesis)}
	for shard := range uint32(peakShardCount) {
		chain.expectEvents(newClaim(shard, 0, "node-1", 1), 1)
	}
	state, totals := chain.state, map[string]float64{}
	measureStep := func(unit string, step func() error) {
		startTime := time.Now()
		if err := step(); err != nil {
			b.Fatal(err)
		}
		totals[unit] += float64(time.Since(startTime))
	}
	for shard := block.ShardID(0); b.Loop(); shard = (shard + 1) % peakShardCount {
		command := newRun(buildPeakBlock(state, shard, random))
		var prepared *Prepared
		var events []Event
		var streamed []byte
		measureStep("prepare-ns", func() (err error) {
			prepared, err = Prepare(command, testVerifier)
			return err
		})
		measureStep("apply-ns", func() (err error) {
			events, err = state.Apply(prepared, 0)
			return err
		})
		measureStep("encode-ns", func() error {
			for range peakStreamsPerOrderer {
				streamed = events[0].Encode(func(destination block.ShardID) bool { return destination < peakShardsPerNode })
			}
			return nil
		})
		measureStep("node-ns", func() error {
			event, err := DecodeEvent(streamed)
			if err != nil {
				return err
			}
			return chain.follower.ApplyEvent(event)
		})
		totals["log-B"] += float64(len(command.GetRun()))
		totals["stream-B"] += float64(len(streamed))
	}
	for unit, total := range totals {
		b.ReportMetric(total/float64(b.N*peakPaymentsPerBlock), unit+"/payment")
	}
}
