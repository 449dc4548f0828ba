package placement

import (
	"strings"
	"testing"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestHeldNumberWaitsForEveryHostThatMayHaveMore(t *testing.T) {
	// The tip is block 9, and the location has block 3. Of the hosts, only c is not lost.
	config := &wire.Config{Placements: []*wire.Placement{{Replicas: []string{"a", "b", "c"}}}}
	view, uploaded := &chain.View{Config: config, Shards: []chain.ShardStatus{{Number: 9}}}, &chain.View{Shards: []chain.ShardStatus{{Number: 3}}}
	for name, test := range map[string]struct {
		report *wire.ReplicaReport
		// expectedNumber is 0 if no block is lost.
		expectedNumber   block.Number
		expectedObstacle string
	}{
		"silent":                 {expectedObstacle: "c does not report"},
		"opening":                {report: &wire.ReplicaReport{State: "opening"}, expectedObstacle: "is opening"},
		"at the tip":             {report: &wire.ReplicaReport{Number: 9}},
		"empty":                  {report: &wire.ReplicaReport{LastSavedNumber: new(uint64(0))}, expectedNumber: 3},
		"behind":                 {report: &wire.ReplicaReport{Number: 5, LastSavedNumber: new(uint64(5))}, expectedNumber: 5},
		"catching up":            {report: &wire.ReplicaReport{Number: 5, LastSavedNumber: new(uint64(8))}, expectedObstacle: "is catching up"},
		"behind a gap":           {report: &wire.ReplicaReport{Number: 5, LastSavedNumber: new(uint64(8)), MissingNumber: 6}, expectedNumber: 5},
		"state after the upload": {report: &wire.ReplicaReport{Number: 9, LastSavedNumber: new(uint64(9)), MissingHistoryNumber: 4}, expectedObstacle: "not the blocks before it"},
	} {
		var reports []*wire.ReplicaReport
		if test.report != nil {
			test.report.Node, reports = "c", append(reports, test.report)
		}
		numbers, obstacle := FindHeldNumbers(view, uploaded, []string{"a", "b"}, reports)
		if numbers[0] != test.expectedNumber || !strings.Contains(obstacle, test.expectedObstacle) || (obstacle == "") != (test.expectedObstacle == "") {
			t.Errorf("%s: the result is %v and %q, expected %d and %q", name, numbers, obstacle, test.expectedNumber, test.expectedObstacle)
		}
	}
}
