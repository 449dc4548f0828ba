package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
)

// ListEntries returns one page of an account's statement.
func (c *Client) ListEntries(ctx context.Context, request *pollardv1.ListEntriesRequest) (*pollardv1.ListEntriesResponse, error) {
	return callUnary(ctx, c, request.GetAccount(), service.ListEntries, request)
}

// IterateEntries yields the entries of every page of a statement, all pinned to one height. An error
// is the last element. With Id, Reference or ExternalId set in request, it finds a payment of either party.
func (c *Client) IterateEntries(ctx context.Context, request *pollardv1.ListEntriesRequest) iter.Seq2[*pollardv1.Entry, error] {
	return iterateElements(c.IteratePages(ctx, request), (*pollardv1.ListEntriesResponse).GetEntries)
}

// IteratePages is IterateEntries for whole pages. The last one has the statement's Summary.
func (c *Client) IteratePages(ctx context.Context, request *pollardv1.ListEntriesRequest) iter.Seq2[*pollardv1.ListEntriesResponse, error] {
	return iteratePages(request.GetPageToken(), func(token string) (*pollardv1.ListEntriesResponse, error) {
		next := proto.CloneOf(request)
		next.PageToken = token
		return c.ListEntries(ctx, next)
	})
}

// IterateHolds yields the open holds of which account is the payer, in no particular order. An error is the last element.
func (c *Client) IterateHolds(ctx context.Context, account uint64) iter.Seq2[*pollardv1.Hold, error] {
	const pageSize = 1024
	return iterateElements(iteratePages("", func(token string) (*pollardv1.ListHoldsResponse, error) {
		return callUnary(ctx, c, account, service.ListHolds, &pollardv1.ListHoldsRequest{Account: account, Limit: pageSize, PageToken: token})
	}), (*pollardv1.ListHoldsResponse).GetHolds)
}

func iteratePages[Page interface{ GetNextPageToken() string }](firstToken string, readPage func(token string) (Page, error)) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		for token := firstToken; ; {
			page, err := readPage(token)
			token = page.GetNextPageToken()
			if !yield(page, err) || err != nil || token == "" {
				return
			}
		}
	}
}

func iterateElements[Page, Element any](pages iter.Seq2[Page, error], listElements func(Page) []*Element) iter.Seq2[*Element, error] {
	return func(yield func(*Element, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, element := range listElements(page) {
				if !yield(element, nil) {
					return
				}
			}
		}
	}
}

// FindHeight returns the newest height that was ordered at or before at, or 0. For a time that has not
// passed, later calls may return a greater height: see LookUpHeight.
func (c *Client) FindHeight(ctx context.Context, at time.Time) (uint64, error) {
	height, _, err := c.LookUpHeight(ctx, at)
	return height, err
}

// LookUpHeight is like FindHeight. isFinal is true once the chain has recorded a later time, which makes
// the height permanent.
func (c *Client) LookUpHeight(ctx context.Context, at time.Time) (height uint64, isFinal bool, err error) {
	response, err := callUnary(ctx, c, rand.Uint64(), service.FindHeight, &pollardv1.FindHeightRequest{Time: timestamppb.New(at)})
	return response.GetHeight(), response.GetFinal(), err
}

// GetChain returns the genesis and the chain hash at height. A nil height is the current one.
func (c *Client) GetChain(ctx context.Context, height *uint64) (*pollardv1.GetChainResponse, error) {
	return callUnary(ctx, c, rand.Uint64(), service.GetChain, &pollardv1.GetChainRequest{Height: height})
}

// ListRawBlocks returns from 1 to limit consecutive blocks in their canonical encodings.
func (c *Client) ListRawBlocks(ctx context.Context, fromHeight uint64, limit uint32) ([]*pollardv1.RawBlock, error) {
	response, err := callUnary(ctx, c, rand.Uint64(), service.ListRawBlocks, &pollardv1.ListRawBlocksRequest{FromHeight: fromHeight, Limit: limit})
	if count := uint64(len(response.GetBlocks())); count > 0 {
		c.observeHeight(max(fromHeight, 1) + count - 1)
	}
	return response.GetBlocks(), err
}

