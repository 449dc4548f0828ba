package lookup

import (
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// GetAccounts implements pollard.v1.LedgerService.
func (s *Service) GetAccounts(ctx context.Context, request *pollardv1.GetAccountsRequest) (*pollardv1.GetAccountsResponse, error) {
	if err := admission.AdmitElements(ctx, "ids", len(request.GetIds())); err != nil {
		return nil, err
	}
	if err := s.ledger.CheckGeneration(request.Generation, max(request.GetHeight(), request.GetMinHeight())); err != nil {
		return nil, err
	}
	height, err := s.resolveAccountsHeight(ctx, request)
	if err != nil {
		return nil, err
	}
	ids := make([]block.AccountID, len(request.GetIds()))
	for index, id := range request.GetIds() {
		ids[index] = block.AccountID(id)
	}
	results, err := s.ledger.ReadAccounts(ctx, ids, height)
	if err != nil {
		return nil, err
	}
	response := &pollardv1.GetAccountsResponse{Height: uint64(height), Generation: s.ledger.GetGeneration(), Accounts: make([]*pollardv1.Account, len(results))}
	for index, result := range results {
		if !result.Exists {
			return nil, connect.Errorf(connect.CodeNotFound, "ids[%d]: account %d does not exist at height %d", index, ids[index], height)
		}
		response.Accounts[index] = convert.BuildAccount(result)
	}
	if err := s.ledger.ConfirmClosures(ctx, convert.ListClosedAccounts(response.Accounts)...); err != nil {
		return nil, err
	}
	return response, nil
}

func (s *Service) resolveAccountsHeight(ctx context.Context, request *pollardv1.GetAccountsRequest) (block.Height, error) {
	switch {
	case request.MinHeight == nil:
		return s.ledger.ResolveHeight(ctx, request.Height)
	case request.Height != nil:
		return 0, connect.Errorf(connect.CodeInvalidArgument, "height %d and minHeight %d are both set, expected at most one",
			request.GetHeight(), request.GetMinHeight())
	}
	return s.ledger.ReachHeight(ctx, "minHeight", request.GetMinHeight())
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
