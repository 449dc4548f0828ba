package client

import (
	"context"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

// GetPartialStatus is like GetStatus, but also succeeds if no node has reached the orderers since it started. The
// result then lists the processes and their problems, and no shards.
func (c *Client) GetPartialStatus(ctx context.Context) (*pollardv1.GetStatusResponse, error) {
	status, err := c.GetStatus(ctx)
	if err == nil || c.pool.CallUnavailableNodes(ctx, func(ctx context.Context, connection *connect.Client) (err error) {
		status, err = pollardv1connect.NewLedgerServiceClient(connection).GetStatus(ctx, &pollardv1.GetStatusRequest{AllowPartial: true})
		return err
	}) {
		return status, nil
	}
	return nil, err
}

// CallRunningNode is like Call, but also uses a node that has not reached the orderers since it started. Such a node
// serves only AdminService.RecoverCluster and a partial status.
func (c *Client) CallRunningNode(ctx context.Context, request func(ctx context.Context, connection *connect.Client) error) error {
	return c.pool.CallRunningNode(ctx, c.options.Timeout, request)
}
