package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/shard/store/index"
)

// newCopiedHistory returns blocks of format with a reservation, its two possible creations and a hold, for references of every length.
func newCopiedHistory(format block.Format) *history {
	h := &history{generator: newGenerator(1, 40, 0)}
	h.builder.Configure(state.Settings{Format: format})
	for length := range block.MaxShortReferenceBytes + 1 {
		text := strings.Repeat("a\x00cdefg", length)[:length]
		reservation := reference.NewReservation(text, testShard, math.MaxUint64, testShardCount)
		reservation.Details.Shard, reservation.Caller = testShard, math.MaxInt32
		h.builder.OpenBlock(testStartMilliseconds * 1000)
		h.builder.Execute(&reservation)
		for _, id := range []block.OperationID{reference.DeriveCreationID(text), reference.DeriveUniqueID(text)} {
			h.builder.Execute(&block.Operation{Kind: block.KindCreateAccount, ID: id, Reference: text, Details: &block.Details{Shard: testShard}})
		}
		h.builder.Execute(&block.Operation{
			Kind: block.KindHold, ID: h.drawID(), From: testShard + testShardCount, To: testShard, Amount: 1,
			Reference: text, Details: &block.Details{ExpiresAt: testStartMilliseconds*1000 + 100},
		})
		sealed := h.builder.Seal()
		entry := block.Entry{Header: sealed.Header, Height: block.Height(length + 1), Timestamp: (testStartMilliseconds + 1000) * 1000}
		h.blocks = append(h.blocks, testBlock{entry: entry, body: sealed.Body, encoded: sealed.EncodedBody})
	}
	return h
}

// readCopy returns the copy of the operation at position in block number, or nil. It has the keys and the decoding of the
// previous release, and shares no constant with the writer.
func (f *fixture) readCopy(number block.Number, position int, operation *block.Operation) []byte {
	query := index.Query{Key: 1<<60 | 1<<59 + uint64(position), First: uint64(number), Last: uint64(number)}
	if operation.Kind == block.KindHold {
		term := append(binary.LittleEndian.AppendUint64(nil, uint64(operation.From)^f.store.catalog.seed), operation.ID[:]...)
		query = index.Query{Key: 1<<60 | xxhash.Sum64(term)>>5, Last: math.MaxUint64}
	}
	var encoded []byte
	requireNoError(f.t, f.store.trees[historyTree].ScanEntries(query, func(part index.Entry) bool {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, part.Values[0]), part.Values[1])
		return len(encoded) <= int(encoded[0])
	}))
	if len(encoded) == 0 || len(encoded) <= int(encoded[0]) {
		return nil
	}
	return encoded[1:][:encoded[0]]
}

func TestPreviousReleaseCanReadTheCopiesUntilFormat5(t *testing.T) {
	t.Parallel()
	for format, hasCopies := range map[block.Format]bool{block.Format3: true, block.Format4: true, block.Format5: false} {
		f := newFixture(t, newCopiedHistory(format), 1)
		requireNoError(t, f.openStore())
		f.commitThrough(len(f.blocks))
		requireCopies := func() {
			for _, committed := range f.blocks {
				for position := range committed.body.Operations {
					operation := &committed.body.Operations[position]
					var expected []byte
					switch {
					case hasCopies && operation.Kind == block.KindHold:
						expected = []byte(operation.Reference)
					case hasCopies:
						expected = operation.AppendEncoding(nil)
					}
					if actual := f.readCopy(committed.body.Number, position, operation); !bytes.Equal(actual, expected) {
						t.Fatalf("in format %d, the copy of %+v is %x, expected %x", format, operation, actual, expected)
					}
				}
			}
		}
		requireCopies()
		f.waitFor(f.store.Close)
		requireNoError(t, f.openStore())
		requireCopies()
	}
}
