package datadir

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/pollard-pay/pollard/internal/platform/version"
)

const (
	// minFormatVersion is the oldest version that Open upgrades.
	minFormatVersion = 1
	// OwnerFile names the directory's owner, and the cluster version whose formats the directory may hold. A release
	// that cannot read them refuses the directory instead of treating it as damaged.
	OwnerFile = "owner.json"
	// ownerCopyFile replaces an OwnerFile that is damaged beyond recognition. IsSystemEntry covers its name, so a directory
	// that has nothing else counts as empty.
	ownerCopyFile = ".owner-copy.json"

	// maxDamagedBytes is the most bytes in which a damaged OwnerFile differs from the expected one. That of
	// any other owner differs in about 60 bytes of its checksum.
	maxDamagedBytes = 16

	// lockTimeout covers the exit of a killed process, which holds its lock until its memory is freed.
	lockTimeout      = 2 * time.Second
	lockPollInterval = 10 * time.Millisecond
)

// Owner identifies the process that a data directory belongs to.
type Owner struct {
	ChainID string `json:"chain_id"`
	// ClusterID distinguishes a restored cluster from the original, which has the same ChainID.
	ClusterID string `json:"cluster_id"`
	Name      string `json:"name"`
}

type ownerRecord struct {
	FormatVersion int `json:"format_version"`
	Owner
	Checksum string `json:"checksum"`
}

func encodeOwner(formatVersion int, owner Owner) []byte {
	checksum := sha256.Sum256(fmt.Appendln(nil, formatVersion, owner.ChainID, owner.ClusterID, owner.Name))
	content, _ := json.MarshalIndent(ownerRecord{formatVersion, owner, hex.EncodeToString(checksum[:])}, "", "  ") // These types cannot fail.
	return append(content, '\n')
}

// Lock creates directory if necessary and locks it until Close or the end of the process. The lock is
// on the directory itself, so it writes no file.
func Lock(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(lockTimeout); time.Now().Before(deadline); time.Sleep(lockPollInterval) {
		if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return file, nil
		}
	}
	file.Close()
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("data directory %s is in use by another process", directory)
	}
	return nil, fmt.Errorf("lock data directory %s: %w", directory, err)
}

