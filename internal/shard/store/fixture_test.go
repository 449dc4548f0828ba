package store

import (
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/shard/store/storetest"
)

const testDirectory = "data/shard"

// fixture runs one store on a simulated loop and disk, with thresholds that a few blocks reach.
type fixture struct {
	*history
	t         *testing.T
	tuning    Tuning
	scheduler *simulator.Scheduler
	disk      *simulator.Disk
	process   *simulator.Process
	fs        vfs.FS
	store     *Store
	location  *storetest.Location
	// savedCount is the number of blocks whose SaveBody was acknowledged.
	savedCount      int
	getOrderingTime func(block.Height) block.Timestamp
}

func newFixture(t *testing.T, h *history, seed uint64) *fixture {
	f := &fixture{history: h, t: t, scheduler: simulator.NewScheduler(seed), location: newTestLocation(h), getOrderingTime: getTestOrderingTime}
	f.tuning = Tuning{SegmentBytes: 3000, MemtableEntries: 100, SnapshotEntries: 400, ChunkBytes: 1}
	f.disk = f.scheduler.NewDisk()
	f.restartProcess()
	return f
}

func (f *fixture) restartProcess() {
	if f.process != nil {
		f.process.Kill()
	}
	f.process = f.scheduler.NewProcess()
	f.fs = f.disk.Mount(f.process)
}

func (f *fixture) getOptions() Options {
	return Options{
		FS: f.fs, Directory: testDirectory, Loop: f.process.NewLoop("shard"), ChainID: testChainID,
		Shard: testShard, ShardCount: testShardCount, LoadGenesis: f.loadGenesis, Location: f.location, Tuning: f.tuning,
		GetOrderingTime: f.getOrderingTime,
	}
}

func (f *fixture) openStore() (err error) {
	f.store, err = Open(f.getOptions())
	return err
}

// waitFor runs start and reports whether its callback ran before the process stopped.
func (f *fixture) waitFor(start func(done func())) (isDone bool) {
	f.t.Helper()
	start(func() { isDone = !f.process.IsStopped() })
	if !f.scheduler.RunUntil(time.Minute, func() bool { return isDone || f.process.IsStopped() }) {
		f.t.Fatal("the callback did not run")
	}
	return isDone
}

// commitThrough saves and commits blocks up to number, unless the process stops. Like a shard, it saves a
// few bodies ahead.
func (f *fixture) commitThrough(number int) {
	f.t.Helper()
	for next := int(f.store.Tip().Header.Number); next < number; next++ {
		last := min(next+f.scheduler.Random.IntN(3), number-1)
		for _, pending := range f.blocks[next:last] {
			f.store.SaveBody(pending.entry.Header.BodyHash, pending.encoded, func() {})
		}
		if !f.waitFor(func(done func()) {
			f.store.SaveBody(f.blocks[last].entry.Header.BodyHash, f.blocks[last].encoded, done)
		}) {
			return
		}
		f.savedCount = max(f.savedCount, last+1)
		body := f.blocks[next].body
		if f.scheduler.DrawBool(0.5) {
			body = nil
		}
		requireNoError(f.t, f.store.Commit(&f.blocks[next].entry, body))
	}
}

// finishAndVerify commits the remaining blocks and requires the expected answer to every query.
func (f *fixture) finishAndVerify() {
	f.t.Helper()
	f.commitThrough(len(f.blocks))
	f.scheduler.RunFor(time.Second)
	requireNoError(f.t, cmp.Or(f.process.Err(), f.verifyStore(f.t, f.store)))
}

// verifier fails the test on a wrong answer, and collects errors.
type verifier struct {
	t   *testing.T
	err error
}

func (v *verifier) compare(query string, argument, actual, expected any, err error) {
	if err != nil {
		v.err = errors.Join(v.err, err)
	} else if !reflect.DeepEqual(actual, expected) {
		v.t.Fatalf("%s(%v) = %+v, expected %+v", query, argument, actual, expected)
	}
}

