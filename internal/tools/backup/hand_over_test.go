package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

func TestBackupWaitsUntilTheNodesContinueAnEarlierGeneration(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 3), objectstoretest.New("memory")
	cluster.clusterVersion = version.V5
	result, err := Write(t.Context(), cluster.newOptions(objects))
	requireNoError(t, err)
	head, err := result.Amend(t.Context(), func(next *location.Manifest) { next.Owner = new(block.Generation) })
	requireNoError(t, err)
	cluster.generation, cluster.history = 7, &pollardv1.HistorySettings{Location: objects.String()}
	options := cluster.newOptions(objects)
	if _, err := Write(t.Context(), options); !strings.Contains(fmt.Sprint(err), "upload to memory has stayed") {
		t.Errorf("without an upload the error is %v, expected a timeout", err)
	}

	// The first report of progress shows that Write is waiting.
	options.Timeout, options.Progress = time.Minute, func(string, block.Height, block.Height) {
		_, err := head.HandOver(t.Context(), location.RestoredCluster{Generation: 7, Predecessors: []block.Generation{0}, Height: head.Height})
		requireNoError(t, err)
	}
	result, err = Write(t.Context(), options)
	requireNoError(t, err)
	if result.GetGeneration() != 7 {
		t.Errorf("the backup has generation %d, expected 7", result.GetGeneration())
	}
}

func TestBackupSeesTheUploadThatFollowsAnEarlierGenerationsBackup(t *testing.T) {
	cluster, objects := newFakeCluster(t, 1, 3), objectstoretest.New("memory")
	cluster.clusterVersion = version.V5
	earlier, err := Write(t.Context(), cluster.newOptions(objects))
	requireNoError(t, err)
	r := &run{Options: cluster.newOptions(objects), head: earlier.Head, chain: &pollardv1.GetChainResponse{Generation: 7}}
	_, err = earlier.HandOver(t.Context(), location.RestoredCluster{Generation: 7, Predecessors: []block.Generation{0}, Height: earlier.Height})
	requireNoError(t, err)
	head, err := r.waitForUpload(t.Context(), earlier.Height)
	requireNoError(t, err)
	if head.GetGeneration() != 7 {
		t.Errorf("the head has generation %d, expected 7", head.GetGeneration())
	}
}
