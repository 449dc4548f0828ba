package location_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestReadBackOverlapsChunksAndRepeatsOnlyADamagedOne(t *testing.T) {
	const chunkCount, damagedPrefix = 40, "blocks/000000/000038-"
	synctest.Test(t, func(t *testing.T) {
		objects := objectstoretest.New("memory")
		requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, chunkCount), 1))
		var readCount atomic.Int32
		objects.Hook = func(_ objectstoretest.Operation, name string) error {
			if strings.HasPrefix(name, "blocks/") {
				readCount.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		}
		objects.Corrupt = func(name string, data []byte) {
			if strings.HasPrefix(name, damagedPrefix) {
				data[0]++
			}
		}
		head, readBack, start := openHead(t, objects), location.NewReadBack(nil), time.Now()
		if err := readBack.CheckHead(t.Context(), head); !errors.Is(err, location.ErrDamaged) {
			t.Fatalf("CheckHead returned %v, expected %v", err, location.ErrDamaged)
		}
		if elapsed := time.Since(start); elapsed > chunkCount*time.Second/4 {
			t.Errorf("%d reads of a second took %v, expected four at a time", chunkCount, elapsed)
		}
		objects.Corrupt = nil
		requireNoError(t, readBack.CheckHead(t.Context(), head))
		if count := readCount.Load(); count != chunkCount+1 {
			t.Errorf("chunks were read %d times, expected %d", count, chunkCount+1)
		}
	})
}
