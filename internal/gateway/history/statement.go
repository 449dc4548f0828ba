package history

import (
	"context"
	"slices"
	"unicode/utf8"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/convert"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

const (
	defaultStatementLimit = 100
	// maxRecordGap is the number of unneeded chain records that cost as much as one more request.
	maxRecordGap = 8
	// maxTimeRequests limits the concurrent requests to the orderers for one page.
	maxTimeRequests = 16
	// maxTimeRecords limits the records of those requests, so that they fit beside a full page in the least share of memory.
	maxTimeRecords = 512
)

// ListEntries implements LedgerService.
func (s *Service) ListEntries(ctx context.Context, request *pollardv1.ListEntriesRequest) (*pollardv1.ListEntriesResponse, error) {
	account, err := convert.ParseAccountID("account", request.GetAccount())
	if err != nil {
		return nil, err
	}
	statement := &wire.StatementQuery{Account: request.GetAccount(), MinHeight: request.GetFromHeight(), Descending: request.GetDescending()}
	if statement.Limit, err = resolvePageLimit(ctx, request.GetLimit(), defaultStatementLimit, query.MaxStatementEntries); err != nil {
		return nil, err
	}
	if err := admission.Reserve(ctx, int64(statement.Limit)*admission.ElementBytes); err != nil {
		return nil, err
	}
	if err := parseStatementFilter(request, statement); err != nil {
		return nil, err
	}
	var totals statementTotals
	pinnedHeight, generation := request.Height, request.Generation
	if request.GetPageToken() != "" {
		token, err := decodePageToken(request)
		if err != nil {
			return nil, err
		}
		pinnedHeight, generation, statement.Cursor, totals = &token.height, &token.generation, token.cursor, token.totals
	}
	namedHeight := max(request.GetFromHeight(), 1) - 1
	if pinnedHeight != nil {
		namedHeight = *pinnedHeight
	}
	if err := s.ledger.CheckGeneration(ctx, generation, namedHeight); err != nil {
		return nil, err
	}
	height, err := s.ledger.ResolveHeight(ctx, pinnedHeight)
	if err != nil {
		return nil, err
	}
	if err := checkFirstHeight(request, height); err != nil {
		return nil, err
	}
	if request.ExternalId != nil {
		if err := s.ledger.NewViewChecker(ctx).RequireVersion(version.V5, "externalId"); err != nil {
			return nil, err
		}
	}
	answer, err := s.ledger.QueryShard(ctx, account.Shard(s.ledger.ShardCount), height, &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: statement}})
	if err != nil {
		return nil, err
	}
	page := answer.GetStatement()
	if !page.GetAccountExists() {
		return nil, connect.Errorf(connect.CodeNotFound, "account %d does not exist at height %d", account, height)
	}
	admission.ChargeRead(ctx, max(len(page.GetEntries()), 1))
	response := &pollardv1.ListEntriesResponse{Height: uint64(height), Generation: s.ledger.GetGeneration()}
	totals.addEntries(page.GetEntries())
	if page.GetNext() != nil {
		response.NextPageToken = pageToken{uint64(height), response.GetGeneration(), page.GetNext(), totals}.encode(request)
	} else if request.Id == nil && request.Reference == nil && request.ExternalId == nil {
		if response.Summary, err = s.summarizeStatement(ctx, statement, page, height, totals); err != nil {
			return nil, err
		}
	}
	response.Entries, err = s.buildEntries(ctx, page.GetEntries())
	return response, err
}

// checkFirstHeight refuses a statement whose opening balance, that before fromHeight, lies above lastHeight. One that starts
// directly after lastHeight is empty, and has that height's balances.
func checkFirstHeight(request *pollardv1.ListEntriesRequest, lastHeight block.Height) error {
	switch firstHeight := request.GetFromHeight(); {
	case firstHeight <= uint64(lastHeight)+1:
		return nil
	case request.Height != nil:
		return connect.Errorf(connect.CodeInvalidArgument, "fromHeight %d is after height %d, expected at most %d", firstHeight, lastHeight, lastHeight+1)
	default:
		return connect.Errorf(connect.CodeOutOfRange, "fromHeight %d is in the future: the next height is %d", firstHeight, lastHeight+1)
	}
}

// checkTextFilter also checks the encoding: the binary codec does not, and a query to a peer can carry only UTF-8.
func checkTextFilter(field string, text *string, maxBytes int) error {
	switch {
	case text == nil:
		return nil
	case *text == "" || len(*text) > maxBytes:
		return connect.Errorf(connect.CodeInvalidArgument, "%s has %d bytes, expected 1 to %d", field, len(*text), maxBytes)
	case !utf8.ValidString(*text):
		return connect.Errorf(connect.CodeInvalidArgument, "%s is not valid UTF-8", field)
	}
	return nil
}

