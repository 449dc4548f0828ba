package query

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

// setWindows gives each shard a window that started at firstHeight and has followed the chain up to lastHeight.
func (f *fixture) setWindows(firstHeight, lastHeight block.Height) {
	snapshot := &f.Snapshots[firstHeight]
	var cursors [shardCount]uint64
	for _, ordered := range f.Blocks[:firstHeight] {
		cursors[ordered.Header.Shard] = ordered.Header.InboxCursor
	}
	for shard := range f.windows {
		f.windows[shard] = NewInboxWindow(shardCount, firstHeight, snapshot.Numbers[shard], cursors[shard], snapshot.Inboxes[shard])
	}
	for _, ordered := range f.Blocks[firstHeight:lastHeight] {
		f.windows[ordered.Header.Shard].AddBlock(&ordered.Entry)
		for _, segment := range ordered.Outbox {
			f.windows[segment.Destination].AddSegment(block.InboxSegment{Height: ordered.Entry.Height, Credits: segment.Credits})
		}
	}
}

// The rate of credits rises and falls, so the ring grows and shrinks.
func TestWindowSumsMatchAScanOfTheCredits(t *testing.T) {
	const accountCount = 50
	random, window := rand.New(rand.NewPCG(1, 2)), NewInboxWindow(1, 0, 0, 0, nil)
	var segments []block.InboxSegment
	var header block.Header
	// consumedCounts has the number of consumed segments at each height, and blockHeights the heights of the shard's blocks.
	consumedCounts, blockHeights, largestRing := []int{0}, []block.Height{0}, 0
	for height := block.Height(1); height <= 600; height++ {
		consumedCount := consumedCounts[height-1]
		if random.IntN(3) == 0 {
			for end := consumedCount + random.IntN(len(segments)-consumedCount+1); consumedCount < end; consumedCount++ {
				header.InboxCursor += uint64(len(segments[consumedCount].Credits))
			}
			header.Number++
			window.AddBlock(&block.Entry{Header: header, Height: height})
			blockHeights = append(blockHeights, height)
		} else {
			credits := make([]block.Credit, 1+random.IntN(1+int(height/150%2^1)*200))
			for index := range credits {
				credits[index] = block.Credit{To: block.NewAccountID(0, random.Uint64N(accountCount), 1), Amount: 1 + random.Uint64N(1000)}
			}
			segments = append(segments, block.InboxSegment{Height: height, Credits: credits})
			window.AddSegment(segments[len(segments)-1])
		}
		consumedCounts, largestRing = append(consumedCounts, consumedCount), max(largestRing, len(window.ring))

		readHeight, expected := height-block.Height(random.Uint64N(min(uint64(height), 60))), map[uint64]uint64{}
		indexes := []uint64{random.Uint64N(accountCount), 3, random.Uint64N(accountCount), 3 + 1<<32}
		for _, segment := range segments[consumedCounts[readHeight]:] {
			for _, credit := range segment.Credits {
				if index := credit.To.Index(1); segment.Height <= readHeight && (index == indexes[0] || index == indexes[1] || index == indexes[2]) {
					expected[index] += credit.Amount
				}
			}
		}
		actual, isCovered := window.sumIncoming(readHeight, indexes)
		if isCovered != (readHeight >= blockHeights[max(0, len(blockHeights)-windowBlocks)]) || isCovered && !maps.Equal(actual, expected) {
			t.Fatalf("at height %d of %d the sums are %v (covered: %t), expected %v", readHeight, height, actual, isCovered, expected)
		}
	}
	if len(window.ring)*8 > largestRing {
		t.Errorf("the ring has %d elements after a peak of %d, expected at most an eighth", len(window.ring), largestRing)
	}
}

func TestSumOfABusyAccountIsExactAtTheEdgesOfPages(t *testing.T) {
	credits := make([]block.Credit, 4*pageCredits)
	for index := range credits {
		credits[index] = block.Credit{To: block.NewAccountID(0, 1, 1), Amount: uint64(index + 1)}
	}
	window := NewInboxWindow(1, 1, 0, 0, []block.InboxSegment{{Height: 1, Credits: credits}})
	edges := []uint64{0, 1}
	for start := uint64(pageCredits); start < uint64(len(credits)); start += pageCredits {
		edges = append(edges, start-2, start-1, start, start+1)
	}
	for position, cursor := range edges {
		for _, last := range edges[position:] {
			if actual, expected := window.sumCredits(1, cursor, last), (last*(last+1)-cursor*(cursor+1))/2; actual != expected {
				t.Errorf("the credits above %d, up to %d, sum to %d, expected %d", cursor, last, actual, expected)
			}
		}
	}
}

