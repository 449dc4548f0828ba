package store

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

const (
	// formatVersion covers the manifest, every file that it lists, and the objects in the location. Each earlier
	// version is a subset of it.
	formatVersion = 3

	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
	// manifestPrefixBytes is the first line: the checksum of the JSON that follows, in hexadecimal.
	manifestPrefixBytes = 9
)

// fileNamePattern matches the name of every file that a store writes. A store neither reads nor deletes any other entry of its directory.
var fileNamePattern = regexp.MustCompile(`^(MANIFEST(\.tmp)?|COPY\.tmp|\d{8,}\.log|state-\d+\.snapshot|[a-z]+(-\d+){2,3}(\.\d+)?\.run)$`)

// manifest lists the files of a store. Any other file that matches fileNamePattern is garbage.
type manifest struct {
	Version int
	ChainID string
	Shard   block.ShardID
	// SealedSegments have consecutive IDs, and precede ActiveSegment, to which the log appends.
	SealedSegments []segmentInfo
	ActiveSegment  uint32
	Snapshot       snapshotInfo
	// Tables and Cold together cover exactly the blocks up to IndexedNumber.
	Cold          coldInfo                     `json:",omitzero"`
	Tables        [treeCount][]index.TableInfo `json:"Runs"`
	IndexedNumber block.Number
	// CopyTables were written by an archive in cluster version 4. Only that release reads them. They stay until their blocks are cold.
	CopyTables []index.TableInfo `json:",omitempty"`
	// TrimmedEntries counts the entries that have left Tables.
	TrimmedEntries int `json:",omitempty"`
	// ReplayFrom is at or before the body and the commit record of every block after IndexedNumber.
	ReplayFrom logPosition
	// FileSetIDs identify the newest resumable file sets of this store, and of the stores that it was copied from: see resumable_copy.go.
	FileSetIDs []uint64 `json:",omitempty"`
	// CopySource is the peer that has sent the last of those. Only its staged copy has it, until a store changes that.
	CopySource string `json:",omitempty"`
}

type segmentInfo struct {
	ID uint32
	// Size is the end of the last valid record. A torn write may follow it.
	Size int64
	// MaxNumber is an upper bound of the block numbers in this segment and all earlier ones.
	MaxNumber block.Number
}

// File names a file of a store.
type File struct {
	Name string
	Size int64
}

func newEmptyManifest(options *Options) manifest {
	return manifest{
		Version: formatVersion, ChainID: options.ChainID.String(), Shard: options.Shard,
		ActiveSegment: firstSegmentID, ReplayFrom: newLogPosition(firstSegmentID, 0),
	}
}

// getSeed returns the value that binds every checksum to this chain and shard.
func (m *manifest) getSeed() uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%s/%d", m.ChainID, m.Shard))
}

func (m *manifest) getFirstSegment() uint32 { return m.ActiveSegment - uint32(len(m.SealedSegments)) }

func (m *manifest) listTables() []index.TableInfo {
	return append(slices.Concat(m.Tables[:]...), m.CopyTables...)
}

// listFiles returns all files but the manifest itself. The active segment is first, with activeSize.
func (m *manifest) listFiles(activeSize int64) []File {
	files := []File{{Name: formatSegmentName(m.ActiveSegment), Size: activeSize}}
	for _, segment := range m.SealedSegments {
		files = append(files, File{Name: formatSegmentName(segment.ID), Size: segment.Size})
	}
	if m.Snapshot.Number != 0 {
		files = append(files, File{Name: m.Snapshot.formatName(), Size: m.Snapshot.Size})
	}
	for _, table := range m.listTables() {
		files = append(files, File{Name: table.Name, Size: table.Size})
	}
	return files
}

func formatManifestPrefix(content []byte) string {
	return hex.EncodeToString(binary.BigEndian.AppendUint32(nil, disk.ComputeChecksum(0, content))) + "\n"
}

