package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectinprocess"
	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/history/locationtest"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/ledgertest"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

// fakeCluster serves a test chain.
type fakeCluster struct {
	pollardv1connect.UnimplementedLedgerServiceHandler
	pollardv1connect.UnimplementedBackupServiceHandler
	*locationtest.Chain
	archived                   *pollardv1.SetArchiveRequest
	history                    *pollardv1.HistorySettings
	lostRanges                 []*pollardv1.LostRange
	findErr                    error
	historyErr                 error
	generation, clusterVersion uint32
	verifiedManifest           uint64
	// passedHeight expires just before SetArchive.
	passedHeight uint64
}

func newFakeCluster(t *testing.T, seed uint64, blockCount int) *fakeCluster {
	return &fakeCluster{Chain: locationtest.NewChain(t, seed, blockCount)}
}

type fakeClient struct{ *fakeCluster }

func (c fakeClient) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	server := connect.NewServer()
	pollardv1connect.RegisterLedgerServiceHandler(server, c.fakeCluster)
	pollardv1connect.RegisterBackupServiceHandler(server, c.fakeCluster)
	return request(ctx, connect.NewClient(connectinprocess.New(server)))
}

func (c fakeClient) ListRawBlocks(_ context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	return c.Raw[fromHeight-1:][:min(limit, 7)], nil
}

func (c *fakeCluster) GetChain(_ context.Context, request *pollardv1.GetChainRequest) (*pollardv1.GetChainResponse, error) {
	height := c.Height()
	if request.Height != nil {
		height = block.Height(request.GetHeight())
	}
	for _, lost := range c.lostRanges {
		if lost.GetFirstHeight() <= uint64(height) && uint64(height) <= lost.GetLastHeight() {
			return nil, connect.NewError(connect.CodeDataLoss, "the block is lost")
		}
	}
	genesis, err := proto.Marshal(c.Genesis)
	return &pollardv1.GetChainResponse{ChainId: c.ChainID.String(), Height: uint64(height), ChainHash: c.GetChainHash(height).String(), Genesis: genesis, Generation: c.generation}, err
}

func (c *fakeCluster) ReadOpeningState(_ context.Context, request *pollardv1.ReadOpeningStateRequest, stream pollardv1connect.BackupServiceReadOpeningStateServerStream) error {
	var encoded bytes.Buffer
	_, err := ledgertest.NewGenesisState(block.ShardID(request.GetShard())).WriteTo(&encoded)
	return errors.Join(err, stream.Send(&pollardv1.ReadOpeningStateResponse{Data: encoded.Bytes()}))
}

func (c *fakeCluster) ReadImportedReferences(_ context.Context, request *pollardv1.ReadImportedReferencesRequest) (*pollardv1.ReadImportedReferencesResponse, error) {
	data, err := c.GetOrigin().ReadReferences(int(request.GetPart()))
	return &pollardv1.ReadImportedReferencesResponse{Data: data}, err
}

func (c *fakeCluster) GetBackupSettings(context.Context, *pollardv1.GetBackupSettingsRequest) (*pollardv1.GetBackupSettingsResponse, error) {
	return &pollardv1.GetBackupSettingsResponse{
		ProofIterations: 1, History: c.history, ArchiveLocation: c.archived.GetLocation(), ArchivedHeight: c.archived.GetHeight(), ClusterVersion: c.clusterVersion, LostRanges: c.lostRanges,
		VerifiedManifest: c.verifiedManifest,
	}, nil
}

func (c *fakeCluster) SetArchive(_ context.Context, request *pollardv1.SetArchiveRequest) (*pollardv1.SetArchiveResponse, error) {
	if c.passedHeight > request.GetHeight() {
		c.archived = &pollardv1.SetArchiveRequest{Location: request.GetLocation(), Height: c.passedHeight}
		return nil, connect.NewError(connect.CodeFailedPrecondition, "the height is below the archived height")
	}
	c.archived = request
	return new(pollardv1.SetArchiveResponse), nil
}