// WatchTransfers calls handle for each response of the change feed, until ctx ends or handle returns
// an error. After a node's failure it resumes on another, with no gap or repeat. To resume after its
// own restart, the caller stores a response's Cursor atomically with the effects of its Events. A handler that does not
// undo events at KindLostBlocks needs WatchTransfersUntilLoss.
func (c *Client) WatchTransfers(ctx context.Context, request *pollardv1.WatchTransfersRequest, handle func(*pollardv1.WatchTransfersResponse) error) error {
	request = proto.CloneOf(request)
	return receiveStream(ctx, c, service.WatchTransfers, request, func(response *pollardv1.WatchTransfersResponse) error {
		request.Cursor = response.GetCursor()
		return handle(response)
	})
}

// ExportAccounts calls handle with batches of all accounts at height, in ascending order of ID, and
// returns that height. A nil height is the current one. handle must not keep the slice. After a
// node's failure the export resumes on another, and fails if a restore has lost its height.
func (c *Client) ExportAccounts(ctx context.Context, height *uint64, handle func([]Account) error) (uint64, error) {
	request := &pollardv1.ExportAccountsRequest{Height: height, Compact: true}
	var accounts []Account
	err := receiveStream(ctx, c, service.ExportAccounts, request, func(response *pollardv1.ExportAccountsResponse) error {
		request.Height, request.Generation, accounts = new(response.GetHeight()), new(response.GetGeneration()), accounts[:0]
		if err := checkResponseLength(len(response.GetBalances()), len(response.GetIds())); err != nil {
			return err
		}
		detailed := response.GetAccounts()
		// Each account is filled in place, since a copy of one costs as much as all the rest.
		accounts = slices.Grow(accounts, len(response.GetIds()))[:len(response.GetIds())]
		clear(accounts)
		for index, id := range response.GetIds() {
			account := &accounts[index]
			account.ID, account.Asset, account.Height, account.Generation = id, response.Asset, response.Height, response.Generation
			account.Balance, account.Available = response.Balances[index], response.Balances[index]
			if index < len(response.Codes) {
				account.Code = uint16(response.Codes[index])
			}
			if len(detailed) > 0 && detailed[0].GetId() == id {
				*account, detailed = newAccount(detailed[0], response.Height, response.Generation), detailed[1:]
			}
			request.FromId = id + 1
		}
		return handle(accounts)
	})
	return request.GetHeight(), err
}

type responseStream[Response any] interface {
	Receive() (*Response, error)
	Close() error
}

// receiveStream runs a server stream with retries. handle updates request so that a new stream resumes
// after the response. Each stream that gets past its first response restarts the retry timeout.
func receiveStream[Request, Response any, Stream responseStream[Response]](ctx context.Context, c *Client,
	open func(service, context.Context, *Request) (Stream, error), request *Request, handle func(*Response) error,
) error {
	for {
		var responseCount int
		var handlerError error
		var isInterrupted bool
		err := c.Call(ctx, func(ctx context.Context, connection *connect.Client) error {
			stream, err := open(pollardv1connect.NewLedgerServiceClient(connection), ctx, request)
			if err != nil {
				return err
			}
			defer stream.Close()
			for responseCount = 0; handlerError == nil; responseCount++ {
				response, err := stream.Receive()
				switch {
				case err == nil:
					c.observeResponse(response)
					handlerError = handle(response)
				case errors.Is(err, io.EOF):
					return nil
				case responseCount > 1:
					isInterrupted = true
					return nil
				default:
					return err
				}
			}
			return nil
		})
		if err != nil || !isInterrupted {
			return cmp.Or(handlerError, err)
		}
	}
}
