package location_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// uploadAs adds what the location lacks of chain in one manifest, as the cluster of generation does in clusterVersion.
func uploadAs(t *testing.T, objects objectstore.Store, chain *locationtest.Chain, generation block.Generation, clusterVersion uint32) error {
	writer, err := openWriter(t, objects, chain)
	if err != nil {
		return err
	}
	writer.Generation, writer.ClusterVersion, writer.Next.Owner = generation, clusterVersion, &generation
	return errors.Join(writer.AppendBlocks(t.Context(), chain.Raw[writer.Next.Height:]), writer.Commit(t.Context()))
}

func handOver(t *testing.T, head *location.Head, generation block.Generation, attempt string) error {
	_, err := head.HandOver(t.Context(), location.RestoredCluster{
		Generation: generation, Predecessors: []block.Generation{head.GetGeneration()}, Attempt: attempt, Height: head.Height,
	})
	return err
}

func readText(t *testing.T, objects objectstore.Store, name string) string {
	data, err := objects.ReadObject(t.Context(), name)
	requireNoError(t, err)
	return string(data)
}

func TestOnlyOneAttemptReplacesAGeneration(t *testing.T) {
	for _, clusterVersion := range []uint32{version.V4, version.V5} {
		objects := objectstoretest.New("memory")
		requireNoError(t, uploadAs(t, objects, locationtest.NewChain(t, 1, 2), 0, clusterVersion))
		head := openHead(t, objects)
		requireNoError(t, errors.Join(handOver(t, head, 7, "first"), handOver(t, head, 7, "first")))
		names := objects.ListNames("")
		for _, generation := range []block.Generation{5, 7, 9} {
			if err := handOver(t, head, generation, "second"); !errors.Is(err, location.ErrConflict) || !slices.Equal(objects.ListNames(""), names) {
				t.Errorf("in version %d, a second attempt with generation %d has written, or has the error %v", clusterVersion, generation, err)
			}
		}
		if newest := openHead(t, objects); newest.Number != location.GetFirstManifestNumber(7) || *newest.Owner != 7 || newest.ChainHash != head.ChainHash {
			t.Errorf("in version %d, the newest manifest is %+v, expected the first one of generation 7", clusterVersion, newest.Manifest)
		}
	}
}

func TestWriterThatIsPausedBeforeItsManifestCannotDisplaceItsSuccessor(t *testing.T) {
	for _, clusterVersion := range []uint32{version.V4, version.V5} {
		objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 2)
		requireNoError(t, uploadAs(t, objects, chain, 0, clusterVersion))
		base := openHead(t, objects.Connect())
		known, err := openHead(t, objects).Amend(t.Context(), func(*location.Manifest) {})
		requireNoError(t, err)
		// During the pause the location loses the known manifest, and a restore follows.
		objects.Hook = func(operation objectstoretest.Operation, _ string) error {
			if operation == objectstoretest.BeforeWrite {
				objects.DeleteObject(location.FormatManifestName(known.Number))
				requireNoError(t, handOver(t, base, 5, "attempt"))
			}
			return nil
		}
		_, err = known.Amend(t.Context(), func(*location.Manifest) {})
		requireNoError(t, err)
		objects.Hook = nil
		requireNoError(t, uploadAs(t, objects, chain.Extend(1), 5, version.V5))
		if head := openHead(t, objects); *head.Owner != 5 || head.Height != 3 {
			t.Errorf("in version %d, the newest manifest has owner %d and height %d, expected 5 and 3", clusterVersion, *head.Owner, head.Height)
		}
	}
}

func TestUpgradeEndsTheSharedPrefixWhereverItIsInterrupted(t *testing.T) {
	for isComplete, writeLimit := false, 0; !isComplete; writeLimit++ {
		objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 2)
		requireNoError(t, uploadAs(t, objects, chain, 0, version.V4))
		follower, failing, writeCount := openHead(t, objects), objects.Connect(), 0
		failing.Hook = func(operation objectstoretest.Operation, _ string) error {
			if operation >= objectstoretest.BeforeWrite {
				writeCount++
			}
			if writeCount > writeLimit {
				return errors.New("injected failure")
			}
			return nil
		}
		isComplete = uploadAs(t, failing, chain.Extend(2), 0, version.V5) == nil
		requireNoError(t, uploadAs(t, objects, chain.Extend(2), 0, version.V5))
		head, err := follower.Refresh(t.Context())
		requireNoError(t, err)
		requireBlocks(t, head.ReadBlocks(t.Context(), 1, 6), chain.Raw)
		shared := objects.ListNames("manifests/numbered/")
		if len(shared) != 2 || !strings.Contains(readText(t, objects, shared[1]), `"Version":4`) || head.Number < location.GetFirstManifestNumber(0) {
			t.Fatalf("after %d writes, the shared prefix has %q and the newest manifest is %d", writeLimit, shared, head.Number)
		}
	}
}

func TestStoredTakeoverHasNeitherItsOriginNorItsHeight(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, uploadAs(t, objects, locationtest.NewChain(t, 1, 2), 0, version.V4))
	head := openHead(t, objects)
	requireNoError(t, handOver(t, head, 7, "attempt"))
	stored := readText(t, objects, location.FormatManifestName(head.Number+1))
	for _, expected := range []string{`"Version":3`, `"Owner":7`, `"Height":3`, `"Origin":"taken-over-`} {
		if !strings.Contains(stored, expected) {
			t.Errorf("the takeover is %s, expected %s", stored, expected)
		}
	}
	// The restore may end between the takeover and the first manifest.
	objects.DeleteObject(location.FormatManifestName(location.GetFirstManifestNumber(7)))
	if takeover := openHead(t, objects); takeover.Origin != head.Origin || takeover.Height != head.Height || takeover.GetGeneration() != 7 {
		t.Errorf("the takeover reads as %+v, expected the blocks of %+v for generation 7", takeover.Manifest, head.Manifest)
	}
}

