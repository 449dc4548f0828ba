package client

import (
	"context"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// NewAccount is a request for an empty account. The same request again returns the same account.
type NewAccount struct {
	// ID identifies the request within its shard. If it is zero, the node derives it from Reference, or,
	// without a reference, it is replaced by NewID.
	ID        uuid.UUID
	Reference string
	// Shard places the account. If it is nil, the account joins the shard of the account Neighbor; if
	// that is 0 too, the shard is derived from the ID.
	Shard    *uint32
	Neighbor uint64
	// Treasury needs the admin scope.
	Treasury bool
}

func (a *NewAccount) encode() *pollardv1.NewAccount {
	message := &pollardv1.NewAccount{Id: formatOptionalID(a.ID), Reference: a.Reference, Treasury: a.Treasury}
	if a.Shard != nil {
		message.Placement = &pollardv1.NewAccount_Shard{Shard: *a.Shard}
	} else if a.Neighbor != 0 {
		message.Placement = &pollardv1.NewAccount_Neighbor{Neighbor: a.Neighbor}
	}
	return message
}

// CreateAccount creates one account, whose ID is the receipt's Account. The error is as from Transfer.
func (c *Client) CreateAccount(ctx context.Context, account NewAccount) (Receipt, error) {
	return requireFinal(c.CreateAccounts(ctx, []NewAccount{account}))
}

// CreateAccounts creates accounts. Each final receipt has the new ID in Account. See Submission.Wait for
// the results.
func (c *Client) CreateAccounts(ctx context.Context, accounts []NewAccount) ([]Receipt, error) {
	s := c.newSubmission(len(accounts), SubmitOptions{})
	for index := range accounts {
		account := &accounts[index]
		if account.ID == uuid.Nil && account.Reference == "" {
			account.ID = NewID()
		}
		s.initializeOperation(index, Key{ID: account.ID}, checkReference(account.Reference))
	}
	s.buildRequest = func(indexes []int32) unaryRequest {
		request := &pollardv1.CreateAccountsRequest{}
		for _, index := range indexes {
			request.Accounts = append(request.Accounts, accounts[index].encode())
		}
		return newUnaryRequest(service.CreateAccounts, request)
	}
	return s.start(ctx).Wait()
}

// FreezeChange is a request to freeze or unfreeze an account.
type FreezeChange struct {
	// ID and Account are the request's identity. A zero ID is replaced by NewID.
	ID        uuid.UUID
	Account   uint64
	Reference string
}

// FreezeAccount blocks an account's debits. It needs the admin scope. The error is as from Transfer.
func (c *Client) FreezeAccount(ctx context.Context, change FreezeChange) (Receipt, error) {
	return c.changeFreeze(ctx, change, func(changes []*pollardv1.FreezeChange) unaryRequest {
		return newUnaryRequest(service.FreezeAccounts, &pollardv1.FreezeAccountsRequest{Changes: changes})
	})
}

// UnfreezeAccount ends a freeze. It needs the admin scope. The error is as from Transfer.
func (c *Client) UnfreezeAccount(ctx context.Context, change FreezeChange) (Receipt, error) {
	return c.changeFreeze(ctx, change, func(changes []*pollardv1.FreezeChange) unaryRequest {
		return newUnaryRequest(service.UnfreezeAccounts, &pollardv1.UnfreezeAccountsRequest{Changes: changes})
	})
}

func (c *Client) changeFreeze(ctx context.Context, change FreezeChange,
	buildRequest func([]*pollardv1.FreezeChange) unaryRequest,
) (Receipt, error) {
	if change.ID == uuid.Nil {
		change.ID = NewID()
	}
	s := c.newSubmission(1, SubmitOptions{})
	s.initializeOperation(0, Key{ID: change.ID, From: change.Account}, checkReference(change.Reference))
	s.buildRequest = func([]int32) unaryRequest {
		return buildRequest([]*pollardv1.FreezeChange{{Id: change.ID.String(), Account: change.Account, Reference: change.Reference}})
	}
	return requireFinal(s.start(ctx).Wait())
}
