package submission

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
)

// CreateAccounts implements pollard.v1.LedgerService.
func (s *Service) CreateAccounts(ctx context.Context, request *pollardv1.CreateAccountsRequest) (*pollardv1.CreateAccountsResponse, error) {
	accounts := request.GetAccounts()
	var uniqueReferences []string
	for _, account := range accounts {
		if account.GetUnique() {
			uniqueReferences = append(uniqueReferences, account.GetReference())
		}
	}
	if len(uniqueReferences) > 0 {
		if err := s.references.CheckAnswerable(ctx, uniqueReferences); err != nil {
			return nil, err
		}
	}
	response := new(pollardv1.CreateAccountsResponse)
	receipts, err := runBatchWith(ctx, s, "accounts", accounts, pollardv1.Wait_WAIT_FINAL, s.newAccountParser(ctx, accounts),
		func(b convert.Batch, operations []block.Operation, _ receipt.Wait) ([]receipt.Receipt, admission.WastedWork) {
			results := s.runCreations(ctx, operations, func(position int) bool { return accounts[b.Indexes[position]].GetUnique() })
			for position := range operations {
				b.Keys[position] = operations[position].Key()
			}
			if results.readHeight > 0 {
				response.Height = new(uint64(results.readHeight))
			}
			return results.answers, results.waste
		})
	ids := make([]uint64, len(receipts))
	for index, answer := range receipts {
		if answer.GetStatus() == pollardv1.Status_STATUS_FINAL {
			ids[index] = answer.GetAccount()
		}
	}
	response.Ids, response.Receipts = ids, receipts
	return response, err
}

type accountParser = func(*pollardv1.NewAccount, *block.Operation) error

func (s *Service) newAccountParser(ctx context.Context, accounts []*pollardv1.NewAccount) accountParser {
	isTreasurer := auth.GetCaller(ctx).HasScope(auth.ScopeTreasury)
	views, checkID := s.newViewChecker(ctx), s.newCreationIDChecker(ctx, accounts)
	return func(account *pollardv1.NewAccount, operation *block.Operation) error {
		if err := convert.ParseNewAccount(account, s.ledger.ShardCount, operation); err != nil {
			return err
		}
		if err := checkID(account, operation); err != nil {
			return err
		}
		asset, err := views.FindAsset(account.GetAsset())
		if err != nil {
			return convert.NewElementError(err)
		}
		operation.Details.Asset = asset
		if account.GetTreasury() && !isTreasurer {
			return convert.NewRefusalError(receipt.RefusalTreasury, "treasury true needs a token with the treasury scope")
		}
		if placement, hasNeighbor := account.GetPlacement().(*pollardv1.NewAccount_Neighbor); hasNeighbor {
			return checkNeighbor(views, block.AccountID(placement.Neighbor))
		}
		return nil
	}
}

func checkNeighbor(views *backend.ViewChecker, neighbor block.AccountID) error {
	err := views.Require(
		func(view *chain.View) bool { return view.HasAccount(neighbor) },
		func(backend.ConfirmedView) error {
			return convert.NewRefusalError(receipt.RefusalUnknownAccount, convert.DescribeUnknownAccount("neighbor", neighbor))
		})
	return convert.NewElementError(err)
}

// FreezeAccounts implements pollard.v1.LedgerService.
func (s *Service) FreezeAccounts(ctx context.Context, request *pollardv1.FreezeAccountsRequest) (*pollardv1.FreezeAccountsResponse, error) {
	receipts, err := runBatch(ctx, s, "changes", request.GetChanges(), request.GetWait(), convert.NewChangeParser(block.KindFreeze))
	return &pollardv1.FreezeAccountsResponse{Receipts: receipts}, err
}

// UnfreezeAccounts implements pollard.v1.LedgerService.
func (s *Service) UnfreezeAccounts(ctx context.Context, request *pollardv1.UnfreezeAccountsRequest) (*pollardv1.UnfreezeAccountsResponse, error) {
	receipts, err := runBatch(ctx, s, "changes", request.GetChanges(), request.GetWait(), convert.NewChangeParser(block.KindUnfreeze))
	return &pollardv1.UnfreezeAccountsResponse{Receipts: receipts}, err
}

// SetAccountLimits implements pollard.v1.LedgerService.
func (s *Service) SetAccountLimits(ctx context.Context, request *pollardv1.SetAccountLimitsRequest) (*pollardv1.SetAccountLimitsResponse, error) {
	receipts, err := runBatch(ctx, s, "changes", request.GetChanges(), request.GetWait(), convert.ParseLimitChange)
	return &pollardv1.SetAccountLimitsResponse{Receipts: receipts}, err
}

// SetAccountCodes implements pollard.v1.LedgerService.
func (s *Service) SetAccountCodes(ctx context.Context, request *pollardv1.SetAccountCodesRequest) (*pollardv1.SetAccountCodesResponse, error) {
	receipts, err := runBatch(ctx, s, "changes", request.GetChanges(), request.GetWait(), convert.ParseCodeChange)
	return &pollardv1.SetAccountCodesResponse{Receipts: receipts}, err
}

// CloseAccounts implements pollard.v1.LedgerService.
func (s *Service) CloseAccounts(ctx context.Context, request *pollardv1.CloseAccountsRequest) (*pollardv1.CloseAccountsResponse, error) {
	receipts, err := runBatch(ctx, s, "changes", request.GetChanges(), request.GetWait(), s.newClosureParser(ctx, request.GetChanges()))
	isFinal := func(answer *pollardv1.Receipt) bool { return answer.GetStatus() == pollardv1.Status_STATUS_FINAL }
	var height block.Height
	for _, answer := range receipts {
		if isFinal(answer) {
			height = max(height, block.Height(answer.GetHeight()))
		}
	}
	if height != 0 && (!s.ledger.WaitForLeaders(ctx, height) || s.ledger.CheckWritable() != nil) {
		// A leader that has not seen a closure would still pay the account, and so would a cluster that was restored during the wait.
		for index, answer := range receipts {
			if isFinal(answer) {
				receipts[index] = &pollardv1.Receipt{
					Id: answer.GetId(), From: answer.GetFrom(), Shard: answer.GetShard(), Status: pollardv1.Status_STATUS_UNKNOWN,
					Message: "not every shard's leader has confirmed the closure: resend the request",
				}
			}
		}
	}
	return &pollardv1.CloseAccountsResponse{Receipts: receipts}, err
}
