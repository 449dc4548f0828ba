package backup

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// observedClient calls afterCall after each call.
type observedClient struct {
	fakeClient
	afterCall func()
}

func (c observedClient) Call(ctx context.Context, request func(context.Context, *connect.Client) error) error {
	defer c.afterCall()
	return c.fakeClient.Call(ctx, request)
}

func TestUpdateRepairsASnapshotThatAppearsAfterItsRepair(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 10), objectstoretest.New("memory")
	requireNoError(t, cluster.writeBackup(t, objects))
	options, isListed := cluster.newOptions(objects), false
	// The repair has read the newest manifest before it calls the cluster, and finds nothing to commit.
	options.Cluster = observedClient{fakeClient{cluster}, func() {
		if isListed {
			return
		}
		isListed = true
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		snapshot := &wire.HistorySnapshot{Height: uint64(head.Height), ChainState: head.ChainState}
		for range cluster.Genesis.GetShardCount() {
			snapshot.Shards = append(snapshot.Shards, &wire.ShardSnapshot{Name: "shards/deleted", Number: 1, Height: uint64(head.Height)})
		}
		name, err := head.WriteSnapshot(t.Context(), snapshot)
		requireNoError(t, err)
		_, err = head.Amend(t.Context(), func(next *location.Manifest) { next.PendingSnapshot = name })
		requireNoError(t, err)
	}}
	_, repaired, err := Update(t.Context(), options, UpdateSteps{ShouldRepair: true, ShouldVerify: true})
	if err != nil || !repaired.IsChanged {
		t.Fatalf("Update returned %+v and the error %v, expected a replaced snapshot", repaired, err)
	}
}

func TestRepairGivesABackupTheSnapshotThatAMoveNeeds(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 0), objectstoretest.New("memory")
	cluster.history = &pollardv1.HistorySettings{Location: "lost"}
	for _, step := range []struct{ archivedHeight, expectedHeight uint64 }{{0, 0}, {5, 20}, {20, 20}, {21, 40}} {
		cluster.Extend(10)
		cluster.archived = &pollardv1.SetArchiveRequest{Height: step.archivedHeight}
		requireNoError(t, cluster.writeBackup(t, objects))
		result, _, err := Update(t.Context(), cluster.newOptions(objects), UpdateSteps{ShouldRepair: true, ShouldVerify: true})
		requireNoError(t, err)
		var snapshot *wire.HistorySnapshot
		if result.Snapshot != "" {
			snapshot, err = result.ReadSnapshot(t.Context(), result.Snapshot)
		}
		if err != nil || snapshot.GetHeight() != step.expectedHeight || location.IsIncomplete(snapshot) {
			t.Fatalf("archived height %d gives the snapshot %v and the error %v, expected a complete one of height %d", step.archivedHeight, snapshot, err, step.expectedHeight)
		}
	}
}
