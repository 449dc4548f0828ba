package placement

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func newSingleShardView(current *wire.Placement) *chain.View {
	config := &wire.Config{Version: 3, ActiveVersion: version.V5, Placements: []*wire.Placement{current}}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: name})
	}
	return &chain.View{Config: config, Shards: []chain.ShardStatus{{Leader: "a", Epoch: 1, Number: 100, Height: 300}}}
}

// surveyReplicas has every node at the tip that is not absent.
func surveyReplicas(view *chain.View, stateOnlyNodes ...string) *Survey {
	var reports []*wire.ReplicaReport
	for _, node := range []string{"a", "b", "c", "d"} {
		if chain.IsAbsent(view.Config, node) {
			continue
		}
		report := &wire.ReplicaReport{Node: node, State: wire.ReplicaReady, Leading: node == "a", Epoch: 1, Number: 100, ConfigVersion: 3}
		if slices.Contains(stateOnlyNodes, node) {
			report.State, report.MissingHistoryNumber = wire.ReplicaCopyingHistory, 90
		}
		reports = append(reports, report)
	}
	survey := NewSurvey(view.Config, reports, view)
	survey.AddPoll(reports)
	return survey
}

func TestOldCopyStaysUntilAMajorityHasTheHistory(t *testing.T) {
	for name, test := range map[string]struct {
		stateOnlyNodes, expected []string
		presence                 wire.Presence
	}{
		"one state-only replica":  {stateOnlyNodes: []string{"c"}},
		"two state-only replicas": {stateOnlyNodes: []string{"b", "c"}, expected: []string{"d"}},
		"on a dead node":          {stateOnlyNodes: []string{"b", "c"}, presence: wire.Presence_PRESENCE_DEAD, expected: []string{"d"}},
		"on a lost node":          {stateOnlyNodes: []string{"b", "c"}, presence: wire.Presence_PRESENCE_LOST},
	} {
		view := newSingleShardView(&wire.Placement{Replicas: []string{"a", "b", "c"}, Learners: []string{"d"}, Outgoing: "d", SwapVersion: 3})
		config := view.Config
		chain.FindNode(config, "d").Presence = test.presence
		AdvanceMoves(config, surveyReplicas(view, test.stateOnlyNodes...))
		StepAutomaticMoves(config, surveyReplicas(view, test.stateOnlyNodes...), nil)
		if current := config.GetPlacements()[0]; IsMoving(current) || !slices.Equal(current.GetHistoryHolders(), test.expected) {
			t.Errorf("%s: the placement is %v, expected no move and the history holders %v", name, current, test.expected)
		}
		StepAutomaticMoves(config, surveyReplicas(view, "c"), nil)
		if chain.HostsShard(config, 0, "d") {
			t.Errorf("%s: with two complete replicas the placement is %v, expected no copy on d", name, config.GetPlacements()[0])
		}
	}
}

func TestHistoryHolderOutlastsALaterMoveAndDelaysItsOwnRemoval(t *testing.T) {
	view := newSingleShardView(&wire.Placement{Replicas: []string{"a", "b", "c"}, HistoryHolders: []string{"d"}})
	config := view.Config
	chain.FindNode(config, "c").Presence = wire.Presence_PRESENCE_DEAD
	StepAutomaticMoves(config, nil, []string{"e"})
	if !slices.Equal(config.GetPlacements()[0].GetLearners(), []string{"d"}) {
		t.Fatalf("the placement is %v, expected the learner d", config.GetPlacements()[0])
	}
	chain.FindNode(config, "c").Presence, chain.FindNode(config, "d").Draining = wire.Presence_PRESENCE_PRESENT, true
	StepAutomaticMoves(config, nil, nil)
	remainingCount, err := PlanMoves(config, view.Shards)
	if remainingCount != 1 || err != nil || !slices.Equal(chain.ListHosts(config, 0), []string{"a", "b", "c", "d"}) {
		t.Errorf("%d moves remain with error %v and the placement %v, expected 1 and the history holder d", remainingCount, err, config.GetPlacements()[0])
	}
}

// The nodes take no step by themselves while over a third of them are silent, as those that are being removed may be.
func TestOperatorsStepReleasesHistoryHolders(t *testing.T) {
	view := newSingleShardView(&wire.Placement{Replicas: []string{"a", "b", "c"}, HistoryHolders: []string{"d", "e"}})
	if obstacles := AdvanceMoves(view.Config, surveyReplicas(view, "b", "c")); len(obstacles) != 1 || !chain.HostsShard(view.Config, 0, "e") {
		t.Errorf("the obstacles are %q and the placement is %v, expected a wait for the history", obstacles, view.Config.GetPlacements()[0])
	}
	if obstacles := AdvanceMoves(view.Config, surveyReplicas(view, "c")); len(obstacles) != 0 || NeedsSurvey(view.Config.GetPlacements()[0]) {
		t.Errorf("the obstacles are %q and the placement is %v, expected no history holder", obstacles, view.Config.GetPlacements()[0])
	}
}

func TestWorkingReplicaIsNotSwappedForASecondStateOnlyOne(t *testing.T) {
	for name, test := range map[string]struct {
		stateOnlyNodes []string
		presence       wire.Presence
		expectsSwap    bool
	}{
		"the first state-only replica": {stateOnlyNodes: []string{"d"}, expectsSwap: true},
		"the second":                   {stateOnlyNodes: []string{"b", "d"}},
		"for a dead node":              {stateOnlyNodes: []string{"b", "d"}, presence: wire.Presence_PRESENCE_DEAD, expectsSwap: true},
		"for a state-only replica":     {stateOnlyNodes: []string{"b", "c", "d"}, expectsSwap: true},
	} {
		view := newSingleShardView(&wire.Placement{Replicas: []string{"a", "b", "c"}, Learners: []string{"d"}, Outgoing: "c"})
		chain.FindNode(view.Config, "c").Presence = test.presence
		AdvanceMoves(view.Config, surveyReplicas(view, test.stateOnlyNodes...))
		if chain.IsReplica(view.Config, 0, "d") != test.expectsSwap {
			t.Errorf("%s: the placement is %v, expected a swap: %t", name, view.Config.GetPlacements()[0], test.expectsSwap)
		}
	}
}
