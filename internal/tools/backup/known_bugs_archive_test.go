package backup

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectinprocess"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// coldClient answers FindHeight from the location, as a node does for expired heights.
type coldClient struct {
	fakeClient
	head *location.Head
}

type coldService struct {
	*fakeCluster
	head *location.Head
}

func (c coldClient) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	server := connect.NewServer()
	pollardv1connect.RegisterLedgerServiceHandler(server, coldService{c.fakeCluster, c.head})
	pollardv1connect.RegisterBackupServiceHandler(server, c.fakeCluster)
	return request(ctx, connect.NewClient(connectinprocess.New(server)))
}

func (s coldService) FindHeight(ctx context.Context, request *pollardv1.FindHeightRequest) (*pollardv1.FindHeightResponse, error) {
	height, err := s.head.NewReader().FindHeight(ctx, block.NewTimestamp(request.GetTime().AsTime()), s.head.Height)
	if err != nil {
		return nil, connect.Errorf(connect.CodeUnavailable, "the history location is unavailable: %v", err)
	}
	return &pollardv1.FindHeightResponse{Height: uint64(height), Final: true}, nil
}

// The exact height of a time in a lost range is unknown. `archive --older-than` needs none, since that range has expired.
func TestKnownBugArchiveFindsAHeightForATimeInALostRange(t *testing.T) {
	const lostHeight, intactHeight = 3, 5
	cluster, objects := newFakeCluster(t, 1, 8), objectstoretest.New("memory")
	cluster.clusterVersion = version.Max
	options := cluster.newOptions(objects)
	requireNoError(t, cluster.writeBackup(t, objects))
	objects.DeleteObject(objects.ListNames("blocks/")[lostHeight-1])
	result, err := Repair(t.Context(), Options{Objects: objects, Progress: options.Progress})
	requireNoError(t, err)
	cluster.lostRanges = []*pollardv1.LostRange{{FirstHeight: lostHeight, LastHeight: lostHeight}}
	findHeight := func(height block.Height) (block.Height, error) {
		return FindHeight(t.Context(), coldClient{fakeClient{cluster}, result.Head}, cluster.Blocks[height-1].Entry.Timestamp.Time())
	}
	if height, err := findHeight(intactHeight); height != intactHeight || err != nil {
		t.Fatalf("the height is %d with error %v, expected %d", height, err, intactHeight)
	}
	height, err := findHeight(lostHeight)
	if height > lostHeight {
		t.Errorf("the height is %d, expected at most %d", height, lostHeight)
	}
	knownbug.ExpectFailure(t, "lost", err)
}
