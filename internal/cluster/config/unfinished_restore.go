package config

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
)

// unfinishedRestoreFile keeps a new ledger out of a directory that was meant for a restored one. datadir.IsSystemEntry covers its name.
const unfinishedRestoreFile = ".unfinished-restore"

// MarkUnfinishedRestore makes CheckNoUnfinishedRestore fail for directory, which need not exist. It leaves a cluster's directory unchanged.
func MarkUnfinishedRestore(directory string) error {
	if fileExists(filepath.Join(directory, manifestFile)) {
		return nil
	}
	return datadir.WriteFile(filepath.Join(directory, unfinishedRestoreFile), nil)
}

// ClearUnfinishedRestore undoes MarkUnfinishedRestore once directory has its cluster.
func ClearUnfinishedRestore(directory string) {
	_ = os.Remove(filepath.Join(directory, unfinishedRestoreFile)) // The file has no effect beside a cluster.
}

// CheckNoUnfinishedRestore returns an error if a restore into directory has started and not succeeded.
func CheckNoUnfinishedRestore(directory string) error {
	if path := filepath.Join(directory, unfinishedRestoreFile); fileExists(path) {
		return fmt.Errorf("a restore into %s has not succeeded: repeat 'pollard restore', or delete %s to create a new ledger there", directory, path)
	}
	return nil
}
