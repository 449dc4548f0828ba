package query

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
	"github.com/pollard-pay/pollard/internal/shard/store/storetest"
)

const shardCount = ledgertest.ShardCount

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture has a store per shard with a whole chain, and answers from views at viewHeight. All shards but the first read
// their older blocks from the location.
type fixture struct {
	*ledgertest.Chain
	t          *testing.T
	stores     [shardCount]*store.Store
	location   *storetest.Location
	viewHeight block.Height
	windows    [shardCount]*InboxWindow
}

func newFixture(t *testing.T, blockCount int) *fixture {
	f := &fixture{Chain: ledgertest.NewChain(t, rand.New(rand.NewPCG(2, 2)).IntN), t: t, viewHeight: block.Height(blockCount)}
	f.UpgradeHeight, f.ChangesRules = block.Height(blockCount/2), true
	f.AppendRandomBlocks(blockCount)
	f.location = storetest.NewLocation()
	scheduler := simulator.NewScheduler(1)
	process := scheduler.NewProcess()
	for shard := range block.ShardID(shardCount) {
		var err error
		f.stores[shard], err = store.Open(store.Options{
			FS: scheduler.NewDisk().Mount(process), Directory: "shard", Loop: process.NewLoop("shard"), ChainID: f.ChainID,
			Shard: shard, ShardCount: shardCount, Location: f.location,
			Tuning:      store.Tuning{SegmentBytes: 4096, MemtableEntries: 200, SnapshotEntries: 600, ChunkBytes: 1},
			LoadGenesis: func() (*state.State, error) { return ledgertest.NewGenesisState(shard), nil },
		})
		requireNoError(t, err)
	}
	history := &wire.HistoryConfig{ColdHeight: uint64(blockCount * 3 / 4), Snapshot: &wire.HistorySnapshot{Shards: make([]*wire.ShardSnapshot, shardCount)}}
	for _, ordered := range f.Blocks {
		shardStore := f.stores[ordered.Header.Shard]
		shardStore.SaveBody(ordered.Header.BodyHash, ordered.EncodedBody, func() {})
		scheduler.RunFor(time.Second)
		requireNoError(t, shardStore.Commit(&ordered.Entry, ordered.Body))
		f.location.AddBlock(ordered.Entry, ordered.EncodedBody)
		if snapshot := &history.Snapshot.Shards[ordered.Header.Shard]; ordered.Header.Number%3 == 0 {
			shardStore.ExportSnapshot(*snapshot, func(exported *wire.ShardSnapshot, err error) {
				requireNoError(t, err)
				*snapshot = exported
			})
		}
	}
	scheduler.RunFor(time.Second)
	for _, shardStore := range f.stores[1:] {
		shardStore.SetHistory(&wire.Config{History: history})
	}
	scheduler.RunFor(time.Second)
	if f.stores[1].GetColdNumber() == 0 {
		t.Fatalf("no block is cold, with error %v", process.Err())
	}
	return f
}

func (f *fixture) getView(shard block.ShardID) View {
	snapshot := &f.Snapshots[f.viewHeight]
	return View{
		Store: f.stores[shard].WithContext(f.t.Context()), Shard: shard, ShardCount: shardCount, Height: f.viewHeight,
		Number: snapshot.Numbers[shard], Inbox: snapshot.Inboxes[shard], Window: f.windows[shard],
	}
}

func (f *fixture) getAnswer(shard block.ShardID, height block.Height, request *wire.ShardQuery) *wire.ShardAnswer {
	f.t.Helper()
	answer, err := Answer(f.getView(shard), height, request)
	requireNoError(f.t, err)
	return answer
}

func (f *fixture) readAccounts(ids []block.AccountID, height block.Height) ([]AccountResult, error) {
	byID := make(map[block.AccountID]AccountResult)
	for shard := range block.ShardID(shardCount) {
		shardIDs := slices.DeleteFunc(slices.Clone(ids), func(id block.AccountID) bool { return id.Shard(shardCount) != shard })
		if len(shardIDs) == 0 {
			continue
		}
		answer, err := Answer(f.getView(shard), height, NewAccountsQuery(&chain.View{Shards: make([]chain.ShardStatus, shardCount)}, shardIDs))
		if err != nil {
			return nil, err
		}
		decoded, err := DecodeAccounts(answer, shardIDs)
		requireNoError(f.t, err)
		for _, result := range decoded {
			byID[result.ID] = result
		}
	}
	results := make([]AccountResult, len(ids))
	for position, id := range ids {
		results[position] = byID[id]
	}
	return results, nil
}

func (f *fixture) getExpectedAccount(id block.AccountID, height block.Height) AccountResult {
	a, exists := f.Snapshots[height].Accounts[id]
	net := a.GetNetBalance() + int64(a.Incoming)
	a.Balance, a.Overdrawn = uint64(max(net, 0)), uint64(max(-net, 0))
	return AccountResult{ID: id, Exists: exists, Account: a.Account, Incoming: a.Incoming, Excess: a.Excess}
}

