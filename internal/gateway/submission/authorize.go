package submission

import (
	"context"
	"fmt"
	"time"

	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// newOptions returns the options of a submission with the permissions that only a shard can check.
func newOptions(ctx context.Context, wait receipt.Wait, timeout time.Duration) receipt.Options {
	caller := auth.GetCaller(ctx)
	isTreasurer := caller.HasScope(auth.ScopeTreasury)
	return receipt.Options{Wait: wait, Timeout: timeout, Admin: isTreasurer, TreasuryOnly: isTreasurer && !caller.HasScope(auth.ScopeTransfer)}
}

// authorizeParser returns parse, followed by the checks of the caller's token and of the cluster version. It records the caller in the operation.
func authorizeParser[T any](ctx context.Context, s *Service, parse func(T, *block.Operation) error) func(T, *block.Operation) error {
	caller := auth.GetCaller(ctx)
	var views *backend.ViewChecker
	if !s.hasVersion5() {
		views = s.newViewChecker(ctx)
	}
	return func(element T, operation *block.Operation) error {
		if err := parse(element, operation); err != nil {
			return err
		}
		operation.Caller = caller.ID
		isFromOverflow := operation.From.IsOverflow(s.ledger.ShardCount)
		if operation.Kind.ResolvesDiversion() && !isFromOverflow {
			return fmt.Errorf("from %d is not an overflow account: use the overflowAccount of the payment's payee", operation.From)
		}
		if denial := findDenial(caller, operation, isFromOverflow); denial != "" {
			return convert.NewRefusalError(receipt.RefusalPermissionDenied, denial)
		}
		if err := checkSystemAccounts(operation, s.ledger.ShardCount); err != nil {
			return err
		}
		if views != nil && operation.NeedsFormat5() {
			return requireVersion5(views, describeNewFeature(operation))
		}
		return nil
	}
}

// describeNewFeature names a cause of operation.NeedsFormat5.
func describeNewFeature(operation *block.Operation) string {
	feature := "kind " + operation.Kind.String()
	if len(operation.Reference) > block.MaxShortReferenceBytes {
		feature = fmt.Sprintf("a reference of more than %d bytes", block.MaxShortReferenceBytes)
	}
	if operation.Kind == block.KindCapture && operation.Details.Force {
		feature = "force on a capture"
	}
	operation.GetDetails().VisitFields(func(name string, _ any) { feature = name })
	return feature
}

// hasVersion5 reports whether no parser needs requireVersion5, which may block.
func (s *Service) hasVersion5() bool {
	return chain.GetActiveVersion(s.ledger.GetConfig()) >= version.V5
}

func requireVersion5(views *backend.ViewChecker, request string) error {
	return convert.NewElementError(views.RequireVersion(version.V5, request))
}

// findDenial returns why caller may not submit operation, or "". Only the shard knows whether the payer is a
// treasury account.
func findDenial(caller *auth.Caller, operation *block.Operation, isFromOverflow bool) string {
	switch isForced := operation.Details != nil && operation.Details.Force; {
	case operation.From != 0 && !caller.HasPayer(operation.From):
		return fmt.Sprintf("account %d is not among the payers of token %q", operation.From, caller.Name)
	case isFromOverflow && !caller.HasScope(auth.ScopeAccountControl|auth.ScopeTreasury):
		return fmt.Sprintf("from %d is an overflow account, which needs the scope %s or %s", operation.From, auth.ScopeAccountControl, auth.ScopeTreasury)
	case isForced && !caller.HasScope(auth.ScopeAccountControl):
		return fmt.Sprintf("force needs the scope %s, which token %q does not have", auth.ScopeAccountControl, caller.Name)
	case !isForced && (operation.Kind <= block.KindRefund || operation.Kind == block.KindAdjustHold) && !caller.HasScope(auth.ScopeTransfer|auth.ScopeTreasury):
		return fmt.Sprintf("kind %s without force needs the scope %s, which token %q does not have", operation.Kind, auth.ScopeTransfer, caller.Name)
	case operation.Kind == block.KindCreateAccount && !operation.Details.Treasury && !caller.HasScope(auth.ScopeTransfer):
		return fmt.Sprintf("an account without treasury true needs the scope %s, which token %q does not have", auth.ScopeTransfer, caller.Name)
	}
	return ""
}
