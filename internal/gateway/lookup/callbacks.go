package lookup

import (
	"cmp"
	"context"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
)

// GetAccounts implements pollard.v1.LedgerService.
func (s *Service) GetAccounts(ctx context.Context, request *pollardv1.GetAccountsRequest) (*pollardv1.GetAccountsResponse, error) {
	return awaitResponse(ctx, request, s.StartGetAccounts)
}

// GetTransfers implements pollard.v1.LedgerService.
func (s *Service) GetTransfers(ctx context.Context, request *pollardv1.GetTransfersRequest) (*pollardv1.GetTransfersResponse, error) {
	return awaitResponse(ctx, request, s.StartGetTransfers)
}

// awaitResponse waits for the callback also after ctx has ended, since the read takes memory of the open call until then.
func awaitResponse[Request, Response any](ctx context.Context, request Request, start func(context.Context, Request, func(Response, error))) (response Response, err error) {
	finished := make(chan struct{})
	start(ctx, request, func(result Response, resultErr error) {
		response, err = result, resultErr
		close(finished)
	})
	<-finished
	return response, cmp.Or(ctx.Err(), err)
}
