package restore

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"

	"github.com/pollard-pay/pollard/internal/cluster/config"
	"github.com/pollard-pay/pollard/internal/history/liveness"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// newUploadedLocation returns the location of a cluster of generation in version 5. It has a seal if sealLocation is not empty.
func newUploadedLocation(t *testing.T, generation block.Generation, sealLocation string) *objectstoretest.Memory {
	objects := newLocation(t, &generation)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	writer, err := location.OpenWriter(t.Context(), head, head)
	requireNoError(t, err)
	writer.Generation, writer.ClusterVersion, writer.Next.SealLocation = generation, version.V5, sealLocation
	requireNoError(t, writer.Commit(t.Context()))
	return objects
}

// newRestorer returns a restorer that can begin a succession. objects may be nil.
func newRestorer(t *testing.T, objects *objectstoretest.Memory, options Options, warnings *[]string) *restorer {
	options.Warn = func(warning string) { *warnings = append(*warnings, warning) }
	if objects != nil {
		var err error
		options.Head, err = location.Open(t.Context(), objects)
		requireNoError(t, err)
	}
	return &restorer{Options: options, genesis: &wire.Genesis{ShardCount: 64}}
}

func TestWritableRestoreNeedsTheSealOrTheAssertion(t *testing.T) {
	t.Parallel()
	sealed, unsealed := newUploadedLocation(t, 3, "memory"), newUploadedLocation(t, 3, "")
	replaced, damaged, protected := sealed.Copy("memory"), sealed.Copy("memory"), sealed.Copy("memory")
	_, _, err := restoreConfig(t, replaced, Options{Generation: 7})
	requireNoError(t, err)
	interrupted := replaced.Copy("memory")
	interrupted.DeleteObject(location.FormatManifestName(location.GetFirstManifestNumber(7)))
	requireNoError(t, damaged.WriteObject(t.Context(), location.FormatSuccessorName(3), nil))
	protected.Hook = func(operation objectstoretest.Operation, _ string) error {
		return map[objectstoretest.Operation]error{objectstoretest.BeforeWrite: os.ErrPermission}[operation]
	}
	assert := func(generation block.Generation) Options { return Options{ReplacedGeneration: &generation} }
	for name, test := range map[string]struct {
		objects *objectstoretest.Memory
		options Options
		// sourceGeneration, if not 0, is that of a data directory.
		sourceGeneration uint32
		expected         string
	}{
		"seal":                      {sealed, Options{}, 0, "predecessors [3], 0 warnings"},
		"no seal":                   {unsealed, Options{}, 0, "has no seal, so the old cluster may still pay"},
		"only a new generation":     {unsealed, Options{Generation: 9}, 0, "pass --replaces-generation 3"},
		"backup by command":         {newLocation(t, nil), Options{}, 0, "pass --replaces-generation 0"},
		"backup after a seal":       {newLocation(t, nil), Options{}, 0, "is a backup by command, which records no seal"},
		"assertion":                 {unsealed, assert(3), 0, "predecessors [3], 0 warnings"},
		"earlier assertion":         {sealed, assert(2), 0, "has since created generation 3"},
		"later assertion":           {unsealed, assert(9), 0, "predecessors [3 9], 1 warnings"},
		"last possible assertion":   {unsealed, Options{ReplacedGeneration: new(block.GetMaxGeneration(64)), Generation: 1}, 0, "no generation follows"},
		"mistyped assertion":        {unsealed, assert(60_000), 0, "check the number"},
		"confirmed assertion":       {unsealed, Options{ReplacedGeneration: new(block.Generation(60_000)), Generation: 60_001}, 0, "predecessors [3 60000], 1 warnings"},
		"asserted new generation":   {unsealed, Options{ReplacedGeneration: new(block.Generation(9)), Generation: 9}, 0, "may be in use"},
		"copy of a seal":            {sealed.Copy("copy"), Options{}, 0, "seal names the location memory, and not copy"},
		"asserted copy of a seal":   {sealed.Copy("copy"), assert(3), 0, "predecessors [3], 0 warnings"},
		"used seal":                 {replaced, Options{}, 0, "pass --replaces-generation 7"},
		"used assertion":            {replaced, assert(3), 0, "has since created generation 7"},
		"interrupted restore":       {interrupted, Options{}, 0, "has already replaced generation 3"},
		"repeated restore":          {interrupted, assert(7), 0, "predecessors [7], 1 warnings"},
		"damaged successor":         {damaged, assert(3), 0, "not a valid successor object"},
		"protected seal":            {protected, Options{Generation: 9}, 0, "pass --replaces-generation, and --generation"},
		"seal and a later source":   {sealed, Options{}, 5, "pass --replaces-generation 5"},
		"assertion, a later source": {unsealed, assert(3), 5, "has since created generation 5"},
		"asserted later source":     {unsealed, assert(5), 5, "predecessors [3 5], 0 warnings"},
		"no location":               {nil, Options{}, 5, "pass --replaces-generation 5"},
		"no location, assertion":    {nil, assert(5), 5, "predecessors [], 0 warnings"},
	} {
		var warnings []string
		r := newRestorer(t, test.objects, test.options, &warnings)
		if test.sourceGeneration != 0 {
			r.sourceConfigs = []*wire.Config{{Generations: []*wire.Generation{{Number: test.sourceGeneration}}}}
		}
		claim, err := r.beginSuccession(t.Context())
		actual := fmt.Sprint(err)
		if err == nil {
			actual = fmt.Sprintf("predecessors %d, %d warnings %q", claim.predecessors, len(warnings), warnings)
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRestoreNamesEachLocationThatWillNotLearnOfIt(t *testing.T) {
	t.Parallel()
	sealed := newUploadedLocation(t, 0, "memory")
	for name, isWarned := range map[string]bool{"memory": false, "copy": true} {
		_, warnings, err := restoreConfig(t, sealed.Copy(name), Options{WaiveLocationCheck: true})
		if err != nil || strings.Contains(fmt.Sprint(warnings), "location memory does not learn") != isWarned {
			t.Errorf("a restore from %s has the warnings %q and the error %v", name, warnings, err)
		}
	}
}

func TestSealDoesNotAllowARestoreBesideALiveCluster(t *testing.T) {
	t.Parallel()
	objects := newUploadedLocation(t, 0, "memory")
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	// A cluster that was restored from the disks alone runs at the old address.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		liveness.WriteState(writer, request, head.ChainID, func(context.Context) liveness.State { return liveness.State{IsWritable: true} })
	}))
	defer server.Close()
	head, err = head.Amend(t.Context(), func(next *location.Manifest) { next.Endpoints = []string{server.URL} })
	requireNoError(t, err)
	topology, err := config.NewLocalTopology(config.LocalOptions{NodeCount: 3, ReplicaCount: 3, ProverCount: 1, BasePort: config.DefaultBasePort})
	requireNoError(t, err)
	_, err = CreateCluster(t.Context(), t.TempDir(), Options{Head: head, HeightRule: NewestHeight, Topology: topology, Progress: ignoreProgress})
	if !strings.Contains(fmt.Sprint(err), "answers at "+server.URL) {
		t.Errorf("the error is %v, expected it to name the live cluster", err)
	}
}

