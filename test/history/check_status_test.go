package history

import (
	"testing"
	"time"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestBacklogCapRisesOnlyAfterASlowRead(t *testing.T) {
	for readTime, limit := range map[time.Duration]uint32{10 * time.Millisecond: 26, time.Second: 49} {
		for _, blockCount := range []uint32{limit, limit + 1} {
			status := &api.GetStatusResponse{ProofTimeMicros: 200_000, Shards: []*api.ShardStatus{{UnorderedBlocks: blockCount}}}
			c := &checker{Verdict: &Verdict{Violations: map[Rule][]string{}}, record: &Record{Calls: []*Call{
				{End: readTime, Request: Message{&api.GetAccountsRequest{}}},
				{End: time.Minute, Request: Message{&api.GetStatusRequest{}}, Response: Message{status}},
			}}}
			if c.checkStatuses(); len(c.Violations[RuleBacklog]) != int(blockCount-limit) {
				t.Errorf("%d blocks after a read of %v give the violations %v, expected a cap of %d", blockCount, readTime, c.Violations, limit)
			}
		}
	}
}
