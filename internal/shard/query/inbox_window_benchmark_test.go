package query

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// BenchmarkRecentBalances reads two accounts of a shard whose blocks are full, half with credits, at a height that is lag
// blocks old. The shard consumes each segment two blocks after it is ordered.
func BenchmarkRecentBalances(b *testing.B) {
	const accountCount, shardCount, blockCount, segmentCredits = 1 << 20, 64, 8, 60
	random := rand.New(rand.NewPCG(1, 2))
	drawPayment := func(from, to block.ShardID) (payment block.Credit) {
		binary.BigEndian.PutUint64(payment.ID[:], random.Uint64())
		payment.From, payment.Amount = block.NewAccountID(from, random.Uint64N(accountCount), shardCount), 1
		payment.To = block.NewAccountID(to, random.Uint64N(accountCount), shardCount)
		return payment
	}
	genesis := state.NewState(state.SaltKey{1}, 0, shardCount, accountCount, func(uint64) state.Account { return state.Account{Balance: 1000} })
	builder, scheduler := state.NewBuilder(genesis.Clone(), block.Hash{}, 1, 0, block.Hash{}), simulator.NewScheduler(1)
	process := scheduler.NewProcess()
	source, err := store.Open(store.Options{
		FS: scheduler.NewDisk().Mount(process), Directory: "shard", Loop: process.NewLoop("shard"), ShardCount: shardCount,
		Tuning: store.Tuning{MemtableEntries: 1 << 20}, LoadGenesis: func() (*state.State, error) { return genesis, nil },
	})
	requireNoError(b, err)
	view, window := View{Store: source, ShardCount: shardCount}, NewInboxWindow(shardCount, 0, 0, 0, nil)
	for view.Number < blockCount {
		builder.OpenBlock(1)
		for ; len(view.Inbox) > shardCount-1; view.Inbox = view.Inbox[1:] {
			builder.ConsumeSegment(view.Inbox[0])
		}
		for range block.MaxWeight / 2 {
			payment := drawPayment(0, 1+block.ShardID(random.IntN(shardCount-1)))
			builder.Execute(&block.Operation{ID: payment.ID, From: payment.From, To: payment.To, Amount: 1})
		}
		sealed := builder.Seal()
		view.Height, view.Number = view.Height+1, view.Number+1
		entry := &block.Entry{Header: sealed.Header, Height: view.Height}
		source.SaveBody(sealed.Header.BodyHash, sealed.EncodedBody, func() {})
		scheduler.RunFor(time.Second)
		requireNoError(b, source.Commit(entry, sealed.Body))
		window.AddBlock(entry)
		for from := block.ShardID(1); from < shardCount; from++ {
			view.Height++
			segment := block.InboxSegment{Height: view.Height}
			for range segmentCredits {
				segment.Credits = append(segment.Credits, drawPayment(from, 0))
			}
			view.Inbox = append(view.Inbox, segment)
			window.AddSegment(segment)
		}
	}
	for _, view.Window = range []*InboxWindow{nil, window} {
		for lag := range block.Height(3) {
			b.Run(fmt.Sprintf("window=%t/lag=%d", view.Window != nil, lag), func(b *testing.B) {
				for b.Loop() {
					indexes := []uint64{random.Uint64N(accountCount), random.Uint64N(accountCount)}
					_, err := Answer(view, view.Height-lag*shardCount, &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: &wire.AccountsQuery{Indexes: indexes}}})
					requireNoError(b, err)
				}
			})
		}
	}
}
