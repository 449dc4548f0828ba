package gateway

import (
	"context"
	"sync"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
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
