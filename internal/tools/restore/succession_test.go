package restore

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestRestoreThatLosesItsLastResponseSucceeds(t *testing.T) {
	t.Parallel()
	objects, manifestCount := newLocation(t, new(block.Generation)), 0
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.AfterWrite && strings.Contains(name, "manifests/") {
			manifestCount++
			if manifestCount >= 2 {
				return errors.New("injected failure")
			}
		}
		return nil
	}
	config, _, err := restoreConfig(t, objects, Options{Generation: 7})
	requireNoError(t, err)
	head, err := location.Open(t.Context(), objects)
	requireNoError(t, err)
	if *head.Owner != 7 || head.Number != config.GetHistory().GetVerifiedManifest() {
		t.Errorf("manifest %d has owner %d, expected owner 7 and the history %v", head.Number, *head.Owner, config.GetHistory())
	}
}

func TestHandOverOutlastsAShortOutageAndAnInterruption(t *testing.T) {
	t.Parallel()
	complete := newLocation(t, new(block.Generation))
	for outage, isExpectedToSucceed := range map[time.Duration]bool{5 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			objects := complete.Copy(complete.String())
			head, err := location.Open(t.Context(), objects)
			requireNoError(t, err)
			claim := &succession{head: head, generation: 1, predecessors: []block.Generation{0}}
			requireNoError(t, claim.checkWritable(t.Context(), false, nil))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var recoveryTime time.Time
			objects.Hook = func(operation objectstoretest.Operation, _ string) error {
				if operation == objectstoretest.AfterWrite && recoveryTime.IsZero() {
					recoveryTime = time.Now().Add(outage)
					cancel()
				}
				if time.Now().Before(recoveryTime) {
					return errors.New("injected failure")
				}
				return nil
			}
			if err := claim.handOver(ctx, location.RestoredCluster{}); (err == nil) != isExpectedToSucceed || claim.state != successionAttempted {
				t.Errorf("after an outage of %v, the error is %v and the state %d", outage, err, claim.state)
			}
		})
	}
}

func TestRefusedProbeMarkerIsNotReportedAsALiveCluster(t *testing.T) {
	t.Parallel()
	objects := newLocation(t, new(block.Generation))
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.BeforeWrite && strings.HasPrefix(name, "probes/") {
			return os.ErrPermission
		}
		return nil
	}
	if _, warnings, err := restoreConfig(t, objects, Options{Generation: 7}); !errors.Is(err, os.ErrPermission) || len(warnings) > 0 {
		t.Errorf("the error is %v with the warnings %q, expected only %v", err, warnings, os.ErrPermission)
	}
}
