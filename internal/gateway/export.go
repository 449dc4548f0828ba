package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	// exportWindowAccounts is the number of account IDs that an export reads at a time, at about 5 bytes
	// each. Each window repeats the shards' scan of the history above the height, so it is large.
	exportWindowAccounts = 8 << 20
	// maxOpenExports bounds the windows of one node to about 320 MB.
	maxOpenExports = 8
	// maxExportQueries limits the shards that one export reads concurrently.
	maxExportQueries = 8
	// exportQueryTimeout allows for a scan of billions of later transfers, at 2 s per 100 million.
	exportQueryTimeout = 2 * time.Minute
)

// ExportAccounts implements LedgerService.
func (g *Gateway) ExportAccounts(ctx context.Context, request *pollardv1.ExportAccountsRequest, stream pollardv1connect.LedgerServiceExportAccountsServerStream) error {
	if !g.exports.tryAcquire(1) {
		return connect.Errorf(connect.CodeResourceExhausted, "this node is at its limit of %d open exports: retry later", maxOpenExports)
	}
	defer g.exports.release(1)
	height, err := g.resolveHeight(ctx, request.Height)
	if err != nil {
		return err
	}
	firstID := block.AccountID(max(request.GetFromId(), 1))
	e := exporter{
		gateway: g, stream: stream, firstID: firstID, isCompact: request.GetCompact(),
		response: &pollardv1.ExportAccountsResponse{Height: uint64(height)},
		index:    firstID.Index(g.shardCount), windowSize: uint32(min(exportWindowAccounts/g.shardCount, query.MaxRangeAccounts)),
	}
	if err := e.flush(); err != nil {
		return err
	}
	for {
		end := e.index + uint64(e.windowSize)
		ranges, err := e.readWindow(ctx)
		if err != nil {
			return err
		}
		if err := e.sendWindow(ranges); err != nil {
			return err
		}
		if e.index != end {
			return e.flush()
		}
	}
}

// exporter interleaves the shards' accounts in order of ID. A window is the same range of account
// indexes on every shard.
type exporter struct {
	gateway    *Gateway
	stream     pollardv1connect.LedgerServiceExportAccountsServerStream
	firstID    block.AccountID
	isCompact  bool
	response   *pollardv1.ExportAccountsResponse
	index      uint64
	windowSize uint32
}

type shardRange struct {
	shard   block.ShardID
	decoder query.AccountDecoder
}

// readWindow returns the shards in order of their IDs at one index, so shard 0 is last.
func (e *exporter) readWindow(ctx context.Context) ([]*shardRange, error) {
	ranges := make([]*shardRange, e.gateway.shardCount)
	request := &wire.ShardQuery{Query: &wire.ShardQuery_AccountRange{AccountRange: &wire.AccountRangeQuery{FirstIndex: e.index, Count: e.windowSize}}}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxExportQueries)
	for position := range ranges {
		group.Go(func() error {
			shard := block.AccountID(position + 1).Shard(len(ranges))
			answer, err := e.gateway.queryShard(ctx, shard, block.Height(e.response.GetHeight()), request)
			ranges[position] = &shardRange{shard: shard, decoder: query.NewAccountDecoder(answer)}
			return err
		})
	}
	return ranges, group.Wait()
}

// sendWindow advances index to the end of the longest range.
func (e *exporter) sendWindow(ranges []*shardRange) error {
	for ; ; e.index++ {
		if ranges = slices.DeleteFunc(ranges, func(r *shardRange) bool { return !r.decoder.HasNext() }); len(ranges) == 0 {
			return nil
		}
		for _, r := range ranges {
			account := r.decoder.DecodeAccount(block.NewAccountID(r.shard, e.index, e.gateway.shardCount))
			if !r.decoder.HasNext() {
				if err := r.decoder.Finish(); err != nil {
					return err
				}
			}
			if account.ID >= e.firstID {
				e.addAccount(&account)
			}
		}
		if max(len(e.response.Accounts), len(e.response.Ids)) >= MaxBatchSize {
			if err := e.flush(); err != nil {
				return err
			}
		}
	}
}

func (e *exporter) addAccount(account *query.AccountResult) {
	response := e.response
	if e.isCompact {
		response.Ids, response.Balances = append(response.Ids, uint64(account.ID)), append(response.Balances, account.Balance)
	}
	if !e.isCompact || *account != (query.AccountResult{ID: account.ID, Exists: true, Balance: account.Balance}) {
		response.Accounts = append(response.Accounts, buildAccount(*account))
	}
}

func (e *exporter) flush() error {
	response := e.response
	err := e.stream.Send(response)
	response.Accounts, response.Ids, response.Balances = response.Accounts[:0], response.Ids[:0], response.Balances[:0]
	return err
}
