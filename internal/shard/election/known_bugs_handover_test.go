package election

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/peers"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// A leader that exits without a handover drops its open block, and a drained follower then takes the shard anyway.
func TestKnownBugStoppingLeaderHandsOverToADrainedFollower(t *testing.T) {
	stopLeader := func(drainedNames ...string) error {
		s := new(testShard)
		for _, name := range []string{"a", "b", "c"} {
			s.replicas = append(s.replicas, &testReplica{member: peers.Member{Name: name, Status: &wire.ReplicaStatus{Eligible: true}}})
		}
		if events := s.run(5 * time.Second); s.status.Leader != "a" {
			t.Fatalf("the leader is %q after the events %q, expected a", s.status.Leader, events)
		}
		for _, name := range drainedNames {
			s.findReplica(name).member.Status.AvoidsLeading = true
		}
		leader := s.findReplica("a")
		leader.isStopping, leader.member.Status.AvoidsLeading = true, true
		if events := s.run(time.Second); !strings.Contains(events, "a resigns for") {
			return fmt.Errorf("the stopping leader has not handed over with %v drained: the events are %q", drainedNames, events)
		}
		return nil
	}
	if err := stopLeader("b"); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, "the stopping leader has not handed over", stopLeader("b", "c"))
}
