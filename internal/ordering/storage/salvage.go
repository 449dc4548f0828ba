package storage

import (
	"errors"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// unlockedFS omits Pebble's lock, which would write a file. The caller locks the whole data directory instead.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func newSalvageOptions(fs vfs.FS) Options {
	return Options{FS: unlockedFS{fs}, DisableBackgroundWork: true, isReadOnly: true}
}

// SalvageLog reads the log of a stopped orderer, and changes no file. With an ErrCorrupt, the content is the part before the damage.
func SalvageLog(fs vfs.FS, directory string) (LogContent, error) {
	log, err := openLog(newSalvageOptions(fs), fs.PathJoin(directory, currentDirectory))
	if err != nil {
		return LogContent{}, err
	}
	content, err := log.Load()
	return content, errors.Join(err, log.close())
}

// SalvageRecords visits the readable chain records of a stopped orderer from minHeight on, with those of its damaged
// chains, and changes no file. It continues after damage, which it then returns as an ErrCorrupt.
func SalvageRecords(fs vfs.FS, directory string, minHeight block.Height, visit func(*wire.ChainRecord) error) (damage error) {
	paths, err := listDamagedChains(fs, directory)
	if err != nil {
		return err
	}
	for _, path := range append(paths, fs.PathJoin(directory, currentDirectory, chainDirectory)) {
		opened, err := openDatabase(newSalvageOptions(fs), path, chainMemtableBytes, chainLevel0Threshold)
		if err == nil {
			err = errors.Join(opened.salvageRecords(uint64(minHeight), visit), opened.close())
		}
		if errors.Is(err, ErrCorrupt) {
			damage = err
		} else if err != nil {
			return err
		}
	}
	return damage
}

// salvageRecords doubles the number of heights that it skips until a read succeeds again.
func (d *database) salvageRecords(next uint64, visit func(*wire.ChainRecord) error) (damage error) {
	for skipCount := uint64(1); next < math.MaxInt64; next, skipCount = next+skipCount, 2*skipCount {
		var visitErr error
		err := d.readSnapshot(func(r *reader) {
			r.scanRange(encodeKey(prefixRecord, next), encodeKey(prefixRecord+1), func(value []byte) bool {
				if record, entry := (&chainScan{reader: r}).decodeRecord(value); r.err == nil {
					next, skipCount, visitErr = uint64(entry.Height)+1, 1, visit(record)
				}
				return visitErr == nil
			})
		})
		switch {
		case visitErr != nil:
			return visitErr
		case err == nil:
			return damage
		case !errors.Is(err, ErrCorrupt):
			return err
		}
		damage = err
	}
	return damage
}
