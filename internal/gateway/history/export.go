package history

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	// exportWindowAccounts is the most account IDs that an export reads at a time.
	// Each window repeats the shards' scan of the history above the height, so it is large.
	exportWindowAccounts = 8 << 20
	// exportMemoryDivisor limits a window to a quarter of the node's memory for calls, which an idle node always grants.
	exportMemoryDivisor = 4
	// windowAccountBytes and responseAccountBytes estimate the memory of an account without limits in a window and in a response.
	windowAccountBytes   = 6
	responseAccountBytes = 512
	// maxExportQueries limits the shards that one export reads concurrently.
	maxExportQueries = 8
)

// ExportAccounts implements LedgerService.
func (s *Service) ExportAccounts(ctx context.Context, request *pollardv1.ExportAccountsRequest, stream pollardv1connect.LedgerServiceExportAccountsServerStream) error {
	if err := s.ledger.CheckGeneration(ctx, request.Generation, request.GetHeight()); err != nil {
		return err
	}
	height, err := s.ledger.ResolveHeight(ctx, request.Height)
	if err != nil {
		return err
	}
	e := exporter{
		service: s, stream: stream, firstID: block.AccountID(max(request.GetFromId(), 1)), isCompact: request.GetCompact(),
		response: &pollardv1.ExportAccountsResponse{Height: uint64(height), Generation: s.ledger.GetGeneration()},
	}
	if err := e.reserveWindow(ctx, s.ledger.Chain.View().Shards); err != nil {
		return err
	}
	if err := e.flush(ctx); err != nil {
		return err
	}
	view := s.ledger.Chain.View()
	e.assets = chain.ListAssets(view.Config)
	for _, e.accounts = range view.ListGenerationAccounts() {
		if err := e.startAsset(ctx); err != nil {
			return err
		}
		if err := e.sendGeneration(ctx); err != nil {
			return err
		}
	}
	return e.flush(ctx)
}

// exporter lists the accounts in order of ID: by generation and asset, and within those by interleaving the shards.
// A window is the same range of account indexes on every shard.
type exporter struct {
	service   *Service
	stream    pollardv1connect.LedgerServiceExportAccountsServerStream
	firstID   block.AccountID
	isCompact bool
	response  *pollardv1.ExportAccountsResponse
	assets    chain.Assets
	accounts  chain.GenerationAccounts
	index     uint64
	// windowSize is the number of indexes in the next window. maxWindowSize is that for accounts of windowAccountBytes.
	windowSize, maxWindowSize uint64
	// reservedBytes is the memory that the call holds for a window.
	reservedBytes int
}

// reserveWindow sets windowSize, and takes the memory for one window and one response.
func (e *exporter) reserveWindow(ctx context.Context, shards []chain.ShardStatus) error {
	maxAccountCount := min(exportWindowAccounts, admission.GetMemoryLimit(ctx)/exportMemoryDivisor/windowAccountBytes)
	e.maxWindowSize = uint64(min(max(maxAccountCount/int64(max(len(shards), 1)), 1), query.MaxRangeAccounts))
	var accountCount uint64
	for _, shard := range shards {
		accountCount += min(max(shard.CountAccounts(), block.SystemAccountsPerAsset), e.maxWindowSize)
	}
	e.reservedBytes = int(accountCount * windowAccountBytes)
	e.resizeWindow(query.MaxAccountBytes)
	return admission.Reserve(ctx, int64(e.reservedBytes)+int64(min(accountCount, admission.MaxBatchSize))*responseAccountBytes)
}

// resizeWindow fits the next window into the memory of the largest, if its accounts take accountBytes each.
func (e *exporter) resizeWindow(accountBytes uint64) {
	e.windowSize = max(e.maxWindowSize*windowAccountBytes/max(accountBytes, windowAccountBytes), 1)
}

// startAsset gives the compact accounts of e.accounts a response with their asset.
func (e *exporter) startAsset(ctx context.Context) (err error) {
	code := e.assets.Get(e.accounts.Asset).GetCode()
	if !e.isCompact || code == e.response.GetAsset() {
		return nil
	}
	if len(e.response.GetIds()) > 0 {
		err = e.flush(ctx)
	}
	e.response.Asset = code
	return err
}

func (e *exporter) sendGeneration(ctx context.Context) error {
	shardCount := e.service.ledger.ShardCount
	e.index = slices.Min(e.accounts.FirstIndexes)
	switch {
	case e.firstID.Generation(shardCount) > e.accounts.Generation:
		return nil
	case e.firstID.Generation(shardCount) == e.accounts.Generation:
		e.index = max(e.index, e.firstID.Index(shardCount))
	}
	for e.index < slices.Max(e.accounts.EndIndexes) {
		end := e.index + e.windowSize
		if err := e.sendWindow(ctx); err != nil {
			return err
		}
		if e.index != end {
			break
		}
	}
	return nil
}

