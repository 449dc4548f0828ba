package store

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

// injectFault makes the write operation at faultIndex fail, or kill the process. isReached reports whether it has.
func (f *fixture) injectFault(faultIndex int, shouldKill bool) (isReached func() bool) {
	f.disk.BeforeWrite = func(errorfs.Op) error {
		faultIndex--
		if faultIndex != -1 {
			return nil
		}
		if shouldKill {
			f.process.Kill()
		}
		return errorfs.ErrInjected
	}
	return func() bool { return faultIndex < 0 }
}

func (f *fixture) crashProcess(losesPower bool) {
	f.process.Kill()
	f.disk.BeforeWrite = nil
	if losesPower {
		f.disk.LosePower()
	}
	f.restartProcess()
}

// requireRecovery opens the store, and requires every acknowledged body and the expected answers.
func (f *fixture) requireRecovery() {
	f.t.Helper()
	requireNoError(f.t, f.openStore())
	f.requireSavedBodies()
	requireNoError(f.t, f.verifyStore(f.t, f.store))
}

func (f *fixture) requireSavedBodies() {
	f.t.Helper()
	count := int(f.store.Tip().Header.Number)
	for count < len(f.blocks) && f.store.HasBody(f.blocks[count].entry.Header.BodyHash) {
		count++
	}
	if count < f.savedCount {
		f.t.Fatalf("the store has %d blocks, but acknowledged %d", count, f.savedCount)
	}
	f.savedCount = count // HasBody is an acknowledgement too.
}

func TestFaultAtEveryWrite(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 24, 6)
	for _, shouldKill := range []bool{true, false} {
		for faultIndex := 0; ; faultIndex++ {
			f := newFixture(t, h, 1)
			isReached := f.injectFault(faultIndex, shouldKill)
			if f.openStore() == nil {
				f.commitThrough(20)
				f.scheduler.RunFor(time.Second)
			}
			if !isReached() {
				if current := f.store.catalog.current; current.Snapshot.Number == 0 || current.Tables[idTree][0].Level == 0 {
					t.Fatalf("%d writes included no snapshot or merge", faultIndex)
				}
				break
			}
			// A second crash hits the recovery or the writes that follow it.
			f.crashProcess(f.scheduler.DrawBool(0.5))
			f.injectFault(faultIndex%29, true)
			if err := f.openStore(); !f.process.IsStopped() {
				requireNoError(t, err)
				f.requireSavedBodies()
				f.commitThrough(22)
			}
			f.crashProcess(true)
			f.requireRecovery()
			f.finishAndVerify()
		}
	}
}

// TestCrashKeepsRandomUnsyncedData keeps any subset of the unsynced blocks and directory entries.
func TestCrashKeepsRandomUnsyncedData(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 12, 150)
	f, memory, random := newFixture(t, h, 1), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	f.tuning = Tuning{SegmentBytes: 20_000, MemtableEntries: 200, SnapshotEntries: 800}
	f.fs = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recovered := newFixture(t, h, 1)
			recovered.fs = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			recovered.savedCount = f.savedCount
			recovered.requireRecovery()
		}
		return nil
	}))
	requireNoError(t, f.openStore())
	f.finishAndVerify()
}

func (f *fixture) readFile(path string) []byte {
	data, err := disk.ReadFrom(f.fs, path, 0)
	requireNoError(f.t, err)
	return data
}

func (f *fixture) writeFile(path string, data []byte) {
	requireNoError(f.t, disk.WriteFile(f.fs, path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	}))
}

// TestDamageIsDetectedOrHarmless flips bits in, zeroes parts of, truncates and deletes each file.
func TestDamageIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 14, 30), 1)
	requireNoError(t, source.openStore())
	source.finishAndVerify()
	source.waitFor(source.store.Close)
	for _, path := range source.disk.ListFiles() {
		original, detectedCount := source.readFile(path), 0
		tryDamage := func(damage func(f *fixture, data []byte), mayLoseTail bool) {
			f := newFixture(t, source.history, 1)
			f.disk, f.savedCount = source.disk.Clone(), source.savedCount
			f.restartProcess()
			damage(f, slices.Clone(original))
			err := f.openStore()
			if err == nil {
				if err = f.verifyStore(t, f.store); !mayLoseTail {
					f.requireSavedBodies()
				}
			}
			if err != nil {
				requireError(t, err, ErrCorrupt)
				detectedCount++
			}
		}
		// A shorter active segment is indistinguishable from an old disk.
		isActive := strings.HasSuffix(path, formatSegmentName(source.store.catalog.current.ActiveSegment))
		for offset := 0; offset < len(original); offset += 1 + source.scheduler.Random.IntN(60) {
			tryDamage(func(f *fixture, data []byte) {
				data[offset] ^= 1 << (offset % 8)
				f.writeFile(path, data)
			}, false)
		}
		if detectedCount == 0 && len(original) > 0 {
			t.Errorf("no bit flip in %s was detected", path)
		}
		for quarter := range 4 {
			offset := len(original) * quarter / 4
			tryDamage(func(f *fixture, data []byte) { f.writeFile(path, data[:offset]) }, isActive)
			tryDamage(func(f *fixture, data []byte) {
				clear(data[offset:])
				f.writeFile(path, data)
			}, isActive)
		}
		tryDamage(func(f *fixture, _ []byte) { requireNoError(t, f.fs.Remove(path)) }, false)
	}
}

