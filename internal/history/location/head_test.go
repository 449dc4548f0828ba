package location_test

import (
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestReplacedManifestWithTheSameBlocksIsDetected(t *testing.T) {
	for name, change := range map[string]func(*location.Manifest){
		"owner":    func(next *location.Manifest) { next.Owner = new(block.Generation) },
		"snapshot": func(next *location.Manifest) { next.PendingSnapshot = "snapshot" },
	} {
		objects := objectstoretest.New("memory")
		requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 2), 2))
		base := openHead(t, objects)
		created, err := base.Amend(t.Context(), func(*location.Manifest) {})
		requireNoError(t, err)
		knownHeads := []*location.Head{created, openHead(t, objects)}
		for _, known := range knownHeads {
			_, err = known.CheckStored(t.Context())
			requireNoError(t, err)
		}

		objects.DeleteObject("manifests/numbered/000000/000/002")
		_, err = base.Amend(t.Context(), change)
		requireNoError(t, err)
		for _, known := range knownHeads {
			_, checkErr := known.CheckStored(t.Context())
			_, amendErr := known.Amend(t.Context(), func(*location.Manifest) {})
			if !errors.Is(checkErr, location.ErrDamaged) || !errors.Is(amendErr, location.ErrDamaged) {
				t.Errorf("with another %s, CheckStored returned %v and Amend %v, expected %v", name, checkErr, amendErr, location.ErrDamaged)
			}
		}
	}
}
