package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

var testOwner = Owner{ChainID: "chain", ClusterID: "cluster", Name: "node-1"}

func requireRefusal(t *testing.T, directory string, owner Owner, expected string) {
	t.Helper()
	if _, err := Open(directory, owner); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v, expected %q", err, expected)
	}
}

func TestDirectoryBelongsToOneProcess(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	for range 2 {
		lock, err := Open(directory, testOwner)
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) { requireRefusal(t, directory, testOwner, "in use") })
		lock.Close()
		requireRefusal(t, directory, Owner{"other", "cluster", "node-1"}, "another chain")
		requireRefusal(t, directory, Owner{"chain", "other", "node-1"}, "another cluster")
		requireRefusal(t, directory, Owner{"chain", "cluster", "node-2"}, "another process")
	}
}

func TestUnknownContentIsRefusedUnchanged(t *testing.T) {
	for _, test := range []struct{ name, content, expected string }{
		{OwnerFile, string(encodeOwner(version.Max+1, testOwner)), fmt.Sprint("format version ", version.Max+1)},
		{OwnerFile, `{"format_v`, "damaged"},
		{"notes.txt", "text", "notes.txt"},
	} {
		directory := t.TempDir()
		if err := WriteFile(filepath.Join(directory, test.name), []byte(test.content)); err != nil {
			t.Fatal(err)
		}
		requireRefusal(t, directory, testOwner, test.expected)
		entries, _ := os.ReadDir(directory)
		if content, _ := os.ReadFile(filepath.Join(directory, test.name)); len(entries) != 1 || string(content) != test.content {
			t.Errorf("the refusal changed the directory to %v with content %q", entries, content)
		}
	}
}

func TestMountPointCountsAsEmpty(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"lost+found", ".snapshot", "~snapshot", "@eaDir", "#recycle", "$RECYCLE.BIN"} {
		if err := os.Mkdir(filepath.Join(directory, name), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Open(directory, testOwner); err != nil {
		t.Fatal(err)
	}
}

func TestFailedUseRemovesNewDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	err := RunLocked(directory, func() error { return os.ErrInvalid })
	if _, statErr := os.Stat(directory); !errors.Is(err, os.ErrInvalid) || statErr == nil {
		t.Fatalf("got error %v and stat error %v, expected the failure and no directory", err, statErr)
	}
}

func TestFlippedBitIsRepairedForTheOwnerOnly(t *testing.T) {
	directory, expected := t.TempDir(), encodeOwner(version.Min, testOwner)
	path := filepath.Join(directory, OwnerFile)
	for offset := 0; offset < len(expected); offset += 3 {
		damaged := bytes.Clone(expected)
		damaged[offset] ^= 1 << (offset % 8)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		requireRefusal(t, directory, Owner{"chain", "cluster", "node-2"}, directory)
		lock, err := Open(directory, testOwner)
		if content, _ := os.ReadFile(path); err != nil || !bytes.Equal(content, expected) {
			t.Fatalf("damage at offset %d gives error %v and content %s", offset, err, content)
		}
		lock.Close()
	}
}

func TestOlderVersionIsUpgradedByTheOwnerOnly(t *testing.T) {
	directory, older := t.TempDir(), encodeOwner(minFormatVersion, testOwner)
	path := filepath.Join(directory, OwnerFile)
	if err := WriteFile(path, older); err != nil {
		t.Fatal(err)
	}
	requireRefusal(t, directory, Owner{"chain", "cluster", "node-2"}, "another process")
	if content, _ := os.ReadFile(path); !bytes.Equal(content, older) {
		t.Fatalf("the refusal changed the record to %s", content)
	}
	lock, err := Open(directory, testOwner)
	if content, _ := os.ReadFile(path); err != nil || !bytes.Equal(content, encodeOwner(version.Min, testOwner)) {
		t.Fatalf("got error %v and record %s, expected version %d", err, content, version.Min)
	}
	lock.Close()
}

func TestFormatVersionOnlyRises(t *testing.T) {
	directory := t.TempDir()
	lock, err := Open(directory, testOwner)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(RaiseFormatVersion(directory, testOwner, version.Max+1), RaiseFormatVersion(directory, testOwner, version.Min), lock.Close()); err != nil {
		t.Fatal(err)
	}
	requireRefusal(t, directory, testOwner, fmt.Sprint("format version ", version.Max+1))
}

func TestChainConfigIsLoadedOnlyIfIntact(t *testing.T) {
	directory, saved := t.TempDir(), &wire.Config{Version: 7}
	if config, err := LoadChainConfig(directory); config != nil || err != nil {
		t.Errorf("an empty directory gives %v and error %v", config, err)
	}
	if err := SaveChainConfig(directory, saved); err != nil {
		t.Fatal(err)
	}
	if config, err := LoadChainConfig(directory); !proto.Equal(config, saved) || err != nil {
		t.Errorf("got %v and error %v, expected %v", config, err, saved)
	}
	for _, size := range []int64{33, 5} {
		if err := os.Truncate(filepath.Join(directory, ChainConfigFile), size); err != nil {
			t.Fatal(err)
		}
		if config, err := LoadChainConfig(directory); err == nil {
			t.Errorf("%d bytes give %v, expected an error", size, config)
		}
	}
}

func TestTruncatedOrZeroedRecordIsRepairedForTheOwnerOnly(t *testing.T) {
	directory, expected := t.TempDir(), encodeOwner(version.Max, testOwner)
	path := filepath.Join(directory, OwnerFile)
	lock, err := Open(directory, testOwner)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(RaiseFormatVersion(directory, testOwner, version.Max), lock.Close()); err != nil {
		t.Fatal(err)
	}
	for _, damaged := range [][]byte{nil, expected[:len(expected)/2], make([]byte, len(expected))} {
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		requireRefusal(t, directory, Owner{"chain", "cluster", "node-2"}, "damaged")
		lock, err := Open(directory, testOwner)
		if content, _ := os.ReadFile(path); err != nil || !bytes.Equal(content, expected) {
			t.Fatalf("the record %q gives error %v and content %q", damaged, err, content)
		}
		lock.Close()
	}
}
