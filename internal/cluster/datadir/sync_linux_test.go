package datadir

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/internal/platform/version"
)

func countUnsyncedPages(t *testing.T, path string) uint64 {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		t.Skip("cachestat needs Linux 6.5:", err)
	}
	return pages.Dirty + pages.Writeback
}

func TestOpenSyncsCopiedFiles(t *testing.T) {
	directory := t.TempDir()
	files := fstest.MapFS{OwnerFile: {Data: encodeOwner(version.Min, testOwner)}, "current/log/MANIFEST": {Data: []byte("content")}}
	if err := os.CopyFS(directory, files); err != nil {
		t.Fatal(err)
	}
	if countUnsyncedPages(t, filepath.Join(directory, OwnerFile)) == 0 {
		t.Skip("the file system reports no dirty page after a write")
	}
	lock, err := Open(directory, testOwner)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	for name := range files {
		if count := countUnsyncedPages(t, filepath.Join(directory, name)); count > 0 {
			t.Errorf("%s has %d unsynced pages after Open, expected 0", name, count)
		}
	}
}
