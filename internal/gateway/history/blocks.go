package history

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/proof"
	"github.com/pollard-pay/pollard/internal/ordering/client"
)

// defaultListedBlocks and maxListedBlocks size a page of ListBlocks.
const (
	defaultListedBlocks = 100
	maxListedBlocks     = 1000
)

// ListBlocks implements pollard.v1.LedgerService.
func (s *Service) ListBlocks(ctx context.Context, request *pollardv1.ListBlocksRequest) (*pollardv1.ListBlocksResponse, error) {
	from, limit := block.Height(max(request.GetFromHeight(), 1)), block.Height(cmp.Or(request.GetLimit(), defaultListedBlocks))
	if limit > maxListedBlocks {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "limit %d is above the maximum of %d", limit, maxListedBlocks)
	}
	// A page that reaches the end of this node's view must include the blocks that other nodes have shown.
	// Without an ordering majority, a shorter page is still right unless it is empty.
	if height := s.ledger.Chain.View().Height; from > height || (height-from < limit && s.ledger.Chain.Health().Healthy) {
		if _, err := s.ledger.ReadCurrentHeight(ctx); err != nil && from > height {
			return nil, err
		}
	}
	last, err := s.limitToSurviving(ctx, from, from+limit-1)
	if err != nil {
		return nil, err
	}
	records, err := s.listRecords(ctx, from, int(last+1-from), true)
	if err != nil {
		return nil, err
	}
	admission.ChargeRead(ctx, len(records))
	response := &pollardv1.ListBlocksResponse{Height: uint64(s.ledger.Chain.View().Height), Blocks: make([]*pollardv1.Block, len(records))}
	for index := range records {
		if response.Blocks[index], err = buildBlock(&records[index]); err != nil {
			return nil, err
		}
	}
	return response, nil
}

func buildBlock(record *client.ChainRecord) (*pollardv1.Block, error) {
	entry, header := &record.Entry, &record.Entry.Header
	hash := header.Hash()
	result := &pollardv1.Block{
		Height: uint64(entry.Height), Shard: uint32(header.Shard), Number: uint64(header.Number), Epoch: uint64(header.Epoch),
		Hash: hash.String(), ChainHash: entry.ChainHash.String(), ParentHash: header.ParentHash.String(), StateRoot: header.NewRoot.String(),
		ExecutedAt: timestamppb.New(header.Timestamp.Time()), OrderedAt: timestamppb.New(entry.Timestamp.Time()),
		Weight: uint32(header.Weight), AccountCount: header.AccountCount, TotalMoney: header.TotalMoney, TotalDebt: header.TotalDebt, InboxCursor: header.InboxCursor,
	}
	if header.Format >= block.Format5 {
		result.Format = header.Format.GetClusterVersion()
	}
	if len(record.Proof) == 0 { // A restore has found the block, but not its proof.
		return result, nil
	}
	description, err := proof.Describe(record.Proof)
	if err != nil {
		return nil, connect.Errorf(connect.CodeDataLoss, "proof of the block at height %d: %v", entry.Height, err)
	}
	result.ProofDurationMicros, result.ProofIterations = uint64(description.Duration.Microseconds()), description.Iterations
	result.ProofBlockCount, result.ProofBlockIndex = uint32(len(description.HeaderHashes)), uint32(slices.Index(description.HeaderHashes, hash))
	return result, nil
}
