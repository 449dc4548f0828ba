package uploader

import (
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

type synchronousLoop struct{ eventloop.Loop }

func (synchronousLoop) Now() time.Time { return time.Time{} }

func (synchronousLoop) Go(work, done func()) {
	work()
	done()
}

func TestFirstUploaderNeedsConditionalWrites(t *testing.T) {
	objects := objectstoretest.New("unconditional")
	objects.Hook = func(operation objectstoretest.Operation, name string) error {
		if operation == objectstoretest.BeforeWrite {
			objects.DeleteObject(name)
		}
		return nil
	}
	head, err := location.OpenOrEmpty(t.Context(), objects)
	if err != nil {
		t.Fatal(err)
	}
	current := createSession(new(wire.HistoryConfig), head)
	current.upload.openWriter()
	if !errors.Is(current.upload.err, location.ErrUnconditionalWrites) {
		t.Errorf("the error is %v, expected %v", current.upload.err, location.ErrUnconditionalWrites)
	}
}

func TestOnlyTheOwnersNewerSettingsAreKept(t *testing.T) {
	for name, test := range map[string]struct {
		owner           *block.Generation
		expectedVersion uint64
	}{
		"backup without an owner": {nil, 5},
		"another generation":      {new(block.Generation(3)), 5},
		"stale view of the owner": {new(block.Generation), 40},
	} {
		current := createSession(new(wire.HistoryConfig), nil)
		current.Chain.View().Config.Version = 5
		next := location.Manifest{Owner: test.owner, Settings: location.Settings{ConfigVersion: 40}}
		current.upload.describeCluster(&next, current.Chain.View(), 0)
		if next.Settings.ConfigVersion != test.expectedVersion {
			t.Errorf("%s: ConfigVersion is %d, expected %d", name, next.Settings.ConfigVersion, test.expectedVersion)
		}
	}
}
