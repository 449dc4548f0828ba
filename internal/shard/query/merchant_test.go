package query

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

var merchantBlockCount = flag.Int("merchant-blocks", 1000, "blocks of 1,000 payments in the history of BenchmarkMerchantShard")

const (
	merchantShardCount = 64
	merchant           = block.AccountID(1)
	// merchantInboxLag is the number of segments that the merchant's shard has not consumed.
	merchantInboxLag = 2
)

// newMerchantView builds one shard whose every payment, of 1, goes to the merchant. Each block has
// 70% local payments and a segment with 30% from another shard, which has the odd heights.
// editPayment, which may be nil, changes each payment before it executes.
func newMerchantView(t testing.TB, fs vfs.FS, accountCount uint64, blockCount, weight int, editPayment func(*block.Operation)) View {
	ctx, cancel := context.WithCancel(context.Background())
	loop := eventloop.NewProcess(ctx).NewLoop("shard")
	shardState := state.NewState(state.SaltKey{}, 1, merchantShardCount, accountCount, func(index uint64) state.Account { return state.Account{Balance: min(index, 1) << 30} })
	builder := state.NewBuilder(shardState.Clone(), block.Hash{}, 1, 0, block.Hash{})
	builder.Configure(state.Settings{Format: block.NewestFormat})
	shardStore, err := store.Open(store.Options{
		FS: fs, Directory: fs.PathJoin(t.TempDir(), "shard"), Loop: loop, Shard: 1, ShardCount: merchantShardCount,
		LoadGenesis:     func() (*state.State, error) { return shardState.Clone(), nil },
		OnError:         func(err error) { panic(err) },
		GetOrderingTime: func(block.Height) block.Timestamp { return 1 },
	})
	requireNoError(t, err)
	results := make(chan error)
	t.Cleanup(func() {
		loop.Post(func() { shardStore.Close(cancel) })
		<-ctx.Done()
	})

	view, random := View{Store: shardStore, Shard: 1, ShardCount: merchantShardCount}, rand.New(rand.NewPCG(4, 4))
	var idCount uint64
	newPayment := func(shard block.ShardID) *block.Operation {
		idCount++
		payment := &block.Operation{From: block.NewAccountID(shard, 1+random.Uint64N(accountCount-1), merchantShardCount), To: merchant, Amount: 1}
		binary.BigEndian.PutUint64(payment.ID[:], idCount)
		if editPayment != nil {
			editPayment(payment)
		}
		return payment
	}
	for ; view.Number < block.Number(blockCount); view.Number++ {
		segment := block.InboxSegment{Height: view.Height + 1, Credits: make([]block.Credit, weight*3/10)}
		for index := range segment.Credits {
			payment := newPayment(2)
			segment.Credits[index] = payment.NewCredit(payment.To, 1)
		}
		builder.OpenBlock(1)
		view.Inbox = append(view.Inbox, segment)
		if len(view.Inbox) > merchantInboxLag {
			builder.ConsumeSegment(view.Inbox[0])
			view.Inbox = view.Inbox[1:]
		}
		for range weight - len(segment.Credits) {
			builder.Execute(newPayment(1))
		}
		view.Height += 2
		sealed := builder.Seal()
		entry := &block.Entry{Header: sealed.Header, Height: view.Height, Timestamp: 1}
		loop.Post(func() {
			shardStore.SaveBody(sealed.Header.BodyHash, sealed.EncodedBody, func() { results <- shardStore.Commit(entry, sealed.Body) })
		})
		requireNoError(t, <-results)
	}
	return view
}

