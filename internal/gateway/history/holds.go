package history

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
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
	if holds.Limit, err = resolvePageLimit(request.GetLimit(), defaultHoldsLimit, query.MaxPageHolds); err != nil {
		return nil, err
	}
	if holds.FirstSlot, err = s.decodeHoldsToken(request); err != nil {
		return nil, err
	}
	if err := admission.Reserve(ctx, int64(holds.Limit)*admission.ElementBytes); err != nil {
		return nil, err
	}
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	if !s.ledger.Chain.View().HasAccount(account) {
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
		})
	}
	if slot := answer.GetHolds().GetNextSlot(); slot != 0 {
		response.NextPageToken = s.formatHoldsTokenPrefix(request) + strconv.FormatUint(slot, 10)
	}
	admission.ChargeRead(ctx, len(response.Holds))
	return response, nil
}

// formatHoldsTokenPrefix returns what precedes the slot in a page token. After a restore a slot may hold another hold.
func (s *Service) formatHoldsTokenPrefix(request *pollardv1.ListHoldsRequest) string {
	return fmt.Sprintf("v1-%d-%d-", s.ledger.GetGeneration(), request.GetAccount())
}

// decodeHoldsToken returns the slot at which the page starts.
func (s *Service) decodeHoldsToken(request *pollardv1.ListHoldsRequest) (uint64, error) {
	if request.GetPageToken() == "" {
		return 1, nil
	}
	text, hasPrefix := strings.CutPrefix(request.GetPageToken(), s.formatHoldsTokenPrefix(request))
	slot, err := strconv.ParseUint(text, 10, 32)
	if !hasPrefix || err != nil || slot == 0 {
		return 0, connect.Errorf(connect.CodeInvalidArgument, "pageToken %.*q is damaged, or belongs to another account or to the time before a restore",
			convert.MaxQuotedBytes, request.GetPageToken())
	}
	return slot, nil
}
