package gateway

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/codec"
	"github.com/pollard-pay/pollard/internal/query"
	"github.com/pollard-pay/pollard/internal/wire"
)

const (
	defaultStatementLimit = 100
	pageTokenVersion      = 1
	// maxRecordGap is the number of unneeded chain records that cost as much as one more request.
	maxRecordGap = 8
	// maxTimeRequests limits the concurrent requests to the orderers for one page.
	maxTimeRequests = 16
)

// ListEntries implements LedgerService.
func (g *Gateway) ListEntries(ctx context.Context, request *pollardv1.ListEntriesRequest) (*pollardv1.ListEntriesResponse, error) {
	account, err := parseAccountID("account", request.GetAccount())
	if err != nil {
		return nil, err
	}
	statement := &wire.StatementQuery{Account: request.GetAccount(), MinHeight: request.GetFromHeight(), Descending: request.GetDescending()}
	if statement.Limit, err = resolvePageLimit(request.GetLimit(), defaultStatementLimit, query.MaxStatementEntries); err != nil {
		return nil, err
	}
	pinnedHeight := request.Height
	if request.GetPageToken() != "" {
		if pinnedHeight, statement.Cursor, err = decodePageToken(request); err != nil {
			return nil, err
		}
	}
	height, err := g.resolveHeight(ctx, pinnedHeight)
	if err != nil {
		return nil, err
	}
	answer, err := g.queryShard(ctx, account.Shard(g.shardCount), height, &wire.ShardQuery{Query: &wire.ShardQuery_Statement{Statement: statement}})
	if err != nil {
		return nil, err
	}
	page := answer.GetStatement()
	if !page.GetAccountExists() {
		return nil, connect.Errorf(connect.CodeNotFound, "account %d does not exist at height %d", account, height)
	}
	chargeRead(ctx, max(len(page.GetEntries()), 1))
	response := &pollardv1.ListEntriesResponse{Height: uint64(height)}
	if page.GetNext() != nil {
		response.NextPageToken = encodePageToken(request, uint64(height), page.GetNext())
	}
	response.Entries, err = g.buildEntries(ctx, page.GetEntries())
	return response, err
}

func parseAccountID(field string, id uint64) (block.AccountID, error) {
	if id == 0 {
		return 0, connect.Errorf(connect.CodeInvalidArgument, "%s 0 is not allowed: account IDs start at 1", field)
	}
	return block.AccountID(id), nil
}

func (g *Gateway) buildEntries(ctx context.Context, entries []*wire.StatementEntry) ([]*pollardv1.Entry, error) {
	var foreignHeights []block.Height
	for _, entry := range entries {
		if entry.GetTimestamp() == 0 {
			foreignHeights = append(foreignHeights, block.Height(entry.GetHeight()))
		}
	}
	slices.Sort(foreignHeights)
	foreignHeights = slices.Compact(foreignHeights)
	foreignTimes, err := g.readTimestamps(ctx, foreignHeights)
	if err != nil {
		return nil, err
	}
	result := make([]*pollardv1.Entry, len(entries))
	for index, entry := range entries {
		timestamp := block.Timestamp(entry.GetTimestamp())
		if position, isForeign := slices.BinarySearch(foreignHeights, block.Height(entry.GetHeight())); isForeign {
			timestamp = foreignTimes[position]
		}
		result[index] = &pollardv1.Entry{
			Height: entry.GetHeight(), Time: timestamppb.New(timestamp.Time()), Id: block.OperationID(entry.GetId()).String(),
			From: entry.GetFrom(), Kind: pollardv1.Kind(entry.GetKind()), Counterparty: entry.GetCounterparty(),
			Amount: entry.GetAmount(), Balance: entry.GetBalance(), Reference: entry.GetReference(),
		}
	}
	return result, nil
}

// readTimestamps returns the time at which each of the ascending heights was ordered.
func (g *Gateway) readTimestamps(ctx context.Context, heights []block.Height) ([]block.Timestamp, error) {
	timestamps := make([]block.Timestamp, len(heights))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxTimeRequests)
	for start, end := 0, 0; start < len(heights); start = end {
		for end++; end < len(heights) && heights[end]-heights[end-1] <= maxRecordGap; {
			end++
		}
		span, spanTimestamps := heights[start:end], timestamps[start:end]
		group.Go(func() error {
			records, err := g.readRecords(ctx, span[0], span[len(span)-1], false)
			if err != nil {
				return err
			}
			for index, height := range span {
				spanTimestamps[index] = records[height-span[0]].Entry.Timestamp
			}
			return nil
		})
	}
	return timestamps, group.Wait()
}

// encodePageToken encodes the pinned height and the cursor. The checksum also covers the fields of
// request that must stay the same from page to page.
func encodePageToken(request *pollardv1.ListEntriesRequest, height uint64, cursor *wire.StatementCursor) string {
	token := []byte{pageTokenVersion}
	for _, value := range [...]uint64{height, cursor.GetHeight(), uint64(cursor.GetSkipCount())} {
		token = binary.AppendUvarint(token, value)
	}
	checksum := crc32.ChecksumIEEE(fmt.Append(slices.Clone(token), request.GetAccount(), request.GetFromHeight(), request.GetDescending()))
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(token, checksum))
}

func decodePageToken(request *pollardv1.ListEntriesRequest) (*uint64, *wire.StatementCursor, error) {
	token, err := base64.RawURLEncoding.DecodeString(request.GetPageToken())
	reader := codec.NewReader(token)
	reader.ReadVersion(pageTokenVersion)
	height := reader.ReadUvarint()
	cursor := &wire.StatementCursor{Height: reader.ReadUvarint(), SkipCount: uint32(reader.ReadBounded("skip count", block.MaxWeight))}
	if err != nil || encodePageToken(request, height, cursor) != request.GetPageToken() || request.Height != nil && request.GetHeight() != height {
		return nil, nil, connect.Errorf(connect.CodeInvalidArgument,
			"pageToken %.*q is damaged, or belongs to another account, height, fromHeight or direction", maxQuotedBytes, request.GetPageToken())
	}
	return &height, cursor, nil
}