func (c *fakeCluster) SetHistory(_ context.Context, request *pollardv1.SetHistoryRequest) (*pollardv1.SetHistoryResponse, error) {
	if c.historyErr == nil {
		c.history = request.GetSettings()
	}
	return new(pollardv1.SetHistoryResponse), c.historyErr
}

// newOptions makes chunks of one block, and a manifest for every 15.
func (c *fakeCluster) newOptions(objects objectstore.Store) Options {
	return Options{Cluster: fakeClient{c}, Objects: objects, Progress: func(string, block.Height, block.Height) {}, chunkBytes: 1, manifestChunks: 15}
}

func (c *fakeCluster) writeBackup(t *testing.T, objects objectstore.Store) error {
	_, err := Write(t.Context(), c.newOptions(objects))
	return err
}

// requirePrefix requires the backup to hold a prefix of the chain, and returns its length.
func (c *fakeCluster) requirePrefix(t *testing.T, objects objectstore.Store) (count int) {
	t.Helper()
	head, err := location.OpenOrEmpty(t.Context(), objects)
	requireNoError(t, err)
	for raw, err := range head.ReadBlocks(t.Context(), 1, head.Height) {
		if err != nil || !proto.Equal(raw, c.Raw[count]) {
			t.Fatalf("the block at height %d differs, with error %v", count+1, err)
		}
		count++
	}
	return count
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

// listRestoreObjects returns the objects that a replay from genesis reads, other than the manifest.
func listRestoreObjects(objects *objectstoretest.Memory) []string {
	return slices.Concat(objects.ListNames("genesis/"), objects.ListNames("pages/"), objects.ListNames("blocks/"))
}

func TestInterruptedBackupIsValidAndResumes(t *testing.T) {
	const blockCount = 42
	cluster := newFakeCluster(t, 1, blockCount)
	for writeLimit, isDone := 0, false; !isDone; writeLimit++ {
		objects, writeCount, manifestCount := objectstoretest.New("memory"), 0, 0
		failing := objects.Connect()
		failing.Hook = func(operation objectstoretest.Operation, name string) error {
			if operation == objectstoretest.BeforeWrite {
				writeCount++
				if writeCount > writeLimit {
					return errors.New("injected failure")
				} else if strings.HasPrefix(name, "manifests/numbered") {
					manifestCount++
				}
			}
			return nil
		}
		isDone = cluster.writeBackup(t, failing) == nil
		count := cluster.requirePrefix(t, objects)
		result, err := Write(t.Context(), cluster.newOptions(objects))
		requireNoError(t, err)
		if count != min(manifestCount*15, blockCount) || isDone != (count == blockCount) ||
			int(result.NewBlockCount) != blockCount-count || cluster.requirePrefix(t, objects) != blockCount {
			t.Fatalf("%d writes kept %d blocks, and the next run copied %d", writeLimit, count, result.NewBlockCount)
		}
	}
}

func TestBackupThatEndsInOrBelowALostRangeNamesTheRemedy(t *testing.T) {
	for _, firstLostHeight := range []uint64{1, 6} {
		cluster, objects := newFakeCluster(t, 1, 4), objectstoretest.New("memory")
		requireNoError(t, cluster.writeBackup(t, objects))
		cluster.Extend(6)
		cluster.lostRanges = []*pollardv1.LostRange{{FirstHeight: firstLostHeight, LastHeight: 8}}
		requireErrorText(t, cluster.writeBackup(t, objects), "ends at height 4")
	}
}

func TestBackupRefusesAnotherHistory(t *testing.T) {
	objects := objectstoretest.New("memory")
	requireNoError(t, newFakeCluster(t, 1, 10).writeBackup(t, objects))
	other := newFakeCluster(t, 1, 20)
	other.ChainID[0]++
	requireErrorText(t, other.writeBackup(t, objects), "but the cluster runs chain")
	requireErrorText(t, newFakeCluster(t, 1, 9).writeBackup(t, objects), "diverged")
	requireErrorText(t, newFakeCluster(t, 2, 20).writeBackup(t, objects), "diverged")
	damaged := newFakeCluster(t, 1, 20)
	damaged.Raw[14].Body[0]++
	requireErrorText(t, damaged.writeBackup(t, objects), "block at height 15")
}

func TestBackupFailsWithoutAnEarlierObjectAndRepairsIt(t *testing.T) {
	cluster, complete := newFakeCluster(t, 1, 40), objectstoretest.New("memory")
	requireNoError(t, cluster.writeBackup(t, complete))
	for index, name := range listRestoreObjects(complete) {
		objects := complete.Copy("memory")
		objects.DeleteObject(name)
		cluster.Extend(index % 2)
		requireErrorText(t, cluster.writeBackup(t, objects), name+" is missing")
		// An interrupted copy leaves an empty object, or the start of a chunk.
		requireNoError(t, objects.WriteObject(t.Context(), name, nil))
		requireErrorText(t, cluster.writeBackup(t, objects), name+" is damaged")
		if strings.HasPrefix(name, "blocks/") {
			data, err := complete.ReadObject(t.Context(), name)
			requireNoError(t, errors.Join(err, objects.WriteObject(t.Context(), name, data[:len(data)-1])))
			requireErrorText(t, cluster.writeBackup(t, objects), name+" is damaged")
		}
		result, err := Repair(t.Context(), cluster.newOptions(objects))
		requireNoError(t, err)
		requireNoError(t, errors.Join(result.VerifyOrigin(t.Context()), cluster.writeBackup(t, objects)))
		if count := cluster.requirePrefix(t, objects); count != len(cluster.Raw) {
			t.Fatalf("the repair of %s left %d of %d blocks", name, count, len(cluster.Raw))
		}
	}
}

func TestArchiveRequiresEveryObjectIntact(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 33), objectstoretest.New("memory")
	requireNoError(t, cluster.writeBackup(t, objects))
	archiveThrough := func(height block.Height) error {
		_, err := Archive(t.Context(), cluster.newOptions(objects), height)
		return err
	}
	for _, damaged := range append(listRestoreObjects(objects), slices.Max(objects.ListNames("manifests/numbered"))) {
		objects.Corrupt = func(name string, data []byte) {
			if name == damaged {
				data[len(data)/2]++
			}
		}
		requireErrorText(t, archiveThrough(33), damaged+" is damaged")
	}
	objects.Corrupt = nil
	requireErrorText(t, archiveThrough(34), "height 34 is above")
	cluster.historyErr = connect.NewError(connect.CodeFailedPrecondition, "the node finds no block")
	requireErrorText(t, archiveThrough(32), "nothing was deleted")
	if cluster.archived != nil || cluster.history != nil {
		t.Fatalf("a failed run archived %v, and set the history %v", cluster.archived, cluster.history)
	}
	cluster.historyErr = nil
	requireNoError(t, errors.Join(archiveThrough(32), archiveThrough(5)))
	if cluster.archived.GetHeight() != 32 || cluster.archived.GetChainHash() != cluster.GetChainHash(32).String() {
		t.Fatalf("archived %v, expected height 32", cluster.archived)
	}
	// The test chain's blocks are decades old.
	if retention := cluster.history.GetLocalRetention().AsDuration(); cluster.history.GetLocation() != "memory" || retention < 365*24*time.Hour {
		t.Fatalf("the history is %v, expected the archive with a retention above the age of height 32", cluster.history)
	}
	other := objectstoretest.New("other")
	_, err := Archive(t.Context(), cluster.newOptions(other), 33)
	requireErrorText(t, err, "the only possible archive")
	if names := other.ListNames(""); len(names) > 0 {
		t.Errorf("the refused run wrote %v", names)
	}
	first := objects.ListNames("blocks/")[0]
	objects.DeleteObject(first)
	requireErrorText(t, archiveThrough(33), first+" is missing")
}
