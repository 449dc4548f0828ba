package submission

import (
	"context"
	"slices"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

// reserveReferences is the first step of each valid creation with a unique reference. It returns the shard on which each
// must create its account. For one that must not, because the reference names an account that it did not create, or is
// not reserved yet, it sets the element of receipts instead.
func (s *Service) reserveReferences(ctx context.Context, accounts []*pollardv1.NewAccount, parse accountParser, receipts []*pollardv1.Receipt) (map[*pollardv1.NewAccount]block.ShardID, error) {
	var indexes []int
	var references []string
	var requests []reservation
	for index, account := range accounts {
		if !account.GetUnique() {
			continue
		}
		batch, creations := convert.ParseBatch(s.ledger.ShardCount, accounts[index:index+1], authorizeParser(ctx, parse), 1, nil)
		if len(creations) == 0 {
			receipts[index] = batch.Refusals[0]
			continue
		}
		indexes, references = append(indexes, index), append(references, account.GetReference())
		requests = append(requests, reservation{reference.NewReservation(account.GetReference(), creations[0].Details.Shard, 0, s.ledger.ShardCount)})
	}
	if len(indexes) == 0 {
		return nil, nil
	}
	if err := s.ledger.CheckReferencesLoaded(ctx); err != nil {
		return nil, err
	}
	bindings, outcomes, err := s.submitReservations(ctx, references, requests)
	if err != nil {
		return nil, err
	}
	shards := make(map[*pollardv1.NewAccount]block.ShardID)
	for position, binding := range bindings {
		index, id := indexes[position], reference.DeriveCreationID(references[position]).String()
		switch outcome := outcomes[position]; {
		case binding.Account != 0:
			receipts[index] = &pollardv1.Receipt{Id: id, Status: pollardv1.Status_STATUS_FINAL, Shard: uint32(binding.Shard), Account: new(uint64(binding.Account))}
		case binding.IsReserved:
			shards[accounts[index]] = binding.Shard
		case outcome.GetStatus() == pollardv1.Status_STATUS_REFUSED:
			receipts[index], outcome.Id = outcome, id
		default:
			receipts[index] = &pollardv1.Receipt{Id: id, Status: pollardv1.Status_STATUS_UNKNOWN}
		}
	}
	return shards, nil
}

// reservation is an element of a batch that is already an operation.
type reservation struct{ operation block.Operation }

func (r reservation) GetId() string { return r.operation.ID.String() } //nolint:revive // convert.Element has this name from generated code.

func (r reservation) parse(operation *block.Operation) error {
	*operation = r.operation
	return nil
}

// submitReservations submits those of requests whose references are free, and returns what each reference names then.
// Only the outcome of a submitted one has a status.
func (s *Service) submitReservations(ctx context.Context, references []string, requests []reservation) ([]reference.Binding, []*pollardv1.Receipt, error) {
	// A reservation never changes, so any height may show it.
	bindings, err := s.ledger.ReadBindings(ctx, s.ledger.Chain.View().Height, references)
	if err != nil || !slices.ContainsFunc(bindings, func(binding reference.Binding) bool { return !binding.IsReserved }) {
		return bindings, make([]*pollardv1.Receipt, len(references)), err
	}
	outcomes, taken := make([]*pollardv1.Receipt, len(references)), new(pollardv1.Receipt)
	for position, binding := range bindings {
		if binding.IsReserved {
			outcomes[position] = taken
		}
	}
	if err := fillReceipts(ctx, s, requests, outcomes, reservation.parse); err != nil {
		return nil, nil, err
	}
	height := s.ledger.Chain.View().Height
	for _, outcome := range outcomes {
		height = max(height, block.Height(outcome.GetHeight()))
	}
	bindings, err = s.ledger.ReadBindings(ctx, height, references)
	return bindings, outcomes, err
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
		if !s.ledger.Chain.View().HasAccount(account) {
			return nil, connect.Errorf(connect.CodeNotFound, "references[%d]: account %d does not exist at height %d", index, account, height)
		}
		references[index] = element.GetReference()
		requests[index] = reservation{reference.NewReservation(references[index], account.Shard(shardCount), account, shardCount)}
	}
	err = s.requireReserved(ctx, references, requests)
	if err == nil && request.GetComplete() {
		err = s.requireReserved(ctx, []string{reference.LoadedMarker}, []reservation{{reference.NewReservation(reference.LoadedMarker, 0, 0, shardCount)}})
	}
	if err != nil {
		return nil, err
	}
	ids, err := s.ledger.FindAccounts(ctx, references)
	return &pollardv1.LoadReferencesResponse{Ids: ids}, err
}

func (s *Service) requireReserved(ctx context.Context, references []string, requests []reservation) error {
	bindings, outcomes, err := s.submitReservations(ctx, references, requests)
	for position, binding := range bindings {
		if outcome := outcomes[position]; !binding.IsReserved && err == nil {
			return connect.Errorf(connect.CodeUnavailable, "reference %q has %s %s: repeat the call", references[position], outcome.GetStatus(), outcome.GetReason())
		}
	}
	return err
}
