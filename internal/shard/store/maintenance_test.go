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
			if f.scheduler.RunFor(blockInterval); f.store.flush.indexedNumber != previous {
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
