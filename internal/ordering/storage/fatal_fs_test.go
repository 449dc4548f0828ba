package storage

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFullDiskDuringLogRotationIsAnError(t *testing.T) {
	for name, isFailing := range map[string]func(errorfs.Op) bool{
		"creation":       func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".log") },
		"directory sync": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSync && op.Path == "database" },
	} {
		var isFull atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFull.Load() && isFailing(op) {
				return syscall.ENOSPC
			}
			return nil
		}))
		opened, err := openDatabase(Options{FS: fs}, "database", 1<<20, logLevel0Threshold)
		if err != nil {
			t.Fatal(err)
		}
		isFull.Store(true)
		for index := uint64(0); index < 100 && err == nil; index++ {
			err = opened.writeBatch(true, func(w *writer) { w.setValue(encodeKey(1, index), make([]byte, 32<<10)) })
		}
		if err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
			t.Errorf("a failed %s gave the error %v, expected %v", name, err, syscall.ENOSPC)
		}
	}
}

func TestUnreadableTableInACompactionIsDamage(t *testing.T) {
	var isUnreadable atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isUnreadable.Load() && op.Kind == errorfs.OpFileReadAt {
			return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	reports := make(chan error, 1)
	opened, err := openDatabase(Options{FS: fs, OnError: func(err error) {
		if isUnreadable.Swap(false) {
			reports <- err
		}
	}}, "database", 1<<20, 1)
	requireNoError(t, err)
	isUnreadable.Store(true)
	for range 2 {
		requireNoError(t, opened.writeBatch(true, func(w *writer) { w.setValue(encodeKey(1), nil) }))
		requireNoError(t, opened.runIfOpen(opened.pebble.Flush))
	}
	if err := <-reports; !errors.Is(err, ErrCorrupt) || !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected ErrCorrupt and %v", err, syscall.EIO)
	}
	requireNoError(t, opened.close())
}
