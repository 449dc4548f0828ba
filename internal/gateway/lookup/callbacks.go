package lookup

import (
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// StartGetAccounts never blocks, and calls done once with the result of GetAccounts, on any goroutine.
func (s *Service) StartGetAccounts(ctx context.Context, request *pollardv1.GetAccountsRequest, done func(*pollardv1.GetAccountsResponse, error)) {
	go func() { done(s.GetAccounts(ctx, request)) }()
}

// StartGetTransfers never blocks, and calls done once with the result of GetTransfers, on any goroutine.
func (s *Service) StartGetTransfers(ctx context.Context, request *pollardv1.GetTransfersRequest, done func(*pollardv1.GetTransfersResponse, error)) {
	go func() { done(s.GetTransfers(ctx, request)) }()
}
