package client

import (
	"context"
	"math/rand/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// maxAssetBytes is above the size of any asset's code.
const maxAssetBytes = 64

// ListAssets returns the genesis asset, and then the others in the order of their creation. The read is linearizable.
func (c *Client) ListAssets(ctx context.Context) ([]*pollardv1.Asset, error) {
	response, err := callUnary(ctx, c, rand.Uint64(), service.ListAssets, &pollardv1.ListAssetsRequest{})
	return response.GetAssets(), err
}

// GetTotals returns the trial balance: the sums of the accounts of each asset and code, all at one height. With an empty
// request the read is linearizable.
func (c *Client) GetTotals(ctx context.Context, request *pollardv1.GetTotalsRequest) (*pollardv1.GetTotalsResponse, error) {
	return callUnary(ctx, c, rand.Uint64(), service.GetTotals, request)
}
