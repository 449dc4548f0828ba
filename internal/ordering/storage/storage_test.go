package storage

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "/data", Name: "orderer-1", DisableBackgroundWork: true}
}

func openStorage(t *testing.T, fs vfs.FS) *Storage {
	t.Helper()
	data, err := Open(buildOptions(fs))
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, data.Close()) })
	return data
}

func buildEntries(term, firstIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(index)})
	}
	return entries
}

func buildCheckpoint(index uint64) *wire.ChainSnapshot {
	return &wire.ChainSnapshot{Position: &wire.LogPosition{Term: 1, Index: index}}
}

func TestLogChangesSurvivePowerLoss(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openStorage(t, fs).Log
	for step, test := range []struct {
		change   LogChange
		expected []*raftpb.Entry
	}{
		{LogChange{Checkpoint: buildCheckpoint(1), Entries: buildEntries(1, 2, 9)}, buildEntries(1, 2, 9)},
		{LogChange{Entries: buildEntries(2, 6, 7)}, append(buildEntries(1, 2, 5), buildEntries(2, 6, 7)...)},
		{LogChange{Checkpoint: buildCheckpoint(5), Entries: buildEntries(2, 8, 12)}, buildEntries(2, 6, 12)},
		{LogChange{Checkpoint: buildCheckpoint(10), TruncateIndex: 11}, nil},
		{LogChange{Entries: buildEntries(3, 11, 11)}, buildEntries(3, 11, 11)},
	} {
		requireNoError(t, log.Write([]LogChange{test.change}))
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		log = openStorage(t, fs).Log
		content, err := log.Load()
		requireNoError(t, err)
		if !slices.EqualFunc(content.Entries, test.expected, func(a, b *raftpb.Entry) bool {
			return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm()
		}) {
			t.Fatalf("step %d: entries are %v, expected %v", step, content.Entries, test.expected)
		}
	}
}

func TestLoadStartsAtTheNewestCheckpoint(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openStorage(t, fs).Log
	requireContent := func(checkpointIndex uint64, entryCount int) {
		t.Helper()
		content, err := openStorage(t, fs.CrashClone(vfs.CrashCloneCfg{})).Log.Load()
		if index := content.Checkpoint.GetPosition().GetIndex(); err != nil || index != checkpointIndex || len(content.Entries) != entryCount {
			t.Fatalf("loaded checkpoint %d, %d entries and error %v, expected %d and %d", index, len(content.Entries), err, checkpointIndex, entryCount)
		}
	}
	requireNoError(t, log.Write([]LogChange{{Checkpoint: buildCheckpoint(1), Entries: buildEntries(1, 2, 9)}}))
	requireNoError(t, log.WriteCheckpoint(buildCheckpoint(5)))
	requireContent(5, 4)
	requireNoError(t, log.Write([]LogChange{{CompactIndex: 5}}))
	requireContent(5, 4)
	requireNoError(t, log.Write([]LogChange{{Checkpoint: buildCheckpoint(20), TruncateIndex: 21}}))
	requireNoError(t, log.WriteCheckpoint(buildCheckpoint(9)))
	requireContent(20, 0)
}

func TestLoadDetectsDamagedCheckpointFile(t *testing.T) {
	for name, damage := range map[string]func(*Log) error{
		"missing": func(log *Log) error { return log.fs.Remove(log.checkpointPath) },
		"empty": func(log *Log) error {
			return disk.WriteFile(log.fs, log.checkpointPath, func(io.Writer) error { return nil })
		},
		"old":          func(log *Log) error { return log.WriteCheckpoint(buildCheckpoint(2)) },
		"another term": func(log *Log) error { return log.Write([]LogChange{{Entries: buildEntries(2, 3, 5)}}) },
	} {
		log := openStorage(t, vfs.NewMem()).Log
		requireNoError(t, log.Write([]LogChange{{Checkpoint: buildCheckpoint(1), Entries: buildEntries(1, 2, 5)}}))
		requireNoError(t, errors.Join(log.WriteCheckpoint(buildCheckpoint(3)), log.Write([]LogChange{{CompactIndex: 3}}), damage(log)))
		if _, err := log.Load(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		} else if name == "empty" && !strings.Contains(err.Error(), log.checkpointPath) {
			t.Errorf("%s: error is %v, expected the path %s", name, err, log.checkpointPath)
		}
	}
}

