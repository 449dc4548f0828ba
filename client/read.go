package client

import (
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
)

// outcomePollInterval is the interval of WaitForOutcome's lookups.
const outcomePollInterval = 50 * time.Millisecond

// Account is an account's state at Height.
type Account struct {
	ID, Height uint64
	// Generation is that of Height. It changes with each restore.
	Generation uint32
	// Balance counts every transfer that is ordered at or below Height. It includes Incoming and Held.
	Balance uint64
	// Incoming is final, spendable money from other shards that the account's shard has not yet consumed.
	Incoming uint64
	// PendingOverflow is the part of Incoming that a limit will divert. Balance and Overdrawn count it until then.
	PendingOverflow uint64
	// Held is the sum of the open holds, and Available is Balance less Held and PendingOverflow, or 0.
	Held, Available uint64
	// Overdrawn is what the account owes. Balance is then 0.
	Overdrawn, OverdraftLimit uint64
	// These are the account's own limits. Each applies if its Has field is set: see Limits.
	DailyDebitLimit, MonthlyDebitLimit, DailyCreditLimit, MonthlyCreditLimit, MaxBalance uint64
	// Each sum has counted against its limit in the period beside it, such as "2030-01-31" or "2030-01".
	DailyDebits, MonthlyDebits, DailyCredits, MonthlyCredits                 uint64
	DailyDebitsDay, MonthlyDebitsMonth, DailyCreditsDay, MonthlyCreditsMonth string
	// Asset is the code of the account's asset. It is empty for a genesis asset without a code.
	Asset string
	// OverflowAccount gets what exceeds the incoming limits. It is 0 in an export, and before cluster version 5.
	OverflowAccount uint64
	// Code is the caller's type of the account.
	Code uint16
	// FreezeCauses has the bit 1<<cause for each cause of a freeze. Frozen is set while there is one.
	FreezeCauses             FreezeCauses
	Frozen, Treasury, Closed bool

	HasDailyDebitLimit, HasMonthlyDebitLimit, HasDailyCreditLimit, HasMonthlyCreditLimit, HasMaxBalance bool
}

// FreezeCauses is a set of the causes 0 to 15.
type FreezeCauses = block.FreezeCauses

func newAccount(account *pollardv1.Account, height uint64, generation uint32) Account {
	result := Account{
		ID: account.Id, Asset: account.Asset, Height: height, Generation: generation, Balance: account.Balance, Incoming: account.Incoming,
		Held: account.Held, Available: account.Available, Frozen: account.Frozen, Treasury: account.Treasury, Closed: account.Closed,
		Overdrawn: account.Overdrawn, OverdraftLimit: account.OverdraftLimit, Code: uint16(account.Code), OverflowAccount: account.OverflowAccount,
		PendingOverflow: account.PendingOverflow,
		DailyDebits:     account.DailyDebits, DailyDebitsDay: account.DailyDebitsDay, MonthlyDebits: account.MonthlyDebits, MonthlyDebitsMonth: account.MonthlyDebitsMonth,
		DailyCredits: account.DailyCredits, DailyCreditsDay: account.DailyCreditsDay, MonthlyCredits: account.MonthlyCredits, MonthlyCreditsMonth: account.MonthlyCreditsMonth,
	}
	result.SetLimits(Limits{account.DailyDebitLimit, account.MonthlyDebitLimit, account.DailyCreditLimit, account.MonthlyCreditLimit, account.MaxBalance})
	for _, cause := range account.FreezeCauses {
		result.FreezeCauses |= 1 << cause
	}
	if account.Frozen && result.FreezeCauses == 0 {
		result.FreezeCauses = 1 // A node of the previous release lists no cause.
	}
	return result
}

// ToProto returns the account as the API's message.
func (a Account) ToProto() *pollardv1.Account {
	limits := a.GetLimits()
	return &pollardv1.Account{
		Id: a.ID, Asset: a.Asset, Balance: a.Balance, Incoming: a.Incoming, Held: a.Held, Available: a.Available, Frozen: a.Frozen, Treasury: a.Treasury,
		Closed: a.Closed, Overdrawn: a.Overdrawn, OverdraftLimit: a.OverdraftLimit, Code: uint32(a.Code), FreezeCauses: a.FreezeCauses.ListCauses(),
		DailyDebitLimit: limits.DailyDebitLimit, MonthlyDebitLimit: limits.MonthlyDebitLimit,
		DailyCreditLimit: limits.DailyCreditLimit, MonthlyCreditLimit: limits.MonthlyCreditLimit, MaxBalance: limits.MaxBalance, OverflowAccount: a.OverflowAccount,
		PendingOverflow: a.PendingOverflow,
		DailyDebits:     a.DailyDebits, DailyDebitsDay: a.DailyDebitsDay, MonthlyDebits: a.MonthlyDebits, MonthlyDebitsMonth: a.MonthlyDebitsMonth,
		DailyCredits: a.DailyCredits, DailyCreditsDay: a.DailyCreditsDay, MonthlyCredits: a.MonthlyCredits, MonthlyCreditsMonth: a.MonthlyCreditsMonth,
	}
}