// RunLocked calls use while it holds the lock of directory. If it created directory and use fails
// without writing to it, it removes directory again.
func RunLocked(directory string, use func() error) error {
	_, statErr := os.Stat(directory)
	lock, err := Lock(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err = use(); err != nil && errors.Is(statErr, fs.ErrNotExist) {
		_ = os.Remove(directory) // It fails, as intended, unless the directory is empty.
	}
	return err
}

// Open locks directory and checks that it belongs to owner. An empty directory becomes owner's.
// It syncs the content, which an operator may just have copied: all later writes depend on those files.
// The caller must keep the result reachable for as long as it uses the directory.
func Open(directory string, owner Owner) (*Directory, error) {
	lock, err := Lock(directory)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(filepath.Join(directory, OwnerFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = claimEmptyDirectory(directory, owner)
	} else if err == nil {
		err = checkOwner(directory, content, owner)
	}
	if err == nil {
		_ = updateOwnerCopy(directory, owner) // A full disk must not prevent the start, and the next one tries again.
		err = syncFileSystem(directory)
	}
	if err != nil {
		lock.Close()
		return nil, fmt.Errorf("data directory %s: %w", directory, err)
	}
	return &Directory{FS: vfs.Default, lock: lock}, nil
}

// RaiseFormatVersion records that the directory of owner, which is open, may from now on hold data of formatVersion.
func RaiseFormatVersion(directory string, owner Owner, formatVersion int) error {
	path := filepath.Join(directory, OwnerFile)
	content, err := os.ReadFile(path)
	var record ownerRecord
	if err = cmp.Or(err, json.Unmarshal(content, &record)); err != nil || record.FormatVersion >= formatVersion {
		return err
	}
	// The copy comes first, so that a repair never lowers the version.
	if err := WriteFile(filepath.Join(directory, ownerCopyFile), encodeOwner(formatVersion, owner)); err != nil {
		return err
	}
	return WriteFile(path, encodeOwner(formatVersion, owner))
}

func updateOwnerCopy(directory string, owner Owner) error {
	content, err := os.ReadFile(filepath.Join(directory, OwnerFile))
	if err != nil || hasOwnerCopy(directory, content) {
		return err
	}
	return WriteFile(filepath.Join(directory, ownerCopyFile), content)
}

func hasOwnerCopy(directory string, expected []byte) bool {
	content, err := os.ReadFile(filepath.Join(directory, ownerCopyFile))
	return err == nil && bytes.Equal(content, expected)
}

// checkOwner rewrites a record of expected whose version is below version.Min, or that is damaged but recognizable,
// by itself or by its copy.
func checkOwner(directory string, content []byte, expected Owner) error {
	path := filepath.Join(directory, OwnerFile)
	for formatVersion := minFormatVersion; formatVersion <= version.Max; formatVersion++ {
		intact := encodeOwner(formatVersion, expected)
		if bytes.Equal(content, intact) && formatVersion >= version.Min {
			return nil
		}
		if countDifferentBytes(content, intact) <= maxDamagedBytes || !json.Valid(content) && hasOwnerCopy(directory, intact) {
			return WriteFile(path, encodeOwner(max(formatVersion, version.Min), expected))
		}
	}
	record := ownerRecord{FormatVersion: version.Min}
	switch err := json.Unmarshal(content, &record); {
	case record.FormatVersion < minFormatVersion || record.FormatVersion > version.Max:
		return fmt.Errorf("format version %d is unknown to this release, which reads versions %d to %d", record.FormatVersion, minFormatVersion, version.Max)
	case record.Owner == expected:
		return WriteFile(path, encodeOwner(max(record.FormatVersion, version.Min), expected))
	case err != nil:
		return fmt.Errorf("%s is damaged (%w); empty the directory to copy the data from peers", OwnerFile, err)
	case record.ChainID != expected.ChainID:
		return fmt.Errorf("belongs to another chain: its chain ID is %s, expected %s", record.ChainID, expected.ChainID)
	case record.ClusterID != expected.ClusterID:
		return fmt.Errorf("belongs to another cluster of this chain: its cluster ID is %s, expected %s", record.ClusterID, expected.ClusterID)
	case record.Name != expected.Name:
		return fmt.Errorf("belongs to another process: %s, expected %s", record.Name, expected.Name)
	}
	return nil
}

func countDifferentBytes(a, b []byte) int {
	count := max(len(a), len(b))
	for index := range min(len(a), len(b)) {
		if a[index] == b[index] {
			count--
		}
	}
	return count
}

// IsSystemEntry reports whether name is like those that file systems and storage systems add to a directory, such as
// lost+found, .snapshot, ~snapshot, @eaDir, #recycle and $RECYCLE.BIN. So are the temporary files of WriteFile.
func IsSystemEntry(name string) bool {
	return name == "lost+found" || strings.IndexAny(name, ".~@#$") == 0
}

func claimEmptyDirectory(directory string, owner Owner) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); !IsSystemEntry(name) {
			return fmt.Errorf("holds %q but no %s, expected an empty directory or the data of %s", name, OwnerFile, owner.Name)
		}
	}
	if err := WriteFile(filepath.Join(directory, OwnerFile), encodeOwner(version.Min, owner)); err != nil {
		return err
	}
	return SyncDirectory(filepath.Join(directory, ".."))
}

// WriteFile replaces a file atomically and durably. Only its owner may read it.
func WriteFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	// renameio.WriteFile would keep the mode of an existing file, and so could expose a new key.
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // After a failure, that failure is the error to report.
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// WriteJSON is WriteFile for the JSON encoding of value.
func WriteJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(path, append(content, '\n'))
}

// SyncDirectory makes the entries of a directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
