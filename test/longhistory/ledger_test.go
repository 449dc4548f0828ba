package longhistory

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/parallel"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/store"
)

const (
	shardCount     = 2
	openingBalance = 1 << 30
	blockInterval  = 250 * time.Millisecond
	// roundsPerChunk makes one chunk a second, as the uploader does.
	roundsPerChunk = 4
	// smallCacheBytes is full early in a run, so that its growth hides no other.
	smallCacheBytes = 4 << 20
)

type settings struct {
	// accountCount and blockTransfers are per shard.
	accountCount, blockTransfers int
	// A snapshot follows each snapshotChunks chunks, and all but the newest windowSnapshots are cold.
	snapshotChunks, windowSnapshots int
	hasRandomIDs                    bool
}

// ledger is a chain with one store per shard and a directory as its location. It has no network and no proofs.
type ledger struct {
	settings
	b       *testing.B
	genesis *wire.Genesis
	chainID block.Hash
	shards  [shardCount]*shard
	objects objectstore.Store
	writer  *location.Writer
	reader  *switchableLocation

	tip           block.Entry
	now           time.Time
	transferCount int
	snapshots     []*wire.HistorySnapshot
}

type shard struct {
	options store.Options
	store   *store.Store
	builder *state.Builder
	random  *rand.Rand
	payees  *rand.Zipf
	inbox   []block.InboxSegment
}

// switchableLocation lets the stores start again with an empty cache.
type switchableLocation struct{ *location.Reader }

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func newLedger(b *testing.B, chosen settings) *ledger {
	l := &ledger{settings: chosen, b: b, now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), reader: new(switchableLocation)}
	loadGenesis := func(id block.ShardID) *state.State {
		return state.NewState(state.SaltKey{}, id, shardCount, uint64(l.accountCount), func(uint64) state.Account { return state.Account{Balance: openingBalance} })
	}
	l.genesis = &wire.Genesis{
		FormatVersion: chain.FormatVersion, SaltKey: make([]byte, len(state.SaltKey{})), ShardCount: shardCount, Supply: uint64(shardCount * l.accountCount * openingBalance),
	}
	for id := range block.ShardID(shardCount) {
		opening := loadGenesis(id)
		root := opening.ComputeRoot()
		l.genesis.Shards = append(l.genesis.Shards, &wire.GenesisShard{AccountCount: opening.AccountCount(), TotalMoney: opening.TotalMoney(), StateRoot: root[:]})
	}
	l.chainID = chain.ComputeChainID(l.genesis)
	l.tip.ChainHash = l.chainID
	var err error
	l.objects, err = objectstore.Open(b.TempDir(), time.Minute)
	requireNoError(b, err)
	head, err := location.OpenOrEmpty(b.Context(), l.objects)
	requireNoError(b, err)
	l.writer, err = location.CreateWriter(b.Context(), head, location.OriginSource{
		Genesis: l.genesis, LoadState: func(id block.ShardID) (*state.State, error) { return loadGenesis(id), nil },
	})
	requireNoError(b, err)
	l.reader.Reader = location.NewReader(func(string) (objectstore.Store, error) { return l.objects, nil }, smallCacheBytes)
	for id := range block.ShardID(shardCount) {
		s := &shard{random: rand.New(rand.NewPCG(1, uint64(id))), builder: state.NewBuilder(loadGenesis(id), l.chainID, 1, 0, block.Hash{})}
		s.builder.Configure(state.Settings{Format: block.NewestFormat})
		s.payees = rand.NewZipf(s.random, 1.01, 100, uint64(l.accountCount-1))
		s.options = store.Options{
			FS: vfs.Default, Directory: filepath.Join(b.TempDir(), "shard"), Loop: eventloop.NewProcess(b.Context()).NewLoop("shard"), ChainID: l.chainID,
			Shard: id, ShardCount: shardCount, LoadGenesis: func() (*state.State, error) { return loadGenesis(id), nil }, Location: l.reader,
			OnError: func(err error) { panic(err) },
		}
		s.store, err = store.Open(s.options)
		requireNoError(b, err)
		l.shards[id] = s
	}
	return l
}

// runOnLoop returns what task passes to done.
func (s *shard) runOnLoop(task func(done func(error))) error {
	result := make(chan error, 1)
	s.options.Loop.Post(func() { task(func(err error) { result <- err }) })
	return <-result
}

// buildBlock has uniform payers, skewed payees and 30% of its transfers cross-shard.
func (l *ledger) buildBlock(s *shard) *state.SealedBlock {
	s.builder.OpenBlock(block.NewTimestamp(l.now))
	for _, segment := range s.inbox {
		s.builder.ConsumeSegment(segment)
	}
	s.inbox = nil
	for range l.blockTransfers {
		own, payer, payee := s.options.Shard, s.random.Uint64N(uint64(l.accountCount)), s.payees.Uint64()
		payeeShard := own
		if s.random.IntN(100) < 30 || payer == payee {
			payeeShard = (own + 1) % shardCount
		}
		transfer := block.Operation{From: block.NewAccountID(own, payer, shardCount), To: block.NewAccountID(payeeShard, payee, shardCount), Amount: 1 + s.random.Uint64N(5000)}
		high := uint64(l.now.UnixMilli()-s.random.Int64N(blockInterval.Milliseconds()))<<16 | 0x7000
		if l.hasRandomIDs {
			high = s.random.Uint64()&^0xf000 | 0x4000
		}
		binary.BigEndian.PutUint64(transfer.ID[:], high)
		binary.BigEndian.PutUint64(transfer.ID[8:], s.random.Uint64()>>2|1<<63)
		s.builder.Execute(&transfer)
	}
	return s.builder.Seal()
}

