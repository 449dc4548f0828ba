package store

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (f *fixture) createResumableFileSet() (fileSet *FileSet) {
	f.waitFor(func(done func()) {
		f.store.CreateResumableFileSet(func(created *FileSet, err error) {
			requireNoError(f.t, err)
			fileSet = created
			done()
		})
	})
	return fileSet
}

// downloadHistory copies the missing files of fileSet below endIndex, and returns their names.
func (f *fixture) downloadHistory(fileSet *FileSet, endIndex int) (_ *HistoryInstaller, names []string, _ error) {
	files, err := OpenHistoryInstaller(f.fs, testDirectory)
	for index := 0; err == nil && index < min(endIndex, len(fileSet.Files)); index = files.FindMissingFile(index + 1) {
		file := fileSet.Files[index]
		data := make([]byte, file.Size)
		_, readErr := fileSet.ReadAt(file.Name, data, 0)
		requireNoError(f.t, readErr)
		if err = files.Append(data); err == nil {
			names, err = append(names, file.Name), files.EndFile("peer", index)
		}
	}
	return files, names, err
}

// finishHistory installs the rest of fileSet, verifies the store, and returns the names of the files that it has copied.
func (f *fixture) finishHistory(fileSet *FileSet) []string {
	f.t.Helper()
	files, names, err := f.downloadHistory(fileSet, len(fileSet.Files))
	requireNoError(f.t, err)
	if !files.IsComplete() {
		f.t.Fatalf("the copy is incomplete after the files %v", names)
	}
	requireNoError(f.t, files.GetInstaller().Finish())
	requireNoError(f.t, f.openStore())
	f.finishAndVerify()
	return names
}

func TestHistoryCopyContinuesOnlyFromADescendantOfItsFileSet(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 60, 8)
	// The twin has files with the same names and sizes.
	source, twin := newSourceAt(t, h, 30), newSourceAt(t, h, 30)
	first := source.createResumableFileSet()
	twin.scheduler.Random.Uint64()
	other := twin.createResumableFileSet()
	for _, test := range []struct {
		name          string
		createFileSet func() *FileSet
		isDescendant  bool
	}{
		{"another replica", func() *FileSet { return other }, false},
		{"the restarted source", func() *FileSet {
			source.commitThrough(45)
			source.crashProcess(true)
			requireNoError(t, source.openStore())
			return source.createResumableFileSet()
		}, true},
	} {
		f := newFixture(t, h, 2)
		_, staged, err := f.downloadHistory(first, len(first.Files)-1)
		requireNoError(t, err)
		f.crashProcess(true)
		if copied := f.finishHistory(test.createFileSet()); slices.Contains(copied, staged[2]) == test.isDescendant {
			t.Errorf("after the files %v, %s has supplied %v", staged, test.name, copied)
		}
	}
}

func TestCrashAtEveryWriteOfAHistoryCopy(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 30, 6)
	source := newSourceAt(t, h, 12)
	fileSets := []*FileSet{source.createResumableFileSet()}
	source.commitThrough(24)
	source.scheduler.RunFor(time.Second)
	// The other replica's files differ under the same names.
	other := newFixture(t, h, 3)
	requireNoError(t, other.openStore())
	other.commitThrough(24)
	fileSets = append(fileSets, source.createResumableFileSet(), other.createResumableFileSet())
	for faultIndex, isReached := 0, func() bool { return true }; isReached(); faultIndex++ {
		for _, last := range fileSets[1:] {
			f := newFixture(t, h, uint64(faultIndex))
			isReached = f.injectFault(faultIndex, true)
			for _, fileSet := range fileSets {
				_, _, _ = f.downloadHistory(fileSet, len(fileSet.Files)-1) // The fault may fail it.
			}
			f.crashProcess(true)
			f.finishHistory(last)
		}
	}
}

func TestHistoryCopyStaysOnlyBesideAStateOnlyStore(t *testing.T) {
	t.Parallel()
	source := newSourceAt(t, newHistory(t, 1, 20, 6), 20)
	fileSet := source.createResumableFileSet()
	for name, test := range map[string]struct {
		f           *fixture
		change      func(*fixture) error
		expectsCopy bool
	}{
		"Open of a state-only store": {source.copyStateFirst(20), (*fixture).openStore, true},
		"Open of a complete store":   {newSourceAt(t, source.history, 20), (*fixture).openStore, false},
		"Remove":                     {source.copyStateFirst(20), func(f *fixture) error { return Remove(f.fs, testDirectory) }, false},
		"NewInstaller": {source.copyStateFirst(20), func(f *fixture) error {
			_, err := NewInstaller(f.fs, testDirectory)
			return err
		}, false},
	} {
		f := test.f
		f.waitFor(f.store.Close)
		_, _, err := f.downloadHistory(fileSet, 3)
		requireNoError(t, err)
		requireNoError(t, test.change(f))
		if hasCopy := slices.ContainsFunc(f.disk.ListFiles(), func(path string) bool { return strings.Contains(path, historySuffix) }); hasCopy != test.expectsCopy {
			t.Errorf("after %s the files are %v, expected a copy of the history: %t", name, f.disk.ListFiles(), test.expectsCopy)
		}
	}
}
