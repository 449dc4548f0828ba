package history

import (
	"context"
	"maps"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// unboundedChain has every height, with that number as its timestamp.
type unboundedChain struct{ backend.Chain }

func (unboundedChain) View() *chain.View { return new(chain.View) }

func (unboundedChain) ListEntries(first block.Height, limit int, _ bool, done func([]client.ChainRecord, error)) {
	records := make([]client.ChainRecord, limit)
	for index := range block.Height(limit) {
		records[index].Entry = block.Entry{Height: first + index, Timestamp: block.Timestamp(first + index)}
	}
	done(records, nil)
}

// startCallOnSmallNode returns a call on a node with the least memory for calls.
func startCallOnSmallNode(t *testing.T) (context.Context, *Service) {
	ctx, call := admission.NewController(t.Context(), 48<<20, promauto.With(nil)).NewCall(t.Context())
	if err := call.Admit(admission.Token{}, admission.ClassHistory, maps.All(http.Header{})); err != nil {
		t.Fatal(err)
	}
	return ctx, &Service{ledger: &backend.Ledger{Chain: unboundedChain{}}}
}

func TestFullStatementPageFitsASmallNode(t *testing.T) {
	for _, gap := range []int{1, maxRecordGap, maxRecordGap + 1} {
		ctx, service := startCallOnSmallNode(t)
		heights := make([]block.Height, query.MaxStatementEntries)
		for index := range heights {
			heights[index] = block.Height(1 + index*gap)
		}
		reserveErr := admission.Reserve(ctx, query.MaxStatementEntries*admission.ElementBytes)
		timestamps, err := service.readTimestamps(ctx, heights)
		for index, height := range heights {
			if reserveErr != nil || err != nil || timestamps[index] != block.Timestamp(height) {
				t.Fatalf("with a gap of %d, height %d has timestamp %d, and the errors are %v and %v", gap, height, timestamps[index], reserveErr, err)
			}
		}
	}
}

func TestExportOfManyAccountsFitsASmallNode(t *testing.T) {
	for _, shardCount := range []int{1, 64, block.MaxShardCount} {
		ctx, call := admission.NewController(t.Context(), 48<<20, promauto.With(nil)).NewCall(t.Context())
		if err := call.Admit(admission.Token{}, admission.ClassExport, maps.All(http.Header{})); err != nil {
			t.Fatal(err)
		}
		shards := make([]chain.ShardStatus, shardCount)
		for index := range shards {
			shards[index].AccountCount = uint64(40_000_000 / shardCount)
		}
		var e exporter
		if err := e.reserveWindow(ctx, shards); err != nil || e.windowSize == 0 {
			t.Errorf("with %d shards, windowSize is %d and the error is %v, expected a window", shardCount, e.windowSize, err)
		}
	}
}

func TestLongestEvidenceFitsASmallNode(t *testing.T) {
	const linkCount = 1 << 16
	ctx, service := startCallOnSmallNode(t)
	var result evidence.Evidence
	if err := service.addChainEvidence(ctx, &result, 1, 1+linkCount); err != nil || len(result.Links) != linkCount || result.Links[linkCount-1].Timestamp != 1+linkCount {
		t.Fatalf("got %d links and error %v, expected %d up to the anchor", len(result.Links), err, linkCount)
	}
}
