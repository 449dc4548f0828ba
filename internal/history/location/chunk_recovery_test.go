package location_test

import (
	"fmt"
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
)

func TestRecoveredChunksAreOfTheOwnersHistory(t *testing.T) {
	head, err := location.OpenOrEmpty(t.Context(), objectstoretest.New("memory"))
	requireNoError(t, err)
	head.Height, head.Owner, head.Spans = 10, new(block.Generation(5)), []location.Span{{Name: "pages/lost", Level: 1, First: 1, Last: 10}}
	// Generation 5 was restored at height 2, and has lost its chunk of heights 5 to 8. Generation 9 was reclaimed.
	for _, chunk := range [][3]block.Height{{0, 1, 2}, {0, 3, 6}, {0, 7, 10}, {5, 3, 4}, {5, 9, 10}, {9, 5, 8}} {
		var blocks []*pollardv1.RawBlock
		for height := chunk[1]; height <= chunk[2]; height++ {
			entry := block.Entry{Height: height, Header: block.Header{Epoch: block.Generation(chunk[0]).FirstEpoch() + 1}}
			blocks = append(blocks, &pollardv1.RawBlock{Entry: entry.AppendEncoding(nil)})
		}
		_, err := head.RewriteChunk(t.Context(), location.Span{Name: fmt.Sprintf("blocks/000000/%06d", chunk[1]), First: chunk[1]}, blocks)
		requireNoError(t, err)
	}
	var spans []string
	for chunk, err := range head.RecoverChunks(t.Context(), 1, head.Height) {
		requireNoError(t, err)
		spans = append(spans, fmt.Sprint(chunk.First, chunk.Last, chunk.Size > 0))
	}
	if expected := []string{"1 2 true", "3 4 true", "5 8 false", "9 10 true"}; !slices.Equal(spans, expected) {
		t.Errorf("the heights and existence of the chunks are %q, expected %q", spans, expected)
	}
}
