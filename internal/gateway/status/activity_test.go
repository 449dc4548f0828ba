package status

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestActivityCountsEachBlockOnceAndOmitsUnknownSeconds(t *testing.T) {
	newReport := func(node string, shard uint32, firstSecond int64, seconds ...*wire.ActivitySecond) *wire.ReplicaReport {
		return &wire.ReplicaReport{Node: node, Shard: shard, Activity: &wire.ActivityReport{FirstSecond: firstSecond, Seconds: seconds}}
	}
	complete := &wire.ActivitySecond{Second: 998, PaymentCount: 3, RejectionCount: 1, MaxLatencyMicros: 30, LatencySumMicros: 80}
	reports := []*wire.ReplicaReport{
		newReport("a", 0, 1, complete), newReport("b", 0, 1, complete), newReport("restarted", 0, 999, &wire.ActivitySecond{Second: 998, PaymentCount: 1}),
		newReport("a", 1, 997, &wire.ActivitySecond{Second: 998, PaymentCount: 1, MaxLatencyMicros: 70, LatencySumMicros: 70}, &wire.ActivitySecond{Second: 1000, PaymentCount: 9}),
	}
	for leader, expected := range map[string][]string{"orderer-1": {"997 0 0 0 0", "998 4 1 30 70", "999 0 0 0 0"}, "": nil} {
		status := statusBuilder{view: &chain.View{Shards: make([]chain.ShardStatus, 2)}, GetStatusResponse: &pollardv1.GetStatusResponse{
			OrderingLeader: leader, Nodes: []*pollardv1.NodeStatus{{Reachable: true}, {Reachable: false}},
		}}
		status.addActivity(reports, time.UnixMilli(1_000_500))
		var actual []string
		for _, a := range status.GetActivity() {
			actual = append(actual, fmt.Sprint(a.GetTime().GetSeconds(), a.GetPaymentCount(), a.GetRejectionCount(), a.GetMeanLatencyMicros(), a.GetMaxLatencyMicros()))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("with ordering leader %q the activity is %q, expected %q", leader, actual, expected)
		}
	}
}

func TestActivityIsOmittedIfAShardHasNoReport(t *testing.T) {
	status := statusBuilder{view: &chain.View{Shards: make([]chain.ShardStatus, 2)}, GetStatusResponse: &pollardv1.GetStatusResponse{OrderingLeader: "orderer-1"}}
	status.addActivity([]*wire.ReplicaReport{{Node: "a", Shard: 1, Activity: &wire.ActivityReport{FirstSecond: 1}}}, time.UnixMilli(1_000_500))
	if len(status.GetActivity()) > 0 {
		t.Errorf("the activity has %d seconds without a report of shard 0, expected none", len(status.GetActivity()))
	}
}
