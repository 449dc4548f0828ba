package restore

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/tools/survivors"
)

func TestRestoreFromDisksKnowsTheSuccessorInTheirSeal(t *testing.T) {
	t.Parallel()
	// The successor is far enough from generation 0 to count as mistyped if no source knew it.
	const successor = 30_000
	for asserted, expected := range map[block.Generation]string{0: "has since created generation 30000", successor: "No source has data of generation 30000"} {
		var warnings []string
		r := newRestorer(t, nil, Options{ReplacedGeneration: &asserted}, &warnings)
		r.sourceConfigs = []*wire.Config{{Seal: &wire.Seal{SuccessorGeneration: successor}}}
		claim, err := r.beginSuccession(t.Context())
		if actual := fmt.Sprint(err, warnings); !strings.Contains(actual, expected) || err == nil && claim.generation <= successor {
			t.Errorf("assertion %d: got %q and %+v, expected %q", asserted, actual, claim, expected)
		}
	}
}

func TestRestoreFromACopyConsultsTheRecordedLocation(t *testing.T) {
	t.Parallel()
	topology, err := config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	requireNoError(t, err)
	amendManifest := func(change func(*location.Manifest)) func(*objectstoretest.Memory) {
		return func(objects *objectstoretest.Memory) {
			head, err := location.Open(t.Context(), objects)
			requireNoError(t, err)
			_, err = head.Amend(t.Context(), change)
			requireNoError(t, err)
		}
	}
	failWrites := func(err error) func(*objectstoretest.Memory) {
		return func(objects *objectstoretest.Memory) {
			objects.Hook = func(operation objectstoretest.Operation, _ string) error {
				return map[objectstoretest.Operation]error{objectstoretest.BeforeWrite: err}[operation]
			}
		}
	}
	writeSuccessor := func(objects *objectstoretest.Memory) {
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		requireNoError(t, location.CreateSuccessors(t.Context(), objects, head.ChainID, []block.Generation{0}, 7, "other attempt"))
	}
	loseRace := func(objects *objectstoretest.Memory) {
		objects.Hook = func(operation objectstoretest.Operation, _ string) error {
			if operation == objectstoretest.BeforeWrite {
				objects.Hook = nil
				writeSuccessor(objects)
			}
			return nil
		}
	}
	addBlocks := amendManifest(func(next *location.Manifest) { next.Height, next.Uploader = 60, "node-1" })
	recordRestore := func(restoredHeight block.Height) func(*objectstoretest.Memory) {
		return amendManifest(func(next *location.Manifest) {
			next.Height, next.Uploader, next.Restores = 60, "", map[block.Generation]block.Height{next.GetGeneration(): restoredHeight}
		})
	}
	recordBacklog := func(objects *objectstoretest.Memory) {
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		_, err = head.RecordBacklog(t.Context(), 0, 70)
		requireNoError(t, err)
	}
	failSuccessorWrite := func(objects *objectstoretest.Memory) {
		objects.Hook = func(operation objectstoretest.Operation, name string) error {
			if operation == objectstoretest.BeforeWrite && name == location.FormatSuccessorName(0) {
				return os.ErrDeadlineExceeded
			}
			return nil
		}
	}
	removeObjects := func(objects *objectstoretest.Memory) {
		for _, name := range objects.ListNames("") {
			objects.DeleteObject(name)
		}
	}
	removeSeal := amendManifest(func(next *location.Manifest) { next.SealLocation = "" })
	keepLocation := func(*objectstoretest.Memory) {}
	sealed := newUploadedLocation(t, 0, "memory")
	for name, test := range map[string]struct {
		changeOriginal func(*objectstoretest.Memory)
		// isCopyUnsealed means that only a data directory's configuration records the original.
		isCopyUnsealed bool
		heightRule     HeightRule
		expected       string
		// expectedSuccessor is the last generation that the original knows after the restore, which creates generation 9.
		expectedSuccessor block.Generation
	}{
		"sealed":                             {keepLocation, false, NewestHeight, "<nil> []", 9},
		"copy before the seal":               {keepLocation, true, NewestHeight, "<nil> []", 9},
		"seal not uploaded":                  {removeSeal, false, NewestHeight, "<nil> []", 9},
		"unsealed":                           {removeSeal, true, NewestHeight, "<nil> [The old cluster's location memory does not learn", 0},
		"already restored":                   {writeSuccessor, false, NewestHeight, "pass --replaces-generation 7", 7},
		"concurrent restore":                 {loseRace, false, NewestHeight, "another restore has replaced the old cluster in memory", 7},
		"write-protected":                    {failWrites(os.ErrPermission), false, NewestHeight, "--waive-location-check", 0},
		"write-protected, waived":            {failWrites(os.ErrPermission), false, NewestHeight, "<nil> [The old cluster's location memory does not learn", 0},
		"failed write of the successor":      {failSuccessorWrite, false, NewestHeight, "--waive-location-check", 0},
		"unmounted":                          {removeObjects, false, NewestHeight, "holds no backup", 0},
		"unmounted, seal unknown":            {removeObjects, true, DiscardAboveHeight, "--waive-location-check", 0},
		"unmounted, waived":                  {removeObjects, true, NewestHeight, "<nil> [memory may know of final blocks above height 50", 0},
		"later blocks, waived":               {addBlocks, true, NewestHeight, "final blocks up to height 60", 0},
		"later blocks":                       {addBlocks, true, NewestHeight, "final blocks up to height 60", 0},
		"backlog":                            {recordBacklog, true, NewestHeight, "final blocks up to height 70", 0},
		"restored, no upload":                {recordRestore(60), true, NewestHeight, "final blocks up to height 60", 0},
		"restored with a loss, waived":       {recordRestore(50), true, NewestHeight, "<nil>", 9},
		"restored with a loss, then backlog": {func(objects *objectstoretest.Memory) { recordRestore(50)(objects); recordBacklog(objects) }, true, NewestHeight, "final blocks up to height 70", 0},
		"later blocks, backlog listing fails": {func(objects *objectstoretest.Memory) {
			addBlocks(objects)
			objects.Hook = func(_ objectstoretest.Operation, name string) error {
				if strings.Contains(name, "backlog") {
					return os.ErrDeadlineExceeded
				}
				return nil
			}
		}, true, NewestHeight, "final blocks up to height 60", 0},
		"accepted loss": {addBlocks, true, DiscardAboveHeight, "<nil> [The final blocks from height 51 to at least 60 are not restored. unrestored.json lists 0 of their operations, and 10 blocks", 9},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original, copied := sealed.Copy("memory"), sealed.Copy("copy")
			test.changeOriginal(original)
			var warnings []string
			options := Options{
				ReplacedGeneration: new(block.Generation), Generation: 9, Height: 50, HeightRule: test.heightRule, Topology: topology, Progress: ignoreProgress,
				OpenLocation: func(string) (objectstore.Store, error) { return original, nil }, WaiveLocationCheck: strings.HasSuffix(name, "waived"),
			}
			if test.isCopyUnsealed {
				removeSeal(copied)
				options.Directories = &survivors.Directories{Config: &wire.Config{History: &wire.HistoryConfig{Location: "memory"}}}
			}
			options = newRestorer(t, copied, options, &warnings).Options
			_, err := CreateCluster(t.Context(), t.TempDir(), options)
			successor, readErr := location.FindLastSuccessor(t.Context(), original, options.Head.ChainID, 0)
			if actual := fmt.Sprint(err, " ", warnings); !strings.Contains(actual, test.expected) || successor != test.expectedSuccessor || readErr != nil {
				t.Errorf("got %q and successor %d with error %v, expected %q and %d", actual, successor, readErr, test.expected, test.expectedSuccessor)
			}
			if err != nil && len(copied.ListNames(location.FormatSuccessorName(0))) > 0 {
				t.Error("a refused restore has written a successor object to the copy")
			}
		})
	}
}

