package status

import (
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestStatusNamesEachStuckShardAndItsReason(t *testing.T) {
	view := &chain.View{Config: new(wire.Config)}
	var reports []*wire.ReplicaReport
	// The first replica leads. Only a and b report.
	for shard, replicas := range [][]string{{"a", "b", "c"}, {"a", "d", "c"}, {"c", "a", "b"}, {"b", "a", "c"}} {
		view.Config.Placements = append(view.Config.Placements, &wire.Placement{Replicas: replicas})
		view.Shards = append(view.Shards, chain.ShardStatus{Leader: replicas[0], TotalMoney: 10})
		for _, name := range []string{"a", "b"} {
			reports = append(reports, &wire.ReplicaReport{Node: name, Shard: uint32(shard), State: "ready", Leading: name == replicas[0]})
		}
	}
	reports[7].Problem, reports[7].UnorderedBlocks = "block 5 has waited 9s for its proof", 12
	reports[1].Problem = "the store is damaged"

	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{Supply: 45}}
	status.addShards(reports)
	expected := []string{
		"shard 0 on b: the store is damaged",
		"shard 1: its 3 replicas have no majority, because [c d] are unreachable",
		"shard 2: its leader c is unreachable",
		"shard 3: block 5 has waited 9s for its proof",
	}
	if !slices.Equal(status.GetProblems(), expected) || status.GetInTransit() != 5 || status.GetShards()[3].GetUnorderedBlocks() != 12 {
		t.Errorf("status is %v, expected 5 in transit, 12 unordered blocks on shard 3 and problems %q", status.GetStatusResponse, expected)
	}
}

func TestStatusNamesTheDivergedOrderer(t *testing.T) {
	view := &chain.View{Config: &wire.Config{Orderers: []*wire.OrdererConfig{{Name: "a"}, {Name: "b"}, {Name: "c"}}}, Shards: make([]chain.ShardStatus, 1)}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}}
	status.addOrderers(client.Health{Healthy: true}, []client.OrdererStatus{
		{Name: "a", Reachable: true, DivergedPeers: []string{"b"}},
		{Name: "b", Reachable: true, DivergedPeers: []string{"a", "c"}},
		{Name: "c", Reachable: true, DivergedPeers: []string{"b"}},
	})
	if expected := []string{"b has diverged: its chain hash differs from that of a, c"}; !slices.Equal(status.GetProblems(), expected) {
		t.Errorf("problems are %q, expected %q", status.GetProblems(), expected)
	}
}

func TestStatusBlamesNeitherSideOfADispute(t *testing.T) {
	view, majority, minority := &chain.View{Config: &wire.Config{}, Shards: make([]chain.ShardStatus, 1)}, []string{"a", "b", "c"}, []string{"d", "e"}
	var orderers []client.OrdererStatus
	for _, name := range slices.Concat(majority, minority) {
		orderer := client.OrdererStatus{Name: name, Reachable: true, DivergedPeers: majority}
		if slices.Contains(majority, name) {
			orderer.DivergedPeers = minority
		}
		orderers, view.Config.Orderers = append(orderers, orderer), append(view.Config.Orderers, &wire.OrdererConfig{Name: name})
	}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}}
	status.addOrderers(client.Health{Healthy: true}, orderers)
	if len(status.GetProblems()) > 0 {
		t.Errorf("problems are %q, expected no orderer to be named as the cause", status.GetProblems())
	}
}

func TestStatusListsReplicasThatAreNotReady(t *testing.T) {
	view := &chain.View{Shards: make([]chain.ShardStatus, 1), Config: &wire.Config{
		Nodes: []*wire.NodeConfig{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Placements: []*wire.Placement{{Replicas: []string{"a", "b"}, Learners: []string{"c"}}},
	}}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}}
	status.addNodes([]*wire.ReplicaReport{{Node: "a", State: wire.ReplicaReady}, {Node: "b", State: wire.ReplicaCatchingUp}, {Node: "c", State: wire.ReplicaRepairing}})
	if expected := []string{"b is still opening, repairing or catching up 1 of its 1 replicas"}; !slices.Equal(status.GetProblems(), expected) {
		t.Errorf("problems are %q, expected %q", status.GetProblems(), expected)
	}
}

