package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"regexp"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/disk"
)

const (
	// Version 2 has the checkpoint file. Open raises an older version, so that an older release refuses the data
	// instead of treating it as damaged.
	minFormatVersion = 1
	formatVersion    = 2

	currentDirectory = "current"
	damagedDirectory = "damaged"
	chainDirectory   = "chain"
	// repairMarkerFile exists from a Quarantine until FinishRepair. Meanwhile a further one uses incompleteDirectory.
	repairMarkerFile    = "repairing"
	incompleteDirectory = "damaged-incomplete"
	identityFile        = "IDENTITY"
	checkpointFile      = "checkpoint"
)

// entryNamePattern matches the entries that this package and Pebble write under currentDirectory.
var entryNamePattern = regexp.MustCompile(`^(log|chain|(IDENTITY|checkpoint)(\.tmp)?|LOCK|(MANIFEST|OPTIONS)-\d+|marker\..+|temporary\.\d+\.dbtmp|\d+\.(log|sst))$`)

// ErrCorrupt marks data that is damaged, truncated or missing.
var ErrCorrupt = disk.ErrCorrupt

// Options configures a Storage.
type Options struct {
	FS        vfs.FS
	Directory string
	ChainID   block.Hash
	Name      string
	// OnError, if set, receives the errors of flushes and compactions, on any goroutine.
	OnError func(error)
	// DisableBackgroundWork keeps Pebble off the disk between calls, which a simulation needs.
	DisableBackgroundWork bool
	isReadOnly            bool
}

// Storage is an orderer's data.
type Storage struct {
	Log         *Log
	Chain       *Chain
	isRepairing bool
}

// Exists reports whether directory holds an orderer's data.
func Exists(fs vfs.FS, directory string) bool {
	return pathExists(fs, fs.PathJoin(directory, currentDirectory))
}

// Open opens the data in options.Directory, or creates empty databases there.
func Open(options Options) (*Storage, error) {
	fs := options.FS
	directory := fs.PathJoin(options.Directory, currentDirectory)
	if !Exists(fs, options.Directory) {
		if err := disk.CreateDirectory(fs, directory); err != nil {
			return nil, err
		}
		if err := storeIdentity(options, directory); err != nil {
			return nil, err
		}
	}
	identity, err := readChecksummedFile(fs, fs.PathJoin(directory, identityFile))
	if err != nil {
		return nil, err
	}
	if err := checkIdentity(identity, options); err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	if identity[0] != formatVersion {
		if err := storeIdentity(options, directory); err != nil {
			return nil, err
		}
	}
	damaged, err := findDamagedChains(options)
	if err != nil {
		return nil, err
	}
	log, err := openLog(options, directory)
	if err != nil {
		return nil, err
	}
	chain, err := openDatabase(options, fs.PathJoin(directory, chainDirectory), chainMemtableBytes, chainLevel0Threshold)
	if err != nil {
		return nil, errors.Join(err, log.close())
	}
	if pathExists(fs, fs.PathJoin(options.Directory, unreadableMarkerFile)) {
		log.markerDirectory = options.Directory
	}
	return &Storage{
		Log: log, Chain: &Chain{database: chain, damaged: damaged},
		isRepairing: len(damaged.paths) > 0 || pathExists(fs, fs.PathJoin(options.Directory, repairMarkerFile)),
	}, nil
}

func openLog(options Options, directory string) (*Log, error) {
	opened, err := openDatabase(options, options.FS.PathJoin(directory, "log"), logMemtableBytes, logLevel0Threshold)
	if err != nil {
		return nil, err
	}
	return &Log{database: opened, fs: options.FS, checkpointPath: options.FS.PathJoin(directory, checkpointFile)}, nil
}

// Close waits for the calls in progress. Later calls fail.
func (s *Storage) Close() error {
	damaged := s.Chain.damaged
	damaged.mutex.Lock()
	defer damaged.mutex.Unlock()
	damaged.close()
	return errors.Join(s.Log.close(), s.Chain.close())
}

// Quarantine moves closed data to the subdirectory "damaged". It replaces an earlier copy only once the orderer has
// recovered from that damage, since the copy may otherwise be the last one of the chain.
func Quarantine(fs vfs.FS, directory string) error {
	target, markerPath := fs.PathJoin(directory, damagedDirectory), fs.PathJoin(directory, repairMarkerFile)
	if hasUnrepairedCopy(fs, directory) {
		target = fs.PathJoin(directory, incompleteDirectory)
	} else if err := removeUnreadableMarker(fs, directory); err != nil {
		return err
	}
	if err := disk.RemoveDirectory(fs, target, entryNamePattern); err != nil {
		return fmt.Errorf("remove %s: %w", target, err)
	}
	if err := disk.WriteFile(fs, markerPath, func(io.Writer) error { return nil }); err != nil {
		return err
	}
	return disk.Rename(fs, fs.PathJoin(directory, currentDirectory), target)
}

func hasUnrepairedCopy(fs vfs.FS, directory string) bool {
	return pathExists(fs, fs.PathJoin(directory, repairMarkerFile)) && pathExists(fs, fs.PathJoin(directory, damagedDirectory))
}

func storeIdentity(options Options, directory string) error {
	identity := codec.AppendString(append([]byte{formatVersion}, options.ChainID[:]...), options.Name)
	return replaceChecksummedFile(options.FS, options.FS.PathJoin(directory, identityFile), identity)
}

func checkIdentity(identity []byte, options Options) error {
	reader := codec.NewReader(identity)
	if version := reader.ReadUint8(); version < minFormatVersion || version > formatVersion {
		reader.Failf("format version is %d, expected %d to %d", version, minFormatVersion, formatVersion)
	}
	var chainID block.Hash
	reader.ReadFixed(chainID[:])
	name := string(reader.ReadBytes("name length", chain.MaxNameBytes))
	if err := reader.Finish(); err != nil {
		return err
	}
	if chainID != options.ChainID || name != options.Name {
		return fmt.Errorf("it belongs to %s of chain %s, expected %s of chain %s", name, chainID, options.Name, options.ChainID)
	}
	return nil
}

// computeChecksum covers the key too, so that an intact value under the wrong key is detected.
func computeChecksum(key, value []byte) uint32 {
	return disk.ComputeChecksum(uint64(disk.ComputeChecksum(0, key)), value)
}

// verifyChecksum returns stored without its trailing checksum.
func verifyChecksum(key, stored []byte) ([]byte, error) {
	size := len(stored) - crc32.Size
	if size < 0 || binary.LittleEndian.Uint32(stored[size:]) != computeChecksum(key, stored[:size]) {
		return nil, disk.NewCorruptionError("checksum does not match for key %x", key)
	}
	return stored[:size], nil
}
