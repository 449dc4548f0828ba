package gateway

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering"
	"github.com/pollard-pay/pollard/internal/wire"
)

// GetRouting implements pollard.v1.LedgerService.
func (g *Gateway) GetRouting(context.Context, *pollardv1.GetRoutingRequest) (*pollardv1.GetRoutingResponse, error) {
	view := g.chain.View()
	response := &pollardv1.GetRoutingResponse{ChainId: view.ChainID.String(), Height: uint64(view.Height), ShardCount: uint32(g.shardCount)}
	for shard, status := range view.Shards {
		response.Shards = append(response.Shards, &pollardv1.ShardRoute{
			Shard: uint32(shard), Leader: status.Leader, Endpoint: ordering.FindNode(view.Config, status.Leader).GetEndpoint(),
			Epoch: uint64(status.Epoch), AccountCount: status.AccountCount,
		})
	}
	for _, node := range view.Config.GetNodes() {
		if !node.GetDraining() {
			response.Endpoints = append(response.Endpoints, node.GetEndpoint())
		}
	}
	response.ConfigVersion, response.MinCertificateNotBefore = view.Config.GetVersion(), wire.MapRevocations(view.Config.GetCertificateRevocations())
	return response, nil
}
