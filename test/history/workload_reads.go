package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	api "github.com/pollard-pay/pollard/api/pollard/v1"
)

const (
	sampledBlockCount  = 5
	statementPageSize  = 8
	statementPageCount = 3
)

// runRead makes one random read. Failures are in the record, so it returns none.
func (w *Workload) runRead(ctx context.Context, node int) {
	height, generation := w.drawHeight(), w.generation.Load()
	switch percentile := rand.IntN(100); {
	case percentile < 35:
		_, _ = w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.drawAccounts()})
	case percentile < 50:
		_, _ = w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.drawAccounts(), Height: &height, Generation: generation})
	case percentile < 55:
		_, _ = w.getAccounts(ctx, node, &api.GetAccountsRequest{Ids: w.drawAccounts(), MinHeight: &height})
	case percentile < 85:
		w.lookUpRecent(ctx, node)
	case percentile < 95:
		_, _ = callUnary(ctx, w.recorder, node, service.ListBlocks, &api.ListBlocksRequest{FromHeight: height, Limit: sampledBlockCount})
	default:
		w.readStatement(ctx, node, height)
	}
}

// drawAccounts returns all accounts, or one, which stays readable while other shards are down.
func (w *Workload) drawAccounts() []uint64 {
	if rand.IntN(3) == 0 {
		return slices.Concat(w.accounts, w.record.AssetAccounts)
	}
	return []uint64{drawElement(w.accounts)}
}

func (w *Workload) getAccounts(ctx context.Context, node int, request *api.GetAccountsRequest) (*api.GetAccountsResponse, error) {
	response, err := callUnary(ctx, w.recorder, node, service.GetAccounts, request)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.height = max(w.height, response.GetHeight())
	if known := w.generation.Load(); err == nil && (known == nil || response.Generation > *known) {
		w.generation.Store(new(response.Generation))
	}
	return response, err
}

func (w *Workload) lookUpRecent(ctx context.Context, node int) {
	var transfers []*api.Transfer
	for range 1 + rand.IntN(maxBatchSize) {
		if transfer := w.drawKnownTransfer(); transfer != nil {
			transfers = append(transfers, transfer)
		}
	}
	if len(transfers) > 0 {
		_, _ = w.lookUpTransfers(ctx, node, transfers)
	}
}

// LookUpPending records a lookup of the newest operations that have had a pending receipt. A test calls it
// in a window that is too short for the random lookups.
func (w *Workload) LookUpPending(ctx context.Context, node int) {
	w.mutex.Lock()
	transfers := w.pending[max(0, len(w.pending)-pageSize):]
	w.mutex.Unlock()
	_, _ = w.lookUpTransfers(ctx, node, transfers)
}

// lookUpTransfers passes the epoch of each transfer's newest pending receipt.
func (w *Workload) lookUpTransfers(ctx context.Context, node int, transfers []*api.Transfer) ([]*api.Receipt, error) {
	request := &api.GetTransfersRequest{}
	w.mutex.Lock()
	for _, transfer := range transfers {
		request.Keys = append(request.Keys, &api.TransferKey{Id: transfer.Id, From: transfer.From, Epoch: w.epochs[getKey(transfer)]})
	}
	w.mutex.Unlock()
	response, err := callUnary(ctx, w.recorder, node, service.GetTransfers, request)
	w.observeReceipts(transfers, response.GetReceipts())
	return response.GetReceipts(), err
}

// readStatement reads each page after the first through a random node.
func (w *Workload) readStatement(ctx context.Context, node int, height uint64) {
	if height == w.record.OpeningHeight {
		return
	}
	request := &api.ListEntriesRequest{Account: drawElement(w.accounts), FromHeight: height, Descending: rand.IntN(2) == 0, Limit: statementPageSize}
	for range statementPageCount {
		response, _ := callUnary(ctx, w.recorder, node, service.ListEntries, request)
		if response.GetNextPageToken() == "" {
			return
		}
		request, node = proto.CloneOf(request), w.drawNode()
		request.PageToken = response.NextPageToken
	}
}

