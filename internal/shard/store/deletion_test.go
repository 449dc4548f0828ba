package store

import (
	"slices"
	"testing"
)

func TestColdReadsFollowALocationThatHasLostItsNewestSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 34, 4), 1)
	requireNoError(t, f.openStore())
	kept := f.exportAt(2, nil)
	for number := 4; number <= 30; number += 2 {
		kept = f.exportAt(number, kept)
	}
	keptNames := f.location.Objects.ListNames("")
	f.makeCold(f.exportAt(32, kept), 20) // The 16th snapshot lists all earlier spans through its summary.
	for _, name := range f.location.Objects.ListNames("") {
		if !slices.Contains(keptNames, name) {
			f.location.Objects.DeleteObject(name)
		}
	}
	f.makeCold(kept, 20)
	requireNoError(t, f.verifyStore(t, f.store))
	f.exportAt(34, kept)
	f.finishAndVerify()
}
