package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDirectReaderReadsUnalignedRanges(t *testing.T) {
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, 3*directAlignment+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	read := NewDirectReader(vfs.Default, path)
	for _, offset := range []int{0, 1, directAlignment - 1, directAlignment, len(content) - 1} {
		for _, size := range []int{1, len(content) - offset} {
			if data, err := read(int64(offset), size); err != nil || !bytes.Equal(data, content[offset:][:size]) {
				t.Errorf("%d bytes at offset %d differ from the file, with error %v", size, offset, err)
			}
		}
		if _, err := read(int64(offset), len(content)-offset+1); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a read from offset %d past the end returned %v, expected %v", offset, err, ErrCorrupt)
		}
	}
}
