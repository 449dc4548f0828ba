package store

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// installStatePeer returns a replica that keeps no ID of the blocks of snapshot.
func (f *fixture) installStatePeer(snapshot *wire.ShardSnapshot) *fixture {
	peer := newFixture(f.t, f.history, 2)
	peer.location = f.location
	requireNoError(f.t, InstallState(f.t.Context(), peer.getOptions(), snapshot))
	requireNoError(f.t, peer.openStore())
	return peer
}

// replaceSnapshot repairs snapshot as if none of its blocks could be executed again.
func (f *fixture) replaceSnapshot(snapshot *wire.ShardSnapshot) *wire.ShardSnapshot {
	replaced, err := ReplaceSnapshot(f.t.Context(), Replacement{
		Options: f.getOptions(), Sources: []*wire.ShardSnapshot{snapshot}, IsDamage: func(error) bool { return true },
		LastNumber: block.Number(snapshot.GetNumber()), MaxHeight: block.Height(snapshot.GetHeight()),
		Reexecute: func(*wire.ShardSnapshot, block.Number) (*wire.ShardSnapshot, error) { return nil, ErrInvalidSnapshot },
	})
	requireNoError(f.t, err)
	return replaced
}

// findIDAt returns the error of the duplicate check of an unused UUIDv7.
func (f *fixture) findIDAt(g *generator, milliseconds uint64) error {
	key := block.Key{From: 1, ID: g.drawIDAt(milliseconds)}
	return f.store.WithContext(f.t.Context()).FindRecords([]block.Key{key}, func(int, Record) { f.t.Errorf("found the unused key %v", key) })
}

func (f *fixture) requireNoUsedIDIsNew() {
	f.t.Helper()
	for _, key := range f.keys {
		isFound := false
		err := f.store.WithContext(f.t.Context()).FindRecords([]block.Key{key}, func(int, Record) { isFound = true })
		if !errors.Is(err, ErrUnavailable) && (err != nil || !isFound) {
			f.t.Fatalf("the used key %v has no record and the error %v", key, err)
		}
	}
}

// The IDs that are dated a minute ahead show that no bound comes from the blocks' times.
func newSkewedGenerator() *generator {
	g := newGenerator(1, 40, 10)
	g.futureIDPercent, g.futureMilliseconds = 20, 60_000
	return g
}

const laterIDMilliseconds = testStartMilliseconds + 100_000

func TestChildrenOfALostParentSpanRefuseNoLaterID(t *testing.T) {
	t.Parallel()
	g := newSkewedGenerator()
	f, snapshot := newColdFixture(t, g.buildHistory(t, 40, 8), 2)
	parent := f.store.cold.Load().Spans[idTree][0]
	if parent.Level != 1 {
		t.Fatalf("the first span is %+v, expected a parent", parent)
	}
	f.location.Objects.DeleteObject(parent.Name)
	replaced := f.replaceSnapshot(snapshot)
	restored := f.installStatePeer(replaced)
	requireNoError(t, restored.findIDAt(g, laterIDMilliseconds))
	restored.requireNoUsedIDIsNew()

	limit, err := FindLostIDTime(t.Context(), f.getOptions(), replaced)
	requireNoError(t, err)
	requireNoError(t, restored.findIDAt(g, uint64(limit)/1000))
	requireError(t, restored.findIDAt(g, uint64(limit)/1000-512), ErrUnavailable)
}

func TestStoreWithoutColdIDsRefusesNoLaterIDAfterAnotherLoss(t *testing.T) {
	t.Parallel()
	for name, damageLocation := range map[string]func(*fixture, *wire.ShardSnapshot) *wire.ShardSnapshot{
		"another location": func(*fixture, *wire.ShardSnapshot) *wire.ShardSnapshot {
			return &wire.ShardSnapshot{IsIncomplete: true}
		},
		"repair without a descriptor": func(f *fixture, snapshot *wire.ShardSnapshot) *wire.ShardSnapshot {
			f.location.Objects.DeleteObject(snapshot.GetName())
			replaced := f.replaceSnapshot(snapshot)
			f.makeCold(replaced, 30)
			return replaced
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newSkewedGenerator()
			f := newFixture(t, g.buildHistory(t, 40, 8), 1)
			requireNoError(t, f.openStore())
			first := f.exportAt(30, nil)
			restored := f.installStatePeer(first)
			snapshot := restored.exportAt(40, damageLocation(restored, first))
			restored.makeCold(snapshot, 30)
			for _, replica := range []*fixture{restored, f.installPeer(snapshot)} {
				requireNoError(t, replica.findIDAt(g, laterIDMilliseconds))
				replica.requireNoUsedIDIsNew()
			}
		})
	}
}
