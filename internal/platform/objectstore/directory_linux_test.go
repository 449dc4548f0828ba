package objectstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// createSharedLocation returns a location that, like its subdirectory, belongs to another user and has mode 0777.
func createSharedLocation(t *testing.T, subdirectory string) directoryStore {
	if os.Geteuid() != 0 {
		t.Skip("only root can create another user's directory")
	}
	const ownerID = 65534
	t.Chdir(t.TempDir()) // A relative path needs no access to the ancestors.
	for _, directory := range []string{".", subdirectory} {
		if err := errors.Join(os.MkdirAll(directory, 0o700), os.Chmod(directory, fs.ModePerm), os.Chown(directory, ownerID, ownerID)); err != nil {
			t.Fatal(err)
		}
	}
	return "."
}

// runUnprivileged calls write as a file system user who may not change owners, like root on NFS with root_squash.
func runUnprivileged(write func() error) error {
	const writerID = 65533
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return errors.Join(syscall.Setfsuid(writerID), write(), syscall.Setfsuid(0))
}

func TestRootThatCannotChangeOwnersStartsALocation(t *testing.T) {
	objects := createSharedLocation(t, ".")
	err := runUnprivileged(func() error {
		return errors.Join(objects.WriteObject(t.Context(), "blocks/0/first", nil), objects.CreateObject(t.Context(), "manifests/0/1", nil),
			objects.WriteObject(t.Context(), "blocks/0/second", nil))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestSecondUserOfALocationIsRefused(t *testing.T) {
	objects := createSharedLocation(t, ownerDirectory)
	for _, name := range []string{"manifests/1", "manifests/0/1"} {
		err := runUnprivileged(func() error { return objects.CreateObject(t.Context(), name, nil) })
		if err == nil || !strings.Contains(err.Error(), "run as that user") {
			t.Errorf("creating %s returned %v, expected a refusal", name, err)
		}
	}
	if entries, err := os.ReadDir(filepath.Join(objects.String(), ownerDirectory)); err != nil || len(entries) != 0 {
		t.Errorf("%s has entries %v with error %v, expected none", ownerDirectory, entries, err)
	}
}
