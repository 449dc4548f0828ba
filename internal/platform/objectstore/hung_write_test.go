package objectstore

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// hungWriteStore stands for a directoryStore whose mount hangs for an hour. A system call ignores the context.
type hungWriteStore struct{ directoryStore }

func (hungWriteStore) WriteObject(context.Context, string, []byte) error {
	time.Sleep(time.Hour)
	return nil
}

func (s hungWriteStore) CreateObject(ctx context.Context, name string, data []byte) error {
	return s.WriteObject(ctx, name, data)
}

func TestHungDirectoryWriteEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := newBoundedStore(hungWriteStore{"mount"})
		for _, write := range []func(context.Context, string, []byte) error{objects.WriteObject, objects.CreateObject} {
			for _, timeout := range []time.Duration{time.Second, 2 * writeTimeout} {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				startTime, expected := time.Now(), min(timeout, writeTimeout)
				if err := write(ctx, "object", nil); !errors.Is(err, context.DeadlineExceeded) || time.Since(startTime) != expected {
					t.Errorf("the write returned %v after %v, expected a timeout after %v", err, time.Since(startTime), expected)
				}
				cancel()
			}
		}
		time.Sleep(time.Hour) // The abandoned writes end.
	})
}