func TestAccountsMatchTheModelAtEveryHeight(t *testing.T) {
	f := newFixture(t, 200)
	ids := []block.AccountID{7, 7, ^block.AccountID(0)}
	for id := range block.AccountID(120) {
		ids = append(ids, id)
	}
	checkHeights := func(firstHeight block.Height) {
		for height := firstHeight; height <= f.viewHeight; height++ {
			results, err := f.readAccounts(ids, height)
			requireNoError(t, err)
			for position, id := range ids {
				if expected := f.getExpectedAccount(id, height); results[position] != expected {
					t.Fatalf("at height %d of %d the account is %+v, expected %+v", height, f.viewHeight, results[position], expected)
				}
			}
		}
		if _, err := f.readAccounts(ids, f.viewHeight+1); err == nil {
			t.Fatalf("a view at height %d answers for the next height", f.viewHeight)
		}
	}
	for _, f.viewHeight = range []block.Height{0, 1, 77, 200} {
		checkHeights(0)
	}
	// A window may have started at any height, and may be ahead of the view.
	for f.viewHeight = 0; f.viewHeight <= f.Height(); f.viewHeight++ {
		f.setWindows(f.viewHeight/17*17*(f.viewHeight%2), min(f.Height(), f.viewHeight+f.viewHeight%5))
		checkHeights(f.viewHeight - min(f.viewHeight, 8))
	}
}

func TestAccountRangesSumToTheSupply(t *testing.T) {
	const rangeSize = 4
	f := newFixture(t, 100)
	for height := range f.Height() + 1 {
		var sum uint64
		count := 0
		for position := range 2 * shardCount {
			shard, firstIndex := block.ShardID(position/2), (block.AssetID(position%2) * ledgertest.SecondAsset).GetFirstIndex()
			for index, end := firstIndex, firstIndex; index == end; end += rangeSize {
				decoder := NewAccountDecoder(f.getAnswer(shard, height, &wire.ShardQuery{Query: &wire.ShardQuery_AccountRange{
					AccountRange: &wire.AccountRangeQuery{FirstIndex: index, Count: rangeSize},
				}}))
				for ; decoder.HasNext(); index++ {
					actual := decoder.DecodeAccount(block.NewAccountID(shard, index, shardCount))
					if expected := f.getExpectedAccount(actual.ID, height); actual != expected {
						t.Fatalf("at height %d the account is %+v, expected %+v", height, actual, expected)
					}
					sum, count = sum+actual.Balance-actual.Overdrawn, count+1
				}
			}
		}
		for id, overflow := range f.Snapshots[height].Accounts {
			if id.IsSystem(shardCount) {
				sum, count = sum+overflow.Balance, count+1
			}
		}
		if sum != f.Genesis.GetSupply() || count != len(f.Snapshots[height].Accounts) {
			t.Fatalf("at height %d, %d accounts hold %d", height, count, sum)
		}
	}
}

func (f *fixture) listExpectedEntries(query *wire.StatementQuery, height block.Height) (entries []*wire.StatementEntry) {
	account := block.AccountID(query.GetAccount())
	balance, externalIDs := int64(f.Snapshots[0].Accounts[account].Balance), map[block.Key]string{}
	for _, payment := range f.Payments() {
		if payment.From != account && payment.To != account || payment.Height > height {
			continue
		}
		entry := &wire.StatementEntry{
			Height: uint64(payment.Height), Id: payment.ID[:], From: uint64(payment.From), Kind: uint32(payment.Kind),
			Counterparty: uint64(payment.From + payment.To - account), Amount: int64(payment.Amount), Reference: payment.Reference,
			Code: uint32(payment.GetLabels().Code), ExternalId: payment.GetLabels().ExternalID,
		}
		if payment.From == account {
			entry.Amount = -entry.Amount
		}
		externalIDs[payment.Key()] = entry.ExternalId
		if payment.Kind == block.KindOverflow && payment.From == account {
			entry.ExternalId = externalIDs[payment.Diverted]
		}
		if payment.From.Shard(shardCount) == account.Shard(shardCount) {
			entry.Timestamp = uint64(f.Blocks[payment.Height-1].Entry.Timestamp)
		}
		if targetID := payment.GetDetails().TargetID; targetID != (block.OperationID{}) {
			entry.TargetId = targetID[:]
		}
		balance += entry.Amount
		hasID := query.Id == nil || bytes.Equal(query.Id, entry.Id) || payment.Kind != block.KindRefund && bytes.Equal(query.Id, entry.TargetId)
		entry.Balance, entry.Overdrawn = uint64(max(balance, 0)), uint64(max(-balance, 0))
		if entry.Height >= query.GetMinHeight() && hasID && (query.Reference == "" || query.Reference == entry.Reference) &&
			(query.ExternalId == "" || query.ExternalId == entry.ExternalId) {
			entries = append(entries, entry)
		}
	}
	if query.GetDescending() {
		slices.Reverse(entries)
	}
	return entries
}

