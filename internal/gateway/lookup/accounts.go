package lookup

import (
	"cmp"
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/internal/shard/reads"
)

// StartGetAccounts serves GetAccounts. It never blocks, and calls done once, on any goroutine.
func (s *Service) StartGetAccounts(ctx context.Context, request *pollardv1.GetAccountsRequest, done func(*pollardv1.GetAccountsResponse, error)) {
	switch err := checkAccountsRequest(ctx, request); {
	case err != nil:
		done(nil, err)
	case s.ledger.KnowsGeneration(request.Generation):
		s.selectHeight(ctx, request, done)
	default:
		go s.selectHeight(ctx, request, done)
	}
}

// selectHeight blocks only if the node does not know the request's generation.
func (s *Service) selectHeight(ctx context.Context, request *pollardv1.GetAccountsRequest, done func(*pollardv1.GetAccountsResponse, error)) {
	if err := s.ledger.CheckGeneration(ctx, request.Generation, max(request.GetHeight(), request.GetMinHeight())); err != nil {
		done(nil, err)
		return
	}
	field, requested := "minHeight", request.GetMinHeight()
	if request.Height != nil {
		field, requested = "height", request.GetHeight()
	}
	height := reads.Height{Minimum: block.Height(requested), IsExact: request.Height != nil, IsCurrent: request.Height == nil && request.MinHeight == nil}
	if height.Minimum <= s.ledger.Chain.View().Height {
		s.readAccounts(ctx, request.GetIds(), height, done)
		return
	}
	s.ledger.Reader.ReadHeight(backend.NewReadOptions(ctx, reads.MaxTimeout), func(current block.Height, err error) {
		if err = cmp.Or(rpc.WrapUnavailable(err), backend.CheckReached(field, requested, current)); err != nil {
			done(nil, err)
		} else {
			s.readAccounts(ctx, request.GetIds(), height, done)
		}
	})
}

func checkAccountsRequest(ctx context.Context, request *pollardv1.GetAccountsRequest) error {
	if err := admission.AdmitElements(ctx, "ids", len(request.GetIds())); err != nil {
		return err
	}
	if request.Height != nil && request.MinHeight != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "height %d and minHeight %d are both set, expected at most one",
			request.GetHeight(), request.GetMinHeight())
	}
	return nil
}

func (s *Service) readAccounts(ctx context.Context, requestedIDs []uint64, selector reads.Height, done func(*pollardv1.GetAccountsResponse, error)) {
	ids := make([]block.AccountID, len(requestedIDs))
	for index, id := range requestedIDs {
		ids[index] = block.AccountID(id)
	}
	s.ledger.Reader.ReadAccounts(ids, selector, backend.NewReadOptions(ctx, reads.MaxTimeoutWithClosures),
		func(results []query.AccountResult, height block.Height, err error) {
			switch {
			case err != nil:
				done(nil, rpc.WrapUnavailable(err))
			case len(results) > maxLoopElements:
				go func() { done(s.buildAccounts(results, height)) }()
			default:
				done(s.buildAccounts(results, height))
			}
		})
}

func (s *Service) buildAccounts(results []query.AccountResult, height block.Height) (*pollardv1.GetAccountsResponse, error) {
	response := &pollardv1.GetAccountsResponse{Height: uint64(height), Generation: s.ledger.GetGeneration(), Accounts: make([]*pollardv1.Account, len(results))}
	assets, shardCount, hasOverflowAccounts := s.ledger.ListAssets(), s.ledger.ShardCount, chain.GetActiveVersion(s.ledger.GetConfig()) >= version.V5
	for index, result := range results {
		if !result.Exists {
			return nil, connect.Errorf(connect.CodeNotFound, "ids[%d]: account %d does not exist at height %d", index, result.ID, height)
		}
		response.Accounts[index] = convert.BuildAccount(result, assets, shardCount)
		if hasOverflowAccounts {
			response.Accounts[index].OverflowAccount = uint64(block.NewOverflowAccountID(result.ID.Shard(shardCount), result.ID.Asset(shardCount), shardCount))
		}
	}
	return response, nil
}

// FindAccounts implements pollard.v1.LedgerService.
func (s *Service) FindAccounts(ctx context.Context, request *pollardv1.FindAccountsRequest) (*pollardv1.FindAccountsResponse, error) {
	if err := admission.AdmitElements(ctx, "references", len(request.GetReferences())); err != nil {
		return nil, err
	}
	for index, reference := range request.GetReferences() {
		if err := convert.CheckReference("references", index, reference); err != nil {
			return nil, err
		}
	}
	if err := s.references.CheckAnswerable(ctx, request.GetReferences()); err != nil {
		return nil, err
	}
	ids, height, err := s.references.FindAccounts(ctx, request.GetReferences())
	return &pollardv1.FindAccountsResponse{Ids: ids, Height: new(uint64(height))}, err
}
