package backup

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestArchiveSetsTheLocationAlthoughNoBlockIsOldEnough(t *testing.T) {
	cluster := newFakeCluster(t, 1, 5)
	height, err := Archive(t.Context(), cluster.newOptions(objectstoretest.New("memory")), 0)
	requireNoError(t, err)
	// The test chain's blocks are decades old, and none may expire at once.
	if retention := cluster.history.GetLocalRetention().AsDuration(); height != 0 || cluster.archived != nil || cluster.history.GetLocation() != "memory" || retention < 365*24*time.Hour {
		t.Fatalf("height %d and %v are archived with the history %v, expected none, and a location with a retention above the first block's age", height, cluster.archived, cluster.history)
	}
}

func TestArchiveSucceedsIfTheExpiryOvertakesIt(t *testing.T) {
	cluster := newFakeCluster(t, 1, 5)
	cluster.passedHeight = 4
	if height, err := Archive(t.Context(), cluster.newOptions(objectstoretest.New("memory")), 3); height != 4 || err != nil {
		t.Fatalf("Archive returned height %d and the error %v, expected 4 and none", height, err)
	}
}
