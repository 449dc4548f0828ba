package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

func (f *fixture) requireSavedNumbers(expected ...block.Number) {
	f.t.Helper()
	var numbers []block.Number
	for _, saved := range f.store.ListSavedBodies() {
		numbers = append(numbers, saved.Number)
		encoded, err := f.store.ReadBody(saved.Number, saved.Hash)
		if err != nil || !bytes.Equal(encoded, f.blocks[saved.Number-1].encoded) {
			f.t.Fatalf("saved block %d has %d bytes and the error %v, expected its body", saved.Number, len(encoded), err)
		}
	}
	if !slices.Equal(numbers, expected) {
		f.t.Fatalf("the store at block %d has saved %v, expected %v", f.store.Tip().Header.Number, numbers, expected)
	}
}

// newHolder returns a closed store that has committed 3 blocks, and saved those with the numbers.
func newHolder(t *testing.T, h *history, seed uint64, numbers ...block.Number) *fixture {
	f := newFixture(t, h, seed)
	requireNoError(t, f.openStore())
	f.commitThrough(3)
	for _, number := range numbers {
		f.store.SaveBody(f.blocks[number-1].entry.Header.BodyHash, f.blocks[number-1].encoded, func() {})
	}
	f.waitFor(f.store.Close)
	return f
}

func newCopySource(t *testing.T) (*fixture, *FileSet) {
	source := newFixture(t, newHistory(t, 1, 30, 6), 1)
	requireNoError(t, source.openStore())
	source.commitThrough(20)
	return source, source.createFileSet()
}

func TestInstallationKeepsLaterBodiesAcrossACrashAtAnyWrite(t *testing.T) {
	t.Parallel()
	source, fileSet := newCopySource(t)
	for faultIndex, isReached := 0, func() bool { return true }; isReached(); faultIndex++ {
		for _, losesPower := range []bool{true, false} {
			f := newHolder(t, source.history, uint64(faultIndex), 21, 22)
			isReached = f.injectFault(faultIndex, true)
			if err := f.installFileSet(fileSet, ""); !isReached() {
				requireNoError(t, err)
			}
			f.crashProcess(losesPower)
			requireNoError(t, f.openStore())
			f.requireSavedNumbers(21, 22)
		}
	}
}

func TestInstallationKeepsOnlyTheIntactBodiesAboveItsTip(t *testing.T) {
	t.Parallel()
	source, fileSet := newCopySource(t)
	f := newHolder(t, source.history, 1, 20, 21, 22, 23)
	damaged := f.store.saved[f.blocks[21].entry.Header.BodyHash].start
	path := f.store.log.getPath(damaged.getSegment())
	data := f.readFile(path)
	data[damaged.add(recordHeaderBytes+hashBytes).getOffset()]++
	f.writeFile(path, data)
	requireNoError(t, f.fs.Remove(f.store.catalog.getPath(manifestName)))
	requireNoError(t, f.installFileSet(fileSet, ""))
	requireNoError(t, f.openStore())
	f.requireSavedNumbers(21, 23)
	f.finishAndVerify()
}
