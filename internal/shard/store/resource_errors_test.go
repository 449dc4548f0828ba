package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
)

func TestMemoryErrorAtEveryReadOfOpenIsNotCorruption(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, 6, 6)
	for faultNumber := 1; ; faultNumber++ {
		f, readCount := newFixture(t, h, 1), 0
		f.tuning = Tuning{}
		requireNoError(t, f.openStore())
		f.commitThrough(5)
		f.scheduler.RunFor(time.Second)
		f.crashProcess(false)
		f.fs = errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				readCount++
				if readCount == faultNumber {
					return syscall.ENOMEM
				}
			}
			return nil
		}))
		err := f.openStore()
		if readCount < faultNumber {
			requireNoError(t, err)
			return
		}
		if !disk.IsResourceError(err) {
			t.Fatalf("with ENOMEM at read %d, Open returned %v, expected a resource error", faultNumber, err)
		}
		f.requireRecovery()
	}
}
