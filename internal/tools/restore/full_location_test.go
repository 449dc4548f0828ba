package restore

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestRestoreFromAFullLocationNeedsAnExplicitGeneration(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, new(block.Generation))
	// A directory reports that an object exists before it needs space.
	requireNoError(t, location.CheckConditionalWrites(t.Context(), objects))
	existing := objects.ListNames("")
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.BeforeWrite && !slices.Contains(existing, name) {
			return syscall.ENOSPC
		}
		return nil
	}
	if _, _, err := restoreConfig(t, objects, Options{}); err == nil || !strings.Contains(err.Error(), "free some space, or pass") {
		t.Errorf("without a generation, the error is %v, expected both ways out", err)
	}
	config, warnings, err := restoreConfig(t, objects, Options{Generation: 1})
	requireNoError(t, err)
	if !strings.Contains(strings.Join(warnings, " "), "does not record generation 1") || config.GetHistory() != nil {
		t.Errorf("the warnings are %q and the history is %v, expected a warning and no location", warnings, config.GetHistory())
	}
}
