package store

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/store/storetest"
)

func newTestLocation(h *history) *storetest.Location {
	location := storetest.NewLocation()
	for _, ordered := range h.blocks {
		location.AddBlock(ordered.entry, ordered.encoded)
	}
	return location
}

// newPeer returns another open replica with the same location.
func (f *fixture) newPeer(seed uint64) *fixture {
	peer := newFixture(f.t, f.history, seed)
	peer.location, peer.tuning, peer.getOrderingTime = f.location, f.tuning, f.getOrderingTime
	requireNoError(f.t, peer.openStore())
	return peer
}

func (f *fixture) tryExport(previous *wire.ShardSnapshot) (snapshot *wire.ShardSnapshot, err error) {
	f.waitFor(func(done func()) {
		f.store.ExportSnapshot(previous, func(exported *wire.ShardSnapshot, exportErr error) {
			snapshot, err = exported, exportErr
			done()
		})
	})
	return snapshot, err
}

// exportAt commits the blocks up to number, and returns their verified snapshot.
func (f *fixture) exportAt(number int, previous *wire.ShardSnapshot) *wire.ShardSnapshot {
	f.t.Helper()
	f.commitThrough(number)
	snapshot, err := f.tryExport(previous)
	requireNoError(f.t, err)
	requireNoError(f.t, VerifySnapshot(f.t.Context(), f.location, testChainID, snapshot, previous))
	return snapshot
}

func newHistoryConfig(snapshot *wire.ShardSnapshot, coldHeight block.Height) *wire.Config {
	shards := make([]*wire.ShardSnapshot, testShardCount)
	shards[testShard] = snapshot
	return &wire.Config{ArchivedHeight: uint64(coldHeight), History: &wire.HistoryConfig{
		VerifiedHeight: snapshot.GetHeight(), ColdHeight: uint64(coldHeight), Snapshot: &wire.HistorySnapshot{Shards: shards},
	}}
}

// makeCold lets the store delete the blocks up to number, and waits for that.
func (f *fixture) makeCold(snapshot *wire.ShardSnapshot, number int) {
	f.store.SetHistory(newHistoryConfig(snapshot, f.blocks[number-1].entry.Height))
	f.scheduler.RunFor(2 * time.Second)
}

func (f *fixture) requireColdNumber(expected int) {
	f.t.Helper()
	if actual := f.store.GetColdNumber(); actual != block.Number(expected) || f.process.Err() != nil {
		f.t.Fatalf("cold number is %d with error %v, expected %d", actual, f.process.Err(), expected)
	}
}

// newColdFixture exports every period blocks, and then deletes all but the last few.
func newColdFixture(t *testing.T, h *history, period int) (f *fixture, snapshot *wire.ShardSnapshot) {
	f = newFixture(t, h, 1)
	requireNoError(t, f.openStore())
	for number := period; number <= len(h.blocks); number += period {
		snapshot = f.exportAt(number, snapshot)
	}
	f.makeCold(snapshot, len(h.blocks)-3)
	f.requireColdNumber(len(h.blocks) - 3)
	return f, snapshot
}

// TestColdHistoryGivesSameAnswers has two replicas with different tables, which export in turn and read each other's objects.
func TestColdHistoryGivesSameAnswers(t *testing.T) {
	t.Parallel()
	first := newFixture(t, newHistory(t, 1, 90, 8), 1)
	requireNoError(t, first.openStore())
	replicas := []*fixture{first, first.newPeer(2)}
	var snapshot *wire.ShardSnapshot
	for number := 2; number <= len(first.blocks); number += 2 {
		snapshot = replicas[number/2%2].exportAt(number, snapshot)
		for index, f := range replicas {
			f.commitThrough(number)
			if coldNumber := number - 5*index - 1; coldNumber > 0 && number%6 == 0 {
				f.makeCold(snapshot, coldNumber)
				f.requireColdNumber(coldNumber)
			}
			if number%30 == 0 {
				f.crashProcess(true)
				f.location.IsDown.Store(true)
				requireNoError(t, f.openStore())
				f.location.IsDown.Store(false)
				requireNoError(t, f.verifyStore(t, f.store))
			}
		}
	}
	if spans := first.store.cold.Load().Spans[idTree]; spans[0].Level != 1 {
		t.Fatalf("the spans are %+v, expected a summary", spans)
	}
}

