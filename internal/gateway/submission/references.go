package submission

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect/v2"
	"golang.org/x/text/unicode/norm"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/version"
)

// reservation is an element of a batch that is already an operation.
type reservation struct {
	operation block.Operation
	// isImported means that the key derives from the reference's bytes, as in the table of imported references.
	isImported bool
}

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
	// An import from before cluster version 4 may give the Unicode forms of one reference to different accounts.
	var mayLoadOldImport bool
	if s.ledger.Imported == nil && s.ledger.MayPredateVersion4() {
		err := s.ledger.CheckReferencesLoaded(ctx)
		if mayLoadOldImport = connect.CodeOf(err) == connect.CodeFailedPrecondition; err != nil && !mayLoadOldImport {
			return nil, err
		}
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
		if requests[index], err = s.newLoadedReservation(references[index], account, mayLoadOldImport && s.ledger.IsGenesisAccount(account)); err != nil {
			return nil, err
		}
	}
	free, err := s.listUnrecorded(ctx, height, request.GetReferences(), requests)
	if err == nil && (len(free) > 0 || request.GetComplete()) {
		err = s.ledger.WaitUntilWritable(ctx)
	}
	if err != nil {
		return nil, err
	}
	err = s.requireReserved(ctx, free)
	if err == nil && request.GetComplete() {
		err = s.requireReserved(ctx, []reservation{{operation: reference.NewReservation(reference.LoadedMarker, 0, 0, shardCount)}})
	}
	var ids []uint64
	if err == nil {
		ids, height, err = s.ledger.FindAccounts(ctx, references)
	}
	if err == nil && s.ledger.Imported != nil {
		err = s.checkChainBindings(ctx, height, references, ids)
	}
	// During the load of an import, the NFC form may belong to a later row.
	if err == nil && !mayLoadOldImport && s.ledger.IsVersionActive(version.V4) {
		err = s.reserveNormalForms(ctx, height, request.GetReferences(), ids)
	}
	if err != nil {
		// Most other codes would tell the caller that the call had no effect.
		return nil, connect.Errorf(connect.CodeUnavailable, "some references may have been loaded, so repeat the call: %v", err)
	}
	return &pollardv1.LoadReferencesResponse{Ids: ids, Height: new(uint64(height))}, nil
}

// newLoadedReservation returns the reservation that gives text to account. isImported applies if the node has no table of imported references.
func (s *Service) newLoadedReservation(text string, account block.AccountID, isImported bool) (reservation, error) {
	shardCount := s.ledger.ShardCount
	if s.ledger.Imported != nil {
		importedAccount, err := s.ledger.Imported.FindAccount(text)
		if err != nil {
			return reservation{}, connect.Errorf(connect.CodeUnavailable, "look up %q in the imported references: %v", text, err)
		}
		isImported = importedAccount == account
	}
	if isImported {
		return reservation{operation: reference.NewExactReservation(text, account.Shard(shardCount), account, shardCount), isImported: true}, nil
	}
	return reservation{operation: s.ledger.NewReservation(text, account.Shard(shardCount), account)}, nil
}

// listUnrecorded returns those of requests that the chain lacks at height, unless the import gives their references to other accounts.
// requests[i] is the reservation of elements[i]. The table of one node is no record, since another node may lack it.
func (s *Service) listUnrecorded(ctx context.Context, height block.Height, elements []*pollardv1.AccountReference, requests []reservation) (free []reservation, err error) {
	references := make([]string, len(elements))
	for index, element := range elements {
		references[index] = element.GetReference()
	}
	recorded, err := s.ledger.ReadChainBindings(ctx, height, references)
	bindings := recorded
	if err == nil && s.ledger.Imported != nil {
		bindings, err = s.ledger.ReadBindings(ctx, height, references)
	}
	for index, binding := range bindings {
		// Without a table, isImported is an assumption, which must not move a reference away from an account that was created later.
		isImported := requests[index].isImported && (s.ledger.Imported != nil || !binding.IsReserved || s.ledger.IsGenesisAccount(binding.Account))
		// The record of another Unicode form does not cover an imported reference.
		isRecorded := recorded[index].IsReserved && (!isImported || recorded[index].Reference == references[index])
		if !isRecorded && (isImported || !binding.IsReserved || uint64(binding.Account) == elements[index].GetAccount()) {
			free = append(free, requests[index])
		}
	}
	return free, err
}

// reserveNormalForms lets every Unicode form find those of elements that an earlier cluster version has keyed by bytes that are
// neither NFC nor NFD, unless one of those two forms is taken. ids has the account of each element at height.
func (s *Service) reserveNormalForms(ctx context.Context, height block.Height, elements []*pollardv1.AccountReference, ids []uint64) error {
	var forms []string
	var requests, free []reservation
	for index, element := range elements {
		text, account := element.GetReference(), block.AccountID(element.GetAccount())
		if ids[index] == uint64(account) && !norm.NFC.IsNormalString(text) && !norm.NFD.IsNormalString(text) {
			forms = append(forms, norm.NFC.String(text))
			requests = append(requests, reservation{operation: s.ledger.NewReservation(text, account.Shard(s.ledger.ShardCount), account)})
		}
	}
	bindings, err := s.ledger.ReadBindings(ctx, height, forms)
	for index, binding := range bindings {
		if !binding.IsReserved {
			free = append(free, requests[index])
		}
	}
	return cmp.Or(err, s.requireReserved(ctx, free))
}

// checkChainBindings returns an error if a node without the table of imported references would find other accounts than ids.
func (s *Service) checkChainBindings(ctx context.Context, height block.Height, references []string, ids []uint64) error {
	bindings, err := s.ledger.ReadChainBindings(ctx, height, references)
	for index, binding := range bindings {
		if binding.Account != 0 && uint64(binding.Account) != ids[index] {
			return fmt.Errorf("reference %q names account %d in the import, but account %d on the chain", references[index], ids[index], binding.Account)
		}
	}
	return err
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