func parseStatementFilter(request *pollardv1.ListEntriesRequest, statement *wire.StatementQuery) error {
	if err := checkTextFilter("reference", request.Reference, block.MaxReferenceBytes); err != nil {
		return err
	}
	if err := checkTextFilter("externalId", request.ExternalId, block.MaxExternalIDBytes); err != nil {
		return err
	}
	statement.Reference, statement.ExternalId = request.GetReference(), request.GetExternalId()
	if request.Id == nil {
		return nil
	}
	id, err := convert.ParseID("id", request.GetId())
	if err != nil || id == (block.OperationID{}) {
		return connect.Errorf(connect.CodeInvalidArgument, "id %.*q is not the UUID of an operation", convert.MaxQuotedBytes, request.GetId())
	}
	statement.Id = id[:]
	return nil
}

func (s *Service) buildEntries(ctx context.Context, entries []*wire.StatementEntry) ([]*pollardv1.Entry, error) {
	var foreignHeights []block.Height
	for _, entry := range entries {
		if entry.GetTimestamp() == 0 {
			foreignHeights = append(foreignHeights, block.Height(entry.GetHeight()))
		}
	}
	slices.Sort(foreignHeights)
	foreignHeights = slices.Compact(foreignHeights)
	foreignTimes, err := s.readTimestamps(ctx, foreignHeights)
	if err != nil {
		return nil, err
	}
	var ids convert.ReceiptBuilder
	ids.Reserve(0, len(entries))
	storage := make([]struct {
		entry pollardv1.Entry
		time  timestamppb.Timestamp
	}, len(entries))
	result := make([]*pollardv1.Entry, len(entries))
	for index, entry := range entries {
		timestamp := block.Timestamp(entry.GetTimestamp())
		if position, isForeign := slices.BinarySearch(foreignHeights, block.Height(entry.GetHeight())); isForeign {
			timestamp = foreignTimes[position]
		}
		orderedAt := timestamp.Time()
		storage[index].time = timestamppb.Timestamp{Seconds: orderedAt.Unix(), Nanos: int32(orderedAt.Nanosecond())}
		result[index] = &storage[index].entry
		*result[index] = pollardv1.Entry{
			Height: entry.GetHeight(), Time: &storage[index].time, Id: ids.FormatID((*block.OperationID)(entry.GetId())),
			From: entry.GetFrom(), Kind: pollardv1.Kind(entry.GetKind()), Counterparty: entry.GetCounterparty(),
			Amount: entry.GetAmount(), Balance: entry.GetBalance(), Overdrawn: entry.GetOverdrawn(), Reference: entry.GetReference(),
			Code: entry.GetCode(), ExternalId: entry.GetExternalId(),
		}
		if !block.Kind(entry.GetKind()).HasID() {
			result[index].Id = ""
		}
		switch targetID := entry.GetTargetId(); {
		case len(targetID) == 0:
		case block.Kind(entry.GetKind()) == block.KindCapture:
			result[index].HoldId = block.OperationID(targetID).String()
		default:
			result[index].PaymentId = block.OperationID(targetID).String()
		}
	}
	return result, nil
}

// readTimestamps returns the time at which each of the ascending heights was ordered.
func (s *Service) readTimestamps(ctx context.Context, heights []block.Height) ([]block.Timestamp, error) {
	if len(heights) == 0 {
		return nil, nil
	}
	timestamps := make([]block.Timestamp, len(heights))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTimeRequests)
	openRecords := semaphore.NewWeighted(maxTimeRecords)
	for start, end := 0, 0; start < len(heights); start = end {
		for end++; end < len(heights) && heights[end]-heights[end-1] <= maxRecordGap && heights[end]-heights[start] < maxTimeRecords; {
			end++
		}
		span, spanTimestamps := heights[start:end], timestamps[start:end]
		group.Go(func() error {
			first, last := span[0], span[len(span)-1]
			if err := openRecords.Acquire(ctx, int64(last-first+1)); err != nil {
				return err
			}
			defer openRecords.Release(int64(last - first + 1))
			return s.visitEntries(ctx, first, last, func(entry *block.Entry) {
				if index, isNeeded := slices.BinarySearch(span, entry.Height); isNeeded {
					spanTimestamps[index] = entry.Timestamp
				}
			})
		})
	}
	return timestamps, group.Wait()
}
