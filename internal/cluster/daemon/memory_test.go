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

func TestGCHeadroomOfANodeGrowsWithItsMarkedHeapWithinTheBudget(t *testing.T) {
	for _, test := range []struct {
		role                              wire.Role
		markedMiB, budgetMiB, expectedMiB uint64
	}{
		{wire.RoleNode, 20, 25600, 160}, {wire.RoleNode, 300, 25600, 2400}, {wire.RoleNode, 300, 4096, 512},
		{wire.RoleNode, 1000, 102400, 4096}, {wire.RoleOrderer, 300, 25600, 0},
	} {
		if headroomMiB := computeMarkingHeadroom(test.role, test.markedMiB<<20, test.budgetMiB<<20) >> 20; headroomMiB != test.expectedMiB {
			t.Errorf("the headroom of %+v is %d MiB", test, headroomMiB)
		}
	}
}
