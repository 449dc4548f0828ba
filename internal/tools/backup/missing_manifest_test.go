package backup

import (
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestBackupDoesNotPassAMissingGenerationManifest(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 5), objectstoretest.New("memory")
	cluster.clusterVersion = version.Max
	requireNoError(t, cluster.writeBackup(t, objects))
	number := location.GetFirstManifestNumber(0)
	objects.DeleteObject(location.FormatManifestName(number))

	// Only the nodes write their own location.
	cluster.history = &pollardv1.HistorySettings{Location: "memory"}
	requireErrorText(t, cluster.writeBackup(t, objects), "pollard status")

	cluster.history = nil
	requireNoError(t, cluster.writeBackup(t, objects))
	_, err := location.OpenManifest(t.Context(), objects, number)
	requireNoError(t, err)

	cluster.history, cluster.verifiedManifest = &pollardv1.HistorySettings{Location: "memory"}, number
	requireNoError(t, cluster.writeBackup(t, objects))
	cluster.verifiedManifest++
	requireErrorText(t, cluster.writeBackup(t, objects), "pollard status")
}
