package gateway

import (
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

func TestStatusNamesEachStuckShardAndItsReason(t *testing.T) {
	view := &ordering.View{Config: new(wire.Config)}
	var reports []*wire.ReplicaReport
	// The first replica leads. Only a and b report.
	for shard, replicas := range [][]string{{"a", "b", "c"}, {"a", "c", "d"}, {"c", "a", "b"}, {"b", "a", "c"}} {
		view.Config.Placements = append(view.Config.Placements, &wire.Placement{Replicas: replicas})
		view.Shards = append(view.Shards, ordering.ShardStatus{Leader: replicas[0], TotalMoney: 10})
		for _, name := range []string{"a", "b"} {
			reports = append(reports, &wire.ReplicaReport{Node: name, Shard: uint32(shard), State: "ready", Leading: name == replicas[0]})
		}
	}
	reports[7].Problem, reports[7].UnorderedBlocks = "block 5 has waited 9s for its proof", 12

	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{Supply: 45}}
	status.addShards(reports)
	expected := []string{
		"shard 1: its 3 replicas have no majority, because [c d] are unreachable",
		"shard 2: its leader c is unreachable",
		"shard 3: block 5 has waited 9s for its proof",
	}
	if !slices.Equal(status.GetProblems(), expected) || status.GetInTransit() != 5 || status.GetShards()[3].GetUnorderedBlocks() != 12 {
		t.Errorf("status is %v, expected 5 in transit, 12 unordered blocks on shard 3 and problems %q", status.GetStatusResponse, expected)
	}
}