func TestExportDoesNotDependOnReplica(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 30, 20), 1)
	requireNoError(t, f.openStore())
	f.tuning.SegmentBytes, f.tuning.MemtableEntries = 1000, 700
	own := f.exportAt(30, nil)
	f.getOrderingTime = nil
	if other := f.newPeer(2).exportAt(30, nil); own.GetName() != other.GetName() {
		t.Fatalf("the replicas exported %v and %v", own, other)
	}
}

func (f *fixture) measureDisk() (fileCount, size int) {
	for _, path := range f.disk.ListFiles() {
		fileCount++
		if !strings.HasSuffix(path, manifestName) {
			size += len(f.readFile(path))
		}
	}
	return fileCount, size
}

// TestLocalFilesStayFlat has IDs from a client whose clock is ahead, which stay local only until their time is cold.
func TestLocalFilesStayFlat(t *testing.T) {
	t.Parallel()
	const period, blockCount = 20, 600
	g := newGenerator(1, 40, 0)
	g.futureIDPercent, g.futureMilliseconds = 5, 3*period*250
	f := newFixture(t, g.buildHistory(t, blockCount, 20), 1)
	f.tuning.ChunkBytes = 0
	requireNoError(t, f.openStore())
	var snapshot *wire.ShardSnapshot
	var fileCounts, sizes []int
	for number := period; number <= blockCount; number += period {
		snapshot = f.exportAt(number, snapshot)
		f.makeCold(snapshot, max(1, number-period))
		fileCount, size := f.measureDisk()
		fileCounts, sizes = append(fileCounts, fileCount), append(sizes, size)
	}
	for _, series := range [][]int{fileCounts, sizes} {
		if third := len(series) / 3; slices.Max(series[2*third:]) > slices.Max(series[:third])*5/4 {
			t.Errorf("the series %v grows", series)
		}
	}
}

func TestDuplicateCheckOfNewIDsStaysLocal(t *testing.T) {
	t.Parallel()
	g := newGenerator(1, 40, 30)
	g.futureIDPercent, g.futureMilliseconds = 20, 1e9
	f, snapshot := newColdFixture(t, g.buildHistory(t, 60, 20), 3)
	restored := f.installPeer(snapshot)
	f.location.ReadCount.Store(0)
	for _, s := range []*Store{f.store, restored.store} {
		for g.number = 61; g.number < 300; g.number++ {
			key := block.Key{From: 1, ID: g.drawID()}
			requireNoError(t, s.WithContext(t.Context()).FindRecords([]block.Key{key}, func(int, Record) { t.Errorf("found the new key %v", key) }))
		}
		// No used ID passes for a new one, wherever its entry is.
		isCandidate := make([]bool, len(f.keys))
		s.MarkCandidates(f.keys, 0, isCandidate)
		for index, key := range f.keys {
			isFound := false
			if err := s.FindRecords([]block.Key{key}, func(int, Record) { isFound = true }); !isCandidate[index] || !isFound && !errors.Is(err, ErrUnavailable) {
				t.Fatalf("the used key %v has candidate flag %v and error %v", key, isCandidate[index], err)
			}
		}
	}
	if count := f.location.ReadCount.Load(); count != 0 {
		t.Fatalf("the checks made %d requests", count)
	}
}

