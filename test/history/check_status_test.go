package history

import (
	"testing"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestBacklogCapRisesOnlyAfterASlowRead(t *testing.T) {
	newStatusCall := func(callTime time.Duration, blockCount uint32) *Call {
		status := &api.GetStatusResponse{ProofTimeMicros: 200_000, Shards: []*api.ShardStatus{{UnorderedBlocks: blockCount}}}
		return &Call{Start: callTime, End: callTime, Request: Message{&api.GetStatusRequest{}}, Response: Message{status}}
	}
	for _, test := range []struct {
		readTime, normalBacklogTime time.Duration
		limit                       uint32
	}{{10 * time.Millisecond, time.Second, 26}, {time.Second, SlowdownMemory, 49}, {time.Second, SlowdownMemory + time.Second, 26}} {
		for _, blockCount := range []uint32{test.limit, test.limit + 1} {
			c := &checker{Verdict: &Verdict{Violations: map[Rule][]string{}}, record: &Record{Calls: []*Call{
				{End: test.readTime, Request: Message{&api.GetAccountsRequest{}}},
				newStatusCall(test.normalBacklogTime, 1), newStatusCall(time.Minute, blockCount),
			}}}
			c.checkStatuses()
			if len(c.Violations[RuleBacklog]) != int(blockCount-test.limit) {
				t.Errorf("%d blocks in case %+v give the violations %v", blockCount, test, c.Violations)
			}
		}
	}
}
