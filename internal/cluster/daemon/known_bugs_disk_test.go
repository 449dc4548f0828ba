package daemon

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/platform/disk"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// The status knows of a disk only from this report. While that names nothing, an operator may stop a second replica.
func TestKnownBugHostReportNamesADiskThatHasHungForFourSeconds(t *testing.T) {
	const path = "hung-directory"
	d := newDaemon(t, version.Max)
	d.credentials = issueCredentials(t, "node")[0]
	checkReportAfter := func(age time.Duration) (err error) {
		// The injector runs within the operation, which is thus unfinished at each tick.
		fs := d.diskMonitor.WrapFS(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			for range age / disk.MonitorInterval {
				d.diskMonitor.Tick()
			}
			if !strings.Contains(d.buildHostReport().String(), path) {
				err = fmt.Errorf("the host's report does not name an operation that has hung for %v", age)
			}
			return nil
		})))
		if mkdirErr := fs.MkdirAll(path, 0o700); mkdirErr != nil {
			t.Fatal(mkdirErr)
		}
		return err
	}
	knownbug.ExpectFailure(t, "does not name an operation", checkReportAfter(4*time.Second))
	if err := checkReportAfter(disk.HangTimeout); err != nil {
		t.Error(err)
	}
}