// TestReadRefusesValidRecordOfAnotherBlock models a read that overlaps the installation of a peer's log.
func TestReadRefusesValidRecordOfAnotherBlock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newHistory(t, 1, 2, 6), 1)
	requireNoError(t, f.openStore())
	f.finishAndVerify()
	f.waitFor(f.store.Close)
	info, err := f.store.getBlockInfo(1)
	requireNoError(t, err)
	path, seed := f.store.log.getPath(firstSegmentID), f.store.catalog.seed
	original := f.readFile(path)
	for start, record := range map[logPosition][]byte{
		info.commitStart: appendRecord(nil, seed, info.commitStart, kindCommit, f.blocks[1].entry.AppendEncoding(nil)),
		info.bodyStart:   appendRecord(nil, seed, info.bodyStart, kindBody, make([]byte, hashBytes+info.bodySize)),
	} {
		data := slices.Clone(original)
		copy(data[start.getOffset():], record)
		f.writeFile(path, data)
		_, _, err := f.store.ReadBlock(1)
		requireError(t, err, ErrCorrupt)
	}
}

func (f *fixture) createFileSet() (fileSet *FileSet) {
	f.waitFor(func(done func()) {
		f.store.CreateFileSet(func(created *FileSet, err error) {
			requireNoError(f.t, err)
			fileSet = created
			done()
		})
	})
	return fileSet
}

// installFileSet copies file set in chunks. The first byte of the file damagedName changes in transit.
func (f *fixture) installFileSet(fileSet *FileSet, damagedName string) error {
	const chunkBytes = 2000
	installer, err := NewInstaller(f.fs, testDirectory)
	if err != nil {
		return err
	}
	for _, file := range fileSet.Files {
		for offset := int64(0); offset == 0 || offset < file.Size; offset += chunkBytes {
			chunk := make([]byte, min(chunkBytes, file.Size-offset))
			if _, err := fileSet.ReadAt(file.Name, chunk, offset); err != nil {
				return err
			}
			if file.Name == damagedName {
				chunk[0]++
			}
			if err := installer.Append(file.Name, chunk); err != nil {
				return err
			}
		}
	}
	return installer.Finish()
}

func TestFileSetInstallsAtomically(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 40, 6), 1)
	requireNoError(t, source.openStore())
	source.commitThrough(20)
	fileSet := source.createFileSet()
	source.finishAndVerify() // Merges and snapshots replace files that the fileSet lists.
	isKept := source.store.catalog.current.getNameSet()
	for _, file := range fileSet.Files {
		isKept[file.Name] = true
	}
	if files := source.disk.ListFiles(); len(files) != len(isKept) {
		t.Fatalf("files before Release are %v, expected only those of the manifest and the file set, %v", files, isKept)
	}
	for faultIndex, isReached := 0, func() bool { return true }; isReached(); faultIndex++ {
		for _, losesPower := range []bool{true, false} {
			f := newFixture(t, source.history, uint64(faultIndex))
			requireNoError(t, f.openStore())
			f.commitThrough(3)
			f.waitFor(f.store.Close)
			isReached = f.injectFault(faultIndex, true)
			err := f.installFileSet(fileSet, "")
			if !isReached() {
				requireNoError(t, err)
			}
			f.crashProcess(losesPower)
			f.requireRecovery()
			if number := f.store.Tip().Header.Number; number != 20 && (number != 3 || err == nil) {
				t.Fatalf("tip is %d after a fault at write %d and error %v", number, faultIndex, err)
			}
		}
	}
	fileSet.Release()
	source.scheduler.RunFor(time.Second)
	if files, expected := source.disk.ListFiles(), source.store.catalog.current.getNameSet(); len(files) != len(expected) {
		t.Fatalf("files after Release are %v, expected %v", files, expected)
	}
}

func TestFileSetDoesNotSpreadDamage(t *testing.T) {
	t.Parallel()
	source := newFixture(t, newHistory(t, 1, 20, 6), 1)
	requireNoError(t, source.openStore())
	source.finishAndVerify()
	fileSet := source.createFileSet()
	for _, file := range fileSet.Files {
		if file.Size == 0 {
			continue
		}
		requireError(t, newFixture(t, source.history, 1).installFileSet(fileSet, file.Name), ErrCorrupt)
		if path := source.store.catalog.getPath(file.Name); file.Name != manifestName {
			data := source.readFile(path)
			data[file.Size-1]++
			source.writeFile(path, data)
			var err error
			for offset := int64(0); offset < file.Size && err == nil; offset += 100 {
				_, err = fileSet.ReadAt(file.Name, make([]byte, min(100, file.Size-offset)), offset)
			}
			requireError(t, err, ErrCorrupt)
			data[file.Size-1]--
			source.writeFile(path, data)
		}
	}
	installer, err := NewInstaller(source.fs, "other")
	requireNoError(t, err)
	if installer.Append("../"+manifestName, nil) == nil {
		t.Fatal("Append accepted a name outside the directory")
	}
}
