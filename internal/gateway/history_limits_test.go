package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/client"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// silentNode answers no query.
type silentNode struct {
	backend.Node
	queryCount atomic.Int64
}

func (n *silentNode) Query(block.ShardID, block.Height, *wire.ShardQuery, query.Options, func(*wire.ShardAnswer, error)) {
	n.queryCount.Add(1)
}

// ListEntries returns full blocks.
func (c *fakeChain) ListEntries(_ block.Height, limit int, _ bool, done func([]client.ChainRecord, error)) {
	records := make([]client.ChainRecord, limit)
	for index := range records {
		records[index].Entry.Header.Weight = block.MaxWeight
	}
	done(records, nil)
}

func TestReadsThatWaitForAShardAreBoundedByTheirMemory(t *testing.T) {
	type service = pollardv1connect.LedgerServiceClient
	for name, test := range map[string]struct {
		callCount int
		call      func(context.Context, service) error
	}{
		"calls": {700, func(ctx context.Context, ledger service) error {
			_, err := ledger.ListEntries(ctx, &pollardv1.ListEntriesRequest{Account: 1, Limit: 1})
			return err
		}},
		"pages": {8, func(ctx context.Context, ledger service) error {
			_, err := ledger.ListEntries(ctx, &pollardv1.ListEntriesRequest{Account: 1, Limit: query.MaxStatementEntries})
			return err
		}},
		"bodies": {8, func(ctx context.Context, ledger service) error {
			_, err := ledger.ListRawBlocks(ctx, &pollardv1.ListRawBlocksRequest{})
			return err
		}},
		"exports": {8, func(ctx context.Context, ledger service) error {
			stream, err := ledger.ExportAccounts(ctx, &pollardv1.ExportAccountsRequest{})
			for err == nil {
				_, err = stream.Receive()
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			node := &silentNode{Node: f.node}
			f.gateway.ledger.Node = node
			f.chain.commit(func(view *chain.View) { view.Shards[1].AccountCount = 1 << 20 })
			f.chain.catchUp()
			f.requirePayment(t, "transfer")
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			errs := make(chan error, test.callCount)
			for range test.callCount {
				go func() { errs <- test.call(ctx, f.newClient("read")) }()
			}
			requireCode(t, <-errs, connect.CodeResourceExhausted)
			f.requireLimited(t, admission.CauseMemory)
			if count := node.queryCount.Load(); count > 32 {
				t.Errorf("the node has %d open queries, expected at most 8 for each shard", count)
			}
			cancel()
			waitUntil(t, "the cancelled calls hold no memory", func() bool { return f.getUsedRatio(t, "queries")+f.getUsedRatio(t, "exports") == 0 })
		})
	}
}

// answeringNode has every operation ordered, and answers each query with one transfer.
type answeringNode struct{ backend.Node }

func (answeringNode) Lookup(_ []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	done([]receipt.Receipt{{Status: receipt.StatusFinal, Height: testHeight}})
}

func (answeringNode) Query(_ block.ShardID, _ block.Height, _ *wire.ShardQuery, _ query.Options, done func(*wire.ShardAnswer, error)) {
	transfer := block.Operation{From: 1, To: 2, Amount: 1}
	done(&wire.ShardAnswer{Operations: [][]byte{transfer.AppendEncoding(nil)}}, nil)
}

func TestSmallRequestReservesTheMemoryOfItsAnswer(t *testing.T) {
	for _, test := range []struct {
		class        admission.Class
		method, body string
		expectedCode int
	}{
		{admission.ClassHistory, "ListHolds", `{"account": 1}`, http.StatusTooManyRequests},
		{admission.ClassHistory, "ListBlocks", `{}`, http.StatusTooManyRequests},
		{admission.ClassLookup, "GetTransfers", `{"keys": [{` + keyJSON + `"epoch": 1}]}`, http.StatusTooManyRequests},
		{admission.ClassLookup, "GetTransfers", `{"keys": [{` + keyJSON + `"epoch": 1}], "statusOnly": true}`, http.StatusOK},
	} {
		f := newFixture(t)
		f.gateway.ledger.Node = answeringNode{f.node}
		f.gateway.ledger.Reader = backend.NewLedger(f.gateway.ledger.Node, f.chain).Reader
		admission.AdjustMemory(f.admitCancelledCall(t, "read", test.class), testMemoryBytes/2)
		if code, answer := f.postJSON(t, "read", test.method, test.body); code != test.expectedCode {
			t.Errorf("a token above its share gets %d %s for %s %s, expected %d", code, answer, test.method, test.body, test.expectedCode)
		}
	}
}
