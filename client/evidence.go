package client

import (
	"context"
	"fmt"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// GetTransferEvidence returns evidence of an ordered operation, which `pollard verify` checks against
// the chain hash at anchorHeight. A nil anchorHeight is the operation's own height. It fails for an operation
// with several payees: use GetPayeeEvidence or GetPayerEvidence.
func (c *Client) GetTransferEvidence(ctx context.Context, key Key, anchorHeight *uint64) (*pollardv1.Evidence, error) {
	return c.requestEvidence(ctx, key, &pollardv1.GetTransferEvidenceRequest{AnchorHeight: anchorHeight})
}

// GetPayeeEvidence is GetTransferEvidence for one payee. Of a split or a capture with credits, it shows only
// the credits to payee.
func (c *Client) GetPayeeEvidence(ctx context.Context, key Key, payee uint64, anchorHeight *uint64) (*pollardv1.Evidence, error) {
	return c.requestEvidence(ctx, key, &pollardv1.GetTransferEvidenceRequest{AnchorHeight: anchorHeight, To: &payee})
}

// GetPayerEvidence is GetTransferEvidence with every payee and amount. Do not give the result to a payee.
func (c *Client) GetPayerEvidence(ctx context.Context, key Key, anchorHeight *uint64) (*pollardv1.Evidence, error) {
	return c.requestEvidence(ctx, key, &pollardv1.GetTransferEvidenceRequest{AnchorHeight: anchorHeight, AllCredits: true})
}

func (c *Client) requestEvidence(ctx context.Context, key Key, request *pollardv1.GetTransferEvidenceRequest) (*pollardv1.Evidence, error) {
	request.Id, request.From = key.ID.String(), key.From
	response, err := callUnary(ctx, c, key.From, service.GetTransferEvidence, request)
	if err == nil && request.To != nil && response.To == nil {
		return nil, fmt.Errorf("the cluster's release cannot limit evidence to payee %d: upgrade the cluster", request.GetTo())
	}
	return response.GetEvidence(), err
}

// GetBalanceEvidence returns evidence of an account in the newest block of its shard. The balance that
// it shows counts every transfer that was final before the call.
func (c *Client) GetBalanceEvidence(ctx context.Context, account uint64) (*pollardv1.Evidence, error) {
	response, err := callUnary(ctx, c, account, service.GetBalanceEvidence, &pollardv1.GetBalanceEvidenceRequest{Account: account})
	return response.GetEvidence(), err
}
