package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// Without the verified manifest, a read-back reads every chunk. A rewind cannot replace one that has expired.
func TestKnownBugDamageBelowTheSnapshotCausesAtMostOneRewind(t *testing.T) {
	t.Parallel()
	s := startArchivedScenario(t)
	for chunk, err := range s.openLocation().ListChunks(t.Context(), 1, 1) {
		if err != nil {
			t.Fatal(err)
		}
		s.location.DeleteObject(chunk.Name)
	}
	s.payWithReferences(2)
	names := s.listManifestNames()
	for _, name := range names[:len(names)-1] {
		if err := s.location.WriteObject(t.Context(), name, nil); err != nil {
			t.Fatal(err)
		}
	}
	s.requestExpiry(uint64(s.observeNodes())) // That makes a read-back due.
	rewoundManifests := map[uint64]bool{}
	for range 120 {
		s.runFor(time.Second)
		if number := s.openLocation().RepairedManifest; number != 0 {
			rewoundManifests[number] = true
		}
		if len(rewoundManifests) > 1 {
			break
		}
	}
	var err error
	if len(rewoundManifests) > 1 {
		err = fmt.Errorf("the upload was rewound %d times for one lost chunk, expected at most once", len(rewoundManifests))
	}
	knownbug.ExpectFailure(t, "the upload was rewound", err)
}