// GetAccount is GetAccounts for one account. Concurrent calls share requests.
func (c *Client) GetAccount(ctx context.Context, id uint64) (Account, error) {
	return c.accountReads.read(ctx, id, id)
}

// GetAccounts reads accounts at one height. The read is linearizable: it includes every transfer that was
// final, for any caller, when the call started. It needs an ordering majority. An unknown account fails
// the call with connect.CodeNotFound.
func (c *Client) GetAccounts(ctx context.Context, ids ...uint64) ([]Account, error) {
	return c.readAccounts(ctx, &pollardv1.GetAccountsRequest{Ids: ids})
}

// GetAccountsAt reads accounts at a past height.
func (c *Client) GetAccountsAt(ctx context.Context, height uint64, ids ...uint64) ([]Account, error) {
	return c.readAccounts(ctx, &pollardv1.GetAccountsRequest{Ids: ids, Height: &height})
}

// GetRecentAccounts reads accounts without asking the orderers. The read includes every final receipt and
// read of this Client, but may lack other callers' newest transfers.
func (c *Client) GetRecentAccounts(ctx context.Context, ids ...uint64) ([]Account, error) {
	accounts, err := c.readAccounts(ctx, &pollardv1.GetAccountsRequest{Ids: ids, MinHeight: new(c.observedHeight.getHeight())})
	if connect.CodeOf(err) != connect.CodeOutOfRange {
		return accounts, err
	}
	// The observed height is that of an earlier generation. A confirmed read includes everything that has survived.
	isOwner := c.observedHeight.startReset()
	accounts, err = c.readAccounts(ctx, &pollardv1.GetAccountsRequest{Ids: ids})
	if isOwner {
		c.observedHeight.finishReset(err == nil)
	}
	return accounts, err
}

func (c *Client) readAccounts(ctx context.Context, request *pollardv1.GetAccountsRequest) ([]Account, error) {
	if err := checkBatchSize(len(request.Ids)); err != nil || len(request.Ids) == 0 {
		return nil, err
	}
	response, err := callUnary(ctx, c, request.Ids[0], service.GetAccounts, request)
	if err != nil {
		return nil, err
	}
	accounts := make([]Account, len(response.Accounts))
	for index, account := range response.Accounts {
		accounts[index] = newAccount(account, response.Height, response.Generation)
	}
	return accounts, checkResponseLength(len(accounts), len(request.Ids))
}

// GetTransfer is GetTransfers for one key. Concurrent calls share requests.
func (c *Client) GetTransfer(ctx context.Context, key Key) (Receipt, error) {
	return c.receiptReads.read(ctx, key.From, key)
}

// GetTransfers looks up the current receipts of operations. Get each key from Receipt.Key if possible.
func (c *Client) GetTransfers(ctx context.Context, keys ...Key) ([]Receipt, error) {
	receipts, _, err := c.lookUpTransfers(ctx, keys, &pollardv1.GetTransfersRequest{StatusOnly: true})
	return receipts, err
}

// GetOutcomes is GetTransfers, but also finds a final hold without an ordering majority. Its receipt then has HoldEndingUnknown.
func (c *Client) GetOutcomes(ctx context.Context, keys ...Key) ([]Receipt, error) {
	receipts, _, err := c.lookUpTransfers(ctx, keys, &pollardv1.GetTransfersRequest{StatusOnly: true, AllowUnknownHoldEnding: true})
	return receipts, err
}

// TransferRecord is a receipt with what the ledger has recorded of its operation.
type TransferRecord struct {
	Receipt
	// Transfer is the operation as it was submitted, and Caller the name of the token that did so. Transfer is nil
	// unless the receipt is ordered and the node could read the operation in time.
	Transfer *Transfer
	Caller   string
	// RefundedAmount is the sum of the final refunds of a final payment. It is nil for another operation, or if the
	// node could not read it in time.
	RefundedAmount *uint64
	// Limits accompanies the Transfer of a change of limits.
	Limits *pollardv1.ChangedLimits
	// AccountCode accompanies that of a change of code, and Cause that of a freeze or an unfreeze.
	AccountCode, Cause *uint32
}