// appendChunk orders, uploads and commits one second of blocks, and returns one of its operations.
func (l *ledger) appendChunk() *block.Operation {
	var raw []*pollardv1.RawBlock
	var sealed [roundsPerChunk][shardCount]*state.SealedBlock
	var entries [roundsPerChunk][shardCount]block.Entry
	for round := range sealed {
		l.now, l.transferCount = l.now.Add(blockInterval), l.transferCount+shardCount*l.blockTransfers
		_ = parallel.ForEach(shardCount, shardCount, func(id int) error { // buildBlock cannot fail.
			sealed[round][id] = l.buildBlock(l.shards[id])
			return nil
		})
		for id, next := range sealed[round] {
			var config *wire.Config
			if l.tip.Height == 0 {
				config = &wire.Config{ActiveVersion: version.Max, Placements: make([]*wire.Placement, shardCount)}
			}
			height, timestamp := l.tip.Height+1, block.NewTimestamp(l.now)+block.Timestamp(id)
			l.tip = block.Entry{Header: next.Header, Height: height, Timestamp: timestamp, ChainHash: block.ExtendChainHash(l.tip.ChainHash, height, timestamp, next.Header.Hash())}
			encoded, err := location.NewRawBlock(&l.tip, nil, next.EncodedBody, config)
			requireNoError(l.b, err)
			entries[round][id], raw = l.tip, append(raw, encoded)
			for _, segment := range next.Outbox {
				payee := l.shards[segment.Destination]
				payee.inbox = append(payee.inbox, block.InboxSegment{Height: height, Credits: segment.Credits})
			}
		}
	}
	requireNoError(l.b, parallel.ForEach(shardCount+1, shardCount+1, func(id int) error {
		if id == shardCount {
			return l.writer.AppendBlocks(l.b.Context(), raw)
		}
		s := l.shards[id]
		return s.runOnLoop(func(done func(error)) {
			for _, blocks := range sealed[:roundsPerChunk-1] {
				s.store.SaveBody(blocks[id].Header.BodyHash, blocks[id].EncodedBody, func() {})
			}
			last := sealed[roundsPerChunk-1][id]
			s.store.SaveBody(last.Header.BodyHash, last.EncodedBody, func() {
				var err error
				for round := 0; round < roundsPerChunk && err == nil; round++ {
					err = s.store.Commit(&entries[round][id], sealed[round][id].Body)
				}
				done(err)
			})
		})
	}))
	return new(sealed[0][0].Body.Operations[0])
}

// takeSnapshot exports and verifies a snapshot, and moves the cold height.
func (l *ledger) takeSnapshot() {
	requireNoError(l.b, l.writer.Commit(l.b.Context()))
	next := &wire.HistorySnapshot{Height: uint64(l.tip.Height), Shards: make([]*wire.ShardSnapshot, shardCount)}
	previous := make([]*wire.ShardSnapshot, shardCount)
	if len(l.snapshots) > 0 {
		previous = l.snapshots[len(l.snapshots)-1].GetShards()
	}
	l.snapshots = append(l.snapshots[max(0, len(l.snapshots)-l.windowSnapshots):], next)
	config := l.getConfig()
	l.reader.SetConfig(config.GetHistory())
	requireNoError(l.b, parallel.ForEach(shardCount, shardCount, func(id int) error {
		s := l.shards[id]
		err := s.runOnLoop(func(done func(error)) {
			s.store.ExportSnapshot(previous[id], func(snapshot *wire.ShardSnapshot, err error) {
				next.Shards[id] = snapshot
				done(err)
			})
		})
		if err == nil {
			err = store.VerifySnapshot(l.b.Context(), l.reader, l.chainID, next.Shards[id], previous[id])
		}
		return err
	}))
	for _, s := range l.shards {
		s.options.Loop.Post(func() { s.store.SetHistory(config) })
	}
}

func (l *ledger) getConfig() *wire.Config {
	head := l.writer.Head()
	history := &wire.HistoryConfig{Location: l.objects.String(), VerifiedManifest: head.Number, VerifiedHeight: uint64(head.Height), Snapshot: l.snapshots[len(l.snapshots)-1]}
	if len(l.snapshots) > l.windowSnapshots {
		history.ColdHeight = l.snapshots[0].GetHeight()
	}
	return &wire.Config{History: history}
}

// answerQuery asks the first shard.
func (l *ledger) answerQuery(ctx context.Context, height block.Height, request *wire.ShardQuery) (*wire.ShardAnswer, error) {
	s := l.shards[0]
	view := query.View{Store: s.store.WithContext(ctx), ShardCount: shardCount, Height: l.tip.Height, Number: s.store.Tip().Header.Number, Inbox: s.inbox}
	return query.Answer(view, height, request)
}
