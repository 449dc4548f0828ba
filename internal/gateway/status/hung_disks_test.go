package status

import (
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/discovery"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestReplicaWithAHungDiskCountsInNoMajority(t *testing.T) {
	view := &chain.View{Config: new(wire.Config)}
	var reports []*wire.ReplicaReport
	// The disk of b hangs, and d does not report.
	for shard, replicas := range [][]string{{"a", "b", "c"}, {"a", "d", "b"}} {
		view.Config.Placements = append(view.Config.Placements, &wire.Placement{Replicas: replicas})
		view.Shards = append(view.Shards, chain.ShardStatus{Leader: "a"})
		for _, name := range []string{"a", "b", "c"} {
			reports = append(reports, &wire.ReplicaReport{Node: name, Shard: uint32(shard), State: wire.ReplicaReady, Leading: name == "a"})
		}
	}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}, processes: map[string]discovery.Process{
		"a": {Host: &wire.HostReport{}}, "b": {Host: &wire.HostReport{DiskHang: "the sync of /data/log has taken at least 5s"}}, "d": {},
	}}
	status.addHungDisks()
	status.addShards(reports)
	expected := []string{
		"b counts as failed, because its disk hangs: the sync of /data/log has taken at least 5s",
		"shard 1: its 3 replicas have no majority, because [b d] are unreachable or have a hung disk",
	}
	if state := status.GetShards()[0].GetReplicas()[1].GetState(); !slices.Equal(status.GetProblems(), expected) || state != stateDiskHung {
		t.Errorf("the state of b is %q and problems are %q, expected %q and %q", state, status.GetProblems(), stateDiskHung, expected)
	}
}