func TestOneOfConcurrentRestoresFromASealBecomesWritable(t *testing.T) {
	t.Parallel()
	objects := newUploadedLocation(t, 0, "memory")
	var claims [4]*succession
	for index := range claims {
		var err error
		claims[index], err = newRestorer(t, objects, Options{Generation: block.Generation(1 + index/2)}, new([]string)).beginSuccession(t.Context())
		requireNoError(t, err)
	}
	var restores sync.WaitGroup
	var errs [len(claims)]error
	for index, claim := range claims {
		restores.Go(func() { errs[index] = claim.handOver(t.Context(), location.RestoredCluster{}) })
	}
	restores.Wait()
	if text := fmt.Sprint(errs); strings.Count(text, "<nil>") != 1 || strings.Count(text, "another restore has") != len(claims)-1 {
		t.Errorf("the errors are %s, expected one success and refusals", text)
	}
}

func TestRestoreIsRefusedOnceTheOldClusterUploadsABlock(t *testing.T) {
	t.Parallel()
	for addedBlockCount, expected := range []string{"<nil>", "live cluster"} {
		objects := newUploadedLocation(t, 0, "")
		r := newRestorer(t, objects, Options{ReplacedGeneration: new(block.Generation)}, new([]string))
		claim, err := r.beginSuccession(t.Context())
		requireNoError(t, err)
		_, err = r.Head.Amend(t.Context(), func(next *location.Manifest) { next.Height += block.Height(addedBlockCount) })
		requireNoError(t, err)
		err = claim.handOver(t.Context(), location.RestoredCluster{})
		if hasSuccessor := len(objects.ListNames(location.FormatSuccessorName(0))) > 0; !strings.Contains(fmt.Sprint(err), expected) || hasSuccessor != (err == nil) {
			t.Errorf("after %d more blocks the error is %v and hasSuccessor %t, expected %q", addedBlockCount, err, hasSuccessor, expected)
		}
	}
}

func TestSeparateLocationsNeverIssueOneGeneration(t *testing.T) {
	var last block.Generation
	for range 2 {
		r := newRestorer(t, newLocation(t, nil), Options{ReplacedGeneration: new(last)}, new([]string))
		cryptotest.SetGlobalRandom(t, 1) // The random draw does not separate them.
		claim, err := r.beginSuccession(t.Context())
		requireNoError(t, err)
		if claim.generation <= last {
			t.Fatalf("generation %d follows generation %d", claim.generation, last)
		}
		last = claim.generation
	}
}

func TestGenerationsLastForManyRestoresAndDifferAfterAForgottenOne(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 1)
	var used block.Generation
	for range 150 {
		generation, err := chooseGeneration(0, used, block.MaxShardCount)
		if err != nil || generation <= used {
			t.Fatalf("generation is %d with error %v, expected one above %d", generation, err, used)
		}
		used = generation
	}
	for requested, expected := range map[block.Generation]string{used: "may be in use", used + 1: "<nil>", block.GetMaxGeneration(block.MaxShardCount) + 1: "above the limit"} {
		if _, err := chooseGeneration(requested, used, block.MaxShardCount); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("generation %d gives error %v, expected %q", requested, err, expected)
		}
	}
	isIssued := map[block.Generation]bool{}
	for range 7 {
		generation, err := chooseGeneration(0, 0, 64)
		if err != nil || isIssued[generation] {
			t.Fatalf("generation is %d with error %v, expected none of %v", generation, err, isIssued)
		}
		isIssued[generation] = true
	}
}
