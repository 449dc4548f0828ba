package submission

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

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

// debts is what a batch's closed payees still owe.
type debts struct {
	payees []query.AccountResult
	// orderedKeys has the keys that are on the chain, and so cannot run again.
	orderedKeys map[block.Key]bool
	// counted has the batch's payments that payees reflects already. Their repetitions do not lower a debt again.
	counted map[repayment]bool
}

// repayment has more than the key, since a refused payment leaves its key free for another payee or amount.
type repayment struct {
	key    block.Key
	payee  block.AccountID
	amount uint64
}

// readDebts reads payees, and which of keys are ordered, at one height.
func (s *Service) readDebts(ctx context.Context, payees []block.AccountID, keys []backend.ShardKey) (*debts, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, backend.MaxReadTimeout))
	defer cancel()
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	result := &debts{orderedKeys: make(map[block.Key]bool), counted: make(map[repayment]bool)}
	// With one key, no later payment depends on whether it is a resend.
	if result.payees, err = s.ledger.ReadAccounts(ctx, payees, height); err != nil || len(keys) < 2 {
		return result, err
	}
	recorded, err := s.ledger.ReadOperations(ctx, height, keys)
	for index, operation := range recorded {
		if operation != nil {
			result.orderedKeys[keys[index].Key] = true
		}
	}
	// An archived key can no longer run, and its shard says so.
	if connect.CodeOf(err) == connect.CodeOutOfRange {
		err = nil
	}
	return result, err
}

// markRepayments returns parse, extended to set RepaysDebt in each forced payment of at most what the earlier ones leave of
// a closed payee's debt. The payer's shard cannot read that debt, and refuses any other new payment to a closed account.
func (s *Service) markRepayments(ctx context.Context, transfers []*pollardv1.Transfer, parse transferParser) transferParser {
	view := s.ledger.Chain.View()
	var payees []block.AccountID
	var keys []backend.ShardKey
	for _, transfer := range transfers {
		if payee := block.AccountID(transfer.GetTo()); transfer.GetForce() && view.HasAccount(payee) && view.IsClosed(payee) {
			payees = append(payees, payee)
			if operation := new(block.Operation); convert.ParseTransfer(transfer, operation) == nil {
				keys = append(keys, backend.ShardKey{Key: operation.Key(), Shard: operation.Shard(s.ledger.ShardCount)})
			}
		}
	}
	if len(payees) == 0 || !s.ledger.IsVersionActive(version.V4) || !auth.GetCaller(ctx).HasScope(auth.ScopeAccountControl) {
		return parse
	}
	slices.Sort(payees)
	payees = slices.Compact(payees)
	readDebts := sync.OnceValues(func() (*debts, error) { return s.readDebts(ctx, payees, keys) })
	return func(transfer *pollardv1.Transfer, operation *block.Operation) error {
		err := parse(transfer, operation)
		position, isClosed := slices.BinarySearch(payees, operation.To)
		if err != nil || !isClosed || !transfer.GetForce() {
			return err
		}
		current, err := readDebts()
		if err != nil {
			return errDebtUnknown
		}
		payment := repayment{key: operation.Key(), payee: operation.To, amount: operation.Amount}
		if current.orderedKeys[payment.key] || current.counted[payment] {
			operation.Details.RepaysDebt = true
		} else if payee := &current.payees[position]; operation.Amount <= payee.Overdrawn {
			payee.Overdrawn -= operation.Amount
			operation.Details.RepaysDebt, current.counted[payment] = true, true
		}
		return nil
	}
}
