package orderer

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pollard-pay/pollard/internal/platform/eventloop"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// immediateLoop runs a posted task before its poster continues, as an idle loop may.
type immediateLoop struct{ eventloop.Loop }

func (immediateLoop) Post(task func()) { task() }

func TestNewReportsFullDisk(t *testing.T) {
	t.Parallel()
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "MANIFEST") {
			return syscall.ENOSPC
		}
		return nil
	}))
	genesis := &wire.Genesis{Config: &wire.Config{Orderers: []*wire.OrdererConfig{{Name: "orderer-1"}}}}
	_, err := New(Options{Name: "orderer-1", Genesis: genesis, FS: fs, Directory: "data", Loop: immediateLoop{}})
	if err == nil || !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Errorf("error is %v, expected %v", err, syscall.ENOSPC)
	}
}
