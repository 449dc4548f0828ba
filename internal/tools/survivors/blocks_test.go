package survivors

import (
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestUnprovenConfigRecordsAnActivationOfVersion4ThatNoSourceHas(t *testing.T) {
	const lastHeight = 40
	for _, test := range []struct {
		saved         *wire.Config
		formatVersion int
		expected      uint64
	}{
		{nil, version.V4, lastHeight + 1},
		{&wire.Config{ActiveVersion: version.V4 - 1}, version.V5, lastHeight + 1},
		{&wire.Config{ActiveVersion: version.V4 - 1}, version.V4 - 1, 0},
		{&wire.Config{ActiveVersion: version.V4}, version.V5, 0},
		{&wire.Config{ActiveVersion: version.V4, FirstVersion4Height: 7}, version.V5, 7},
	} {
		history := &History{HistoryOptions: HistoryOptions{Directories: &Directories{Config: test.saved, formatVersion: test.formatVersion}}}
		if actual := history.buildUnprovenConfig(nil, lastHeight).GetFirstVersion4Height(); actual != test.expected {
			t.Errorf("first_version4_height is %d in the case %+v", actual, test)
		}
	}
}
