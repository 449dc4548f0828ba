package restore

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/cryptotest"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestKnownBugSeparateLocationsCanIssueOneGeneration(t *testing.T) {
	var generations [2]block.Generation
	for index := range generations {
		head, err := location.Open(t.Context(), newLocation(t, nil))
		requireNoError(t, err)
		cryptotest.SetGlobalRandom(t, 1) // Nothing but the random draw separates them.
		generations[index], err = head.ChooseGeneration(0, 64)
		requireNoError(t, err)
	}
	var err error
	if generations[0] == generations[1] {
		err = fmt.Errorf("both locations issue generation %d", generations[0])
	}
	knownbug.ExpectFailure(t, "both locations issue", err)
}

func TestKnownBugRestoreThatLosesItsLastResponseHasFenced(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, new(block.Generation))
	var manifestCount atomic.Int64
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.AfterWrite && strings.HasPrefix(name, "manifests/") && manifestCount.Add(1) >= 2 {
			return errors.New("injected failure")
		}
		return nil
	}
	_, _, restoreErr := restoreConfig(t, objects, Options{})
	head, err := location.Open(t.Context(), objects)
	if requireNoError(t, err); restoreErr != nil && *head.Owner != 0 {
		err = restoreErr
	}
	knownbug.ExpectFailure(t, "may have been taken over", err)
}

func TestKnownBugRestoreFailsOnAFullLocation(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, new(block.Generation))
	objects.Hook = func(operation objectstoretest.Operation, _ string) error {
		if operation == objectstoretest.BeforeWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	_, _, err := restoreConfig(t, objects, Options{Generation: 1})
	knownbug.ExpectFailure(t, syscall.ENOSPC.Error(), err)
}
