package store

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
)

const (
	testShard      = 1
	testShardCount = 64
	// testStartMilliseconds is a time in the year 2026.
	testStartMilliseconds = 1_780_000_000_000
)

var testChainID = block.Hash{1}

type testBlock struct {
	entry   block.Entry
	body    *block.Body
	encoded []byte
}

// generator builds one shard's blocks: uniform payers, skewed payees, and 30% of the transfers cross-shard
// in each direction.
type generator struct {
	random       *rand.Rand
	payees       *rand.Zipf
	builder      *state.Builder
	accountCount uint64
	// randomIDPercent is the share of IDs that are UUIDv4 and not UUIDv7.
	randomIDPercent int
	// futureIDPercent of the UUIDv7 are futureMilliseconds ahead.
	futureIDPercent    int
	futureMilliseconds uint64
	// hasAllKinds adds holds, captures, freezes, large splits and new accounts.
	hasAllKinds bool
	number      uint64
	// upgradeNumber, if not 0, is the first block of the newest format. The earlier ones have block.Format3.
	upgradeNumber uint64
	// timeOffset is added to the timestamps of new blocks.
	timeOffset time.Duration
}

func newGenerator(seed, accountCount uint64, randomIDPercent int) *generator {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0)), accountCount: accountCount, randomIDPercent: randomIDPercent}
	g.payees = rand.NewZipf(g.random, 1.01, 100, accountCount-1)
	genesis, _ := g.loadGenesis()
	g.builder = state.NewBuilder(genesis, testChainID, 1, 0, block.Hash{})
	return g
}

func (g *generator) loadGenesis() (*state.State, error) {
	return state.NewState(state.SaltKey{}, testShard, testShardCount, g.accountCount, func(index uint64) state.Account {
		return state.Account{Balance: 1_000_000, Treasury: index == 2}
	}), nil
}

func (g *generator) drawID() block.OperationID {
	milliseconds := testStartMilliseconds + g.number*250 + g.random.Uint64N(250)
	if g.futureIDPercent > 0 && g.random.IntN(100) < g.futureIDPercent {
		milliseconds += g.futureMilliseconds
	}
	id := g.drawIDAt(milliseconds)
	if g.random.IntN(100) < g.randomIDPercent {
		binary.BigEndian.PutUint64(id[:], g.random.Uint64()&^0xf000|0x4000)
	}
	return id
}

func (g *generator) drawIDAt(milliseconds uint64) (id block.OperationID) {
	binary.BigEndian.PutUint64(id[:], milliseconds<<16|0x7000|g.random.Uint64()&0xfff)
	binary.BigEndian.PutUint64(id[8:], g.random.Uint64()>>2|1<<63)
	return id
}

func (g *generator) drawTransfer(fromShard, toShard block.ShardID) block.Operation {
	const scatteringPrime = 7919
	payer, payee := g.random.Uint64N(g.accountCount), g.payees.Uint64()*scatteringPrime%g.accountCount
	if payer == payee {
		payer = (payer + 1) % g.accountCount
	}
	return block.Operation{
		ID: g.drawID(), Amount: 1 + g.random.Uint64N(5000),
		From: block.NewAccountID(fromShard, payer, testShardCount), To: block.NewAccountID(toShard, payee, testShardCount),
	}
}

func (g *generator) buildBlock(transferCount int) testBlock {
	return g.buildBlockWith(func() { g.executeTransfers(transferCount) })
}

func (g *generator) buildBlockWith(execute func()) testBlock {
	g.number++
	if g.number == g.upgradeNumber {
		g.builder.Configure(state.Settings{Format: block.NewestFormat})
	}
	timestamp := block.Timestamp((testStartMilliseconds+g.number*250)*1000) + block.Timestamp(g.timeOffset.Microseconds())
	g.builder.OpenBlock(timestamp)
	execute()
	sealed := g.builder.Seal()
	entry := block.Entry{Header: sealed.Header, Height: block.Height(3 * g.number), Timestamp: timestamp}
	return testBlock{entry: entry, body: sealed.Body, encoded: sealed.EncodedBody}
}

