package location_test

import (
	"fmt"
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/history/location"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/platform/objectstore/objectstoretest"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// checkRecoveredChunks stores chunks, each a generation and two heights, below a lost page, and compares what a repair finds with expected.
func checkRecoveredChunks(t *testing.T, owner block.Generation, restores map[block.Generation]block.Height, chunks [][3]block.Height, expected ...string) error {
	head, err := location.OpenOrEmpty(t.Context(), objectstoretest.New("memory"))
	requireNoError(t, err)
	head.Height, head.Owner, head.Restores, head.Spans = 10, &owner, restores, []location.Span{{Name: "pages/lost", Level: 1, First: 1, Last: 10}}
	for _, chunk := range chunks {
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
	if !slices.Equal(spans, expected) {
		return fmt.Errorf("the heights and existence of the chunks are %q, expected %q", spans, expected)
	}
	return nil
}

func TestRecoveredChunksAreOfTheOwnersHistory(t *testing.T) {
	// Generation 5 was restored at height 2, and has lost its chunk of heights 5 to 8. Generation 9 was reclaimed.
	chunks := [][3]block.Height{{0, 1, 2}, {0, 3, 6}, {0, 7, 10}, {5, 3, 4}, {5, 9, 10}, {9, 5, 8}}
	requireNoError(t, checkRecoveredChunks(t, 5, nil, chunks, "1 2 true", "3 4 true", "5 8 false", "9 10 true"))
}

// replacedChunks has an unlisted chunk of heights 3 to 4. Generation 5 was restored at height 2, and has lost its own.
var replacedChunks = [][3]block.Height{{0, 1, 2}, {0, 3, 4}, {5, 5, 10}}

func TestChunkAboveTheOwnersRestoreIsNotRecovered(t *testing.T) {
	requireNoError(t, checkRecoveredChunks(t, 5, map[block.Generation]block.Height{3: 1, 5: 2}, replacedChunks, "1 2 true", "3 4 false", "5 10 true"))
}

func TestKnownBugChunkAboveAnEarlierRestoreIsNotRecovered(t *testing.T) {
	err := checkRecoveredChunks(t, 7, map[block.Generation]block.Height{5: 2, 7: 10}, replacedChunks, "1 2 true", "3 4 false", "5 10 true")
	knownbug.ExpectFailure(t, `are \["1 2 true" "3 4 true"`, err)
}
