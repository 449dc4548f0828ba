package objectstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestRootWritesForTheUserOfTheLocation(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create another user's directory")
	}
	const userID = 65534
	for name, ownedPath := range map[string]string{"empty location": ".", "mount point of root": ownerDirectory} {
		root := t.TempDir()
		objects, owned := directoryStore(root), filepath.Join(root, ownedPath)
		err := errors.Join(os.MkdirAll(owned, 0o700), os.Chown(owned, userID, userID),
			objects.WriteObject(t.Context(), "blocks/0/chunk", nil), objects.CreateObject(t.Context(), "manifests/0/1", nil),
			objects.createWithoutLink("manifests/0/2", nil),
			filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
				if err == nil && path != root && info.Sys().(*syscall.Stat_t).Uid != userID {
					t.Errorf("%s: %s does not belong to user %d", name, path, userID)
				}
				return err
			}))
		if err != nil {
			t.Fatal(err)
		}
	}
}
