package storage

import (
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