func TestStatusTellsAStateOnlyReplicaFromACompleteOne(t *testing.T) {
	view := &chain.View{Shards: make([]chain.ShardStatus, 1), Config: &wire.Config{
		Nodes: []*wire.NodeConfig{{Name: "a"}, {Name: "b"}}, Placements: []*wire.Placement{{Replicas: []string{"a", "b"}}},
	}}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}}
	status.addNodes([]*wire.ReplicaReport{{Node: "a", State: wire.ReplicaReady}, {Node: "b", State: wire.ReplicaCopyingHistory}})
	if expected := []string{"b stores new blocks, but is still copying the history of 1 of its 1 replicas"}; !slices.Equal(status.GetProblems(), expected) {
		t.Errorf("problems are %q, expected %q", status.GetProblems(), expected)
	}
}

func TestStatusShowsTheVerifiedUploadIfNoNodeHasReadTheLocation(t *testing.T) {
	view := &chain.View{Shards: make([]chain.ShardStatus, 1), Config: &wire.Config{History: &wire.HistoryConfig{VerifiedHeight: 54}}}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{Nodes: []*pollardv1.NodeStatus{{Name: "a"}}}}
	reports := []*wire.ReplicaReport{{Node: "a", Storage: &wire.StorageReport{HistoryError: "it is not mounted"}}}
	status.addHistory(reports)
	if status.GetHistory().GetUploadedHeight() != 54 {
		t.Errorf("the history is %v, expected the uploaded height 54", status.GetHistory())
	}
}

func TestStatusListsTheNodesWhoseJobsAProverMisses(t *testing.T) {
	view := &chain.View{Config: &wire.Config{Provers: []*wire.ProverConfig{{Name: "p"}, {Name: "q"}}}}
	status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}}
	status.addLostJobs([]*wire.ReplicaReport{{Node: "c", ProversWithoutJobs: []string{"q"}}, {Node: "b"}, {Node: "a", ProversWithoutJobs: []string{"q"}}})
	if expected := []string{"q answers, but receives no jobs from a, c"}; !slices.Equal(status.GetProblems(), expected) {
		t.Errorf("problems are %q, expected %q", status.GetProblems(), expected)
	}
}

func TestShardWhoseLeaderIsReachedThroughARelayIsNotStuck(t *testing.T) {
	view := &chain.View{
		Config: &wire.Config{Placements: []*wire.Placement{{Replicas: []string{"a", "b", "c"}}}}, Shards: []chain.ShardStatus{{Leader: "c", Epoch: 2}},
	}
	for epoch, expected := range map[uint64]string{1: "its leader c is unreachable", 2: ""} {
		status := statusBuilder{view: view, GetStatusResponse: &pollardv1.GetStatusResponse{}}
		status.addShards([]*wire.ReplicaReport{{Node: "a", Epoch: 2}, {Node: "b", Epoch: epoch, ReachesLeader: true}})
		if actual := status.GetShards()[0].GetProblem(); actual != expected {
			t.Errorf("with a relay in epoch %d the problem is %q, expected %q", epoch, actual, expected)
		}
	}
}

func TestRelayedShardHasTheProblemOfItsLeader(t *testing.T) {
	const expected = "block 7 has waited 9s for its proof"
	status := statusBuilder{GetStatusResponse: &pollardv1.GetStatusResponse{}, view: &chain.View{
		Config: &wire.Config{Placements: []*wire.Placement{{Replicas: []string{"a", "b", "c"}}}}, Shards: []chain.ShardStatus{{Leader: "c", Epoch: 2}},
	}}
	status.addShards([]*wire.ReplicaReport{{Node: "a", Epoch: 2, ReachesLeader: true, LeaderProblem: expected}, {Node: "b", Epoch: 2}})
	if actual := status.GetShards()[0].GetProblem(); actual != expected || len(status.GetProblems()) != 1 {
		t.Errorf("the shard's problem is %q and all problems are %q, expected only %q", actual, status.GetProblems(), expected)
	}
}
