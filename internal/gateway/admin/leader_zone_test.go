package admin

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

func TestSetLeaderZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := newModel(t, 1, 8, 4, 3)
		setZone := func(zone string, shards ...uint32) (*pollardv1.SetLeaderZoneResponse, error) {
			return s.SetLeaderZone(t.Context(), &pollardv1.SetLeaderZoneRequest{Zone: zone, Shards: shards})
		}
		getLeaderZone := func(shard int) string {
			return chain.FindNode(m.view.Config, m.view.Config.GetPlacements()[shard].GetReplicas()[0]).GetZone()
		}
		for expected, err := range map[string]error{`zones are ["zone-0"`: getError(setZone("east")), "shards 0 to 23": getError(setZone("zone-1", 24))} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected %q", err, expected)
			}
		}

		response, err := setZone("zone-1")
		requireNoError(t, err)
		for shard := range m.shards {
			if isListed := slices.Contains(response.GetShardsWithoutReplica(), uint32(shard)); isListed == (getLeaderZone(shard) == "zone-1") {
				t.Errorf("shard %d prefers %s, and the response lists %v", shard, getLeaderZone(shard), response.GetShardsWithoutReplica())
			}
		}
		requireNoError(t, getError(setZone("zone-2", 5)))
		for progress := new(pollardv1.StepResponse); !progress.GetDone(); requireNoError(t, err) {
			progress, err = s.Rebalance(t.Context(), nil)
		}
		for shard := range m.shards {
			if expected := map[bool]string{false: "zone-1", true: "zone-2"}[shard == 5]; getLeaderZone(shard) != expected {
				t.Errorf("after a rebalance, shard %d prefers %s, expected %s", shard, getLeaderZone(shard), expected)
			}
		}
		if zone := m.view.Config.GetOrderingLeaderZone(); zone != "zone-1" {
			t.Errorf("the ordering leader's zone is %q, expected zone-1", zone)
		}

		requireNoError(t, getError(setZone("")))
		if config := m.view.Config; config.GetOrderingLeaderZone() != "" || len(config.GetShardLeaderZones()) != 0 {
			t.Errorf("preferences %q and %v remain, expected none", config.GetOrderingLeaderZone(), config.GetShardLeaderZones())
		}
	})
}
