package objectstore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnchoredWriteNoticesAnUnmountThatHasEnded(t *testing.T) {
	root := filepath.Join(t.TempDir(), "location")
	objects, ctx := directoryStore(root), WithAnchor(t.Context(), "manifest", errors.New("the manifest is missing"))
	if err := errors.Join(objects.WriteObject(t.Context(), "manifest", nil), objects.WriteObject(ctx, "first", nil)); err != nil {
		t.Fatal(err)
	}
	err := objects.runAnchored(ctx, "second", func() error {
		unmountErr := errors.Join(os.Rename(root, root+".mounted"), os.Mkdir(root, 0o700))
		writeErr := objects.publishObject("second", nil, os.Rename)
		if err := errors.Join(unmountErr, writeErr, os.Rename(root, root+".mount-point"), os.Rename(root+".mounted", root)); err != nil {
			t.Fatal(err)
		}
		return nil
	})
	if err == nil {
		t.Error("the write has succeeded, although only the mount point has its object")
	}
}
