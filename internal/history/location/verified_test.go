package location_test

import (
	"context"
	"errors"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestColdReadRejectsAnotherHistoryAtTheVerifiedManifestNumber(t *testing.T) {
	const height = 4
	objects := objectstoretest.New("memory")
	replaceHistory := func(chain *locationtest.Chain, snapshotName string) *wire.HistoryConfig {
		for _, name := range objects.ListNames("") {
			objects.DeleteObject(name)
		}
		requireNoError(t, upload(t, objects, chain, height))
		head, err := openHead(t, objects).Amend(t.Context(), func(next *location.Manifest) { next.Snapshot = snapshotName })
		requireNoError(t, err)
		return &wire.HistoryConfig{Location: "memory", VerifiedManifest: head.Number, VerifiedHeight: height, Snapshot: &wire.HistorySnapshot{Name: snapshotName}}
	}
	ownChain := locationtest.NewChain(t, 1, height)
	reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
	reader.SetConfig(replaceHistory(ownChain, "snapshots/own"))
	replaceHistory(locationtest.NewChain(t, 2, height), "snapshots/other")

	entry, _, err := reader.ReadBlock(t.Context(), height)
	if expected := ownChain.Blocks[height-1].Entry.ChainHash; err == nil && entry.ChainHash != expected {
		t.Errorf("ReadBlock returned chain hash %s, expected %s or an error", entry.ChainHash, expected)
	}
}

func TestColdReadChecksTheChainHashOfTheVerifiedManifest(t *testing.T) {
	const verifiedHeight = 4
	// Before version 4, only a snapshot identifies the history. No manifest here lists it.
	for _, activeVersion := range []uint32{version.V4 - 1, version.V4} {
		verified := objectstoretest.New("memory")
		requireNoError(t, upload(t, verified, locationtest.NewChain(t, 1, verifiedHeight), verifiedHeight))
		head, config := openHead(t, verified), &wire.Config{ActiveVersion: activeVersion, History: &wire.HistoryConfig{Location: "memory"}}
		head.RecordVerified(config, nil)
		if activeVersion < version.V4 {
			config.History.VerifiedChainHash = ""
			config.History.Snapshot = &wire.HistorySnapshot{Name: "snapshots/earlier", ChainState: head.ChainState}
		}
		chainState, err := verified.ReadObject(t.Context(), head.ChainState)
		requireNoError(t, err)
		for name, test := range map[string]struct {
			chain      *locationtest.Chain
			isReadable bool
		}{
			"same chain":         {locationtest.NewChain(t, 1, verifiedHeight), true},
			"longer chain":       {locationtest.NewChain(t, 1, verifiedHeight+2), true},
			"other chain":        {locationtest.NewChain(t, 2, verifiedHeight), false},
			"other longer chain": {locationtest.NewChain(t, 2, verifiedHeight+2), false},
		} {
			objects := objectstoretest.New("memory")
			requireNoError(t, errors.Join(upload(t, objects, test.chain, len(test.chain.Raw)), objects.WriteObject(t.Context(), head.ChainState, chainState)))
			reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
			reader.SetConfig(config.History)
			if _, _, err := reader.ReadBlock(t.Context(), 1); (err == nil) != test.isReadable {
				t.Errorf("%s in version %d: the error is %v, expected success: %t", name, activeVersion, err, test.isReadable)
			}
		}
	}
}

// staleListings lists an earlier state of the store.
type staleListings struct {
	objectstore.Store
	earlier objectstore.Store
}

func (s staleListings) ListChildren(ctx context.Context, directory string) (objectstore.Listing, error) {
	return s.earlier.ListChildren(ctx, directory)
}

func TestOpenFindsTheManifestsThatAStaleListingLacks(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 4), 4))
	earlier := objects.Copy("memory")
	newest, err := openHead(t, objects).Amend(t.Context(), func(*location.Manifest) {})
	requireNoError(t, err)
	for _, listed := range []objectstore.Store{earlier, objectstoretest.New("memory")} {
		head, err := location.Open(t.Context(), staleListings{objects, listed})
		requireNoError(t, err)
		if head.Number != newest.Number {
			t.Errorf("Open returned manifest %d, expected %d", head.Number, newest.Number)
		}
	}
}
