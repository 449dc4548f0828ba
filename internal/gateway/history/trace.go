package history

import (
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// TraceTransfer implements LedgerService.
func (s *Service) TraceTransfer(ctx context.Context, request *pollardv1.TraceTransferRequest) (*pollardv1.TraceTransferResponse, error) {
	id, from, err := convert.ParseRequestKey(request.GetId(), request.GetFrom())
	if err != nil {
		return nil, err
	}
	found, err := s.lookups.GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: request.GetId(), From: request.GetFrom()}}})
	if err != nil {
		return nil, err
	}
	response := &pollardv1.TraceTransferResponse{Receipt: found.GetReceipts()[0]}
	// An empty list would say that nothing was paid.
	if response.GetReceipt().GetReason() == receipt.RefusalPartlyLost.String() {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "%s", response.GetReceipt().GetMessage())
	}
	if response.GetReceipt().GetHeight() == 0 {
		return response, nil
	}
	height, err := s.ledger.ReadCurrentHeight(ctx)
	if err != nil {
		return nil, err
	}
	if response.Block, err = s.readBlock(ctx, response.GetReceipt().GetHeight()); err != nil {
		return nil, err
	}
	query := &wire.ShardQuery{Query: &wire.ShardQuery_Payments{Payments: &wire.OperationQuery{From: uint64(from), Id: id[:]}}}
	source := block.ShardID(response.GetReceipt().GetShard())
	paid, err := s.ledger.QueryShard(ctx, source, height, query)
	if err != nil {
		return nil, err
	}
	admission.ChargeRead(ctx, len(paid.GetPayments()))
	// A shard consumes all its credits from one block together.
	consumingBlocks := map[block.ShardID]*pollardv1.Block{source: response.GetBlock()}
	for _, payment := range paid.GetPayments() {
		shard := block.AccountID(payment.GetTo()).Shard(s.ledger.ShardCount)
		if _, isKnown := consumingBlocks[shard]; !isKnown {
			if consumingBlocks[shard], err = s.findConsumingBlock(ctx, shard, height, query); err != nil {
				return nil, err
			}
		}
		response.Payments = append(response.Payments, &pollardv1.TracedPayment{
			To: payment.GetTo(), Amount: payment.GetAmount(), Shard: uint32(shard), ConsumedIn: consumingBlocks[shard],
		})
	}
	return response, nil
}

// findConsumingBlock returns nil if the shard has not consumed the queried operation's credits by height.
func (s *Service) findConsumingBlock(ctx context.Context, shard block.ShardID, height block.Height, query *wire.ShardQuery) (*pollardv1.Block, error) {
	consumed, err := s.ledger.QueryShard(ctx, shard, height, query)
	if err != nil || len(consumed.GetPayments()) == 0 {
		return nil, err
	}
	return s.readBlock(ctx, consumed.GetPayments()[0].GetHeight())
}

func (s *Service) readBlock(ctx context.Context, height uint64) (*pollardv1.Block, error) {
	records, err := s.readRecords(ctx, block.Height(height), block.Height(height), true)
	if err != nil {
		return nil, err
	}
	return buildBlock(&records[0])
}
