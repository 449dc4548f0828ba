package backup

import (
	"errors"
	"syscall"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestRepairReplacesAnUnreadableChunkButRecordsNoLoss(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 5), objectstoretest.New("memory")
	cluster.clusterVersion = version.Max
	requireNoError(t, cluster.writeBackup(t, objects))
	unreadableName := objects.ListNames("blocks/")[2]
	objects.Hook = func(_ objectstoretest.Operation, name string) error {
		if name == unreadableName {
			return syscall.EIO
		}
		return nil
	}
	options := cluster.newOptions(objects)
	_, err := Repair(t.Context(), Options{Objects: objects, Progress: options.Progress})
	if !errors.Is(err, syscall.EIO) || errors.Is(err, location.ErrDamaged) {
		t.Fatalf("the repair without a cluster returns %v, expected the I/O error", err)
	}
	result, err := Repair(t.Context(), options)
	requireNoError(t, err)
	if count := cluster.requirePrefix(t, objects); count != len(cluster.Raw) || len(result.LostRanges) > 0 {
		t.Fatalf("the repair has left %d of %d blocks and the lost ranges %v, expected every block", count, len(cluster.Raw), result.LostRanges)
	}
}
