package objectstore

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// hungWriteStore stands for a directoryStore whose mount hangs for an hour. A system call ignores the context.
type hungWriteStore struct{ directoryStore }

func (hungWriteStore) WriteObject(context.Context, string, []byte) error {
	time.Sleep(time.Hour)
	return nil
}

func TestHungDirectoryWriteEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		_ = newBoundedStore(hungWriteStore{"mount"}).WriteObject(ctx, "object", nil)
		var err error
		if elapsed := time.Since(startTime); elapsed > time.Second {
			err = fmt.Errorf("WriteObject returned after %v, expected a timeout after 1s", elapsed)
		}
		knownbug.ExpectFailure(t, "after 1h0m0s", err)
	})
}
