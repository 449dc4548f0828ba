package restore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

// loseChunk records the loss of the chunk with the heights from index*10+1 to index*10+10.
func loseChunk(t *testing.T, objects *objectstoretest.Memory, index int) *backup.RepairResult {
	objects.DeleteObject(objects.ListNames(fmt.Sprintf("blocks/000000/%06d", index*10+1))[0])
	return repairLocation(t, objects)
}

func TestRestoreBelowTheLocationsHeightStartsAboveLostHistory(t *testing.T) {
	t.Parallel()
	complete := newUploadedLocation(t, 0, "")
	loseChunk(t, complete, 0)
	for _, test := range []struct{ height, expectedCold block.Height }{{45, 40}, {43, 40}, {40, 20}, {27, 20}} {
		t.Run(fmt.Sprint("height ", test.height), func(t *testing.T) {
			t.Parallel()
			objects := complete.Copy("memory")
			restored, _, err := restoreConfig(t, objects, Options{HeightRule: DiscardAboveHeight, Height: test.height})
			requireNoError(t, err)
			head, err := location.Open(t.Context(), objects)
			requireNoError(t, err)
			history := restored.GetHistory()
			if head.Height != test.height || history.GetVerifiedChainHash() != head.ChainHash || block.Height(history.GetColdHeight()) != test.expectedCold {
				t.Errorf("the location has height %d and the cluster the history %v, expected %+v", head.Height, history, test)
			}
			requireNoError(t, backup.Verify(t.Context(), head, 1, head.Height, ignoreProgress))
			_, err = location.OpenWriter(t.Context(), head, head)
			requireNoError(t, err)
			// The discarded chunks are still there, and no later restore may take them.
			again, _, err := restoreConfig(t, objects, Options{HeightRule: NewestHeight})
			if err != nil || again.GetHistory().GetVerifiedChainHash() != head.ChainHash || again.GetGenerations()[len(again.GetGenerations())-1].GetParentHeight() != uint64(test.height) {
				t.Errorf("the next restore has the generations %v and the error %v, expected height %d", again.GetGenerations(), err, test.height)
			}
		})
	}
}

func TestRepairMovesASnapshotWhoseOwnBlockIsLost(t *testing.T) {
	t.Parallel()
	objects := newUploadedLocation(t, 0, "")
	result := loseChunk(t, objects, 3)
	requireNoError(t, result.CheckRestorable(t.Context()))
	restored, _, err := restoreConfig(t, objects.Copy("memory"), Options{HeightRule: NewestHeight})
	if err != nil || restored.GetHistory().GetColdHeight() != 50 {
		t.Errorf("the history is %v with error %v, expected a start from height 50", restored.GetHistory(), err)
	}

	// An earlier release's repair has kept the snapshot at height 40.
	head, err := result.Amend(t.Context(), func(next *location.Manifest) { next.Snapshot = objects.ListNames("snapshots/000000/000040")[0] })
	requireNoError(t, err)
	if err := head.CheckRestorable(t.Context()); err == nil {
		t.Error("the location counts as restorable, expected an error")
	}
	if _, _, err := restoreConfig(t, objects, Options{HeightRule: NewestHeight}); !strings.Contains(fmt.Sprint(err), "--repair") {
		t.Errorf("the error is %v, expected it to name the repair", err)
	}
}