func (m *manifest) encode() []byte {
	content, err := json.Marshal(m)
	if err != nil {
		panic(fmt.Sprintf("encode store manifest: %v", err))
	}
	return append([]byte(formatManifestPrefix(content)), content...)
}

func decodeManifest(data []byte) (manifest, error) {
	if len(data) < manifestPrefixBytes || string(data[:manifestPrefixBytes]) != formatManifestPrefix(data[manifestPrefixBytes:]) {
		return manifest{}, disk.NewCorruptionError("%s has a checksum mismatch", manifestName)
	}
	var decoded manifest
	err := json.Unmarshal(data[manifestPrefixBytes:], &decoded)
	if decoded.Version < 1 || decoded.Version > formatVersion {
		return manifest{}, fmt.Errorf("store format version is %d, but this release supports only 1 to %d", decoded.Version, formatVersion)
	}
	return decoded, err
}

func readManifest(fs vfs.FS, directory string) (manifest, error) {
	data, err := disk.ReadFrom(fs, fs.PathJoin(directory, manifestName), 0)
	if err != nil {
		return manifest{}, err
	}
	return decodeManifest(data)
}

// writeManifest replaces the directory's manifest atomically, after all earlier changes of its entries are durable.
func writeManifest(fs vfs.FS, directory string, next *manifest) error {
	temporaryPath := fs.PathJoin(directory, temporaryManifestName)
	err := disk.WriteFile(fs, temporaryPath, func(writer io.Writer) error {
		_, err := writer.Write(next.encode())
		return err
	})
	if err == nil {
		err = disk.SyncDirectory(fs, directory)
	}
	if err != nil {
		return err
	}
	return disk.Rename(fs, temporaryPath, fs.PathJoin(directory, manifestName))
}

// catalog serializes the background jobs' changes to the manifest. Its methods block, so the loop never
// calls them.
type catalog struct {
	fs        vfs.FS
	directory string
	seed      uint64

	mutex sync.Mutex
	// current is durable. The elements of its slices are never modified.
	current manifest
	// writeErr refuses all changes after a failed one, which the index trees have already applied.
	writeErr error
	// A file in obsolete stays while one of fileSets lists it.
	fileSets []*FileSet
	obsolete []string
}

func (c *catalog) getPath(name string) string { return c.fs.PathJoin(c.directory, name) }

func (c *catalog) getManifest() manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current
}

// visitManifest calls visit under the mutex, unless a change has failed.
func (c *catalog) visitManifest(visit func(*manifest) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeErr != nil {
		return c.writeErr
	}
	return visit(&c.current)
}

// updateManifest applies change durably, and deletes the files that the manifest no longer lists. The
// content of the files that change adds must be synced.
func (c *catalog) updateManifest(change func(*manifest)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeErr != nil {
		return c.writeErr
	}
	next := c.current
	next.Version, next.CopySource = formatVersion, ""
	change(&next)
	if err := writeManifest(c.fs, c.directory, &next); err != nil {
		c.writeErr = err
		return err
	}
	isListed := next.getNameSet()
	for _, file := range c.current.listFiles(0) {
		if !isListed[file.Name] {
			c.obsolete = append(c.obsolete, file.Name)
		}
	}
	c.current = next
	return c.removeObsoleteFiles()
}

func (m *manifest) getNameSet() map[string]bool {
	names := map[string]bool{manifestName: true}
	for _, file := range m.listFiles(0) {
		names[file.Name] = true
	}
	return names
}

// removeObsoleteFiles requires the mutex.
func (c *catalog) removeObsoleteFiles() (err error) {
	c.obsolete = slices.DeleteFunc(c.obsolete, func(name string) bool {
		if slices.ContainsFunc(c.fileSets, func(fileSet *FileSet) bool { return fileSet.findFile(name) >= 0 }) {
			return false
		}
		if removeErr := c.fs.Remove(c.getPath(name)); !errors.Is(removeErr, os.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
		return true
	})
	return err
}
