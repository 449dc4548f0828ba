package admin

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/cluster/placement"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// SetLeaderZone implements pollard.v1.AdminService.
func (s *Service) SetLeaderZone(ctx context.Context, request *pollardv1.SetLeaderZoneRequest) (*pollardv1.SetLeaderZoneResponse, error) {
	zone, response := request.GetZone(), new(pollardv1.SetLeaderZoneResponse)
	_, err := s.changeTarget(ctx, leaderZoneTarget, "set the leader zone to "+zone, func(config *wire.Config) error {
		if err := checkLeaderZone(config, request); err != nil {
			return err
		}
		if len(request.GetShards()) == 0 {
			config.OrderingLeaderZone = zone
		}
		response.Reset()
		for shard := range uint32(len(config.GetPlacements())) {
			if (len(request.GetShards()) == 0 || slices.Contains(request.GetShards(), shard)) && !setShardLeaderZone(config, shard, zone) {
				response.ShardsWithoutReplica = append(response.ShardsWithoutReplica, shard)
			}
		}
		return nil
	})
	return response, err
}

func checkLeaderZone(config *wire.Config, request *pollardv1.SetLeaderZoneRequest) error {
	var zones []string
	for _, node := range config.GetNodes() {
		if zone := node.GetZone(); zone != "" && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	if zone := request.GetZone(); zone != "" && !slices.Contains(zones, zone) {
		return connect.Errorf(connect.CodeInvalidArgument, "no node is in zone %q: the nodes' zones are %q", zone, zones)
	}
	for _, shard := range request.GetShards() {
		if count := len(config.GetPlacements()); int(shard) >= count {
			return connect.Errorf(connect.CodeInvalidArgument, "shard %d does not exist: the chain has shards 0 to %d", shard, count-1)
		}
	}
	return nil
}

// setShardLeaderZone reports whether the shard's replicas can satisfy the preference.
func setShardLeaderZone(config *wire.Config, shard uint32, zone string) bool {
	if zone == "" {
		delete(config.ShardLeaderZones, shard)
		return true
	}
	if config.ShardLeaderZones == nil {
		config.ShardLeaderZones = map[uint32]string{}
	}
	config.ShardLeaderZones[shard] = zone
	current := config.GetPlacements()[shard]
	// A move waits until its outgoing replica does not lead.
	return placement.MoveToFront(current.GetReplicas(), func(node string) bool {
		return node != current.GetOutgoing() && chain.FindNode(config, node).GetZone() == zone
	}) > 0
}
