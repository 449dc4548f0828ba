package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestEveryDamagedChainIsKeptUntilTheRepair(t *testing.T) {
	const directory, damageCount = "/orderer", 6
	fs := vfs.NewMem()
	var err error
	for _, operatorsName := range []string{"damaged-chain-1.foreign-1", "damaged-chain-20270110", "damaged-chain-"} {
		err = errors.Join(err, fs.MkdirAll(fs.PathJoin(directory, operatorsName), 0o700))
	}
	for range damageCount {
		err = errors.Join(err, fs.MkdirAll(fs.PathJoin(directory, currentDirectory, chainDirectory), 0o700), QuarantineChain(fs, directory))
	}
	damaged, findErr := findDamagedChains(Options{FS: fs, Directory: directory})
	if err = errors.Join(err, findErr); err != nil || len(damaged.paths) != damageCount {
		t.Errorf("the damaged chains are %v with the error %v, expected %d", damaged.paths, err, damageCount)
	}
}
