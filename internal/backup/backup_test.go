package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectinprocess"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/objectstore"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// fakeCluster serves a chain whose hashes are valid, and whose bodies are arbitrary bytes.
type fakeCluster struct {
	pollardv1connect.UnimplementedLedgerServiceHandler
	pollardv1connect.UnimplementedBackupServiceHandler
	genesis  *wire.Genesis
	hashes   []block.Hash // by height
	blocks   []*pollardv1.RawBlock
	archived *pollardv1.SetArchiveRequest
}

func newFakeCluster(nonce byte) *fakeCluster {
	genesis := &wire.Genesis{SaltKey: []byte{15: nonce}, ShardCount: 1, UniformBalance: 1, Shards: []*wire.GenesisShard{{StateRoot: make([]byte, 32)}}}
	return &fakeCluster{genesis: genesis, hashes: []block.Hash{ordering.ComputeChainID(genesis)}}
}

func (c *fakeCluster) appendBlocks(count int, content string) *fakeCluster {
	for range count {
		height := block.Height(len(c.hashes))
		body := fmt.Append(nil, content, height)
		entry := block.Entry{Header: block.Header{BodyHash: block.HashBody(body)}, Height: height}
		entry.ChainHash = block.ExtendChainHash(c.hashes[height-1], height, 0, entry.Header.Hash())
		c.hashes, c.blocks = append(c.hashes, entry.ChainHash), append(c.blocks, &pollardv1.RawBlock{Entry: entry.AppendEncoding(nil), Body: body})
	}
	return c
}

type fakeClient struct{ *fakeCluster }

func (c fakeClient) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	server := connect.NewServer()
	pollardv1connect.RegisterLedgerServiceHandler(server, c.fakeCluster)
	pollardv1connect.RegisterBackupServiceHandler(server, c.fakeCluster)
	return request(ctx, connect.NewClient(connectinprocess.New(server)))
}

func (c fakeClient) ListRawBlocks(_ context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	return c.blocks[fromHeight-1:][:min(limit, 7)], nil
}

func (c *fakeCluster) GetChain(_ context.Context, request *pollardv1.GetChainRequest) (*pollardv1.GetChainResponse, error) {
	height := uint64(len(c.blocks))
	if request.Height != nil {
		height = request.GetHeight()
	}
	genesis, err := proto.Marshal(c.genesis)
	return &pollardv1.GetChainResponse{ChainId: c.hashes[0].String(), Height: height, ChainHash: c.hashes[height].String(), Genesis: genesis}, err
}

func (c *fakeCluster) GetBackupSettings(context.Context, *pollardv1.GetBackupSettingsRequest) (*pollardv1.GetBackupSettingsResponse, error) {
	return &pollardv1.GetBackupSettingsResponse{ProofIterations: 1, ArchiveLocation: c.archived.GetLocation(), ArchivedHeight: c.archived.GetHeight()}, nil
}

func (c *fakeCluster) SetArchive(_ context.Context, request *pollardv1.SetArchiveRequest) (*pollardv1.SetArchiveResponse, error) {
	c.archived = request
	return new(pollardv1.SetArchiveResponse), nil
}

func ignoreProgress(string, block.Height, block.Height) {}

// writeBackup makes chunks of 5 blocks, and manifests of 3 chunks.
func (c *fakeCluster) writeBackup(t *testing.T, objects objectstore.Store) (*Result, error) {
	w := &writer{cluster: fakeClient{c}, report: ignoreProgress, chunkBytes: 5 * block.EntryBytes, manifestChunks: 3}
	return &w.Result, w.extendBackup(t.Context(), objects)
}

// requirePrefix requires the backup to hold a prefix of the chain, and returns its length.
func (c *fakeCluster) requirePrefix(t *testing.T, objects objectstore.Store) (count int) {
	t.Helper()
	stored, err := Open(t.Context(), objects)
	if errors.Is(err, ErrNoBackup) {
		return 0
	}
	requireNoError(t, err)
	for raw, err := range stored.ReadBlocks(t.Context(), 1, stored.Height) {
		if err != nil || !proto.Equal(raw, c.blocks[count]) {
			t.Fatalf("the block at height %d differs, with error %v", count+1, err)
		}
		count++
	}
	return count
}

