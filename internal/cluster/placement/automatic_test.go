package placement

import (
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestSuccessorOfADeadNode(t *testing.T) {
	// The shard is on a1, b1 and c1, and a1 is dead. A node's zone is the first letter of its name.
	for name, test := range map[string]struct {
		others, excluded, expected []string
	}{
		"in its zone":                  {others: []string{"d1", "b2", "a2"}, expected: []string{"a2"}},
		"in a zone without a replica":  {others: []string{"b2", "d1"}, expected: []string{"d1"}},
		"not a silent or full node":    {others: []string{"a2", "d1"}, excluded: []string{"a2"}, expected: []string{"d1"}},
		"no majority in a single zone": {others: []string{"b2", "c2"}},
	} {
		config := &wire.Config{Placements: []*wire.Placement{{Replicas: []string{"a1", "b1", "c1"}}}}
		for _, node := range append([]string{"a1", "b1", "c1"}, test.others...) {
			config.Nodes = append(config.Nodes, &wire.NodeConfig{Name: node, Zone: node[:1]})
		}
		config.Nodes[0].Presence = wire.Presence_PRESENCE_DEAD
		StepAutomaticMoves(config, nil, test.excluded)
		if !slices.Equal(config.GetPlacements()[0].GetLearners(), test.expected) {
			t.Errorf("%s: the placement is %v, expected the learners %v", name, config.GetPlacements()[0], test.expected)
		}
		config.Nodes[0].Presence = wire.Presence_PRESENCE_PRESENT
		StepAutomaticMoves(config, nil, nil)
		if IsMoving(config.GetPlacements()[0]) || !slices.Contains(config.GetPlacements()[0].GetReplicas(), "a1") {
			t.Errorf("%s: after the return of a1 the placement is %v, expected no move", name, config.GetPlacements()[0])
		}
	}
}
