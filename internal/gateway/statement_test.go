package gateway

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/block"
	"github.com/pollard-pay/pollard/internal/wire"
)

func TestPageTokenBelongsToItsRequest(t *testing.T) {
	request, expected := &pollardv1.ListEntriesRequest{Account: 7, FromHeight: 2}, &wire.StatementCursor{Height: 40, SkipCount: 3}
	request.PageToken = encodePageToken(request, 90, expected)
	if height, cursor, err := decodePageToken(request); err != nil || *height != 90 || !proto.Equal(cursor, expected) {
		t.Fatalf("the token decodes to cursor %v (%v), expected %v at height 90", cursor, err, expected)
	}
	for _, other := range []*pollardv1.ListEntriesRequest{
		{Account: 8, FromHeight: 2}, {Account: 7}, {Account: 7, FromHeight: 2, Descending: true}, {Account: 7, FromHeight: 2, Height: proto.Uint64(91)},
	} {
		other.PageToken = request.PageToken
		if _, _, err := decodePageToken(other); err == nil {
			t.Errorf("the token is accepted for %v", other)
		}
	}
}

func FuzzDecodePageToken(f *testing.F) {
	f.Add(encodePageToken(nil, 90, &wire.StatementCursor{Height: 40, SkipCount: 3}))
	f.Add(encodePageToken(nil, 90, &wire.StatementCursor{Height: 40, SkipCount: block.MaxWeight + 1}))
	f.Fuzz(func(t *testing.T, token string) {
		if _, cursor, err := decodePageToken(&pollardv1.ListEntriesRequest{PageToken: token}); err == nil && cursor.GetSkipCount() > block.MaxWeight {
			t.Fatalf("the cursor skips %d entries of one block", cursor.GetSkipCount())
		}
	})
}
