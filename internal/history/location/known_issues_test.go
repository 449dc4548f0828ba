package location_test

import (
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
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

	var mismatchErr error
	entry, _, err := reader.ReadBlock(t.Context(), height)
	if expected := ownChain.Blocks[height-1].Entry.ChainHash; err == nil && entry.ChainHash != expected {
		mismatchErr = fmt.Errorf("ReadBlock returned chain hash %s, expected %s or an error", entry.ChainHash, expected)
	}
	knownbug.ExpectFailure(t, "ReadBlock returned chain hash", mismatchErr)
}
