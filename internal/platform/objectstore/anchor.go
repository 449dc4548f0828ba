package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// anchor is an existing object by which a write recognizes the location. The mount point of a file system that is not
// mounted has the same path, and accepts writes too.
type anchor struct {
	name       string
	missingErr error
}

type anchorKey struct{}

// WithAnchor returns a context whose writes succeed only if their objects are in the file system that has the object name. They
// return missingErr if the directory lacks that. A bucket ignores the anchor.
func WithAnchor(ctx context.Context, name string, missingErr error) context.Context {
	return context.WithValue(ctx, anchorKey{}, anchor{name, missingErr})
}

// runAnchored calls write, which creates the object name, and enforces the anchor of ctx, if any.
func (d directoryStore) runAnchored(ctx context.Context, name string, write func() error) error {
	required, isAnchored := ctx.Value(anchorKey{}).(anchor)
	if !isAnchored {
		return write()
	}
	// Both checks use one descriptor, so no change of the mounts between them goes unnoticed.
	root, err := os.Open(string(d))
	if err == nil {
		defer root.Close()
		err = checkEntry(root, required.name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return required.missingErr
	} else if err != nil {
		return err
	}
	if err := write(); err != nil {
		return err
	}
	if err = checkEntry(root, name); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s was unmounted or replaced during the write", d)
	}
	return err
}

func checkEntry(root *os.File, name string) error {
	for {
		if err := unix.Fstatat(int(root.Fd()), name, new(unix.Stat_t), 0); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "stat", Path: name, Err: err}
		}
	}
}