func TestOnlySmallReadsOfRecentHeightsAreCheap(t *testing.T) {
	// The last block of shard 0 keeps the limit rules.
	const tipHeight = 40
	f := newFixture(t, tipHeight)
	isCheap := func(height block.Height, count int) bool {
		return IsCheap(f.getView(0), height, &wire.ShardQuery{Query: &wire.ShardQuery_Accounts{Accounts: &wire.AccountsQuery{Indexes: make([]uint64, count)}}})
	}
	if isCheap(tipHeight, 1) {
		t.Error("a read without a window is cheap")
	}
	f.setWindows(0, tipHeight)
	if !isCheap(tipHeight, maxCheapWork) || isCheap(tipHeight, maxCheapWork+1) || IsCheap(f.getView(0), tipHeight, &wire.ShardQuery{}) {
		t.Errorf("at the tip, the cheap reads are not those of up to %d accounts", maxCheapWork)
	}
	previousHeight := block.Height(tipHeight)
	for f.Snapshots[previousHeight].Numbers[0] == f.Snapshots[tipHeight].Numbers[0] {
		previousHeight--
	}
	f.stores[0] = f.openStore(0, store.Tuning{MemtableEntries: 1})
	if isCheap(previousHeight, 1) {
		t.Error("a read before a block whose changes are in a table is cheap")
	}
	f.stores[0] = f.openStore(0, store.Tuning{})
	if !isCheap(previousHeight, maxCheapWork/earlierBlockWork) || isCheap(previousHeight, maxCheapWork/earlierBlockWork+1) {
		t.Errorf("below the tip, the cheap reads are not those of up to %d accounts", maxCheapWork/earlierBlockWork)
	}
	f.setWindows(tipHeight, tipHeight)
	if isCheap(previousHeight, 1) {
		t.Error("a read before the window is cheap")
	}
}

// openStore returns a store of the shard's blocks without a location.
func (f *fixture) openStore(shard block.ShardID, tuning store.Tuning) *store.Store {
	scheduler := simulator.NewScheduler(1)
	process := scheduler.NewProcess()
	opened, err := store.Open(store.Options{
		FS: scheduler.NewDisk().Mount(process), Directory: "shard", Loop: process.NewLoop("shard"), ChainID: f.ChainID, Shard: shard, ShardCount: shardCount,
		Tuning: tuning, LoadGenesis: func() (*state.State, error) { return ledgertest.NewGenesisState(shard), nil },
	})
	requireNoError(f.t, err)
	for _, ordered := range f.Blocks {
		if ordered.Header.Shard == shard {
			opened.SaveBody(ordered.Header.BodyHash, ordered.EncodedBody, func() {})
			scheduler.RunFor(time.Second)
			requireNoError(f.t, opened.Commit(&ordered.Entry, ordered.Body))
		}
	}
	scheduler.RunFor(time.Second)
	return opened
}

func TestWindowKeepsWhatAProjectionNeedsOfEachCredit(t *testing.T) {
	view := newFixture(t, 30).getView(0)
	first, second := view.Store.GetAccountID(1), view.Store.GetAccountID(2)
	credits := []block.Credit{{To: first, Amount: 1}, {To: second, Amount: 2}, {To: first, Amount: 3, Kind: block.KindReturnEscrow}, {To: first, Amount: 4}}
	credits[3].SetDetails(block.CreditDetails{Fields: block.Fields{ResolvedFields: block.ResolvedFields{IsForced: true}}})
	view.Window = NewInboxWindow(shardCount, 30, view.Number, 0, []block.InboxSegment{{Height: 30, Credits: credits}})
	r := reader{view: view, height: 30, number: view.Number}
	var actual []block.Credit
	requireNoError(t, r.visitIncomingOf([]uint64{1, 2, 1}, func(segment block.InboxSegment) { actual = append(actual, segment.Credits...) }))
	if expected := []block.Credit{credits[1], credits[0], credits[2], credits[3]}; !slices.Equal(actual, expected) {
		t.Errorf("the projection got %+v, expected %+v", actual, expected)
	}
}
