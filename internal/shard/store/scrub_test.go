package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// scrubFixture is a store with a complete history, whose scrubber ran while the history was written.
type scrubFixture struct {
	*fixture
	reported []error
	// beforeRead, if not nil, may fail a read.
	beforeRead func() error
}

func newScrubFixture(t *testing.T, h *history, stepInterval time.Duration) *scrubFixture {
	f := &scrubFixture{fixture: newFixture(t, h, 1)}
	f.tuning.ScrubInterval, f.tuning.ScrubBytesPerSecond = stepInterval, verificationStepBytes*int(time.Second/stepInterval)
	options := f.getOptions()
	options.OnError = func(err error) { f.reported = append(f.reported, err) }
	options.FS = errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && f.beforeRead != nil {
			return f.beforeRead()
		}
		return nil
	}))
	var err error
	f.store, err = Open(options)
	requireNoError(t, err)
	f.finishAndVerify()
	f.waitFor(f.store.log.sync) // The scrubber ignores the unsynced end of the log.
	requireNoError(t, errors.Join(f.reported...))
	return f
}

func TestScrubReportsDamageInEachFile(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 20, 6)
	for _, path := range newScrubFixture(t, h, 10*time.Millisecond).disk.ListFiles() {
		for name, damage := range map[string]func(f *fixture, data []byte){
			"bit flip": func(f *fixture, data []byte) {
				data[len(data)-1] ^= 1
				f.writeFile(path, data)
			},
			"truncation": func(f *fixture, data []byte) { f.writeFile(path, data[:len(data)-1]) },
			"removal":    func(f *fixture, _ []byte) { requireNoError(t, f.fs.Remove(path)) },
		} {
			f := newScrubFixture(t, h, 10*time.Millisecond)
			data := f.readFile(path)
			if len(data) == 0 {
				continue
			}
			damage(f.fixture, data)
			f.scheduler.RunFor(2 * time.Second)
			if len(f.reported) != 1 || !errors.Is(f.reported[0], ErrCorrupt) || !strings.Contains(f.reported[0].Error(), f.fs.PathBase(path)) {
				t.Errorf("after the %s of %s, OnError received %v, expected one ErrCorrupt that names the file", name, path, f.reported)
			}
		}
	}
}

func TestScrubSkipsFilesThatTheStoreRemoved(t *testing.T) {
	t.Parallel()
	f := newScrubFixture(t, newHistory(t, 1, 20, 6), time.Second)
	f.scheduler.RunUntil(time.Hour, func() bool { return len(f.store.scrubber.remaining) == len(f.disk.ListFiles())-1 })
	f.deleteAsEarlierArchive(len(f.blocks))
	f.scheduler.RunFor(time.Second / 2)
	isListed := f.store.catalog.current.getNameSet()
	if !slices.ContainsFunc(f.store.scrubber.remaining, func(file File) bool { return !isListed[file.Name] }) {
		t.Fatal("archiving removed no file of the running pass")
	}
	f.scheduler.RunFor(5 * time.Minute)
	requireNoError(t, errors.Join(append(f.reported, f.process.Err())...))
}

func TestScrubKeepsItsRateAndStopsAtClose(t *testing.T) {
	t.Parallel()
	const stepCount, maxReadsPerStep = 200, 2
	f, readCount := newScrubFixture(t, newHistory(t, 1, 20, 6), time.Second), 0
	f.beforeRead = func() error {
		readCount++
		if readCount%10 == 0 {
			return syscall.EMFILE
		}
		return nil
	}
	f.scheduler.RunFor(stepCount * time.Second)
	requireNoError(t, errors.Join(append(f.reported, f.process.Err())...))
	if readCount < stepCount/2 || readCount > stepCount*maxReadsPerStep {
		t.Errorf("the scrubber made %d reads in the time of %d steps", readCount, stepCount)
	}
	f.waitFor(f.store.Close)
	readCount = 0
	f.scheduler.RunFor(time.Minute)
	if readCount != 0 {
		t.Errorf("the scrubber made %d reads after Close", readCount)
	}
}

func TestVerificationInStepsCoversWholeFiles(t *testing.T) {
	t.Parallel()
	// A table has up to 63 bytes of padding without a checksum, so each damaged range is longer.
	const stepBytes, damageBytes = 4200, 64
	f := newFixture(t, newHistory(t, 1, 30, 200), 1)
	f.tuning = Tuning{SegmentBytes: 30_000, MemtableEntries: 500, SnapshotEntries: 800}
	requireNoError(t, f.openStore())
	f.finishAndVerify()
	for _, file := range f.store.listWrittenFiles() {
		data := f.readFile(f.store.catalog.getPath(file.Name))
		verify := func() error {
			read := func(offset int64, size int) ([]byte, error) { return slices.Clone(data[offset:][:size]), nil }
			verifier, err := newFileVerifier(read, &f.store.catalog.current, file)
			requireNoError(t, err)
			if strings.HasSuffix(file.Name, ".snapshot") {
				return verifier.verifyAll(len(data) / 3)
			}
			return verifier.verifyAll(stepBytes)
		}
		requireNoError(t, verify())
		for offset := 0; offset+damageBytes <= len(data); offset += damageBytes {
			flipBits := func() { data[offset], data[offset+damageBytes-1] = data[offset]^1, data[offset+damageBytes-1]^1 }
			flipBits()
			if !errors.Is(verify(), disk.ErrCorrupt) {
				t.Fatalf("damage at offset %d of %s, which has %d bytes, is not detected", offset, file.Name, len(data))
			}
			flipBits()
		}
	}
}