func (g *generator) executeTransfers(transferCount int) {
	const otherShard = 2
	var credits []block.Credit
	for range transferCount {
		toShard := block.ShardID(testShard)
		if g.random.IntN(100) < 30 {
			inbound := g.drawTransfer(otherShard, testShard)
			toShard, credits = otherShard, append(credits, inbound.NewCredit(inbound.To, inbound.Amount))
		}
		g.builder.Execute(new(g.drawTransfer(testShard, toShard)))
	}
	if len(credits) > 0 {
		g.builder.ConsumeSegment(block.InboxSegment{Height: block.Height(3*g.number - 1), Credits: credits})
	}
	if g.hasAllKinds {
		g.executeOtherKind()
	}
}

func (g *generator) executeOtherKind() {
	operation := g.drawTransfer(testShard, testShard)
	switch g.random.IntN(8) {
	case 0:
		operation.Kind = block.KindHold
	case 1:
		operation.Kind = block.KindHold
		g.builder.Execute(&operation)
		operation = block.Operation{Kind: block.KindCapture, ID: g.drawID(), From: operation.From, Details: &block.Details{Target: operation.Key()}}
	case 2:
		operation = block.Operation{Kind: block.KindFreeze, ID: operation.ID, From: operation.From}
	case 3:
		operation = block.Operation{Kind: block.KindCreateAccount, ID: operation.ID, Details: &block.Details{Shard: testShard}}
	case 4:
		operation = block.Operation{
			Kind: block.KindSplit, ID: operation.ID, From: operation.From, Amount: block.MaxLegs, Reference: "split",
			Details: &block.Details{Legs: slices.Repeat([]block.Leg{{To: operation.To, Amount: 1}}, block.MaxLegs)},
		}
	default:
		operation.Amount = block.MaxAmount
	}
	g.builder.Execute(&operation)
}

// history is a sequence of blocks with the expected answer to every query.
type history struct {
	*generator
	blocks []testBlock
	// states[n] holds the accounts after block n.
	states        [][]state.Account
	keys          []block.Key
	records       map[block.Key][]Record
	accountBlocks map[uint64][]block.Number
}

func newHistory(t testing.TB, seed uint64, blockCount, maxTransfers int) *history {
	return newGenerator(seed, 40, 50).buildHistory(t, blockCount, maxTransfers)
}

func (g *generator) buildHistory(t testing.TB, blockCount, maxTransfers int) *history {
	h := &history{generator: g, records: map[block.Key][]Record{}, accountBlocks: map[uint64][]block.Number{}}
	h.hasAllKinds, h.upgradeNumber = true, uint64(blockCount/2)
	shardState, _ := h.loadGenesis()
	h.recordState(shardState)
	for range blockCount {
		next := h.buildBlock(h.random.IntN(maxTransfers + 1))
		body, err := block.DecodeBody(next.encoded)
		requireNoError(t, err)
		requireNoError(t, shardState.ApplyBody(body, func(index uint64, _ state.ShortWords) {
			h.accountBlocks[index] = slices.Compact(append(h.accountBlocks[index], body.Number))
		}))
		h.blocks = append(h.blocks, next)
		h.recordState(shardState)
		h.recordKeys(body, next.entry.Height)
	}
	return h
}

func (h *history) recordState(shardState *state.State) {
	accounts := make([]state.Account, shardState.AccountCount())
	for index := range accounts {
		accounts[index] = shardState.GetAccount(uint64(index))
	}
	h.states = append(h.states, accounts)
}

func (h *history) recordKeys(body *block.Body, height block.Height) {
	body.VisitKeys(func(key block.Key, position int) {
		record := Record{Number: body.Number, Height: height, Epoch: body.Epoch, Position: position}
		if position < len(body.Operations) {
			record.Operation = &body.Operations[position]
		} else {
			record.Credit = &body.Segments[0].Credits[position-len(body.Operations)]
		}
		if h.records[key] == nil {
			h.keys = append(h.keys, key)
		}
		h.records[key] = append(h.records[key], record)
	})
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
