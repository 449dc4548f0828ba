package location_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openHead(t *testing.T, objects objectstore.Store) *location.Head {
	t.Helper()
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	return head
}

func openWriter(t *testing.T, objects objectstore.Store, chain *locationtest.Chain) (*location.Writer, error) {
	head, err := location.OpenOrEmpty(t.Context(), objects)
	switch {
	case err != nil:
		return nil, err
	case head.IsEmpty():
		return location.CreateWriter(t.Context(), head, chain.GetOrigin())
	default:
		return location.OpenWriter(t.Context(), head, head)
	}
}

// upload adds what the location lacks of chain, with one manifest for each chunk of chunkBlocks.
func upload(t *testing.T, objects objectstore.Store, chain *locationtest.Chain, chunkBlocks int) error {
	writer, err := openWriter(t, objects, chain)
	if err != nil {
		return err
	}
	for blocks := range slices.Chunk(chain.Raw[writer.Next.Height:], chunkBlocks) {
		if err := writer.AppendBlocks(t.Context(), blocks); err != nil {
			return err
		}
		if err := writer.Commit(t.Context()); err != nil {
			return err
		}
	}
	return nil
}

func requireBlocks(t *testing.T, blocks iter.Seq2[*pollardv1.RawBlock, error], expected []*pollardv1.RawBlock) {
	t.Helper()
	count := 0
	for raw, err := range blocks {
		if err != nil || count >= len(expected) || !proto.Equal(raw, expected[count]) {
			t.Fatalf("block %d of %d differs, with error %v", count, len(expected), err)
		}
		count++
	}
	if count != len(expected) {
		t.Fatalf("got %d blocks, expected %d", count, len(expected))
	}
}

func TestLongHistoryHasShortManifestsAndShortReads(t *testing.T) {
	const chunkCount, chunkBlocks = 32*32 + 2*32 + 5, 2
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, chunkCount*chunkBlocks)
	requireNoError(t, upload(t, objects, chain, chunkBlocks))
	head := openHead(t, objects)
	if head.Number != chunkCount || len(head.Spans) != 1+2+5 {
		t.Fatalf("manifest %d has %d spans, expected number %d with 8", head.Number, len(head.Spans), chunkCount)
	}
	requireBlocks(t, head.ReadBlocks(t.Context(), 1, head.Height), chain.Raw)
	requireBlocks(t, head.ReadBlocks(t.Context(), 4, head.Height-1), chain.Raw[3:len(chain.Raw)-1])
	requireNoError(t, head.CheckPresence(t.Context()))

	var requestCount atomic.Int64
	objects.Hook = func(objectstoretest.Operation, string) error { requestCount.Add(1); return nil }
	for height := block.Height(1); height <= head.Height; height += 7 {
		reader, expected := head.NewReader(), chain.Blocks[height-1]
		for _, maxRequests := range []int64{4, 0} { // Two pages, the offset table and the block; and then the cache.
			requestCount.Store(0)
			entry, body, err := reader.ReadBlock(t.Context(), height)
			if err != nil || entry != expected.Entry || !bytes.Equal(body, expected.EncodedBody) || requestCount.Load() > maxRequests {
				t.Fatalf("height %d took %d requests, expected at most %d, and gave %+v with error %v", height, requestCount.Load(), maxRequests, entry, err)
			}
		}
		for at, expected := range map[block.Timestamp]block.Height{expected.Entry.Timestamp: height, expected.Entry.Timestamp - 1: height - 1} {
			if found, err := reader.FindHeight(t.Context(), at, 2000); err != nil || found != min(expected, 2000) {
				t.Fatalf("time %d has height %d with error %v, expected %d", at, found, err, min(expected, 2000))
			}
		}
	}
}

func TestFailureAtAnyRequestLeavesAValidPrefix(t *testing.T) {
	chain := locationtest.NewChain(t, 2, 36)
	for failingRequest, isDone := 0, false; !isDone; failingRequest++ {
		objects, requestCount := objectstoretest.New("memory"), 0
		failing := objects.Connect()
		failing.Hook = func(objectstoretest.Operation, string) error {
			requestCount++
			if requestCount > failingRequest {
				return errors.New("injected failure")
			}
			return nil
		}
		isDone = upload(t, failing, chain, 1) == nil
		if head := openHead(t, objects); !head.IsEmpty() {
			requireBlocks(t, head.ReadBlocks(t.Context(), 1, head.Height), chain.Raw[:head.Height])
			requireNoError(t, head.VerifyOrigin(t.Context()))
		}
		requireNoError(t, upload(t, objects, chain, 5))
		requireBlocks(t, openHead(t, objects).ReadBlocks(t.Context(), 1, chain.Height()), chain.Raw)
	}
}

