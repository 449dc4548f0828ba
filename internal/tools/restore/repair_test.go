package restore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

func ignoreProgress(string, block.Height, block.Height) {}

func TestRepairWritesStatesAndIndexTablesAgain(t *testing.T) {
	t.Parallel()
	complete := newLocation(t, nil)
	head, err := location.Open(t.Context(), complete)
	requireNoError(t, err)
	newest, err := head.ReadSnapshot(t.Context(), head.Snapshot)
	requireNoError(t, err)
	oldest, err := head.ReadSnapshot(t.Context(), newest.GetPrevious())
	requireNoError(t, err)
	derived := append(complete.ListNames("shards/"), oldest.GetChainState(), newest.GetChainState(), head.ChainState)
	for _, damaged := range [][]string{derived, complete.ListNames("shards/0001/state-"), complete.ListNames("shards/0002/history-")[1:2]} {
		objects := complete.Copy("memory")
		for index, name := range damaged {
			if objects.DeleteObject(name); index%2 == 0 {
				requireNoError(t, objects.WriteObject(t.Context(), name, []byte("damage")))
			}
		}
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		if err := backup.VerifySnapshots(t.Context(), head, ignoreProgress); !errors.Is(err, location.ErrDamaged) {
			t.Fatalf("with damage to %q, the verification has the error %v", damaged, err)
		}
		requireNoError(t, RepairSnapshots(t.Context(), head, ignoreProgress))
		if names := objects.ListNames(""); !slices.Equal(names, complete.ListNames("")) {
			t.Errorf("the objects are %q, expected %q", names, complete.ListNames(""))
		}
		for _, name := range damaged {
			expected, expectedErr := complete.ReadObject(t.Context(), name)
			if actual, err := objects.ReadObject(t.Context(), name); errors.Join(err, expectedErr) != nil || !bytes.Equal(actual, expected) {
				t.Errorf("%s differs from the original, with the error %v", name, err)
			}
		}
	}
}

func TestRepairContinuesAfterASnapshotWhoseBlocksAreLost(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, nil)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	newest, err := head.ReadSnapshot(t.Context(), head.Snapshot)
	requireNoError(t, err)
	oldest, err := head.ReadSnapshot(t.Context(), newest.GetPrevious())
	requireNoError(t, err)
	repairable := newest.GetShards()[1].GetName()
	for _, name := range []string{objects.ListNames("blocks/")[0], oldest.GetShards()[0].GetName(), repairable} {
		objects.DeleteObject(name)
	}
	if err := RepairSnapshots(t.Context(), head, ignoreProgress); !errors.Is(err, location.ErrDamaged) {
		t.Errorf("the error is %v, expected %v", err, location.ErrDamaged)
	}
	_, err = objects.ReadObject(t.Context(), repairable)
	requireNoError(t, err)
}
