package election

import (
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
)

// A leader that exits without a handover drops its open block, and a drained follower then takes the shard anyway.
func TestStoppingLeaderHandsOverToAnyFollowerThatKeepsRunning(t *testing.T) {
	keepReady := func(*testReplica) {}
	drain := func(r *testReplica) { r.member.Status.AvoidsLeading = true }
	dropHistory := func(r *testReplica) { r.member.Status.AvoidsLeading, r.member.Status.MissingHistoryNumber = true, 1 }
	stop := func(r *testReplica) { r.member.Status.AvoidsLeading, r.isStopping = true, true }
	for index, test := range []struct {
		changeB, changeC func(*testReplica)
		expectedLeader   string
	}{
		{drain, keepReady, "c"},
		{drain, drain, "b"},
		{dropHistory, drain, "c"},
		{stop, dropHistory, "c"},
		{stop, stop, "a"},
	} {
		s := new(testShard)
		for _, name := range []string{"a", "b", "c"} {
			s.replicas = append(s.replicas, &testReplica{member: peers.Member{Name: name, Status: &wire.ReplicaStatus{Eligible: true}}})
		}
		if events := s.run(5 * time.Second); s.status.Leader != "a" {
			t.Fatalf("the leader is %q after the events %q, expected a", s.status.Leader, events)
		}
		stop(s.findReplica("a"))
		test.changeB(s.findReplica("b"))
		test.changeC(s.findReplica("c"))
		if events := s.run(time.Second); s.status.Leader != test.expectedLeader || s.status.Epoch > 2 {
			t.Errorf("case %d: the events are %q, expected at most one handover and the leader %s", index, events, test.expectedLeader)
		}
	}
}
