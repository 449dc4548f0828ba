package status

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// GetRouting implements pollard.v1.LedgerService.
func (s *Service) GetRouting(context.Context, *pollardv1.GetRoutingRequest) (*pollardv1.GetRoutingResponse, error) {
	view := s.ledger.Chain.View()
	response := &pollardv1.GetRoutingResponse{ChainId: view.ChainID.String(), Height: uint64(view.Height), ShardCount: uint32(s.ledger.ShardCount)}
	s.describeNode(response)
	for shard, status := range view.Shards {
		response.Shards = append(response.Shards, &pollardv1.ShardRoute{
			Shard: uint32(shard), Leader: status.Leader, Endpoint: chain.FindNode(view.Config, status.Leader).GetEndpoint(),
			Epoch: uint64(status.Epoch), AccountCount: status.AccountCount,
		})
	}
	if generations := view.Config.GetGenerations(); len(generations) > 0 {
		for shard, route := range response.Shards {
			route.OriginalAccountCount = new(generations[0].GetAccountCounts()[shard])
		}
	}
	for _, node := range chain.ListExpectedNodes(view.Config) {
		if !node.GetDraining() {
			response.Endpoints = append(response.Endpoints, node.GetEndpoint())
		}
	}
	revocations := chain.BuildRevocationList(view.Config)
	response.ConfigVersion, response.MinCertificateNotBefore = view.Config.GetVersion(), revocations.MapBounds()
	response.RetiredEnrollmentIds, response.UnenrolledNames = revocations.GetRetiredEnrollmentIds(), revocations.GetUnenrolledNames()
	response.RequiresEnrollment = revocations.RequiresEnrollment()
	return response, nil
}
