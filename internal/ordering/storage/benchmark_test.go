package storage

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func measureDirectory(directory string) (size int64) {
	// Pebble deletes files meanwhile, so a file that cannot be read counts as 0 bytes.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}

// BenchmarkLogDiskUsage reports the directory's peak size in each half of the run. One iteration is one
// checkpoint interval at a million transfers a second: 32 MiB of entries and a 6 MiB checkpoint.
func BenchmarkLogDiskUsage(b *testing.B) {
	const entryCount, batchEntries = 512, 16
	directory, payload := b.TempDir(), make([]byte, 6<<20)
	data, err := Open(Options{FS: vfs.Default, Directory: directory})
	requireNoError(b, err)
	var peaks [2]int64
	var index uint64
	for iteration := range b.N {
		for range entryCount / batchEntries {
			entries := buildEntries(1, index+1, index+batchEntries)
			for _, entry := range entries {
				entry.Data = payload[:(32<<20)/entryCount]
			}
			index += batchEntries
			requireNoError(b, data.Log.Write([]LogChange{{Entries: entries}}))
		}
		checkpoint := buildCheckpoint(index)
		checkpoint.State = payload
		requireNoError(b, data.Log.WriteCheckpoint(checkpoint))
		requireNoError(b, data.Log.Write([]LogChange{{CompactIndex: index}}))
		half := 2 * iteration / b.N
		peaks[half] = max(peaks[half], measureDirectory(directory))
	}
	requireNoError(b, data.Close())
	b.ReportMetric(float64(peaks[0])/1e6, "first-half-MB")
	b.ReportMetric(float64(peaks[1])/1e6, "second-half-MB")
}