// TestColdReadsMakeFewRequests has two levels of summaries, and in each span an ID with the first block's time.
func TestColdReadsMakeFewRequests(t *testing.T) {
	t.Parallel()
	const blockCount = 16*16 + 3
	g := newGenerator(1, 400, 0)
	h := &history{generator: g}
	for range blockCount {
		h.blocks = append(h.blocks, g.buildBlockWith(func() {
			late := g.drawTransfer(testShard, testShard)
			late.From, late.To = block.NewAccountID(testShard, g.number+1, testShardCount), block.NewAccountID(testShard, 0, testShardCount)
			current := late
			late.ID = g.drawIDAt(testStartMilliseconds)
			g.builder.Execute(&late)
			g.builder.Execute(&current)
		}))
	}
	f, _ := newColdFixture(t, h, 1)
	if spans := f.store.cold.Load().Spans[idTree]; spans[0].Level != 2 {
		t.Fatalf("the spans are %+v, expected two levels of summaries", spans)
	}
	requireRequests := func(name string, limit int64, isCorrect func(*Store) (bool, error)) {
		f.location.ReadCount.Store(0)
		if isExpected, err := isCorrect(f.store.WithContext(t.Context())); !isExpected || err != nil || f.location.ReadCount.Load() > limit {
			t.Errorf("%s: correct is %v after %d requests and error %v, expected at most %d", name, isExpected, f.location.ReadCount.Load(), err, limit)
		}
	}
	// Without a cache, the prefetch and the read each make their own requests.
	requireRequests("receipt", 12, func(s *Store) (isFound bool, err error) {
		err = s.FindRecords([]block.Key{h.blocks[99].body.Operations[1].Key()}, func(_ int, record Record) { isFound = record.Number == 100 })
		return isFound, err
	})
	if count := f.location.PrefetchCount.Load(); count != 1 {
		t.Errorf("the receipt prefetched the pages of its block %d times, expected once", count)
	}
	requireRequests("blocks of a dormant account", 6, func(s *Store) (bool, error) {
		numbers, err := listBlockNumbers(s, 101, BlockRange{Last: blockCount, IsDescending: true, Limit: 100})
		return slices.Equal(numbers, []block.Number{100}), err
	})
	requireRequests("newest blocks of a busy account", 0, func(s *Store) (bool, error) {
		numbers, err := listBlockNumbers(s, 0, BlockRange{Last: blockCount, IsDescending: true, Limit: 2})
		return slices.Equal(numbers, []block.Number{blockCount, blockCount - 1}), err
	})
	requireRequests("number of a height after the cold one", 0, func(s *Store) (bool, error) {
		number, err := s.FindNumber(3*(blockCount-3) + 1)
		return number == blockCount-3, err
	})
}

func TestOutageDelaysDeletionAndReads(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 40, 8), 1)
	requireNoError(t, f.openStore())
	snapshot := f.exportAt(30, nil)
	f.commitThrough(40)
	f.location.IsDown.Store(true)
	_, err := f.tryExport(snapshot)
	requireError(t, err, ErrUnavailable)
	f.makeCold(snapshot, 30)
	f.scheduler.RunFor(time.Minute)
	requireNoError(t, f.verifyStore(t, f.store))

	f.location.IsDown.Store(false)
	f.scheduler.RunFor(2 * deletionRetryDelay)
	f.requireColdNumber(30)
	f.location.IsDown.Store(true)
	f.requireOnlyUnavailability(f.verifyStore(t, f.store))
	f.location.IsDown.Store(false)
	f.finishAndVerify()
}

// requireOnlyUnavailability takes the joined errors of verifyStore.
func (f *fixture) requireOnlyUnavailability(err error) {
	f.t.Helper()
	if !errors.Is(err, ErrUnavailable) || errors.Is(err, ErrCorrupt) || errors.Is(err, errSegmentDeleted) || errors.Is(err, ErrNotFound) || f.process.Err() != nil {
		f.t.Fatalf("the errors are %v and %v, expected only ErrUnavailable", err, f.process.Err())
	}
}

