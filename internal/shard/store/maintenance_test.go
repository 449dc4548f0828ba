package store

import (
	"testing"
	"time"
)

func TestOnlyABusyStoreGrowsItsMemtables(t *testing.T) {
	const blockCount, growth = 40, 4
	h := newHistory(t, 1, blockCount, 20)
	countFlushes := func(growth int, blockInterval time.Duration) (flushCount int) {
		f := newFixture(t, h, 1)
		f.tuning.MemtableGrowth, f.tuning.SnapshotEntries = growth, 1e6
		requireNoError(t, f.openStore())
		for number := 1; number <= blockCount; number++ {
			previous := f.store.flush.indexedNumber
			f.commitThrough(number)
			f.scheduler.RunFor(blockInterval)
			if f.store.flush.indexedNumber != previous {
				flushCount++
			}
		}
		f.finishAndVerify()
		return flushCount
	}
	fixedCount, quietCount, busyCount := countFlushes(0, 2*busyFlushInterval), countFlushes(growth, 2*busyFlushInterval), countFlushes(growth, busyFlushInterval/100)
	if quietCount != fixedCount || busyCount > fixedCount/2 || busyCount < fixedCount/growth {
		t.Errorf("a quiet and a busy store flushed %d and %d times, expected %d and a quarter to a half of that", quietCount, busyCount, fixedCount)
	}
}

func TestChangesOfARunningFlushAreNotInMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 3, 4), 1)
	f.tuning = Tuning{}
	requireNoError(t, f.openStore())
	f.commitThrough(3)
	if !f.store.HasChangesInMemory(2) {
		t.Fatal("before any flush, the changes of block 3 are not in memory")
	}
	f.store.FlushTip()
	if f.store.HasChangesInMemory(2) || !f.store.HasChangesInMemory(3) {
		t.Errorf("during the flush of block 3, HasChangesInMemory is %t after block 2 and %t after block 3, expected false and true",
			f.store.HasChangesInMemory(2), f.store.HasChangesInMemory(3))
	}
}
