package location_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestRecordsOfManyChunksTakeFewRoundTrips(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 200)
	requireNoError(t, upload(t, objects, chain, 2))
	head := openHead(t, objects)
	synctest.Test(t, func(t *testing.T) {
		objects.Hook = func(objectstoretest.Operation, string) error { time.Sleep(time.Second); return nil }
		start := time.Now()
		records, err := head.NewReader().ListRecords(t.Context(), 2, 199)
		requireNoError(t, err)
		if len(records) != 198 || time.Since(start) > 6*time.Second {
			t.Fatalf("got %d records after %.0f round trips, expected 198 after at most 6", len(records), time.Since(start).Seconds())
		}
		for index, record := range records {
			if string(record.GetEntry()) != string(chain.Raw[index+1].GetEntry()) {
				t.Fatalf("record %d has another entry", index)
			}
		}
	})
}

func TestRepeatedReadOfABlockDecodesItOnce(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 2), 2))
	reader := openHead(t, objects).NewReader()
	_, first, err := reader.ReadBlock(t.Context(), 2)
	requireNoError(t, err)
	_, second, err := reader.ReadBlock(t.Context(), 2)
	requireNoError(t, err)
	if &first[0] != &second[0] {
		t.Error("the second read has decoded the body again")
	}
}

func TestReaderFollowsALocationThatIsUploadedAgain(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 12)
	reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
	// Both uploads end with the same manifest number and height.
	for _, chunkBlocks := range []int{6, 7} {
		for _, name := range objects.ListNames("") {
			objects.DeleteObject(name)
		}
		reader.SetConfig(&wire.HistoryConfig{Location: "memory"})
		requireNoError(t, upload(t, objects, chain, chunkBlocks))
		reader.SetConfig(&wire.HistoryConfig{Location: "memory", VerifiedManifest: openHead(t, objects).Number, VerifiedHeight: 12})
		requireNoError(t, reader.LoadManifest(t.Context()))
	}
	if records, err := reader.ListRecords(t.Context(), 1, 12); err != nil || len(records) != 12 {
		t.Errorf("got %d records and error %v, expected 12", len(records), err)
	}
}

func TestLostVerifiedManifestIsNotReplacedByAnotherHistory(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 4), 4))
	_, err := openHead(t, objects).Amend(t.Context(), func(next *location.Manifest) { next.Snapshot = "snapshots/listed" })
	requireNoError(t, err)
	objects.DeleteObject(objects.ListNames("manifests/numbered/")[0])
	for snapshot, isReadable := range map[string]bool{"snapshots/listed": true, "snapshots/other": false, "": false} {
		reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
		reader.SetConfig(&wire.HistoryConfig{Location: "memory", VerifiedManifest: 1, VerifiedHeight: 4, Snapshot: &wire.HistorySnapshot{Name: snapshot}})
		if _, err := reader.ListRecords(t.Context(), 1, 4); (err == nil) != isReadable {
			t.Errorf("with the verified snapshot %q, the error is %v, expected success: %t", snapshot, err, isReadable)
		}
	}
}

func TestRangeReadRejectsTheBytesOfAnotherChunk(t *testing.T) {
	for name, test := range map[string]struct {
		activeVersion uint32
		otherSeed     uint64
		otherIndex    int
	}{
		"other heights before version 4": {version.V4 - 1, 1, 1},
		"other heights":                  {version.V4, 1, 1},
		"same heights of another chain":  {version.V4, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			objects, other, chain := objectstoretest.New("memory"), objectstoretest.New("memory"), locationtest.NewChain(t, 1, 6)
			requireNoError(t, errors.Join(upload(t, objects, chain, 1), upload(t, other, locationtest.NewChain(t, test.otherSeed, 6), 1)))
			head, name := openHead(t, objects), objects.ListNames("blocks/")[3]
			if test.activeVersion < version.V4 {
				head.Spans[3].TableChecksum = 0
			}
			intact, err := objects.ReadObject(t.Context(), name)
			misplaced, otherErr := other.ReadObject(t.Context(), other.ListNames("blocks/")[test.otherIndex])
			requireNoError(t, errors.Join(err, otherErr, objects.WriteObject(t.Context(), name, misplaced)))
			reader := head.NewReader()
			_, recordsErr := reader.ListRecords(t.Context(), 4, 4)
			_, blocksErr := reader.ListBlocks(t.Context(), 4, 4)
			_, heightErr := reader.FindHeight(t.Context(), head.Spans[2].LastTime, 6)
			for _, err := range []error{recordsErr, blocksErr, heightErr} {
				if !errors.Is(err, location.ErrDamaged) {
					t.Errorf("the error is %v, expected damage", err)
				}
			}
			requireNoError(t, objects.WriteObject(t.Context(), name, intact))
			if entry, _, err := reader.ReadBlock(t.Context(), 4); err != nil || entry != chain.Blocks[3].Entry {
				t.Errorf("after the repair, the entry is %+v with error %v", entry, err)
			}
		})
	}
}