func TestStaleListingHidesNoLaterGeneration(t *testing.T) {
	for _, clusterVersion := range []uint32{version.V4, version.V5} {
		objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 2)
		requireNoError(t, uploadAs(t, objects, chain, 0, clusterVersion))
		listed := objects.Copy("memory")
		for _, generation := range []block.Generation{3, 8} {
			requireNoError(t, errors.Join(handOver(t, openHead(t, objects), generation, "attempt"), uploadAs(t, objects, chain.Extend(1), generation, version.V5)))
		}
		if head := openHead(t, staleListings{objects, listed}); head.GetGeneration() != 8 || head.Height != 4 {
			t.Errorf("in version %d, the head has generation %d and height %d, expected 8 and 4", clusterVersion, head.GetGeneration(), head.Height)
		}
	}
}

func TestOnlyAnIntactSuccessorOfThisChainAndGenerationIsValid(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, uploadAs(t, objects, locationtest.NewChain(t, 1, 2), 0, version.V5))
	head := openHead(t, objects)
	requireNoError(t, handOver(t, head, 7, "attempt"))
	intact := readText(t, objects, location.FormatSuccessorName(0))
	for name, test := range map[string]struct {
		content, chainID string
		predecessor      block.Generation
	}{
		"intact":           {intact, head.ChainID, 0},
		"empty":            {"", head.ChainID, 0},
		"changed":          {strings.Replace(intact, `"Generation":7`, `"Generation":8`, 1), head.ChainID, 0},
		"other chain":      {intact, "00", 0},
		"other generation": {intact, head.ChainID, 3},
	} {
		requireNoError(t, objects.WriteObject(t.Context(), location.FormatSuccessorName(test.predecessor), []byte(test.content)))
		successor, err := location.ReadSuccessor(t.Context(), objects, test.chainID, test.predecessor)
		if isValid := name == "intact"; (successor != nil) != isValid || errors.Is(err, location.ErrInvalidSuccessor) == isValid {
			t.Errorf("%s: the successor is %+v with the error %v", name, successor, err)
		}
	}
}

func TestLocationIsContinuedOnlyByItsLastGeneration(t *testing.T) {
	chain := locationtest.NewChain(t, 1, 2)
	firstOfSeven := location.FormatManifestName(location.GetFirstManifestNumber(7))
	for _, test := range []struct {
		lost       []string
		generation block.Generation
		expected   string
	}{
		{nil, 7, "<nil>"},
		{nil, 0, "belongs to generation 7"},
		{[]string{firstOfSeven}, 0, "belongs to generation 7"},
		{[]string{firstOfSeven}, 5, "belongs to generation 7"},
		{[]string{firstOfSeven}, 9, "belongs to generation 7"},
		{[]string{firstOfSeven}, 7, "<nil>"},
		{[]string{firstOfSeven, location.FormatSuccessorName(0)}, 7, "<nil>"},
		{[]string{location.FormatSuccessorName(0)}, 0, "belongs to generation 7"},
	} {
		objects := objectstoretest.New("memory")
		requireNoError(t, uploadAs(t, objects, chain, 0, version.V5))
		requireNoError(t, handOver(t, openHead(t, objects), 7, "attempt"))
		for _, name := range test.lost {
			objects.DeleteObject(name)
		}
		head := openHead(t, objects)
		err := head.CheckContinuation(t.Context(), location.Cluster{
			ChainID: head.ChainID, Height: head.Height, Generation: test.generation, MayReplace: func(block.Generation) bool { return true },
			ReadChainHash: func(block.Height) (string, error) { return head.ChainHash, nil },
		})
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("without %q, generation %d has the error %v, expected %q", test.lost, test.generation, err, test.expected)
		} else if err == nil {
			requireNoError(t, uploadAs(t, objects, chain, test.generation, version.V5))
			if last, err := location.FindLastSuccessor(t.Context(), objects, head.ChainID, 0); err != nil || last != 7 || openHead(t, objects).GetGeneration() != 7 {
				t.Errorf("without %q, the succession ends at generation %d with the error %v, expected 7", test.lost, last, err)
			}
		}
	}
}

func TestLastSharedManifestStandsInForAWhollyDamagedPrefix(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 2)
	requireNoError(t, errors.Join(uploadAs(t, objects, chain, 0, version.V4), uploadAs(t, objects, chain.Extend(1), 0, version.V5)))
	number := openHead(t, objects).Number
	requireNoError(t, objects.WriteObject(t.Context(), location.FormatManifestName(number), nil))
	head, err := location.OpenBeforeDamage(t.Context(), objects)
	requireNoError(t, err)
	_, err = head.Amend(t.Context(), func(*location.Manifest) {})
	requireNoError(t, err)
	if !head.IsDamaged || openHead(t, objects).Number != number+1 || openHead(t, objects).Height != 3 {
		t.Errorf("the stand-in is %+v and the newest manifest %+v, expected manifest %d of height 3", head, openHead(t, objects), number+1)
	}
}