func TestLoadDetectsDamage(t *testing.T) {
	key := encodeKey(prefixEntry, 3)
	for name, damage := range map[string]func(*writer){
		"missing entry":      func(w *writer) { w.err = w.batch.Delete(key, nil) },
		"missing checkpoint": func(w *writer) { w.err = w.batch.Delete(encodeKey(prefixCheckpoint), nil) },
		"missing commits":    func(w *writer) { w.deleteRange(key, encodeKey(prefixEntry+1)) },
		"altered value":      func(w *writer) { w.err = w.batch.Set(key, []byte("altered"), nil) },
	} {
		log := openStorage(t, vfs.NewMem()).Log
		hardState := &raftpb.HardState{Commit: new(uint64(4))}
		requireNoError(t, log.Write([]LogChange{{Checkpoint: buildCheckpoint(1), Entries: buildEntries(1, 2, 5), HardState: hardState}}))
		requireNoError(t, log.writeBatch(true, damage))
		if _, err := log.Load(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		}
	}
}

func appendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clone(content), computeChecksum(nil, content))
}

func TestForeignDataIsRefusedAndKept(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"expected orderer-2":            func(options *Options) { options.Name = "orderer-2" },
		block.Hash{1}.String():          func(options *Options) { options.ChainID = block.Hash{1} },
		"version is 3, expected 1 to 2": func(options *Options) { writeIdentity(t, options.FS, []byte{formatVersion + 1}) },
	} {
		fs := vfs.NewMem()
		requireNoError(t, openStorage(t, fs).Close())
		options := buildOptions(fs)
		change(&options)
		before := fs.String()
		if _, err := Open(options); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), expected) || fs.String() != before {
			t.Errorf("error is %v, expected %q and unchanged files", err, expected)
		}
	}
}

// A release that reads only version 1 would miss the checkpoint file, and quarantine the log as damaged.
func TestOpenRaisesTheFormatVersion(t *testing.T) {
	fs := vfs.NewCrashableMem()
	requireNoError(t, openStorage(t, fs).Close())
	writeIdentity(t, fs, buildIdentity(1))
	openStorage(t, fs)
	actual, err := readChecksummedFile(fs.CrashClone(vfs.CrashCloneCfg{}), fs.PathJoin("/data", currentDirectory, identityFile))
	if expected := buildIdentity(2); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("identity is %x with error %v, expected %x", actual, err, expected)
	}
}

func buildIdentity(version byte) []byte {
	return slices.Concat([]byte{version}, make([]byte, len(block.Hash{})), []byte("\x09orderer-1"))
}

func writeIdentity(t *testing.T, fs vfs.FS, content []byte) {
	requireNoError(t, disk.WriteFile(fs, fs.PathJoin("/data", currentDirectory, identityFile), func(writer io.Writer) error {
		_, err := writer.Write(appendChecksum(content))
		return err
	}))
}

func FuzzCheckIdentity(f *testing.F) {
	valid := buildIdentity(formatVersion)
	f.Add(valid)
	f.Add(valid[:20])
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := checkIdentity(content, buildOptions(nil)); (err == nil) != (slices.Equal(content, valid) || slices.Equal(content, buildIdentity(1))) {
			t.Errorf("identity %x gives error %v", content, err)
		}
	})
}

func TestQuarantineKeepsTheFirstCopyUntilTheRepairIsFinished(t *testing.T) {
	fs := vfs.NewMem()
	for index, expected := range []uint64{1, 1, 1, 4} {
		data := openStorage(t, fs)
		requireNoError(t, data.Log.WriteCheckpoint(buildCheckpoint(uint64(index+1))))
		if index == 3 {
			requireNoError(t, data.FinishRepair())
		}
		requireNoError(t, errors.Join(data.Close(), Quarantine(fs, "/data")))
		kept, err := (&Log{fs: fs, checkpointPath: "/data/damaged/checkpoint"}).readCheckpoint()
		if err != nil || kept.GetPosition().GetIndex() != expected {
			t.Fatalf("quarantine %d kept checkpoint %v with error %v, expected index %d", index+1, kept, err, expected)
		}
	}
}
