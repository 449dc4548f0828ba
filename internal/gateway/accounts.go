package gateway

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/rpc"
)

// CreateAccounts implements pollard.v1.LedgerService.
func (g *Gateway) CreateAccounts(ctx context.Context, request *pollardv1.CreateAccountsRequest) (*pollardv1.CreateAccountsResponse, error) {
	isAdmin := getCaller(ctx).isAdmin()
	catchUp := sync.OnceValues(func() (block.Height, error) { return g.readCurrentHeight(ctx) })
	parse := func(account *pollardv1.NewAccount, operation *block.Operation) error {
		if err := parseNewAccount(account, g.shardCount, operation); err != nil {
			return err
		}
		if account.GetTreasury() && !isAdmin {
			return newRefusalError(receipt.RefusalTreasury, "treasury true needs a token with the admin scope")
		}
		if placement, hasNeighbor := account.GetPlacement().(*pollardv1.NewAccount_Neighbor); hasNeighbor {
			return g.checkNeighbor(block.AccountID(placement.Neighbor), catchUp)
		}
		return nil
	}
	receipts, err := runBatch(ctx, g, "accounts", request.GetAccounts(), pollardv1.Wait_WAIT_FINAL, parse)
	ids := make([]uint64, len(receipts))
	for index, answer := range receipts {
		if answer.GetStatus() == pollardv1.Status_STATUS_FINAL {
			ids[index] = answer.GetAccount()
		}
	}
	return &pollardv1.CreateAccountsResponse{Ids: ids, Receipts: receipts}, err
}

// checkNeighbor calls an account unknown only after catchUp has brought the node's view up to date.
func (g *Gateway) checkNeighbor(neighbor block.AccountID, catchUp func() (block.Height, error)) error {
	if g.chain.View().HasAccount(neighbor) {
		return nil
	}
	if _, err := catchUp(); err != nil {
		return newRefusalError(receipt.RefusalUnavailable, err.Error())
	}
	if !g.chain.View().HasAccount(neighbor) {
		return newRefusalError(receipt.RefusalUnknownAccount, describeUnknownAccount("neighbor", neighbor))
	}
	return nil
}

// GetAccounts implements pollard.v1.LedgerService.
func (g *Gateway) GetAccounts(ctx context.Context, request *pollardv1.GetAccountsRequest) (*pollardv1.GetAccountsResponse, error) {
	if err := g.admitRead(ctx, "ids", len(request.GetIds())); err != nil {
		return nil, err
	}
	defer g.reads.release(len(request.GetIds()))
	height, err := g.resolveAccountsHeight(ctx, request)
	if err != nil {
		return nil, err
	}
	ids := make([]block.AccountID, len(request.GetIds()))
	for index, id := range request.GetIds() {
		ids[index] = block.AccountID(id)
	}
	results, err := rpc.Await(ctx, func(done func([]query.AccountResult, error)) {
		query.ReadAccounts(g.node, g.shardCount, ids, height, rpc.ComputeTimeout(ctx, maxReadTimeout), done)
	})
	if errors.Is(err, query.ErrArchived) {
		return nil, g.newArchivedError()
	}
	if err != nil {
		return nil, err
	}
	response := &pollardv1.GetAccountsResponse{Height: uint64(height), Accounts: make([]*pollardv1.Account, len(results))}
	for index, result := range results {
		if !result.Exists {
			return nil, connect.Errorf(connect.CodeNotFound, "ids[%d]: account %d does not exist at height %d", index, ids[index], height)
		}
		response.Accounts[index] = buildAccount(result)
	}
	return response, nil
}

func (g *Gateway) resolveAccountsHeight(ctx context.Context, request *pollardv1.GetAccountsRequest) (block.Height, error) {
	switch {
	case request.MinHeight == nil:
		return g.resolveHeight(ctx, request.Height)
	case request.Height != nil:
		return 0, connect.Errorf(connect.CodeInvalidArgument, "height %d and minHeight %d are both set, expected at most one",
			request.GetHeight(), request.GetMinHeight())
	}
	return g.reachHeight(ctx, "minHeight", request.GetMinHeight())
}

func buildAccount(result query.AccountResult) *pollardv1.Account {
	return &pollardv1.Account{
		Id: uint64(result.ID), Balance: result.Balance, Incoming: result.Incoming, Held: result.Held,
		Available: result.Balance - result.Held, Frozen: result.Frozen, Treasury: result.Treasury,
	}
}

// FreezeAccounts implements pollard.v1.LedgerService.
func (g *Gateway) FreezeAccounts(ctx context.Context, request *pollardv1.FreezeAccountsRequest) (*pollardv1.FreezeAccountsResponse, error) {
	receipts, err := runBatch(ctx, g, "changes", request.GetChanges(), request.GetWait(), newFreezeParser(block.KindFreeze))
	return &pollardv1.FreezeAccountsResponse{Receipts: receipts}, err
}

// UnfreezeAccounts implements pollard.v1.LedgerService.
func (g *Gateway) UnfreezeAccounts(ctx context.Context, request *pollardv1.UnfreezeAccountsRequest) (*pollardv1.UnfreezeAccountsResponse, error) {
	receipts, err := runBatch(ctx, g, "changes", request.GetChanges(), request.GetWait(), newFreezeParser(block.KindUnfreeze))
	return &pollardv1.UnfreezeAccountsResponse{Receipts: receipts}, err
}