// verifyStore compares all queries up to the store's tip with the history, and returns their errors. The
// store may commit further blocks meanwhile.
func (h *history) verifyStore(t *testing.T, s *Store) error {
	v, s := &verifier{t: t}, s.WithContext(t.Context())
	state, tip := s.CloneState()
	tipNumber := tip.Header.Number
	if tipNumber > 0 {
		v.compare("CloneState", tipNumber, []any{tip, state.ComputeRoot()}, []any{h.blocks[tipNumber-1].entry, tip.Header.NewRoot}, nil)
	}
	for number := range tipNumber + 1 {
		h.verifyNumber(v, s, number)
	}
	actual := make([][]Record, len(h.keys))
	err := s.FindRecords(h.keys, func(keyIndex int, record Record) { actual[keyIndex] = append(actual[keyIndex], record) })
	for keyIndex, key := range h.keys {
		isCommitted := func(record Record) bool { return record.Number <= tipNumber }
		v.compare("FindRecords", key, filterSlice(actual[keyIndex], isCommitted), filterSlice(h.records[key], isCommitted), err)
		if err != nil {
			break
		}
	}
	for index := range state.AccountCount() {
		from := block.Number(index) % (tipNumber + 1)
		isInRange := func(number block.Number) bool { return number <= tipNumber }
		numbers, err := listBlockNumbers(s, index, BlockRange{First: from, Last: math.MaxUint64, Limit: math.MaxInt})
		expected := filterSlice(h.accountBlocks[index], func(number block.Number) bool { return from <= number && isInRange(number) })
		v.compare("ListAccountBlocks ascending", index, filterSlice(numbers, isInRange), expected, err)
		numbers, err = listBlockNumbers(s, index, BlockRange{Last: from, IsDescending: true, Limit: 5})
		expected = filterSlice(h.accountBlocks[index], func(number block.Number) bool { return number <= from })
		slices.Reverse(expected)
		v.compare("ListAccountBlocks descending", index, numbers, expected[:min(5, len(expected))], err)
		h.verifyParts(v, s, index, tipNumber)
	}
	return v.err
}

func (h *history) verifyNumber(v *verifier, s *Store, number block.Number) {
	expected := h.states[number]
	accounts, err := s.GetStateAt(number, 0, math.MaxUint64)
	v.compare("GetStateAt", number, accounts, expected, err)
	accounts, err = s.GetStateAt(number, uint64(number%30), 7)
	v.compare("GetStateAt of a range", number, accounts, expected[number%30:][:7], err)
	indexes := make([]uint64, len(expected)+1)
	for index := range indexes {
		indexes[index] = uint64(index)
	}
	accounts, err = s.GetAccountsAt(indexes, number)
	v.compare("GetAccountsAt", number, accounts, slices.Concat(expected, []state.Account{{}}), err)
	for _, height := range []block.Height{block.Height(3 * number), block.Height(3*number + 2)} {
		found, err := s.FindNumber(height)
		v.compare("FindNumber", height, found, number, err)
	}
	if number > 0 {
		original := h.blocks[number-1]
		entry, encoded, err := s.ReadBlock(number)
		v.compare("ReadBlock", number, []any{entry, encoded}, []any{original.entry, original.encoded}, err)
		encoded, err = s.ReadBody(number, original.entry.Header.BodyHash)
		v.compare("ReadBody", number, encoded, original.encoded, err)
	}
}

func filterSlice[T any](values []T, keep func(T) bool) (kept []T) {
	for _, value := range values {
		if keep(value) {
			kept = append(kept, value)
		}
	}
	return kept
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func listBlockNumbers(s *Store, accountIndex uint64, blocks BlockRange) (numbers []block.Number, _ error) {
	listed, err := s.ListAccountBlocks(accountIndex, blocks)
	for _, source := range listed {
		numbers = append(numbers, source.Number)
	}
	return numbers, err
}
