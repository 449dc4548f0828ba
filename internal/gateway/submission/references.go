package submission

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// LoadReferences implements pollard.v1.LedgerService.
func (s *Service) LoadReferences(ctx context.Context, request *pollardv1.LoadReferencesRequest) (*pollardv1.LoadReferencesResponse, error) {
	elements := request.GetReferences()
	if len(elements) > 0 || !request.GetComplete() {
		if err := admission.CheckBatchSize("references", len(elements)); err != nil {
			return nil, err
		}
	}
	loads, height, err := s.planLoads(ctx, elements)
	if err != nil {
		return nil, err
	}
	var reservations []block.Operation
	for _, load := range loads {
		reservations = append(reservations, load.ListReservations()...)
	}
	if len(reservations) > 0 || request.GetComplete() {
		if err := s.ledger.WaitUntilWritable(ctx); err != nil {
			return nil, err
		}
	}
	if len(reservations) > 0 {
		err = s.requireReserved(ctx, reservations...)
		if err == nil {
			loads, height, err = s.planLoads(ctx, elements)
		}
	}
	var ids []uint64
	if err == nil {
		ids, err = listLoadedAccounts(elements, loads)
	}
	if err == nil && request.GetComplete() {
		err = s.requireReserved(ctx, reference.NewImportMarker(s.ledger.ShardCount))
	}
	if err != nil {
		// Most other codes would tell the caller that the call had no effect.
		return nil, connect.Errorf(connect.CodeUnavailable, "some references may have been loaded, so repeat the call: %v", err)
	}
	return &pollardv1.LoadReferencesResponse{Ids: ids, Height: new(uint64(height))}, nil
}

// listLoadedAccounts returns the account of each of loads, or an error if a node without the table would find another one.
func listLoadedAccounts(elements []*pollardv1.AccountReference, loads []*reference.Load) ([]uint64, error) {
	ids := make([]uint64, len(loads))
	for index, load := range loads {
		named, recorded := load.GetNamedAccount(), load.GetRecordedAccount()
		if recorded != 0 && recorded != named {
			return nil, fmt.Errorf("reference %q names account %d in the import, but account %d on the chain", elements[index].GetReference(), named, recorded)
		}
		ids[index] = uint64(named)
	}
	return ids, nil
}

// CheckReferences implements pollard.v1.LedgerService.
func (s *Service) CheckReferences(ctx context.Context, request *pollardv1.CheckReferencesRequest) (*pollardv1.CheckReferencesResponse, error) {
	elements := request.GetReferences()
	if len(elements) > 0 {
		if err := admission.CheckBatchSize("references", len(elements)); err != nil {
			return nil, err
		}
	}
	loads, _, err := s.planLoads(ctx, elements)
	if err != nil {
		return nil, err
	}
	response := &pollardv1.CheckReferencesResponse{Ids: make([]uint64, len(loads))}
	for index, load := range loads {
		response.Ids[index] = uint64(load.GetNamedAccount())
		if owner, isTaken := load.FindConflict(); isTaken {
			response.Ids[index], response.Conflicts = uint64(owner), append(response.Conflicts, uint32(index))
		}
		if load.IsAbsentFromTable() {
			response.NotImported = append(response.NotImported, uint32(index))
		}
	}
	if response.NeedsImport, err = s.references.NeedsImport(ctx); err != nil {
		return nil, err
	}
	response.NeedsUpgrade, err = s.references.NeedsUpgrade(ctx)
	return response, err
}

// UpgradeReferences implements pollard.v1.LedgerService.
func (s *Service) UpgradeReferences(ctx context.Context, request *pollardv1.UpgradeReferencesRequest) (*pollardv1.UpgradeReferencesResponse, error) {
	for index, text := range request.GetReferences() {
		if err := convert.CheckReference("references", index, text); err != nil {
			return nil, err
		}
	}
	if err := s.ledger.WaitUntilWritable(ctx); err != nil {
		return nil, err
	}
	aliases, err := s.references.PlanAliases(ctx, request.GetReferences())
	if err := checkReservable(aliases); err != nil {
		return nil, err
	}
	if err == nil {
		err = s.requireReserved(ctx, aliases...)
	}
	if err == nil && request.GetComplete() {
		err = s.requireReserved(ctx, reference.NewUpgradeMarker(s.ledger.ShardCount))
	}
	if err != nil {
		return nil, connect.Errorf(connect.CodeUnavailable, "some references may have been upgraded, so repeat the call: %v", err)
	}
	return new(pollardv1.UpgradeReferencesResponse), nil
}

// planLoads checks elements, and reads what their references name now.
func (s *Service) planLoads(ctx context.Context, elements []*pollardv1.AccountReference) ([]*reference.Load, block.Height, error) {
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, 0, err
	}
	caller, view := auth.GetCaller(ctx), s.ledger.Chain.View()
	texts, accounts := make([]string, len(elements)), make([]block.AccountID, len(elements))
	for index, element := range elements {
		texts[index], accounts[index] = element.GetReference(), block.AccountID(element.GetAccount())
		if err := convert.CheckReference("references", index, texts[index]); err != nil {
			return nil, 0, err
		}
		if !caller.HasPayer(accounts[index]) {
			return nil, 0, connect.Errorf(connect.CodePermissionDenied, "references[%d]: account %d is not among the payers of token %q", index, accounts[index], caller.Name)
		}
		if !view.HasAccount(accounts[index]) {
			return nil, 0, connect.Errorf(connect.CodeNotFound, "references[%d]: account %d does not exist at height %d", index, accounts[index], height)
		}
	}
	loads, height, err := s.references.PlanLoads(ctx, texts, accounts)
	for index := 0; err == nil && index < len(loads); index++ {
		err = checkReservable(loads[index].ListReservations())
	}
	return loads, height, err
}

// checkReservable refuses what a shard would. A lookup accepts a NUL, which a reference from before cluster version 5 may have.
func checkReservable(reservations []block.Operation) error {
	for index := range reservations {
		if text := reservations[index].Reference; strings.IndexByte(text, 0) >= 0 {
			return connect.Errorf(connect.CodeInvalidArgument, "reference %q has a NUL character", text)
		}
	}
	return nil
}

// reservation is an element of a batch that is already an operation.
type reservation struct{ operation block.Operation }

func (r reservation) GetId() string { return r.operation.ID.String() } //nolint:revive // convert.Element has this name from generated code.

func (r reservation) parse(operation *block.Operation) error {
	*operation = r.operation
	return nil
}

// requireReserved submits operations, and returns an error unless each reference is reserved then, by any call.
func (s *Service) requireReserved(ctx context.Context, operations ...block.Operation) error {
	for part := range slices.Chunk(operations, admission.MaxBatchSize) {
		requests := make([]reservation, len(part))
		for index := range part {
			requests[index].operation = part[index]
		}
		outcomes, err := runBatch(ctx, s, "references", requests, pollardv1.Wait_WAIT_FINAL, reservation.parse)
		if err != nil {
			return err
		}
		for index, outcome := range outcomes {
			if outcome.GetStatus() != pollardv1.Status_STATUS_FINAL {
				return fmt.Errorf("the reservation of %q has %s %s", part[index].Reference, outcome.GetStatus(), outcome.GetReason())
			}
		}
	}
	return nil
}
