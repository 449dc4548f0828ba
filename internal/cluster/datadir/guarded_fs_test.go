package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func replaceWithCopy(directory string) error {
	return errors.Join(os.Rename(directory, directory+".old"), os.CopyFS(directory, os.DirFS(directory+".old")))
}

func TestSyncFailsOnceItsFileIsDeletedOrReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		change         func(root, shard string) error
		isRootAffected bool
	}{
		"deleted":  {func(root, _ string) error { return os.RemoveAll(root) }, true},
		"replaced": {func(root, _ string) error { return replaceWithCopy(root) }, true},
		"emptied": {func(root, shard string) error {
			return errors.Join(os.RemoveAll(shard), os.Remove(filepath.Join(root, OwnerFile)))
		}, true},
		"shard deleted":  {func(_, shard string) error { return os.RemoveAll(shard) }, false},
		"shard replaced": {func(_, shard string) error { return replaceWithCopy(shard) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			root := filepath.Join(t.TempDir(), "data")
			shard := filepath.Join(root, "shard")
			directory, err := Open(root, testOwner)
			if err != nil {
				t.Fatal(err)
			}
			defer directory.Close()
			mkdirErr := directory.MkdirAll(shard, 0o700)
			created, createErr := directory.Create(shard+"/created", vfs.WriteCategoryUnspecified)
			opened, openErr := directory.OpenReadWrite(shard+"/opened", vfs.WriteCategoryUnspecified)
			writeErr := WriteFile(shard+"/old", nil)
			reused, reuseErr := directory.ReuseForWrite(shard+"/old", shard+"/reused", vfs.WriteCategoryUnspecified)
			if err := errors.Join(mkdirErr, createErr, openErr, writeErr, reuseErr); err != nil {
				t.Fatal(err)
			}
			requireSyncError := func(expected error) {
				for index, file := range []vfs.File{created, opened, reused} {
					if err, dataErr := file.Sync(), file.SyncData(); !errors.Is(err, expected) || !errors.Is(dataErr, expected) {
						t.Errorf("syncing file %d returns %v and %v, expected %v", index, err, dataErr, expected)
					}
				}
			}
			requireSyncError(nil)
			if err := test.change(root, shard); err != nil {
				t.Fatal(err)
			}
			requireSyncError(errReplaced)

			mkdirErr = directory.MkdirAll(shard, 0o700)
			_, createErr = directory.Create(root+"/new", vfs.WriteCategoryUnspecified)
			for index, err := range []error{directory.CheckPresent(), mkdirErr, createErr} {
				if errors.Is(err, errReplaced) != test.isRootAffected {
					t.Errorf("call %d returns %v, expected a refusal: %t", index, err, test.isRootAffected)
				}
			}
		})
	}
}