// readAllPages returns a whole statement and its number of pages.
func readAllPages(t testing.TB, view View, height block.Height, query *wire.StatementQuery) (entries []*wire.StatementEntry, pageCount int) {
	for query.Cursor = nil; pageCount == 0 || query.Cursor != nil; pageCount++ {
		answer, err := Answer(view, height, &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: query}})
		requireNoError(t, err)
		page := answer.GetStatement()
		if len(page.GetEntries()) > int(query.GetLimit()) {
			t.Fatalf("a page has %d entries, above the limit of %d", len(page.GetEntries()), query.GetLimit())
		}
		entries, query.Cursor = append(entries, page.GetEntries()...), page.GetNext()
	}
	return entries, pageCount
}

func TestStatementPagesMatchTheModel(t *testing.T) {
	f, random := newFixture(t, 900), rand.New(rand.NewPCG(3, 3))
	for range 200 {
		f.viewHeight = min(f.Height(), block.Height(random.IntN(1800)))
		height := min(f.viewHeight, block.Height(random.IntN(1800)))
		query := &wire.StatementQuery{
			Account: 1 + random.Uint64N(1+random.Uint64N(60)), MinHeight: random.Uint64N(2) * random.Uint64N(uint64(height)+2),
			Descending: random.IntN(2) == 0, Limit: []uint32{1, 2, 3, 10, MaxStatementEntries}[random.IntN(5)],
		}
		actual, pageCount := readAllPages(t, f.getView(block.AccountID(query.Account).Shard(shardCount)), height, query)
		expected := f.listExpectedEntries(query, height)
		if !slices.EqualFunc(actual, expected, func(a, b *wire.StatementEntry) bool { return proto.Equal(a, b) }) {
			t.Fatalf("%v at height %d of %d gives\n%v\nexpected\n%v", query, height, f.viewHeight, actual, expected)
		}
		if expectedCount := 1 + max(len(expected)-1, 0)/int(query.Limit); pageCount != expectedCount {
			t.Fatalf("%v has %d pages, expected %d", query, pageCount, expectedCount)
		}
	}
}

func TestBodiesAndPaths(t *testing.T) {
	f := newFixture(t, 60)
	for _, ordered := range f.Blocks {
		shard, height := ordered.Header.Shard, ordered.Entry.Height
		bodies := &wire.ShardQuery{Query: &wire.ShardQuery_Bodies{Bodies: &wire.BodiesQuery{FirstNumber: uint64(ordered.Header.Number), Count: 1}}}
		if _, err := Answer(f.getView(shard), height-1, bodies); err == nil || !bytes.Equal(f.getAnswer(shard, height, bodies).GetBodies()[0], ordered.EncodedBody) {
			t.Fatalf("the body of height %d is wrong, or is served at the height before", height)
		}
		for position, operation := range ordered.Body.Operations {
			if operation.Kind == block.KindExpireHold {
				continue
			}
			request := &wire.ShardQuery{Query: &wire.ShardQuery_OperationPath{OperationPath: &wire.OperationQuery{From: uint64(operation.From), Id: operation.ID[:], IsPayer: true}}}
			path, _ := evidence.ProveOperation(ordered.Body, position, evidence.Recipient{IsPayer: true})
			expected := &wire.MerklePath{Height: uint64(height), Path: path}
			if !proto.Equal(f.getAnswer(shard, f.Height(), request).GetPath(), expected) || f.getAnswer(shard, height-1, request).GetPath() != nil {
				t.Fatalf("the path of operation %d of height %d is wrong, or is served at the height before", position, height)
			}
		}
	}
}

func TestAnswerHasLongRecordsOnlyFromFormat5(t *testing.T) {
	account := state.Account{Overdrawn: 900, Held: 3, Limits: block.Limits{block.NewLimit(8)}, FreezeCauses: 1}
	account.Counters[block.DailyDebitLimit] = state.Counter{Sum: 2, Period: block.Period{LastDay: 20_000}}
	for format, expectedFlag := range map[block.Format]byte{block.Format4: extendedFlag, block.Format5: longFlag | heldFlag} {
		credited := account
		encoded := appendAccount(nil, &credited, 7, 0, format)
		decoder := NewAccountDecoder(&wire.ShardAnswer{Accounts: encoded})
		actual, expected := decoder.DecodeAccount(1), AccountResult{ID: 1, Exists: true, Account: credited, Incoming: 7}
		if err := decoder.Finish(); actual != expected || err != nil || encoded[0] != expectedFlag|incomingFlag {
			t.Errorf("format %s: the flags are %#x and the account is %+v (%v), expected %+v", format, encoded[0], actual, err, expected)
		}
	}
}

func FuzzAccountDecoder(f *testing.F) {
	f.Add(appendAccount(nil, &state.Account{Balance: 900, Held: 3, FreezeCauses: 1, Code: 7}, 7, 0, block.Format5))
	f.Add(appendAccount(nil, &state.Account{Overdrawn: 900}, 7, 0, block.Format4))
	f.Add(appendAccount(nil, &state.Account{Overdrawn: 900}, 7, 0, block.Format5))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := NewAccountDecoder(&wire.ShardAnswer{Accounts: data})
		for count := 1; decoder.HasNext(); count++ {
			decoder.DecodeAccount(1)
			if count > len(data) {
				t.Fatalf("%d bytes gave %d accounts", len(data), count)
			}
		}
	})
}
