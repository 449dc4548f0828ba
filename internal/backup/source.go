package backup

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/audit"
	"github.com/pollard-pay/pollard/internal/block"
)

// Cluster is the part of *client.Client that a backup uses.
type Cluster interface {
	audit.BlockSource
	Call(ctx context.Context, request func(context.Context, *connect.Client) error) error
}

// services joins the generated clients. Its method expressions are the arguments of callMethod.
type services struct {
	pollardv1connect.LedgerServiceClient
	pollardv1connect.BackupServiceClient
}

func callMethod[Request, Response any](ctx context.Context, cluster Cluster,
	method func(services, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	err = cluster.Call(ctx, func(ctx context.Context, connection *connect.Client) (err error) {
		clients := services{pollardv1connect.NewLedgerServiceClient(connection), pollardv1connect.NewBackupServiceClient(connection)}
		response, err = method(clients, ctx, request)
		return err
	})
	return response, err
}

func (s services) fetchChainHash(ctx context.Context, height block.Height) (string, error) {
	chain, err := s.GetChain(ctx, &pollardv1.GetChainRequest{Height: new(uint64(height))})
	return chain.GetChainHash(), err
}

func (s services) fetchOpeningState(ctx context.Context, shard int) (data []byte, _ error) {
	stream, err := s.ReadOpeningState(ctx, &pollardv1.ReadOpeningStateRequest{Shard: uint32(shard)})
	if err != nil {
		return nil, err
	}
	defer func() { _ = stream.Close() }()
	for {
		part, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return data, nil
		}
		if err != nil {
			return nil, err
		}
		data = append(data, part.GetData()...)
	}
}
