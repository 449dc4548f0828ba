package submission

import (
	"context"
	"fmt"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// reservation is an element of a batch that is already an operation.
type reservation struct{ operation block.Operation }

func (r reservation) GetId() string { return r.operation.ID.String() } //nolint:revive // convert.Element has this name from generated code.

func (r reservation) parse(operation *block.Operation) error {
	*operation = r.operation
	return nil
}

// LoadReferences implements pollard.v1.LedgerService.
func (s *Service) LoadReferences(ctx context.Context, request *pollardv1.LoadReferencesRequest) (*pollardv1.LoadReferencesResponse, error) {
	count, shardCount := len(request.GetReferences()), s.ledger.ShardCount
	if count > 0 || !request.GetComplete() {
		if err := admission.CheckBatchSize("references", count); err != nil {
			return nil, err
		}
	}
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	references, requests := make([]string, count), make([]reservation, count)
	for index, element := range request.GetReferences() {
		account := block.AccountID(element.GetAccount())
		if err := convert.CheckReference("references", index, element.GetReference()); err != nil {
			return nil, err
		}
		if caller := auth.GetCaller(ctx); !caller.HasPayer(account) {
			return nil, connect.Errorf(connect.CodePermissionDenied, "references[%d]: account %d is not among the payers of token %q", index, account, caller.Name)
		}
		if !s.ledger.Chain.View().HasAccount(account) {
			return nil, connect.Errorf(connect.CodeNotFound, "references[%d]: account %d does not exist at height %d", index, account, height)
		}
		references[index] = element.GetReference()
		requests[index] = reservation{s.ledger.NewReservation(references[index], account.Shard(shardCount), account)}
	}
	free, err := s.listUnreserved(ctx, height, requests)
	if err == nil && (len(free) > 0 || request.GetComplete()) {
		err = s.ledger.CheckWritable()
	}
	if err != nil {
		return nil, err
	}
	err = s.requireReserved(ctx, free)
	if err == nil && request.GetComplete() {
		err = s.requireReserved(ctx, []reservation{{reference.NewReservation(reference.LoadedMarker, 0, 0, shardCount)}})
	}
	var ids []uint64
	if err == nil {
		ids, height, err = s.ledger.FindAccounts(ctx, references)
	}
	if err != nil {
		// Most other codes would tell the caller that the call had no effect.
		return nil, connect.Errorf(connect.CodeUnavailable, "some references may have been loaded, so repeat the call: %v", err)
	}
	return &pollardv1.LoadReferencesResponse{Ids: ids, Height: new(uint64(height))}, nil
}

// listUnreserved returns those of requests whose references are free at height.
func (s *Service) listUnreserved(ctx context.Context, height block.Height, requests []reservation) (free []reservation, err error) {
	references := make([]string, len(requests))
	for index := range requests {
		references[index] = requests[index].operation.Reference
	}
	bindings, err := s.ledger.ReadBindings(ctx, height, references)
	for index, binding := range bindings {
		if !binding.IsReserved {
			free = append(free, requests[index])
		}
	}
	return free, err
}

// requireReserved submits requests, and returns an error unless each reference is reserved then, by any call.
func (s *Service) requireReserved(ctx context.Context, requests []reservation) error {
	if len(requests) == 0 {
		return nil
	}
	outcomes, err := runBatch(ctx, s, "references", requests, pollardv1.Wait_WAIT_FINAL, reservation.parse)
	for index, outcome := range outcomes {
		if outcome.GetStatus() != pollardv1.Status_STATUS_FINAL {
			return fmt.Errorf("reference %q has %s %s", requests[index].operation.Reference, outcome.GetStatus(), outcome.GetReason())
		}
	}
	return err
}
