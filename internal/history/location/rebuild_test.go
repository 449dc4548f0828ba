package location_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func truncateManifests(t *testing.T, objects *objectstoretest.Memory, intactCount int) {
	for _, name := range objects.ListNames("manifests/numbered/")[intactCount:] {
		requireNoError(t, objects.WriteObject(t.Context(), name, nil))
	}
}

func TestRebuildManifestAcceptsOnlyTheVerifiedChain(t *testing.T) {
	const sharedHeight, verifiedHeight, chunkBlocks = 2, 8, 2
	own, fork := locationtest.NewChain(t, 1, verifiedHeight), locationtest.NewChain(t, 1, sharedHeight)
	// The fork has a valid chain hash at each height, for other timestamps.
	for _, ordered := range own.Blocks[sharedHeight:] {
		entry, parent := ordered.Entry, fork.Raw[len(fork.Raw)-1]
		parentEntry, err := block.DecodeEntry(parent.GetEntry())
		requireNoError(t, err)
		entry.Timestamp++
		entry.ChainHash = block.ExtendChainHash(parentEntry.ChainHash, entry.Height, entry.Timestamp, entry.Header.Hash())
		raw, err := location.NewRawBlock(&entry, nil, ordered.EncodedBody, nil)
		requireNoError(t, err)
		fork.Raw = append(fork.Raw, raw)
	}
	forkObjects := objectstoretest.New("memory")
	requireNoError(t, upload(t, forkObjects, fork, chunkBlocks))
	for name, test := range map[string]struct {
		intactCount    int
		isChunkDeleted bool
	}{
		"all heights in an intact manifest": {verifiedHeight / chunkBlocks, false},
		"three unlisted chunks":             {1, false},
		"only the chunks of the fork":       {1, true},
	} {
		objects, config := objectstoretest.New("memory"), &wire.Config{ActiveVersion: version.V4, History: &wire.HistoryConfig{Location: "memory"}}
		requireNoError(t, upload(t, objects, own, chunkBlocks))
		verified, err := openHead(t, objects).Amend(t.Context(), func(*location.Manifest) {})
		requireNoError(t, err)
		verified.RecordVerified(config, nil)
		truncateManifests(t, objects, test.intactCount)
		if test.isChunkDeleted {
			objects.DeleteObject(slices.Max(objects.ListNames("blocks/")))
		}
		for _, name := range forkObjects.ListNames("blocks/") {
			data, err := forkObjects.ReadObject(t.Context(), name)
			requireNoError(t, errors.Join(err, objects.WriteObject(t.Context(), name, data)))
		}
		reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
		reader.SetConfig(config.History)
		if err := reader.RebuildManifest(t.Context()); errors.Is(err, location.ErrDamaged) != test.isChunkDeleted {
			t.Errorf("%s: RebuildManifest returned %v, expected damage: %t", name, err, test.isChunkDeleted)
		}
		for _, expected := range own.Blocks {
			entry, body, err := reader.ReadBlock(t.Context(), expected.Entry.Height)
			if (err != nil) != test.isChunkDeleted || err == nil && (entry != expected.Entry || !bytes.Equal(body, expected.EncodedBody)) {
				t.Errorf("%s: height %d has entry %+v with error %v", name, expected.Entry.Height, entry, err)
			}
		}
	}
}

func TestRelistedChunksHaveTheirOriginalSpans(t *testing.T) {
	objects, config := objectstoretest.New("memory"), &wire.Config{ActiveVersion: version.V4, History: &wire.HistoryConfig{Location: "memory"}}
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 8), 2))
	verified := openHead(t, objects)
	snapshotName, err := verified.WriteSnapshot(t.Context(), &wire.HistorySnapshot{Height: 1})
	requireNoError(t, err)
	verified.RecordVerified(config, &wire.HistorySnapshot{Name: snapshotName})
	for _, name := range objects.ListNames("manifests/numbered/")[1:] {
		objects.DeleteObject(name)
	}
	relisted, err := openHead(t, objects).RelistVerified(t.Context(), config, 0)
	requireNoError(t, err)
	if !slices.Equal(relisted.Spans, verified.Spans) {
		t.Errorf("the spans are %+v, expected %+v", relisted.Spans, verified.Spans)
	}
}

func TestProbeThatLosesItsRaceLeavesNoMarker(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 1), 1))
	outdated := openHead(t, objects)
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 3), 1))
	if _, err := outdated.Probe(t.Context()); !errors.Is(err, location.ErrConflict) {
		t.Fatalf("Probe returned %v, expected a conflict", err)
	}
	truncateManifests(t, objects, 1)
	head, err := location.OpenBeforeDamage(t.Context(), objects)
	requireNoError(t, err)
	if head.IsProbe || head.DamagedCount != 2 {
		t.Errorf("the head has IsProbe %t and DamagedCount %d, expected false and 2", head.IsProbe, head.DamagedCount)
	}
}
