package nodepool

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

func TestReadsGoToNearNodesAndOperationsToLeaders(t *testing.T) {
	// Node i leads shard i. The names of near nodes start with "a".
	names := []string{"c1", "a1", "b1", "c2", "a2", "b2"}
	roundTrips := map[string]int{"a1": 1, "a2": 8, "b1": 30, "b2": 31, "c1": 60, "c2": 60}
	for _, test := range []struct{ unavailable, avoided, expectedReaders, expectedLeaders string }{
		{"", "", "a1 a1 a2 a1 a2 a2", "c1 a1 b1 c2 a2 b2"},
		{"c1 c2", "", "a1 a1 a2 a1 a2 a2", "a1 a1 b1 a1 a2 b2"},
		{"a1", "a2", "b1 b2 b1 b1 b2 b2", "c1 b2 b1 c2 b2 b2"},
	} {
		p := &Pool{byEndpoint: map[string]*Node{}}
		for _, name := range names {
			node := &Node{Endpoint: name, health: health{roundTrip: time.Duration(roundTrips[name]) * time.Millisecond, isAvoided: name == test.avoided}}
			if !strings.Contains(test.unavailable, name) {
				node.available = t.Context()
			}
			p.nodes, p.byEndpoint[name], p.shards = append(p.nodes, node), node, append(p.shards, &pollardv1.ShardRoute{Endpoint: name})
		}
		p.publishRoutes()
		routes := p.routes.Load()
		var readers, leaders []string
		for account := range uint64(len(names)) {
			readers = append(readers, routes.Targets[routes.SelectReadTarget(account, nil)].Endpoint)
			leaders = append(leaders, routes.Targets[routes.SelectTarget(account, nil)].Endpoint)
		}
		if actual, expected := fmt.Sprint(readers, leaders), fmt.Sprintf("[%s] [%s]", test.expectedReaders, test.expectedLeaders); actual != expected {
			t.Errorf("without %q and avoiding %q, the targets of reads and operations are %s, expected %s", test.unavailable, test.avoided, actual, expected)
		}
	}
}
