package submission

import (
	"context"
	"slices"
	"sync"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

var errDebtUnknown = convert.NewRefusalError(receipt.RefusalUnavailable, "a forced payment of this payer has a closed payee, whose debt cannot be read")

type transferParser = func(*pollardv1.Transfer, *block.Operation) error

// markRepayments returns parse, extended to set RepaysDebt in each forced payment of at most a closed payee's debt. The
// payer's shard cannot read that debt, and refuses any other new payment to a closed account.
func (s *Service) markRepayments(ctx context.Context, transfers []*pollardv1.Transfer, parse transferParser) transferParser {
	view := s.ledger.Chain.View()
	var payees []block.AccountID
	for _, transfer := range transfers {
		if payee := block.AccountID(transfer.GetTo()); transfer.GetForce() && view.HasAccount(payee) && view.IsClosed(payee) {
			payees = append(payees, payee)
		}
	}
	if len(payees) == 0 || !s.ledger.IsVersionActive(version.V4) || !auth.GetCaller(ctx).HasScope(auth.ScopeAccountControl) {
		return parse
	}
	slices.Sort(payees)
	payees = slices.Compact(payees)
	readPayees := sync.OnceValues(func() ([]query.AccountResult, error) {
		ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, backend.MaxReadTimeout))
		defer cancel()
		height, err := s.ledger.ReadCurrentHeight(ctx)
		if err != nil {
			return nil, err
		}
		return s.ledger.ReadAccounts(ctx, payees, height)
	})
	return func(transfer *pollardv1.Transfer, operation *block.Operation) error {
		err := parse(transfer, operation)
		position, isClosed := slices.BinarySearch(payees, operation.To)
		if err != nil || !isClosed || !transfer.GetForce() {
			return err
		}
		accounts, err := readPayees()
		if err != nil {
			return errDebtUnknown
		}
		operation.Details.RepaysDebt = operation.Amount <= accounts[position].Overdrawn
		return nil
	}
}