func TestDamagedObjectsGiveNoWrongAnswer(t *testing.T) {
	t.Parallel()
	f, snapshot := newColdFixture(t, newHistory(t, 1, 18, 4), 1)
	for index, damaged := range f.location.Objects.ListNames("shards/") {
		f.location.Objects.Corrupt = func(name string, data []byte) {
			if name == damaged {
				data[index*index%len(data)] ^= 1
			}
		}
		// Only a snapshot's own state and descriptor belong to it.
		isOlder := (strings.Contains(damaged, "/state-") || strings.Contains(damaged, "/snapshot-")) && !strings.Contains(damaged, "-18-")
		if err := VerifySnapshot(t.Context(), f.location, testChainID, snapshot, nil); (err == nil) != isOlder || errors.Is(err, ErrInvalidSnapshot) {
			t.Errorf("verification with damage in %s has error %v", damaged, err)
		}
	}
	for _, kind := range []string{"-table-", "-span-", "-1-16-", "/state-", "blocks/"} {
		f.location.Objects.Corrupt = func(name string, data []byte) {
			if strings.Contains(name, kind) && name[len(name)-1]%2 == 0 || kind == "-1-16-" && strings.Contains(name, "-1-16-table") {
				data[len(data)/2] ^= 1
			}
		}
		f.requireOnlyUnavailability(f.verifyStore(t, f.store))
	}
}

func TestVerifySnapshotChecksOrderedRoot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 5, 4), 1)
	requireNoError(t, f.openStore())
	snapshot, other := f.exportAt(5, nil), f.blocks[4]
	other.entry.Header.NewRoot[0]++
	f.location.AddBlock(other.entry, other.encoded)
	requireError(t, VerifySnapshot(t.Context(), f.location, testChainID, snapshot, nil), ErrInvalidSnapshot)
	if err := InstallSnapshot(t.Context(), f.getOptions(), snapshot); err == nil || !strings.Contains(err.Error(), "state root") {
		t.Errorf("error is %v, expected a root mismatch", err)
	}
}

func TestVerifySnapshotFindsGap(t *testing.T) {
	t.Parallel()
	f, snapshot := newColdFixture(t, newHistory(t, 1, 6, 4), 2)
	for tree := range treeCount {
		descriptor, err := readDescriptor(t.Context(), f.location, testChainID, snapshot)
		requireNoError(t, err)
		descriptor.Spans[tree] = slices.Delete(descriptor.Spans[tree], 1, 2)
		data, err := json.Marshal(descriptor)
		requireNoError(t, err)
		incomplete := &wire.ShardSnapshot{Number: snapshot.GetNumber(), Height: snapshot.GetHeight()}
		incomplete.Name, err = f.location.WriteObject(t.Context(), "incomplete", data)
		requireNoError(t, err)
		requireError(t, VerifySnapshot(t.Context(), f.location, testChainID, incomplete, nil), ErrInvalidSnapshot)
	}
}

func TestExportEndsWhenStoreCloses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 5, 4), 1)
	requireNoError(t, f.openStore())
	f.commitThrough(5)
	var err error
	f.store.ExportSnapshot(nil, func(_ *wire.ShardSnapshot, exportErr error) { err = exportErr })
	f.waitFor(f.store.Close)
	requireError(t, err, context.Canceled)
}

func (f *fixture) installPeer(snapshot *wire.ShardSnapshot) *fixture {
	peer := newFixture(f.t, f.history, 3)
	peer.location = f.location
	requireNoError(f.t, InstallSnapshot(f.t.Context(), peer.getOptions(), snapshot))
	requireNoError(f.t, peer.openStore())
	return peer
}

func TestInstalledSnapshotContinues(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 60, 8), 1)
	requireNoError(t, source.openStore())
	var snapshot *wire.ShardSnapshot
	for number := 2; number <= 40; number += 2 {
		snapshot = source.exportAt(number, snapshot)
	}
	f := source.installPeer(snapshot)
	if tables := f.store.catalog.current.Tables[idTree]; f.store.Tip() != f.blocks[39].entry || len(tables) > 5 {
		t.Fatalf("the tip is %+v with tables %+v, expected block 40 and merged tables", f.store.Tip(), tables)
	}
	requireNoError(t, f.verifyStore(t, f.store))
	f.makeCold(snapshot, 10)
	f.requireColdNumber(40)
	snapshot = f.exportAt(55, snapshot)
	f.makeCold(snapshot, 50)
	f.requireColdNumber(50)
	f.finishAndVerify()

	copied := newFixture(t, f.history, 4)
	copied.location = f.location
	requireNoError(t, copied.installFileSet(f.createFileSet(), ""))
	copied.requireRecovery()
}