func TestDamagedSuccessorObjectHidesNoFinalBlockOfTheRecordedLocation(t *testing.T) {
	t.Parallel()
	topology, err := config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	requireNoError(t, err)
	original := newUploadedLocation(t, 0, "memory")
	copied := original.Copy("copy")
	head, err := location.Open(t.Context(), original)
	requireNoError(t, err)
	_, err = head.RecordBacklog(t.Context(), 0, 70)
	requireNoError(t, err)
	requireNoError(t, original.WriteObject(t.Context(), location.FormatSuccessorName(0), nil))
	options := newRestorer(t, copied, Options{
		ReplacedGeneration: new(block.Generation), Generation: 9, Height: 50, HeightRule: NewestHeight, Topology: topology, Progress: ignoreProgress,
		OpenLocation: func(string) (objectstore.Store, error) { return original, nil },
	}, new([]string)).Options
	const expected = "final blocks up to height 70"
	if _, err := CreateCluster(t.Context(), t.TempDir(), options); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the restore returns %v, expected %q", err, expected)
	}
}

func TestOnlyAnEarlierGenerationsBlocksCountAsAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	// The location has 50 blocks of generation 0.
	for generation, expected := range map[block.Generation]block.Height{0: 50, 3: 40} {
		head, err := location.Open(t.Context(), newUploadedLocation(t, generation, ""))
		requireNoError(t, err)
		head.Uploader, head.Restores = "", map[block.Generation]block.Height{generation: 40}
		if actual, err := findListedFinalHeight(t.Context(), head); actual != expected || err != nil {
			t.Errorf("generation %d has reached height %d with error %v, expected %d", generation, actual, err, expected)
		}
	}
}
