package daemon

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestGCHeadroomGrowsWithTheAllocationRateUpToHalfOfTheHeap(t *testing.T) {
	for _, test := range []struct{ liveMiB, allocatedMiBPerSecond, expectedMiB uint64 }{
		{4096, 10, 512}, {4096, 300, 1200}, {4096, 900, 2048}, {100, 900, 256},
	} {
		if headroomMiB := computeGCHeadroom(wire.RoleNode, test.liveMiB<<20, 0, float64(test.allocatedMiBPerSecond<<20)) >> 20; headroomMiB != test.expectedMiB {
			t.Errorf("the headroom of %+v is %d MiB", test, headroomMiB)
		}
	}
}
