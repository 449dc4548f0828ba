package store

import (
	"path"
	"slices"
	"strings"
	"testing"
)

func TestForeignEntriesAreIgnoredAndKept(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 40, 6), 1)
	requireNoError(t, source.openStore())
	source.commitThrough(20)

	f := newFixture(t, source.history, 2)
	addForeignEntries := func() {
		for _, name := range []string{".snapshot/hourly.0/MANIFEST", "lost+found/#12", "notes.txt"} {
			requireNoError(t, f.fs.MkdirAll(path.Join(testDirectory, path.Dir(name)), 0o700))
			f.writeFile(path.Join(testDirectory, name), []byte("foreign"))
		}
	}
	addForeignEntries()
	for _, number := range []int{3, 10} {
		requireNoError(t, f.openStore())
		f.commitThrough(number)
		f.waitFor(f.store.Close)
	}
	requireNoError(t, f.installFileSet(source.createFileSet(), ""))
	addForeignEntries()
	requireNoError(t, f.openStore())
	f.finishAndVerify()
	f.waitFor(f.store.Close)
	requireNoError(t, Remove(f.fs, testDirectory))

	files := f.disk.ListFiles()
	if len(files) != 6 || slices.ContainsFunc(files, func(file string) bool { return !strings.Contains(file, ".foreign-") }) {
		t.Errorf("the files after Remove are %v, expected the 6 foreign ones in renamed directories", files)
	}
}
