package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
)

func TestBackupThroughASymbolicLinkLeavesTheHistoryLocationAlone(t *testing.T) {
	cluster, directory, link := newFakeCluster(t, 1, 1), t.TempDir(), filepath.Join(t.TempDir(), "link")
	requireNoError(t, os.Symlink(directory, link))
	for _, path := range []string{directory, link} {
		objects, err := objectstore.Open(path, time.Minute)
		requireNoError(t, err)
		_, err = Write(t.Context(), cluster.newOptions(objects))
		requireNoError(t, err)
		cluster.history = &pollardv1.HistorySettings{Location: directory}
		head, err := location.Open(t.Context(), objects)
		requireNoError(t, err)
		if head.Location != directory {
			t.Errorf("after a backup to %s, the manifest names %s, expected %s", path, head.Location, directory)
		}
	}
}
