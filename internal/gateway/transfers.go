package gateway

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/receipt"
	"github.com/pollard-pay/pollard/internal/rpc"
)

// CreateTransfers implements pollard.v1.LedgerService.
func (g *Gateway) CreateTransfers(ctx context.Context, request *pollardv1.CreateTransfersRequest) (*pollardv1.CreateTransfersResponse, error) {
	receipts, err := runBatch(ctx, g, "transfers", request.GetTransfers(), request.GetWait(), parseTransfer)
	return &pollardv1.CreateTransfersResponse{Receipts: receipts}, err
}

// CancelTransfers implements pollard.v1.LedgerService.
func (g *Gateway) CancelTransfers(ctx context.Context, request *pollardv1.CancelTransfersRequest) (*pollardv1.CancelTransfersResponse, error) {
	receipts, err := runBatch(ctx, g, "keys", request.GetKeys(), request.GetWait(), parseCancellation)
	return &pollardv1.CancelTransfersResponse{Receipts: receipts}, err
}

// GetTransfers implements pollard.v1.LedgerService.
func (g *Gateway) GetTransfers(ctx context.Context, request *pollardv1.GetTransfersRequest) (*pollardv1.GetTransfersResponse, error) {
	keys := request.GetKeys()
	if err := g.admitRead(ctx, "keys", len(keys)); err != nil {
		return nil, err
	}
	defer g.reads.release(len(keys))
	// A key is valid exactly if its cancellation is.
	b, _ := parseBatch(g, keys, parseCancellation, nil)
	lookups := make([]receipt.Lookup, len(b.keys))
	for position, index := range b.indexes {
		lookups[position] = receipt.Lookup{Key: b.keys[position], Epoch: block.Epoch(keys[index].GetEpoch())}
	}
	answers, err := rpc.AwaitValue(ctx, func(done func([]receipt.Receipt)) {
		g.node.Lookup(lookups, rpc.ComputeTimeout(ctx, maxReadTimeout), done)
	})
	if err != nil {
		return nil, err
	}
	return &pollardv1.GetTransfersResponse{Receipts: b.mergeReceipts(answers)}, nil
}