func TestOnlyOneOfTwoWritersCommits(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 3, 4)
	requireNoError(t, upload(t, objects, chain, 2))
	slow, err := openWriter(t, objects, chain)
	requireNoError(t, errors.Join(err, slow.AppendBlocks(t.Context(), chain.Extend(2).Raw[4:5])))
	requireNoError(t, upload(t, objects, chain, 2))
	if err := slow.Commit(t.Context()); !errors.Is(err, location.ErrConflict) {
		t.Fatalf("the overtaken writer's commit returned %v, expected ErrConflict", err)
	}
	requireBlocks(t, openHead(t, objects).ReadBlocks(t.Context(), 1, 6), chain.Raw)
}

func TestWriterStopsWhenItsManifestIsGone(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 3, 2)
	requireNoError(t, upload(t, objects, chain, 2))
	writer, err := openWriter(t, objects, chain)
	requireNoError(t, err)
	for _, name := range objects.ListNames("") {
		objects.DeleteObject(name)
	}
	if err := writer.Commit(t.Context()); !errors.Is(err, location.ErrDamaged) || len(objects.ListNames("manifests")) > 0 {
		t.Fatalf("a commit to an emptied location returned %v and wrote %v", err, objects.ListNames(""))
	}
}

func TestWriterRefusesAnInvalidSuccessor(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 4, 3)
	requireNoError(t, upload(t, objects, chain, 3))
	altered := proto.CloneOf(chain.Extend(2).Raw[3])
	altered.Body[len(altered.Body)-1]++
	for name, raw := range map[string]*pollardv1.RawBlock{"gap": chain.Raw[4], "body": altered, "fork": locationtest.NewChain(t, 5, 4).Raw[3]} {
		writer, err := openWriter(t, objects, chain)
		requireNoError(t, err)
		if err := writer.AppendBlocks(t.Context(), []*pollardv1.RawBlock{raw}); err == nil {
			t.Errorf("the writer accepted a wrong %s", name)
		}
	}
}

func TestDamagedResponseIsNeitherReturnedNorCached(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 6, 70)
	requireNoError(t, upload(t, objects, chain, 2))
	config := &wire.HistoryConfig{Location: "memory", VerifiedManifest: openHead(t, objects).Number}
	for damagedResponse := range 4 { // The manifest, a page, the offset table and the block.
		for position := range 50 {
			reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
			reader.SetConfig(config)
			responseCount := 0
			objects.Corrupt = func(_ string, data []byte) {
				responseCount++
				if responseCount == damagedResponse+1 {
					data[position*len(data)/50] ^= 4
				}
			}
			if _, _, err := reader.ReadBlock(t.Context(), 9); !errors.Is(err, location.ErrDamaged) {
				t.Fatalf("damage in response %d gave error %v, expected ErrDamaged", damagedResponse, err)
			}
			if _, body, err := reader.ReadBlock(t.Context(), 9); err != nil || !bytes.Equal(body, chain.Blocks[8].EncodedBody) {
				t.Fatalf("the read after damage in response %d gave another body, with error %v", damagedResponse, err)
			}
		}
	}
}

func TestCacheKeepsOnlyTheNewestRanges(t *testing.T) {
	const rangeBytes, cachedRanges = 10_000, 3
	objects, requestCount := objectstoretest.New("memory"), 0
	reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, (cachedRanges+1)*rangeBytes-1)
	reader.SetConfig(&wire.HistoryConfig{Location: "memory"})
	name, err := reader.WriteObject(t.Context(), "shards/table", make([]byte, 2*rangeBytes))
	requireNoError(t, err)
	objects.Hook = func(objectstoretest.Operation, string) error { requestCount++; return nil }
	for _, offset := range []int64{0, 1, 2, 0, 3, 0, 2, 1} { // 3 evicts 1.
		_, err := reader.ReadRange(t.Context(), name, offset, rangeBytes, func([]byte) error { return nil })
		requireNoError(t, err)
	}
	if requestCount != 5 {
		t.Fatalf("the reads took %d requests, expected 5", requestCount)
	}
}

