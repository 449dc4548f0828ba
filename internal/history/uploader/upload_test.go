package uploader

import (
	"errors"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/history/location"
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
	if current.upload.openWriter(); !errors.Is(current.upload.err, location.ErrUnconditionalWrites) {
		t.Errorf("the error is %v, expected %v", current.upload.err, location.ErrUnconditionalWrites)
	}
}
