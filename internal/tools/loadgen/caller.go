package loadgen

import (
	"context"
	"errors"
	"sync"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/client"
)

// caller makes the calls of the load. No method blocks, and no read runs its callback before it returns.
type caller interface {
	// submitBatch reports receipts as client.SubmitOptions.OnUpdates does.
	submitBatch(b *batch, onUpdates func([]client.Update))
	readAccounts(ids []uint64, done func([]client.Account, error))
	readReceipts(keys []client.Key, done func([]client.Receipt, error))
	readEntries(request *pollardv1.ListEntriesRequest, done func(*pollardv1.ListEntriesResponse, error))
}

// sdkCaller makes the calls through the SDK.
type sdkCaller struct {
	ctx     context.Context
	ledger  *client.Client
	options *Options
	// stop ends the run after an error that every call would get, such as a token without the scope.
	stop context.CancelCauseFunc
	// watchFirst limits the goroutines that wait for such an error to one.
	watchFirst sync.Once
}

func (s *sdkCaller) submitBatch(b *batch, onUpdates func([]client.Update)) {
	transfers := make([]client.Transfer, len(b.transfers))
	for index := range transfers {
		b.transfers[index].fillTransfer(&transfers[index])
	}
	options := client.SubmitOptions{ReturnRefusals: !s.options.RetryRefusals, OnUpdates: onUpdates}
	if s.options.Interface == InterfaceSDK {
		go func() { s.waitForSubmission(s.ledger.Submit(context.Background(), transfers, options)) }()
		return
	}
	submission := s.ledger.Submit(context.Background(), transfers, options)
	s.watchFirst.Do(func() { go s.waitForSubmission(submission) })
}

func (s *sdkCaller) waitForSubmission(submission *client.Submission) {
	if _, err := submission.Wait(); err != nil && !errors.Is(err, context.DeadlineExceeded) {
		s.stop(err)
	}
}

func (s *sdkCaller) readAccounts(ids []uint64, done func([]client.Account, error)) {
	go func() { done(readWithSDK(s, ids, s.ledger.GetAccount, s.ledger.GetAccounts)) }()
}

func (s *sdkCaller) readReceipts(keys []client.Key, done func([]client.Receipt, error)) {
	go func() { done(readWithSDK(s, keys, s.ledger.GetTransfer, s.ledger.GetTransfers)) }()
}

func (s *sdkCaller) readEntries(request *pollardv1.ListEntriesRequest, done func(*pollardv1.ListEntriesResponse, error)) {
	go func() { done(s.ledger.ListEntries(s.ctx, request)) }()
}

// readWithSDK makes the SDK's single call, which it merges, for InterfaceSDK.
func readWithSDK[Query, Result any](s *sdkCaller, queries []Query,
	readOne func(context.Context, Query) (Result, error), readAll func(context.Context, ...Query) ([]Result, error),
) ([]Result, error) {
	if s.options.Interface != InterfaceSDK {
		return readAll(s.ctx, queries...)
	}
	result, err := readOne(s.ctx, queries[0])
	return []Result{result}, err
}
