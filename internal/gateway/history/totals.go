package history

import (
	"context"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// ListAssets implements LedgerService.
func (s *Service) ListAssets(ctx context.Context, _ *pollardv1.ListAssetsRequest) (*pollardv1.ListAssetsResponse, error) {
	if _, err := s.ledger.ReadCurrentHeight(ctx); err != nil {
		return nil, err
	}
	return &pollardv1.ListAssetsResponse{Assets: convert.BuildAssets(s.ledger.ListAssets())}, nil
}

// GetTotals implements LedgerService.
func (s *Service) GetTotals(ctx context.Context, request *pollardv1.GetTotalsRequest) (*pollardv1.GetTotalsResponse, error) {
	if err := s.ledger.CheckGeneration(ctx, request.Generation, request.GetHeight()); err != nil {
		return nil, err
	}
	height, err := s.ledger.ResolveHeight(ctx, request.Height)
	if err != nil {
		return nil, err
	}
	views := s.ledger.NewViewChecker(ctx)
	if err := views.RequireVersion(version.V5, "GetTotals"); err != nil {
		return nil, err
	}
	totalsQuery := new(wire.TotalsQuery)
	if request.Asset != nil {
		asset, err := views.FindAsset(request.GetAsset())
		if err != nil {
			return nil, err
		}
		totalsQuery.Asset = new(uint32(asset))
	}
	totals, err := s.sumShardTotals(ctx, height, totalsQuery)
	if err != nil {
		return nil, err
	}
	assets, response := s.ledger.ListAssets(), &pollardv1.GetTotalsResponse{Height: uint64(height), Generation: s.ledger.GetGeneration()}
	for _, total := range totals.List() {
		response.Totals = append(response.Totals, &pollardv1.Total{
			Asset: assets.Get(block.AssetID(total.GetAsset())).GetCode(), Code: total.GetCode(), AccountCount: total.GetAccountCount(),
			Balance: total.GetBalance(), Overdrawn: total.GetOverdrawn(), Held: total.GetHeld(), SystemBalance: total.GetSystemBalance(),
		})
	}
	return response, nil
}

func (s *Service) sumShardTotals(ctx context.Context, height block.Height, totalsQuery *wire.TotalsQuery) (query.Totals, error) {
	var mutex sync.Mutex
	totals, request := make(query.Totals), &wire.ShardQuery{Query: &wire.ShardQuery_Totals{Totals: totalsQuery}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxExportQueries)
	for shard := range block.ShardID(s.ledger.ShardCount) {
		group.Go(func() error {
			answer, err := s.ledger.QueryShard(ctx, shard, height, request)
			mutex.Lock()
			defer mutex.Unlock()
			totals.AddAll(answer.GetTotals())
			if len(totals) > query.MaxTotals {
				return connect.Errorf(connect.CodeInvalidArgument, "the ledger has more than %d pairs of an asset and a code: select one asset", query.MaxTotals)
			}
			return err
		})
	}
	return totals, group.Wait()
}
