package restore

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The old cluster's location records that a recovery has discarded blocks, whose original bodies the backup has.
func TestKnownBugRestoreRefusesABackupWithDiscardedBlocks(t *testing.T) {
	t.Parallel()
	restoreBackup := func(discarded ...location.Substitution) error {
		original := newUploadedLocation(t, 0, "memory")
		copied := original.Copy("copy")
		head, err := location.Open(t.Context(), original)
		requireNoError(t, err)
		_, err = head.Amend(t.Context(), func(next *location.Manifest) { next.Substitutions = discarded })
		requireNoError(t, err)
		_, _, err = restoreConfig(t, copied, Options{OpenLocation: func(string) (objectstore.Store, error) { return original, nil }})
		return err
	}
	requireNoError(t, restoreBackup())
	var acceptance error
	if restoreBackup(location.Substitution{Shard: 0, FirstNumber: 2, LastNumber: 3, PlanHash: 1}) == nil {
		acceptance = errors.New("the restore has the discarded blocks 2 and 3 of shard 0, expected a refusal")
	}
	knownbug.ExpectFailure(t, "the restore has the discarded blocks", acceptance)
}
