package lookup

import (
	"context"
	"fmt"
	"slices"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// GetTransfers implements pollard.v1.LedgerService.
func (s *Service) GetTransfers(ctx context.Context, request *pollardv1.GetTransfersRequest) (*pollardv1.GetTransfersResponse, error) {
	keys := request.GetKeys()
	if err := admission.AdmitElements(ctx, "keys", len(keys)); err != nil {
		return nil, err
	}
	b, _ := convert.ParseBatch(s.ledger.ShardCount, keys, newKeyParser(auth.GetCaller(ctx)), len(keys), nil)
	lookups := make([]receipt.Lookup, len(b.Keys))
	for position, index := range b.Indexes {
		lookups[position] = receipt.Lookup{Key: b.Keys[position], Epoch: block.Epoch(keys[index].GetEpoch())}
	}
	answers, err := s.ledger.LookUpReceipts(ctx, lookups, backend.MaxReadTimeout)
	if err != nil {
		return nil, err
	}
	s.ledger.HideUnconfirmedClosures(ctx, b.Keys, answers)
	response := &pollardv1.GetTransfersResponse{Receipts: b.MergeReceipts(answers)}
	if !request.GetStatusOnly() {
		err = s.addDetails(ctx, b.Keys, b.Indexes, response.Receipts)
	}
	if slices.ContainsFunc(response.Receipts, showsLaterOperation) {
		height := s.readNewestHeight(ctx)
		for index := range answers {
			height = max(height, answers[index].HoldEndingHeight)
		}
		response.Height = new(uint64(height))
	}
	return response, err
}

func showsLaterOperation(answer *pollardv1.Receipt) bool {
	return answer.HoldEnding != nil || answer.GetRefundedAmount() > 0
}

// readNewestHeight returns the current height or, if the orderers do not answer in time, that of the node's view.
func (s *Service) readNewestHeight(ctx context.Context) (height block.Height) {
	if s.ledger.Chain.Health().Healthy {
		ctx, cancel := context.WithTimeout(ctx, rpc.ComputeTimeout(ctx, detailsTimeout))
		defer cancel()
		height, _ = s.ledger.ReadCurrentHeight(ctx) // A failed read leaves 0.
	}
	return max(height, s.ledger.Chain.View().Height)
}

// newKeyParser accepts a key if its cancellation is valid. Without the read scope, caller must also have its payer.
func newKeyParser(caller *auth.Caller) func(*pollardv1.TransferKey, *block.Operation) error {
	return func(key *pollardv1.TransferKey, operation *block.Operation) error {
		if err := convert.ParseCancellation(key, operation); err != nil || caller.HasScope(auth.ScopeRead) || caller.HasPayer(operation.From) {
			return err
		}
		return convert.NewRefusalError(receipt.RefusalPermissionDenied,
			fmt.Sprintf("account %d is not among the payers of token %q, so its lookup needs the scope read", operation.From, caller.Name))
	}
}
