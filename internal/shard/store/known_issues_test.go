package store

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestNewIDNeedsNoLocationAfterTheFingerprintsWrap(t *testing.T) {
	t.Parallel()
	const wrapMilliseconds = 1 << 39
	g := newGenerator(1, 40, 0)
	f, _ := newColdFixture(t, g.buildHistory(t, 30, 20), 3)
	key := block.Key{From: 1, ID: g.drawIDAt(testStartMilliseconds + wrapMilliseconds + 3000)}
	knownbug.ExpectFailure(t, ErrUnavailable.Error(), f.store.FindRecords([]block.Key{key}, nil))
}

func TestLocalFilesStayFlatWithRandomIDs(t *testing.T) {
	t.Parallel()
	const period, blockCount = 20, 300
	f := newFixture(t, newGenerator(1, 40, 100).buildHistory(t, blockCount, 20), 1)
	f.tuning.ChunkBytes = 0
	requireNoError(t, f.openStore())
	var snapshot *wire.ShardSnapshot
	sizes := map[int]int{}
	for number := 2 * period; number <= blockCount; number += period {
		snapshot = f.exportAt(number, snapshot)
		f.makeCold(snapshot, number-period)
		_, sizes[number] = f.measureDisk()
	}
	var err error
	if early, late := sizes[blockCount/3], sizes[blockCount]; late > early*5/4 {
		err = fmt.Errorf("the local files grow from %d to %d bytes", early, late)
	}
	knownbug.ExpectFailure(t, "local files grow", err)
}