func TestCrashAtEveryWriteOfDeletion(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 20, 5), 1)
	source.tuning = Tuning{SegmentBytes: 1500, MemtableEntries: 100, SnapshotEntries: 1e6}
	requireNoError(t, source.openStore())
	snapshot := source.exportAt(16, nil)
	source.commitThrough(18)
	source.waitFor(source.store.Close)
	for faultIndex, isReached := 0, func() bool { return true }; isReached(); faultIndex++ {
		f := newFixture(t, source.history, uint64(faultIndex))
		f.disk, f.location, f.tuning, f.savedCount = source.disk.Clone(), source.location, source.tuning, source.savedCount
		f.restartProcess()
		requireNoError(t, f.openStore())
		isReached = f.injectFault(faultIndex, true)
		f.makeCold(snapshot, 15)
		f.crashProcess(faultIndex%2 == 0)
		f.requireRecovery()
		f.makeCold(snapshot, 15)
		f.requireColdNumber(15)
		current := f.store.catalog.current
		if files := f.disk.ListFiles(); len(files) != len(current.getNameSet()) || current.SealedSegments[0].MaxNumber <= 15 ||
			current.Tables[historyTree][0].LastNumber <= 15 || current.TrimmedEntries == 0 {
			t.Fatalf("after a fault at write %d, the files are %v", faultIndex, files)
		}
	}
}

func TestCrashAtEveryWriteOfInstallation(t *testing.T) {
	t.Parallel()
	source, snapshot := newColdFixture(t, newHistory(t, 1, 10, 5), 2)
	for faultIndex, isReached := 0, func() bool { return true }; isReached(); faultIndex++ {
		f := newFixture(t, source.history, uint64(faultIndex))
		f.location = source.location
		isReached = f.injectFault(faultIndex, true)
		err := InstallSnapshot(t.Context(), f.getOptions(), snapshot)
		f.crashProcess(faultIndex%2 == 0 || err == nil)
		f.requireRecovery()
		if number := f.store.Tip().Header.Number; number != 10 && (number != 0 || err == nil) {
			t.Fatalf("tip is %d after a fault at write %d and error %v", number, faultIndex, err)
		}
	}
}

func TestMergeLeavesReserveFree(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 40, 8), 1)
	requireNoError(t, f.openStore())
	hasMerged := func() bool { return f.store.catalog.current.Tables[idTree][0].Level > 0 }
	for _, limited := range []*limitedFS{
		{availableBytes: []uint64{backgroundReserveBytes + 100}},
		// Another writer takes the space after each merge has started.
		{availableBytes: []uint64{2 * backgroundReserveBytes, backgroundReserveBytes - 1}},
	} {
		limited.FS, f.store.options.FS = f.fs, limited
		f.commitThrough(int(f.store.Tip().Header.Number) + 15)
		f.scheduler.RunFor(time.Second)
		if files := f.disk.ListFiles(); hasMerged() || len(files) != len(f.store.catalog.current.getNameSet()) || f.process.Err() != nil {
			t.Fatalf("with free space %v, the files are %v and the error is %v", limited.availableBytes, files, f.process.Err())
		}
	}
	f.store.options.FS = f.fs
	f.finishAndVerify()
	if !hasMerged() {
		t.Fatal("no merge followed once the disk had space")
	}
}

// limitedFS reports each of availableBytes in turn.
type limitedFS struct {
	vfs.FS
	availableBytes []uint64
	callCount      int
}

func (l *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	l.callCount++
	return vfs.DiskUsage{AvailBytes: l.availableBytes[(l.callCount-1)%len(l.availableBytes)]}, nil
}