// ToProto returns the record as the API's message.
func (r TransferRecord) ToProto() *pollardv1.Receipt {
	message := r.Receipt.ToProto()
	message.RefundedAmount = r.RefundedAmount
	if r.Transfer != nil {
		message.Transfer, message.Caller, message.Limits = r.Transfer.encode(new(pollardv1.Transfer)), &r.Caller, r.Limits
		message.AccountCode, message.Cause = r.AccountCode, r.Cause
	}
	return message
}

// DescribeTransfers is GetTransfers with each operation's fields, caller and refunded total.
func (c *Client) DescribeTransfers(ctx context.Context, keys ...Key) ([]TransferRecord, error) {
	receipts, messages, err := c.lookUpTransfers(ctx, keys, new(pollardv1.GetTransfersRequest))
	var records []TransferRecord
	for index, message := range messages {
		record := TransferRecord{Receipt: receipts[index], Caller: message.GetCaller(), RefundedAmount: message.RefundedAmount, Limits: message.Limits}
		record.AccountCode, record.Cause = message.AccountCode, message.Cause
		if message.Transfer != nil {
			transfer, err := ParseTransfer(message.Transfer)
			if err != nil {
				return nil, err
			}
			transfer.WholeHold = transfer.isCaptureWithoutAmount() // A node of the previous release does not set it.
			record.Transfer = &transfer
		}
		records = append(records, record)
	}
	return records, err
}

// lookUpTransfers sends request with keys.
func (c *Client) lookUpTransfers(ctx context.Context, keys []Key, request *pollardv1.GetTransfersRequest) ([]Receipt, []*pollardv1.Receipt, error) {
	if err := checkBatchSize(len(keys)); err != nil || len(keys) == 0 {
		return nil, nil, err
	}
	request.Keys = make([]*pollardv1.TransferKey, len(keys))
	for index, key := range keys {
		request.Keys[index] = key.encode()
	}
	response, err := callUnary(ctx, c, keys[0].From, service.GetTransfers, request)
	if err != nil {
		return nil, nil, err
	}
	if err := checkResponseLength(len(response.Receipts), len(keys)); err != nil {
		return nil, nil, err
	}
	receipts := make([]Receipt, len(keys))
	for index, message := range response.Receipts {
		receipts[index] = Receipt{ID: keys[index].ID, From: keys[index].From}
		receipts[index].setOutcome(message)
		c.observeHeight(message.Height)
	}
	return receipts, response.Receipts, nil
}

// WaitForOutcome looks an operation up until its status is final, rejected, dropped or not found. After
// the last two, resend the transfer with the same ID.
func (c *Client) WaitForOutcome(ctx context.Context, key Key) (Receipt, error) {
	ctx, cancel := context.WithDeadline(ctx, c.computeDeadline(ctx, time.Now()))
	defer cancel()
	newest := Receipt{ID: key.ID, From: key.From}
	for {
		receipt, err := c.GetTransfer(ctx, key)
		switch {
		case err != nil:
			return newest, err
		case receipt.IsPending():
			newest, key = receipt, receipt.Key()
		case receipt.Status != StatusUnknown:
			return receipt, nil
		}
		select {
		case <-time.After(outcomePollInterval):
		case <-ctx.Done():
			return newest, ctx.Err()
		}
	}
}

// GetRouting returns the shards, their leaders and their account counts, as one node knows them.
func (c *Client) GetRouting(ctx context.Context) (*pollardv1.GetRoutingResponse, error) {
	return callUnary(ctx, c, rand.Uint64(), service.GetRouting, &pollardv1.GetRoutingRequest{})
}

// GetStatus returns the state of every process and shard.
func (c *Client) GetStatus(ctx context.Context) (*pollardv1.GetStatusResponse, error) {
	return callUnary(ctx, c, rand.Uint64(), service.GetStatus, &pollardv1.GetStatusRequest{})
}

// ListBlocks returns up to limit consecutive ordered blocks.
func (c *Client) ListBlocks(ctx context.Context, fromHeight uint64, limit uint32) (*pollardv1.ListBlocksResponse, error) {
	return callUnary(ctx, c, rand.Uint64(), service.ListBlocks, &pollardv1.ListBlocksRequest{FromHeight: fromHeight, Limit: limit})
}
