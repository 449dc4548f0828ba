package location_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestWriterFromSnapshotKeepsEveryArchivedHeight(t *testing.T) {
	// Manifest n has height n, in chunks of one block. Manifests 1, 17, 33 and 49 have a new chain state.
	const verifiedHeight, archivedHeight = 55, 40
	intact, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 70)
	requireNoError(t, upload(t, intact, chain, 1))
	var snapshot *wire.HistorySnapshot
	for _, number := range []uint64{17, 49} {
		head, err := location.OpenManifest(t.Context(), intact, number)
		requireNoError(t, err)
		snapshot = &wire.HistorySnapshot{Height: number, ChainState: head.ChainState, Weight: head.Weight, Previous: snapshot.GetName()}
		snapshot.Name, err = head.WriteSnapshot(t.Context(), snapshot)
		requireNoError(t, err)
	}
	config := &wire.Config{ArchivedHeight: archivedHeight, History: &wire.HistoryConfig{VerifiedManifest: verifiedHeight, VerifiedHeight: verifiedHeight, Snapshot: snapshot}}
	for name, test := range map[string]struct {
		lostPrefixes []string
		// expectedHeight is 0 if no writer may open.
		expectedHeight block.Height
	}{
		"unverified chunk":           {[]string{"blocks/000000/000060"}, verifiedHeight},
		"unverified page":            {[]string{"pages/000000/000033"}, verifiedHeight},
		"verified chunk":             {[]string{"blocks/000000/000052"}, 51},
		"all manifests but the last": {[]string{"manifests/numbered/000000/000/05", "manifests/numbered/000000/000/06"}, verifiedHeight},
		"all states":                 {[]string{"chain/"}, verifiedHeight},
		"all states and snapshots":   {[]string{"chain/", "snapshots/"}, verifiedHeight},
		"state and local chunk":      {[]string{snapshot.GetChainState(), "blocks/000000/000041"}, archivedHeight},
		"state and archived chunk":   {[]string{snapshot.GetChainState(), "blocks/000000/000040"}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			objects := intact.Copy("memory")
			for _, prefix := range append(test.lostPrefixes, fmt.Sprintf("manifests/numbered/000000/000/%03d", verifiedHeight)) {
				for _, name := range objects.ListNames(prefix) {
					objects.DeleteObject(name)
				}
			}
			expected := openHead(t, objects)
			writer, err := location.OpenWriterFromSnapshot(t.Context(), expected, config)
			if test.expectedHeight == 0 {
				if !errors.Is(err, location.ErrDamaged) {
					t.Fatalf("the error is %v, expected %v", err, location.ErrDamaged)
				}
				return
			}
			requireNoError(t, err)
			if writer.Next.Height != test.expectedHeight {
				t.Fatalf("the writer has height %d, expected %d", writer.Next.Height, test.expectedHeight)
			}
			for blocks := range slices.Chunk(chain.Raw[test.expectedHeight:], 1) {
				requireNoError(t, writer.AppendBlocks(t.Context(), blocks))
			}
			requireNoError(t, writer.Commit(t.Context()))
			head := openHead(t, objects)
			if head.Weight != expected.Weight || !slices.Equal(head.Spans, expected.Spans) {
				t.Errorf("the manifest has weight %d and spans %v, expected %d and %v", head.Weight, head.Spans, expected.Weight, expected.Spans)
			}
			requireBlocks(t, head.ReadBlocks(t.Context(), 1, head.Height), chain.Raw)
			_, err = location.OpenWriter(t.Context(), head, head)
			requireNoError(t, err)
		})
	}
}

func TestNewestManifestReplacesALostVerifiedOneOfHeightZero(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 2)
	writer, err := openWriter(t, objects, chain)
	requireNoError(t, err)
	requireNoError(t, errors.Join(writer.Commit(t.Context()), upload(t, objects, chain, 2)))
	objects.DeleteObject(objects.ListNames("manifests/numbered/")[0])
	reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
	reader.SetConfig(&wire.HistoryConfig{Location: "memory", VerifiedManifest: 1, VerifiedChainHash: writer.Head().ChainHash})
	requireNoError(t, reader.LoadManifest(t.Context()))
}