func (w *Workload) readStatus(ctx context.Context, node int) {
	_, _ = callUnary(ctx, w.recorder, node, service.GetStatus, &api.GetStatusRequest{})
}

func (w *Workload) findRandomHeight(ctx context.Context, node int) {
	_ = w.findHeightOfBlock(ctx, node, w.drawHeight())
}

// findHeightOfBlock asks for the height at the ordering time of a block, so it depends on no clock.
func (w *Workload) findHeightOfBlock(ctx context.Context, node int, height uint64) error {
	response, err := callUnary(ctx, w.recorder, w.drawNode(), service.ListBlocks, &api.ListBlocksRequest{FromHeight: height, Limit: 1})
	if len(response.GetBlocks()) == 0 {
		return fmt.Errorf("no block at height %d (error: %v)", height, err)
	}
	return getError(callUnary(ctx, w.recorder, node, service.FindHeight, &api.FindHeightRequest{Time: response.Blocks[0].OrderedAt}))
}

func (w *Workload) readTransferEvidence(ctx context.Context, node int) {
	if transfer := drawRecent(w, &w.payments); transfer != nil {
		request := &api.GetTransferEvidenceRequest{Id: transfer.Id, From: transfer.From, AllCredits: rand.IntN(2) == 0}
		if len(transfer.Credits) > 0 && !request.AllCredits {
			request.To = new(drawElement(transfer.Credits).To)
		}
		_, _ = callUnary(ctx, w.recorder, node, service.GetTransferEvidence, request)
	}
}

func (w *Workload) readBalanceEvidence(ctx context.Context, node int) {
	_, _ = callUnary(ctx, w.recorder, node, service.GetBalanceEvidence, &api.GetBalanceEvidenceRequest{Account: drawElement(w.accounts)})
}

// followFeed records the events of the workload's accounts after *cursor, and advances it. The reference
// feed ends without an error at the closing height.
func (w *Workload) followFeed(ctx context.Context, node int, cursor *string, isReference bool) error {
	request := &api.WatchTransfersRequest{Cursor: *cursor, Accounts: w.record.Accounts, IncludeRejected: true}
	if *cursor == "" {
		request.FromHeight = new(w.record.OpeningHeight + 1)
	}
	call := w.beginCall(node, &api.WatchTransfersRequest{Cursor: *cursor})
	call.IsReference = isReference
	stream, err := w.nodes[node].WatchTransfers(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for {
		response, err := stream.Receive()
		w.endCall(call, response, err)
		if err != nil {
			return err
		}
		*cursor = response.Cursor
		if isReference && w.sealedCursor != "" && response.Cursor == w.sealedCursor {
			return nil
		}
		if count := len(response.Events); isReference && count > 0 && response.Events[count-1].Height >= w.record.ClosingHeight {
			return nil
		}
	}
}

// sumBalances records the sum of an export of every account in the ledger.
func (w *Workload) sumBalances(ctx context.Context, node int, height uint64) error {
	request := &api.ExportAccountsRequest{Height: &height, Compact: true}
	call := w.beginCall(node, request)
	stream, err := w.nodes[node].ExportAccounts(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close()
	for err == nil {
		var response *api.ExportAccountsResponse
		response, err = stream.Receive()
		for _, balance := range response.GetBalances() {
			call.BalanceSum += balance
		}
		for _, account := range response.GetAccounts() {
			call.BalanceSum -= account.Overdrawn
		}
	}
	w.endCall(call, &api.ExportAccountsResponse{Height: height}, ignoreEOF(err))
	return ignoreEOF(err)
}

// ignoreEOF maps the regular end of a stream to nil. A broken connection is a *connect.Error, which may wrap io.EOF.
func ignoreEOF(err error) error {
	if _, isFailure := errors.AsType[*connect.Error](err); !isFailure && errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