func openTemporaryStore(t *testing.T) objectstore.Store {
	objects, err := objectstore.Open(t.TempDir())
	requireNoError(t, err)
	return objects
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one with %q", err, expected)
	}
}

// failingStore fails every write after the first remainingWrites.
type failingStore struct {
	objectstore.Store
	remainingWrites int
}

func (s *failingStore) WriteObject(ctx context.Context, name string, data []byte) error {
	if s.remainingWrites--; s.remainingWrites < 0 {
		return errors.New("injected failure")
	}
	return s.Store.WriteObject(ctx, name, data)
}

func TestInterruptedBackupIsValidAndResumes(t *testing.T) {
	const blockCount, objectCount = 42, 9 + 3
	cluster := newFakeCluster(1).appendBlocks(blockCount, "body")
	for writeCount := range objectCount + 1 {
		objects := openTemporaryStore(t)
		if _, err := cluster.writeBackup(t, &failingStore{objects, writeCount}); (err == nil) != (writeCount == objectCount) {
			t.Fatalf("error after %d writes is %v", writeCount, err)
		}
		count := cluster.requirePrefix(t, objects)
		result, err := cluster.writeBackup(t, objects)
		requireNoError(t, err)
		if count != min(writeCount/4*15, blockCount) || int(result.NewBlockCount) != blockCount-count || cluster.requirePrefix(t, objects) != blockCount {
			t.Fatalf("%d writes kept %d blocks, and the next run copied %d", writeCount, count, result.NewBlockCount)
		}
	}
}

func TestBackupRefusesAnotherHistory(t *testing.T) {
	objects := openTemporaryStore(t)
	_, err := newFakeCluster(1).appendBlocks(10, "body").writeBackup(t, objects)
	requireNoError(t, err)
	_, err = newFakeCluster(2).appendBlocks(20, "body").writeBackup(t, objects)
	requireErrorText(t, err, "but the cluster runs chain")
	_, err = newFakeCluster(1).appendBlocks(9, "body").writeBackup(t, objects)
	requireErrorText(t, err, "diverged")
	_, err = newFakeCluster(1).appendBlocks(9, "body").appendBlocks(9, "fork").writeBackup(t, objects)
	requireErrorText(t, err, "diverged")
	damaged := newFakeCluster(1).appendBlocks(20, "body")
	damaged.blocks[14].Body[0]++
	_, err = damaged.writeBackup(t, objects)
	requireErrorText(t, err, "height 15 does not match")
}

func TestArchiveRequiresEveryObjectIntact(t *testing.T) {
	cluster, objects := newFakeCluster(1).appendBlocks(33, "body"), openTemporaryStore(t)
	_, err := cluster.writeBackup(t, objects)
	requireNoError(t, err)
	archiveThrough := func(height block.Height) error {
		_, err := Archive(t.Context(), fakeClient{cluster}, objects, height, ignoreProgress)
		return err
	}
	paths, err := filepath.Glob(filepath.Join(objects.String(), "*", "*"))
	requireNoError(t, err)
	for _, path := range paths {
		original, err := os.ReadFile(path)
		requireNoError(t, errors.Join(err, os.WriteFile(path, original[1:], 0o600)))
		requireErrorText(t, archiveThrough(32), path+" is damaged")
		requireNoError(t, os.WriteFile(path, original, 0o600))
	}
	requireErrorText(t, archiveThrough(34), "height 34 is above")
	if cluster.archived != nil {
		t.Fatalf("a failed run archived %v", cluster.archived)
	}
	requireNoError(t, errors.Join(archiveThrough(32), archiveThrough(5)))
	if cluster.archived.GetHeight() != 32 || cluster.archived.GetChainHash() != cluster.hashes[32].String() {
		t.Fatalf("archived %v, expected height 32", cluster.archived)
	}
	requireNoError(t, os.Remove(paths[0]))
	requireErrorText(t, archiveThrough(33), paths[0]+" is missing")
}
