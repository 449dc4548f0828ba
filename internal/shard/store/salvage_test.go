package store

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// newSalvageFixture returns a closed store that has committed all blocks but the last two, and has saved those.
func newSalvageFixture(t *testing.T, segmentBytes int) *fixture {
	f := newFixture(t, newHistory(t, 1, 60, 10), 1)
	f.tuning.SegmentBytes = segmentBytes
	requireNoError(t, f.openStore())
	f.commitThrough(len(f.blocks) - 2)
	for _, pending := range f.blocks[len(f.blocks)-2:] {
		f.store.SaveBody(pending.entry.Header.BodyHash, pending.encoded, func() {})
	}
	f.waitFor(f.store.Close)
	return f
}

// listLostNumbers requires the right body or ErrNotFound for each block.
func (f *fixture) listLostNumbers(salvager *Salvager) (numbers []block.Number) {
	f.t.Helper()
	for _, original := range f.blocks {
		header := &original.entry.Header
		if encoded, err := salvager.ReadBody(header.Number, header.BodyHash); errors.Is(err, ErrNotFound) {
			numbers = append(numbers, header.Number)
		} else if err != nil || !bytes.Equal(encoded, original.encoded) {
			f.t.Fatalf("block %d has %d bytes and the error %v, expected its body", header.Number, len(encoded), err)
		}
	}
	return numbers
}

func TestSalvagerFindsTheBodiesAfterADamagedRecordHeader(t *testing.T) {
	t.Parallel()
	for _, segmentBytes := range []int{1000, 1 << 20} {
		f := newSalvageFixture(t, segmentBytes)
		info, err := f.store.getBlockInfo(20)
		requireNoError(t, err)
		file, err := f.fs.OpenReadWrite(f.store.log.getPath(info.bodyStart.getSegment()), vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.WriteAt(bytes.Repeat([]byte{1}, 2*recordHeaderBytes), info.bodyStart.getOffset())
		requireNoError(t, errors.Join(err, file.Close(), f.fs.Remove(f.store.catalog.getPath(manifestName))))
		salvager := NewSalvager(f.getOptions())
		for range 2 {
			if lost := f.listLostNumbers(salvager); !reflect.DeepEqual(lost, []block.Number{20}) {
				t.Errorf("with segments of %d bytes, the blocks %v are lost, expected only 20", segmentBytes, lost)
			}
		}
		bodies, err := salvager.readBodiesAbove(57)
		if expected := [][]byte{f.blocks[57].encoded, f.blocks[58].encoded, f.blocks[59].encoded}; err != nil || !reflect.DeepEqual(bodies, expected) {
			t.Errorf("readBodiesAbove returned %d bodies and %v, expected those of blocks 58 to 60", len(bodies), err)
		}
	}
}

// badSectorFS fails each read of a log that includes offset, while that is not negative.
type badSectorFS struct {
	vfs.FS
	offset *int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (fs badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	return badSectorFile{file, *fs.offset}, nil
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestSalvagerSkipsAnUnreadablePageUntilItIsReadable(t *testing.T) {
	t.Parallel()
	f, badOffset := newSalvageFixture(t, 1<<20), int64(2*salvagePageBytes)
	f.fs = badSectorFS{f.fs, &badOffset}
	salvager := NewSalvager(f.getOptions())
	if lost := f.listLostNumbers(salvager); len(lost) == 0 || lost[0] == 1 || lost[len(lost)-1] > 40 {
		t.Errorf("the blocks %v are lost, expected only those of the third page", lost)
	}
	badOffset = -1
	f.listLostNumbers(salvager) // The first miss makes it scan the segment again.
	if lost := f.listLostNumbers(salvager); len(lost) > 0 {
		t.Errorf("the blocks %v are still lost, expected none", lost)
	}
}

func TestRebuildDoesNotStartDuringAReadOutage(t *testing.T) {
	t.Parallel()
	f := newSalvageFixture(t, 1<<20)
	f.disk.ReadError = syscall.EIO
	_, err := NewSalvager(f.getOptions()).NewInstaller()
	requireError(t, err, syscall.EIO)
}
