package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestForeignEntriesAreIgnoredAndKept(t *testing.T) {
	options := buildOptions(vfs.Default)
	options.Directory = t.TempDir()
	writeData := func() {
		data, err := Open(options)
		requireNoError(t, err)
		requireNoError(t, data.Log.Write([]LogChange{{Checkpoint: buildCheckpoint(1), Entries: buildEntries(1, 2, 9)}}))
		requireNoError(t, data.Log.WriteCheckpoint(buildCheckpoint(5)))
		requireNoError(t, data.FinishRepair())
		requireNoError(t, data.Close())
	}
	writeData()
	requireNoError(t, os.MkdirAll(filepath.Join(options.Directory, currentDirectory, "log/.snapshot/hourly.0"), 0o700))
	for range 3 {
		writeData()
		requireNoError(t, Quarantine(options.FS, options.Directory))
	}
	renamed := filepath.Join(options.Directory, damagedDirectory+".foreign-1")
	children, _ := filepath.Glob(renamed + "/*")
	grandchildren, _ := filepath.Glob(renamed + "/*/*")
	if entries, expected := append(children, grandchildren...), []string{renamed + "/log", renamed + "/log/.snapshot"}; !slices.Equal(entries, expected) {
		t.Errorf("the remaining entries are %v, expected %v", entries, expected)
	}
}