// sendWindow leaves the window's last response unsent. It sizes the next window by the accounts of this one.
func (e *exporter) sendWindow(ctx context.Context) error {
	ranges, err := e.readWindow(ctx)
	if err != nil {
		return err
	}
	var windowBytes, accountCount int
	for _, r := range ranges {
		windowBytes, accountCount = windowBytes+r.byteCount, accountCount+r.accountCount
	}
	e.resizeWindow(uint64(windowBytes / max(accountCount, 1)))
	excessBytes := max(windowBytes-e.reservedBytes, 0)
	admission.AdjustMemory(ctx, excessBytes)
	defer admission.AdjustMemory(ctx, -excessBytes)
	for len(ranges) > 0 && err == nil {
		if ranges, err = e.fillResponse(ctx, ranges); err == nil && len(ranges) > 0 {
			err = e.flush(ctx)
		}
	}
	return err
}

type shardRange struct {
	// accountCount is the number of accounts that were requested, and byteCount the size of the answer.
	accountCount, byteCount int

	shard   block.ShardID
	decoder query.AccountDecoder
}

// readWindow returns the shards in order of their IDs at one index, so shard 0 is last.
func (e *exporter) readWindow(ctx context.Context) ([]*shardRange, error) {
	ranges := make([]*shardRange, e.service.ledger.ShardCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxExportQueries)
	for position := range ranges {
		group.Go(func() error {
			shard := block.AccountID(position + 1).Shard(len(ranges))
			count := min(e.windowSize, max(e.accounts.EndIndexes[shard], e.index)-e.index)
			request := &wire.ShardQuery{Query: &wire.ShardQuery_AccountRange{AccountRange: &wire.AccountRangeQuery{FirstIndex: e.index, Count: uint32(count)}}}
			answer, err := e.service.ledger.QueryShard(ctx, shard, block.Height(e.response.GetHeight()), request)
			ranges[position] = &shardRange{accountCount: int(count), byteCount: len(answer.GetAccounts()), shard: shard, decoder: query.NewAccountDecoder(answer)}
			return err
		})
	}
	return ranges, group.Wait()
}

// fillResponse advances index until the response is full or the ranges end, and returns those that have not ended.
func (e *exporter) fillResponse(ctx context.Context, ranges []*shardRange) ([]*shardRange, error) {
	release, err := admission.AcquireSlot(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	for ; max(len(e.response.Accounts), len(e.response.Ids)) < admission.MaxBatchSize; e.index++ {
		ranges = slices.DeleteFunc(ranges, func(r *shardRange) bool { return !r.decoder.HasNext() })
		if len(ranges) == 0 {
			break
		}
		for _, r := range ranges {
			e.addNextAccount(r)
			if !r.decoder.HasNext() {
				if err := r.decoder.Finish(); err != nil {
					return nil, err
				}
			}
		}
	}
	return ranges, nil
}

// addNextAccount consumes the account of r at e.index, and adds it to the response if it belongs to the export.
func (e *exporter) addNextAccount(r *shardRange) {
	shardCount := e.service.ledger.ShardCount
	id := e.accounts.Generation.NewAccountID(r.shard, e.index, shardCount)
	// An empty system account is left out, so a ledger that has diverted nothing exports only the accounts that it created.
	isListed := func(balance uint64) bool {
		return id >= e.firstID && e.index >= e.accounts.FirstIndexes[r.shard] && (balance != 0 || !id.IsSystem(shardCount))
	}
	if e.isCompact {
		if balance, code, isPlain := r.decoder.DecodePlainAccount(); isPlain {
			if isListed(balance) {
				e.addColumns(id, balance, code)
			}
			return
		}
	}
	account := r.decoder.DecodeAccount(id)
	if !isListed(account.Balance) {
		return
	}
	if e.isCompact {
		e.addColumns(id, account.Balance, account.Code)
	}
	if !e.isCompact || account != (query.AccountResult{ID: id, Exists: true, Account: state.Account{Balance: account.Balance, Code: account.Code}}) {
		e.response.Accounts = append(e.response.Accounts, convert.BuildAccount(account, e.assets, shardCount))
	}
}

func (e *exporter) addColumns(id block.AccountID, balance uint64, code uint16) {
	response := e.response
	response.Ids, response.Balances = append(response.Ids, uint64(id)), append(response.Balances, balance)
	if code != 0 {
		response.Codes = append(response.Codes, make([]uint32, len(response.Ids)-len(response.Codes))...)
		response.Codes[len(response.Codes)-1] = uint32(code)
	}
}

func (e *exporter) flush(ctx context.Context) error {
	response := e.response
	if err := e.service.ledger.ConfirmClosures(ctx, convert.ListClosedAccounts(response.Accounts)...); err != nil {
		return err
	}
	err := e.stream.Send(response)
	response.Accounts, response.Ids, response.Balances, response.Codes = response.Accounts[:0], response.Ids[:0], response.Balances[:0], response.Codes[:0]
	return err
}
