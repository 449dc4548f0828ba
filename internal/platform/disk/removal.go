package disk

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RemoveDirectory frees the path directory, if it exists. It deletes only entries whose names match ownNames, at any
// depth. Others belong to the operator or the storage system, and may be undeletable, like a .snapshot directory.
// If there are any, it renames directory to the first unused name with the suffix ".foreign-N".
func RemoveDirectory(fs vfs.FS, directory string, ownNames *regexp.Regexp) error {
	hasForeignEntries, err := removeOwnEntries(fs, directory, ownNames)
	if err != nil || !hasForeignEntries {
		return err
	}
	for number := 1; ; number++ {
		target := fmt.Sprint(directory, ".foreign-", number)
		if _, err := fs.Stat(target); err != nil {
			return Rename(fs, directory, target)
		}
	}
}

func removeOwnEntries(fs vfs.FS, path string, ownNames *regexp.Regexp) (hasForeignEntries bool, _ error) {
	info, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	var names []string
	if err == nil && info.IsDir() {
		names, err = fs.List(path)
	}
	if err != nil {
		return false, err
	}
	slices.Sort(names) // A simulation needs the same order in each run.
	for _, name := range names {
		isKept := !ownNames.MatchString(name)
		if !isKept {
			if isKept, err = removeOwnEntries(fs, fs.PathJoin(path, name), ownNames); err != nil {
				return false, err
			}
		}
		hasForeignEntries = hasForeignEntries || isKept
	}
	if hasForeignEntries {
		return true, nil
	}
	return false, fs.Remove(path)
}
