package status

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// activityDelay is the time that the replicas get to apply the last blocks of a second.
const activityDelay = 250 * time.Millisecond

// addActivity follows addOrderers and addNodes. now is the ledger time at which the reports were requested.
func (s statusBuilder) addActivity(reports []*wire.ReplicaReport, now time.Time) {
	// The others may be ordering blocks of which this node learns nothing.
	if s.OrderingLeader == "" && slices.ContainsFunc(s.Nodes, func(node *pollardv1.NodeStatus) bool { return !node.GetReachable() }) {
		return
	}
	end := now.Add(-activityDelay).Unix()
	start := end - wire.ActivitySeconds
	totals := map[int64]*wire.ActivitySecond{}
	for _, shardReports := range wire.IndexReports(reports, len(s.view.Shards)) {
		firstSecond, seconds := mergeReplicaActivity(shardReports)
		if firstSecond == 0 {
			return // A sum without this shard would be too low.
		}
		start = max(start, firstSecond)
		for second, sums := range seconds {
			total := totals[second]
			totals[second] = &wire.ActivitySecond{
				PaymentCount: total.GetPaymentCount() + sums.GetPaymentCount(), RejectionCount: total.GetRejectionCount() + sums.GetRejectionCount(),
				MaxLatencyMicros: max(total.GetMaxLatencyMicros(), sums.GetMaxLatencyMicros()), LatencySumMicros: total.GetLatencySumMicros() + sums.GetLatencySumMicros(),
			}
		}
	}
	for second := start; second < end; second++ {
		total := totals[second]
		s.Activity = append(s.Activity, &pollardv1.Activity{
			Time: timestamppb.New(time.Unix(second, 0)), PaymentCount: uint32(total.GetPaymentCount()), RejectionCount: uint32(total.GetRejectionCount()),
			MeanLatencyMicros: total.GetLatencySumMicros() / max(countOutcomes(total), 1), MaxLatencyMicros: total.GetMaxLatencyMicros(),
		})
	}
}

// mergeReplicaActivity takes each second from the replica that has applied most of it. firstSecond is 0 without any report.
func mergeReplicaActivity(reports wire.ShardReports) (firstSecond int64, seconds map[int64]*wire.ActivitySecond) {
	seconds = map[int64]*wire.ActivitySecond{}
	for _, report := range reports {
		activity := report.GetActivity()
		if activity != nil && (firstSecond == 0 || activity.GetFirstSecond() < firstSecond) {
			firstSecond = activity.GetFirstSecond()
		}
		for _, sums := range activity.GetSeconds() {
			if countOutcomes(sums) > countOutcomes(seconds[sums.GetSecond()]) {
				seconds[sums.GetSecond()] = sums
			}
		}
	}
	return firstSecond, seconds
}

func countOutcomes(sums *wire.ActivitySecond) uint64 {
	return sums.GetPaymentCount() + sums.GetRejectionCount()
}
