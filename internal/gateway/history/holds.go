package history

import (
	"context"
	"fmt"
	"math"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const defaultHoldsLimit = 100

// ListHolds implements LedgerService.
func (s *Service) ListHolds(ctx context.Context, request *pollardv1.ListHoldsRequest) (*pollardv1.ListHoldsResponse, error) {
	account, err := convert.ParseAccountID("account", request.GetAccount())
	if err != nil {
		return nil, err
	}
	holds := &wire.HoldsQuery{Account: uint64(account)}
	if holds.Limit, err = resolvePageLimit(ctx, request.GetLimit(), defaultHoldsLimit, query.MaxPageHolds); err != nil {
		return nil, err
	}
	if err := admission.Reserve(ctx, int64(holds.Limit)*admission.ElementBytes); err != nil {
		return nil, err
	}
	view, err := s.ledger.NewViewChecker(ctx).ConfirmView()
	if err != nil {
		return nil, err
	}
	if holds.FirstSlot, err = decodeHoldsToken(view.IsHeightConfirmed, request); err != nil {
		return nil, err
	}
	height := view.Height
	if !view.HasAccount(account) && !account.IsSystem(s.ledger.ShardCount) {
		return nil, connect.Errorf(connect.CodeNotFound, "account %d does not exist at height %d", account, height)
	}
	answer, err := s.ledger.QueryShard(ctx, account.Shard(s.ledger.ShardCount), height, &wire.ShardQuery{Query: &wire.ShardQuery_Holds{Holds: holds}})
	if err != nil {
		return nil, err
	}
	// The replica has answered from its newest block, which may be above height.
	if height, err = s.ledger.ReadCurrentHeight(ctx); err != nil {
		return nil, err
	}
	response := &pollardv1.ListHoldsResponse{Height: new(uint64(height))}
	for _, open := range answer.GetHolds().GetHolds() {
		response.Holds = append(response.Holds, &pollardv1.Hold{
			Id: block.OperationID(open.GetId()).String(), To: open.GetTo(), Amount: open.GetAmount(),
			ExpiresAt: convert.BuildExpiry(block.Timestamp(open.GetExpiresAt())), Reference: open.GetReference(),
			Code: open.GetCode(), ExternalId: open.GetExternalId(), Payer: open.Payer,
		})
	}
	if slot := answer.GetHolds().GetNextSlot(); slot != 0 {
		response.NextPageToken = formatHoldsToken(s.ledger.Chain.View(), request.GetAccount(), slot, height)
	}
	admission.ChargeRead(ctx, len(response.Holds))
	return response, nil
}

// A page token has the generation, the account, the next slot and the page's height, since a slot may hold another
// hold once a restore has lost that height. A token from before cluster version 4 has no height.
const (
	holdsTokenFormat           = "v1-%d-%d-%d"
	holdsTokenWithHeightFormat = holdsTokenFormat + "-%d"
)

func formatHoldsToken(view *chain.View, account, slot uint64, height block.Height) string {
	return fmt.Sprintf(holdsTokenWithHeightFormat, view.Generation(), account, slot, height)
}

// decodeHoldsToken returns the slot at which the page starts.
func decodeHoldsToken(sharesHeight func(block.Generation, block.Height) bool, request *pollardv1.ListHoldsRequest) (uint64, error) {
	token := request.GetPageToken()
	if token == "" {
		return 1, nil
	}
	var generation block.Generation
	var account uint64
	var slot uint32
	height := block.Height(math.MaxUint64)                                                      // Without a height, only the current generation is known to share it.
	_, _ = fmt.Sscanf(token, holdsTokenWithHeightFormat, &generation, &account, &slot, &height) // The comparison finds any damage.
	isWellFormed := token == fmt.Sprintf(holdsTokenFormat, generation, account, slot) || token == fmt.Sprintf(holdsTokenWithHeightFormat, generation, account, slot, height)
	if !isWellFormed || account != request.GetAccount() || slot == 0 || !sharesHeight(generation, height) {
		return 0, connect.Errorf(connect.CodeInvalidArgument, "pageToken %.*q is damaged, or belongs to another account or to the time before a restore",
			convert.MaxQuotedBytes, token)
	}
	return uint64(slot), nil
}
