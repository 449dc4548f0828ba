package restore

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/tools/backup"
)

// Each run fails one request to an intact location.
func TestFailedReadIsNeverDamage(t *testing.T) {
	t.Parallel()
	complete, injectedErr := newLocation(t, nil), errors.New("injected failure")
	ignoreProgress := func(string, block.Height, block.Height) {}
	for name, run := range map[string]func(objectstore.Store, *location.Head) error{
		"restore": func(objects objectstore.Store, _ *location.Head) error {
			_, warnings, err := restoreConfig(t, objects, Options{IsReadOnly: true})
			if len(warnings) > 0 {
				t.Errorf("the restore warns %q, expected no warning", warnings)
			}
			return err
		},
		"repair": func(objects objectstore.Store, _ *location.Head) error {
			_, err := backup.Repair(t.Context(), backup.Options{Objects: objects, Progress: ignoreProgress})
			return err
		},
		"verify": func(_ objectstore.Store, head *location.Head) error {
			return errors.Join(backup.Verify(t.Context(), head, 1, head.Height, ignoreProgress), backup.VerifySnapshots(t.Context(), head, ignoreProgress))
		},
	} {
		for failedNumber := int64(1); ; failedNumber++ {
			objects := complete.Connect()
			var requestCount atomic.Int64
			objects.Hook = func(operation objectstoretest.Operation, objectName string) error {
				if operation == objectstoretest.BeforeWrite {
					t.Errorf("%s writes %s after the failure of request %d", name, objectName, failedNumber)
				}
				if requestCount.Add(1) == failedNumber {
					return injectedErr
				}
				return nil
			}
			head, err := location.Open(t.Context(), objects)
			if err == nil {
				err = run(objects, head)
			}
			if requestCount.Load() < failedNumber {
				requireNoError(t, err)
				break
			}
			if err != nil && (errors.Is(err, location.ErrDamaged) || !strings.Contains(err.Error(), injectedErr.Error())) {
				t.Errorf("%s reports the failure of request %d as %v", name, failedNumber, err)
			}
		}
	}
}
