package client

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/google/uuid"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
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
	// Asset is the code of the account's asset, which is permanent. The default is the genesis asset.
	Asset string
	// Treasury needs the treasury scope.
	Treasury bool
	// Unique makes Reference name one account in the whole ledger: if it already does, that account is returned.
	// ID is then not used.
	Unique bool
	// Code is the caller's type of the account, such as a KYC tier.
	Code uint16
}

func (a *NewAccount) encode() *pollardv1.NewAccount {
	message := &pollardv1.NewAccount{Asset: a.Asset, Id: formatOptionalID(a.ID), Reference: a.Reference, Treasury: a.Treasury, Unique: a.Unique, Code: uint32(a.Code)}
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
		if account.Unique {
			account.ID = uuid.Nil
		} else if account.ID == uuid.Nil && account.Reference == "" {
			account.ID = NewID()
		}
		s.initializeOperation(index, Key{ID: account.ID}, cmp.Or(checkText("reference", account.Reference, block.MaxShortReferenceBytes), checkText("asset", account.Asset, maxAssetBytes)))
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

// FindAccounts returns the account of each unique reference, or 0. The read is linearizable.
func (c *Client) FindAccounts(ctx context.Context, references ...string) ([]uint64, error) {
	if err := checkBatchSize(len(references)); err != nil || len(references) == 0 {
		return nil, err
	}
	response, err := callUnary(ctx, c, rand.Uint64(), service.FindAccounts, &pollardv1.FindAccountsRequest{References: references})
	if err != nil {
		return nil, err
	}
	return response.Ids, checkResponseLength(len(response.Ids), len(references))
}

// LoadReferences gives existing accounts unique references, and returns the account that each names now. It needs
// the admin scope.
func (c *Client) LoadReferences(ctx context.Context, request *pollardv1.LoadReferencesRequest) ([]uint64, error) {
	response, err := callUnary(ctx, c, rand.Uint64(), service.LoadReferences, request)
	if err != nil {
		return nil, err
	}
	return response.Ids, checkResponseLength(len(response.Ids), len(request.References))
}

// LimitChange is a request to replace the limits that are not nil.
type LimitChange struct {
	// ID and Account are the request's identity. A zero ID is replaced by NewID.
	ID        uuid.UUID
	Account   uint64
	Reference string
	// OverdraftLimit is how far the account's payments and holds may go below a balance of 0.
	OverdraftLimit *uint64
	// Each of these overrides that of the account's profile: see Limits.
	DailyDebitLimit, MonthlyDebitLimit, DailyCreditLimit, MonthlyCreditLimit, MaxBalance *uint64
	// Each of these lets the profile's limit apply again, if there is one.
	RemoveDailyDebitLimit, RemoveMonthlyDebitLimit, RemoveDailyCreditLimit, RemoveMonthlyCreditLimit, RemoveMaxBalance bool
}

// SetAccountLimits changes limits. It needs the account_control scope. See Submission.Wait for the results.
func (c *Client) SetAccountLimits(ctx context.Context, changes []LimitChange) ([]Receipt, error) {
	s := c.newSubmission(len(changes), SubmitOptions{})
	for index := range changes {
		change := &changes[index]
		s.initializeChange(index, &change.ID, change.Account, change.Reference)
	}
	s.buildRequest = func(indexes []int32) unaryRequest {
		request := &pollardv1.SetAccountLimitsRequest{}
		for _, index := range indexes {
			change := &changes[index]
			request.Changes = append(request.Changes, &pollardv1.LimitChange{
				Id: change.ID.String(), Account: change.Account, Reference: change.Reference,
				OverdraftLimit: change.OverdraftLimit, DailyDebitLimit: change.DailyDebitLimit, RemoveDailyDebitLimit: change.RemoveDailyDebitLimit,
				MonthlyDebitLimit: change.MonthlyDebitLimit, RemoveMonthlyDebitLimit: change.RemoveMonthlyDebitLimit,
				DailyCreditLimit: change.DailyCreditLimit, RemoveDailyCreditLimit: change.RemoveDailyCreditLimit,
				MonthlyCreditLimit: change.MonthlyCreditLimit, RemoveMonthlyCreditLimit: change.RemoveMonthlyCreditLimit,
				MaxBalance: change.MaxBalance, RemoveMaxBalance: change.RemoveMaxBalance,
			})
		}
		return newUnaryRequest(service.SetAccountLimits, request)
	}
	return s.start(ctx).Wait()
}

// SetAccountLimit is SetAccountLimits for one account. The error is as from Transfer.
func (c *Client) SetAccountLimit(ctx context.Context, change LimitChange) (Receipt, error) {
	return requireFinal(c.SetAccountLimits(ctx, []LimitChange{change}))
}

// CodeChange is a request to move an account to another type.
type CodeChange struct {
	// ID and Account are the request's identity. A zero ID is replaced by NewID.
	ID        uuid.UUID
	Account   uint64
	Reference string
	Code      uint16
}

// SetAccountCodes changes codes. It needs the account_control scope. See Submission.Wait for the results.
func (c *Client) SetAccountCodes(ctx context.Context, changes []CodeChange) ([]Receipt, error) {
	s := c.newSubmission(len(changes), SubmitOptions{})
	for index := range changes {
		change := &changes[index]
		s.initializeChange(index, &change.ID, change.Account, change.Reference)
	}
	s.buildRequest = func(indexes []int32) unaryRequest {
		request := &pollardv1.SetAccountCodesRequest{}
		for _, index := range indexes {
			change := &changes[index]
			request.Changes = append(request.Changes, &pollardv1.CodeChange{
				Id: change.ID.String(), Account: change.Account, Reference: change.Reference, Code: uint32(change.Code),
			})
		}
		return newUnaryRequest(service.SetAccountCodes, request)
	}
	return s.start(ctx).Wait()
}

// SetAccountCode is SetAccountCodes for one account. The error is as from Transfer.
func (c *Client) SetAccountCode(ctx context.Context, change CodeChange) (Receipt, error) {
	return requireFinal(c.SetAccountCodes(ctx, []CodeChange{change}))
}

// initializeChange is initializeOperation for a request about one account. It replaces a zero id.
func (s *Submission) initializeChange(index int, id *uuid.UUID, account uint64, reference string) {
	if *id == uuid.Nil {
		*id = NewID()
	}
	s.initializeOperation(index, Key{ID: *id, From: account}, checkReference(reference))
}

// FreezeChange is a request to freeze, unfreeze or close an account.
type FreezeChange struct {
	// ID and Account are the request's identity. A zero ID is replaced by NewID.
	ID        uuid.UUID
	Account   uint64
	Reference string
	// Cause, from 0 to 15, selects the freeze to start or to end. An account is frozen while any cause is set.
	Cause uint32
}

// FreezeAccount blocks an account's debits. It needs the account_control scope. The error is as from Transfer.
func (c *Client) FreezeAccount(ctx context.Context, change FreezeChange) (Receipt, error) {
	return c.changeAccount(ctx, change, func(changes []*pollardv1.FreezeChange) unaryRequest {
		return newUnaryRequest(service.FreezeAccounts, &pollardv1.FreezeAccountsRequest{Changes: changes})
	})
}

// UnfreezeAccount ends one cause of a freeze. It needs the account_control scope. The error is as from Transfer.
func (c *Client) UnfreezeAccount(ctx context.Context, change FreezeChange) (Receipt, error) {
	return c.changeAccount(ctx, change, func(changes []*pollardv1.FreezeChange) unaryRequest {
		return newUnaryRequest(service.UnfreezeAccounts, &pollardv1.UnfreezeAccountsRequest{Changes: changes})
	})
}

// CloseAccount closes an account that has no balance, debt or open hold, for ever. It needs the account_control scope.
// The error is as from Transfer.
func (c *Client) CloseAccount(ctx context.Context, change FreezeChange) (Receipt, error) {
	return c.changeAccount(ctx, change, func(changes []*pollardv1.FreezeChange) unaryRequest {
		return newUnaryRequest(service.CloseAccounts, &pollardv1.CloseAccountsRequest{Changes: changes})
	})
}

func (c *Client) changeAccount(ctx context.Context, change FreezeChange,
	buildRequest func([]*pollardv1.FreezeChange) unaryRequest,
) (Receipt, error) {
	s := c.newSubmission(1, SubmitOptions{})
	s.initializeChange(0, &change.ID, change.Account, change.Reference)
	s.buildRequest = func([]int32) unaryRequest {
		return buildRequest([]*pollardv1.FreezeChange{{Id: change.ID.String(), Account: change.Account, Reference: change.Reference, Cause: change.Cause}})
	}
	return requireFinal(s.start(ctx).Wait())
}
