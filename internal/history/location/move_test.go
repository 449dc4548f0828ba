package location

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestMoveCountsUntilTheClusterUploadsAgain(t *testing.T) {
	t.Parallel()
	objects := objectstoretest.New("memory")
	for _, move := range []Move{{3, 9, "first"}, {3, 10, "second"}} {
		if err := (&Head{objects: objects}).RecordMove(t.Context(), move); err != nil {
			t.Fatal(err)
		}
	}
	if err := objects.WriteObject(t.Context(), movesDirectory+"/notes", nil); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		generation         block.Generation
		configVersion      uint64
		uploader, expected string
	}{{2, 50, "node-1", "second"}, {3, 9, "node-1", "second"}, {3, 50, "", "second"}, {3, 10, "node-1", ""}, {4, 1, "", ""}} {
		head := &Head{objects: objects}
		head.Number, head.Owner = GetFirstManifestNumber(test.generation), &test.generation
		head.Uploader, head.Settings.ConfigVersion = test.uploader, test.configVersion
		if actual, err := head.FindMoveTarget(t.Context()); actual != test.expected || err != nil {
			t.Errorf("%+v: the target is %q with the error %v", test, actual, err)
		}
	}
}
