package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestReinstatedLogHasTheHigherIncarnationNumbersOfBothLogs(t *testing.T) {
	options := buildOptions(vfs.NewMem())
	writeChange := func(change LogChange) {
		data := openStorage(t, options.FS)
		requireNoError(t, errors.Join(data.Log.Write([]LogChange{change}), data.Close()))
	}
	writeChange(LogChange{Entries: buildEntries(1, 1, 1), IncarnationNumbers: wire.IncarnationNumbers{5, 2, 3}})
	requireNoError(t, QuarantineUnreadable(options.FS, options.Directory))
	writeChange(LogChange{IncarnationNumbers: wire.IncarnationNumbers{4, 7, 3}})
	if isReinstated, err := ReinstateUnreadable(options); err != nil || !isReinstated {
		t.Fatalf("ReinstateUnreadable returned %t and error %v, expected true", isReinstated, err)
	}
	data := openStorage(t, options.FS)
	content, err := data.Log.Load()
	requireNoError(t, errors.Join(err, data.Close()))
	if expected := (wire.IncarnationNumbers{5, 7, 3}); !slices.Equal(content.IncarnationNumbers, expected) {
		t.Errorf("the log has incarnation numbers %v, expected %v", content.IncarnationNumbers, expected)
	}
}