// A shopper's entries are spread over more blocks than one page may decode.
func TestStatementContinuesAfterAShortPage(t *testing.T) {
	const blockCount, weight = 300, 100
	view, shopper := newMerchantView(t, vfs.NewMem(), 40, blockCount, weight, nil), block.NewAccountID(1, 5, merchantShardCount)
	defer func(original int) { maxStatementWeight = original }(maxStatementWeight)
	maxStatementWeight = 140 * (weight + blockReadWeight)
	accounts, err := view.Store.GetAccountsAt([]uint64{5}, view.Number)
	requireNoError(t, err)
	for _, descending := range []bool{false, true} {
		entries, pageCount := readAllPages(t, view, view.Height, &wire.StatementQuery{Account: uint64(shopper), Descending: descending, Limit: MaxStatementEntries})
		if expected := 1<<30 - accounts[0].Balance; uint64(len(entries)) != expected || pageCount != 2 {
			t.Fatalf("the statement has %d entries on %d pages, expected %d on 2", len(entries), pageCount, expected)
		}
		for index, entry := range entries {
			expected := uint64(1<<30 - 1 - index)
			if descending {
				expected = accounts[0].Balance + uint64(index)
			}
			if entry.GetBalance() != expected {
				t.Fatalf("entry %d has balance %d, expected %d", index, entry.GetBalance(), expected)
			}
		}
	}
}

func BenchmarkMerchantShard(b *testing.B) {
	const accountCount = 625_000
	view, random := newMerchantView(b, vfs.Default, accountCount, *merchantBlockCount, 1000, nil), rand.New(rand.NewPCG(5, 5))
	newStatement := func(account block.AccountID) *wire.ShardQuery {
		return &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: &wire.StatementQuery{Account: uint64(account), Descending: true, Limit: 100}}}
	}
	for name, newRequest := range map[string]func() *wire.ShardQuery{
		"balance": func() *wire.ShardQuery {
			return &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: &wire.AccountsQuery{Indexes: []uint64{random.Uint64N(accountCount)}}}}
		},
		"merchant_page": func() *wire.ShardQuery { return newStatement(merchant) },
		"shopper_page": func() *wire.ShardQuery {
			return newStatement(block.NewAccountID(1, random.Uint64N(accountCount), merchantShardCount))
		},
		"all_accounts": func() *wire.ShardQuery {
			return &wire.ShardQuery{Query: &wire.ShardQuery_AccountRange{AccountRange: &wire.AccountRangeQuery{Count: accountCount}}}
		},
	} {
		for _, isPast := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/past=%t", name, isPast), func(b *testing.B) {
				for b.Loop() {
					height := view.Height
					if isPast {
						height = block.Height(random.Uint64N(uint64(height)))
					}
					if _, err := Answer(view, height, newRequest()); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// BenchmarkShopperStatement reads pages of 100 entries, each in another block.
func BenchmarkShopperStatement(b *testing.B) {
	const accountCount, shopperCount, weight = 625_000, 200, 2400
	const otherPairCount = (accountCount - shopperCount) / 2
	random, paymentCount := rand.New(rand.NewPCG(6, 6)), 0
	getAccount := func(index int) block.AccountID { return block.NewAccountID(1, uint64(index), merchantShardCount) }
	view := newMerchantView(b, vfs.Default, accountCount, *merchantBlockCount, weight, func(payment *block.Operation) {
		// Other payers have even indexes, and other payees odd ones.
		payment.From = block.NewAccountID(payment.From.Shard(merchantShardCount), uint64(shopperCount+2*random.IntN(otherPairCount)), merchantShardCount)
		payment.To = getAccount(shopperCount + 2*random.IntN(otherPairCount) + 1)
		// The rotation gives each shopper both local payments and credits.
		const spacing = weight / shopperCount
		paymentCount++
		if paymentCount%spacing == 0 && paymentCount%(4*weight) < weight {
			payment.To = getAccount((paymentCount/spacing + 7*(paymentCount/weight)) % shopperCount)
		}
	})
	for _, isDescending := range []bool{true, false} {
		b.Run(fmt.Sprintf("descending=%t", isDescending), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				statement := &wire.StatementQuery{Account: uint64(getAccount(random.IntN(shopperCount))), Descending: isDescending, Limit: 100}
				answer, err := Answer(view, view.Height, &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: statement}})
				if count := len(answer.GetStatement().GetEntries()); err != nil || count != 100 {
					b.Fatalf("the page has %d entries and error %v", count, err)
				}
			}
		})
	}
}