func TestStrayFilesAreIgnored(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 7, 4)
	requireNoError(t, upload(t, objects, chain, 2))
	for _, name := range objects.ListNames("") {
		for end := range name {
			if name[end] == '/' {
				requireNoError(t, objects.WriteObject(t.Context(), name[:end]+"/Thumbs.db", []byte("stray")))
			}
		}
		requireNoError(t, objects.WriteObject(t.Context(), name+" (copy)", []byte("stray")))
	}
	requireNoError(t, objects.WriteObject(t.Context(), "manifests/numbered/000009/005/.DS_Store", nil))
	requireNoError(t, upload(t, objects, chain.Extend(2), 2))
	requireBlocks(t, openHead(t, objects).ReadBlocks(t.Context(), 1, 6), chain.Raw)
}

func TestLargeStepIsSplitIntoChunks(t *testing.T) {
	objects, chain := objectstoretest.New("test"), locationtest.NewChain(t, 1, 7)
	for _, raw := range chain.Raw {
		raw.Proof = make([]byte, 2<<20)
	}
	requireNoError(t, upload(t, objects, chain, len(chain.Raw)))
	head := openHead(t, objects)
	if len(head.Spans) != 4 {
		t.Fatalf("the chunks are %v, expected 4", head.Spans)
	}
	for index, expected := range chain.Blocks {
		entry, _, err := head.NewReader().ReadBlock(t.Context(), block.Height(index+1))
		requireNoError(t, err)
		if entry.ChainHash != expected.Entry.ChainHash {
			t.Fatalf("height %d has the entry %v, expected %v", index+1, entry, expected.Entry)
		}
	}
	for _, chunk := range head.Spans {
		if expected := chain.Blocks[chunk.Last-1].Entry.Timestamp; chunk.LastTime != expected {
			t.Errorf("chunk %v does not end at the time %d", chunk, expected)
		}
	}
}

func TestRangeOfATruncatedObjectIsDamage(t *testing.T) {
	objects, err := objectstore.Open(t.TempDir(), 0)
	requireNoError(t, err)
	requireNoError(t, upload(t, objects, locationtest.NewChain(t, 1, 2), 2))
	head := openHead(t, objects)
	data, err := objects.ReadObject(t.Context(), head.Spans[0].Name)
	requireNoError(t, err)
	for _, size := range []int{0, len(data) - 1} {
		requireNoError(t, objects.WriteObject(t.Context(), head.Spans[0].Name, data[:size]))
		if _, _, err := head.NewReader().ReadBlock(t.Context(), 2); !errors.Is(err, location.ErrDamaged) {
			t.Errorf("a chunk of %d bytes gives the error %v, expected ErrDamaged", size, err)
		}
	}
}

func newNodeReader(objects objectstore.Store, verifiedManifest, verifiedHeight uint64) *location.Reader {
	reader := location.NewReader(func(string) (objectstore.Store, error) { return objects, nil }, location.DefaultCacheBytes)
	reader.SetConfig(&wire.HistoryConfig{Location: objects.String(), VerifiedManifest: verifiedManifest, VerifiedHeight: verifiedHeight})
	return reader
}

func TestLaterManifestReplacesALostVerifiedOne(t *testing.T) {
	objects, chain := objectstoretest.New("memory"), locationtest.NewChain(t, 1, 6)
	requireNoError(t, upload(t, objects, chain, 2))
	manifests := objects.ListNames("manifests/numbered/")
	objects.DeleteObject(manifests[1])
	if entry, _, err := newNodeReader(objects, 2, 4).ReadBlock(t.Context(), 4); err != nil || entry != chain.Blocks[3].Entry {
		t.Errorf("height 4 has the entry %+v with error %v", entry, err)
	}
	objects.DeleteObject(manifests[2])
	if err := newNodeReader(objects, 2, 4).LoadManifest(t.Context()); !strings.Contains(fmt.Sprint(err), manifests[1]) {
		t.Errorf("without a later manifest the error is %v, expected it to name %s", err, manifests[1])
	}
}
