package history

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func TestPageTokenBelongsToItsRequest(t *testing.T) {
	request, expected := &pollardv1.ListEntriesRequest{Account: 7, FromHeight: 2}, &wire.StatementCursor{Height: 40, SkipCount: 3}
	request.PageToken = pageToken{90, 2, expected, statementTotals{5, 6}}.encode(request)
	if token, err := decodePageToken(request); err != nil || token.height != 90 || token.generation != 2 || token.totals != (statementTotals{5, 6}) || !proto.Equal(token.cursor, expected) {
		t.Fatalf("the token decodes to %v (%v), expected cursor %v at height 90 of generation 2", token, err, expected)
	}
	for _, other := range []*pollardv1.ListEntriesRequest{
		{Account: 8, FromHeight: 2}, {Account: 7}, {Account: 7, FromHeight: 2, Descending: true}, {Account: 7, FromHeight: 2, Height: proto.Uint64(91)},
		{Account: 7, FromHeight: 2, Reference: proto.String("order 1")},
	} {
		other.PageToken = request.PageToken
		if _, err := decodePageToken(other); err == nil {
			t.Errorf("the token is accepted for %v", other)
		}
	}
}

func FuzzDecodePageToken(f *testing.F) {
	f.Add(pageToken{90, 0, &wire.StatementCursor{Height: 40, SkipCount: 3}, statementTotals{}}.encode(nil))
	f.Add(pageToken{90, 1, &wire.StatementCursor{Height: 40, SkipCount: block.MaxWeight + 1}, statementTotals{}}.encode(nil))
	f.Fuzz(func(t *testing.T, token string) {
		if decoded, err := decodePageToken(&pollardv1.ListEntriesRequest{PageToken: token}); err == nil && decoded.cursor.GetSkipCount() > block.MaxWeight {
			t.Fatalf("the cursor skips %d entries of one block", decoded.cursor.GetSkipCount())
		}
	})
}
