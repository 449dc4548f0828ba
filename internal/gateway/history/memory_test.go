package history

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promauto"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/evidence"
	"github.com/pollard-pay/pollard/internal/ledger/state"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/codec"
	"github.com/pollard-pay/pollard/internal/platform/wire"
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

// rangeNode has one shard, whose accounts all have the encoding account.
type rangeNode struct {
	backend.Node
	account        []byte
	maxAnswerBytes int
	queryCount     int
}

func (n *rangeNode) Query(_ block.ShardID, _ block.Height, request *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	accounts := bytes.Repeat(n.account, int(request.GetAccountRange().GetCount()))
	n.maxAnswerBytes, n.queryCount = max(n.maxAnswerBytes, len(accounts)), n.queryCount+1
	done(&wire.ShardAnswer{Accounts: accounts}, nil)
}

func TestExportWindowFollowsTheSizeOfAccounts(t *testing.T) {
	const accountCount, longFlags = 2 * query.MaxRangeAccounts, 0x40
	limited := state.Account{Balance: 1 << 40, OverdraftLimit: 1 << 40}
	for kind := range limited.Limits {
		limited.Limits[kind] = 1 << 40
	}
	for name, account := range map[string][]byte{"plain": {1, 100}, "limited": codec.AppendString([]byte{longFlags}, limited.AppendLongRecord(nil))} {
		ctx, service := startCallOnSmallNode(t)
		node := &rangeNode{account: account}
		service.ledger.Node, service.ledger.ShardCount = node, 1
		// No account is at or above FirstIndexes, so nothing is sent.
		e := exporter{service: service, response: new(pollardv1.ExportAccountsResponse)}
		e.accounts = chain.GenerationAccounts{FirstIndexes: []uint64{accountCount}, EndIndexes: []uint64{accountCount}}
		err := e.reserveWindow(ctx, []chain.ShardStatus{{AccountCount: accountCount}})
		for err == nil && e.index < accountCount {
			err = e.sendWindow(ctx)
		}
		if err != nil || node.maxAnswerBytes > e.reservedBytes || name == "plain" && node.queryCount != 3 {
			t.Errorf("%s accounts took %d windows of up to %d bytes, with error %v; %d bytes are reserved", name, node.queryCount, node.maxAnswerBytes, err, e.reservedBytes)
		}
	}
}
