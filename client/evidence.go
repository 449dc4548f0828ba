package client

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// GetTransferEvidence returns evidence of an ordered operation, which `pollard verify` checks against
// the chain hash at anchorHeight. A nil anchorHeight is the operation's own height.
func (c *Client) GetTransferEvidence(ctx context.Context, key Key, anchorHeight *uint64) (*pollardv1.Evidence, error) {
	response, err := callUnary(ctx, c, key.From, service.GetTransferEvidence,
		&pollardv1.GetTransferEvidenceRequest{Id: key.ID.String(), From: key.From, AnchorHeight: anchorHeight})
	return response.GetEvidence(), err
}

// GetBalanceEvidence returns evidence of an account in the newest block of its shard. The balance that
// it shows counts every transfer that was final before the call.
func (c *Client) GetBalanceEvidence(ctx context.Context, account uint64) (*pollardv1.Evidence, error) {
	response, err := callUnary(ctx, c, account, service.GetBalanceEvidence, &pollardv1.GetBalanceEvidenceRequest{Account: account})
	return response.GetEvidence(), err
}
