package objectstore

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedDirectoryReadEndsWithItsContext(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "object")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	// A read of the FIFO blocks while writer is open.
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	objects, openErr := Open(directory, time.Second)
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := objects.ReadObject(ctx, "object"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected a timeout", err)
	}
}

func TestHungReadsTimeOutAndBlockFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, resumed := newBoundedStore(directoryStore("mount")), make(chan struct{})
		var startCount atomic.Int64
		read := func() (bool, error) {
			startCount.Add(1)
			<-resumed
			return true, nil
		}
		for range 2 * maxOpenReads {
			if _, err := runRead(t.Context(), objects, read); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("error is %v, expected a timeout", err)
			}
		}
		if startCount.Load() != maxOpenReads {
			t.Errorf("%d reads are blocked, expected %d", startCount.Load(), maxOpenReads)
		}
		close(resumed)
		if isRead, err := runRead(t.Context(), objects, read); !isRead {
			t.Errorf("a read after the fault failed: %v", err)
		}
	})
}
