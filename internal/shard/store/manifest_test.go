package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestMergeReplacesATableWhoseFileIsMissing(t *testing.T) {
	f := newFixture(t, newHistory(t, 1, 60, 6), 1)
	f.fs = vfs.NewMem() // The simulated disk reports no error for the removal of a missing file.
	requireNoError(t, f.openStore())
	f.commitThrough(5)
	f.scheduler.RunFor(time.Second)
	name := f.store.catalog.getManifest().Tables[idTree][0].Name
	requireNoError(t, f.fs.Remove(f.store.catalog.getPath(name)))
	f.finishAndVerify()
	if new(f.store.catalog.getManifest()).getNameSet()[name] {
		t.Errorf("the manifest still lists %s, expected a merge to replace it", name)
	}
}
