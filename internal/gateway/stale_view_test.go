package gateway

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/api/pollard/v1/pollardv1connect"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/version"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func receiveFirstEvents(ctx context.Context, c pollardv1connect.LedgerServiceClient, request *pollardv1.WatchTransfersRequest) error {
	stream, err := c.WatchTransfers(ctx, request)
	if err == nil {
		_, err = stream.Receive()
	}
	return err
}

func TestStaleNodeDoesNotReportANewerGenerationAsLost(t *testing.T) {
	ctx, height, generation := t.Context(), new(uint64(testHeight)), new(uint32(7))
	f := newFixture(t)
	c := f.newClient("read")
	getError := func(_ any, err error) error { return err }
	f.chain.commit(func(view *chain.View) {
		view.Config.Generations = []*wire.Generation{{Number: *generation, ParentHeight: testHeight - 1, AccountCounts: []uint64{100, 100, 100, 100}}}
	})
	f.chain.lacksMajority.Store(true)
	export, exportErr := c.ExportAccounts(ctx, &pollardv1.ExportAccountsRequest{Height: height, Generation: generation})
	requireNoError(t, exportErr)
	for name, err := range map[string]error{
		"GetAccounts":    getError(c.GetAccounts(ctx, &pollardv1.GetAccountsRequest{Ids: []uint64{1}, Height: height, Generation: generation})),
		"GetChain":       getError(c.GetChain(ctx, &pollardv1.GetChainRequest{Height: height, Generation: generation})),
		"GetTotals":      getError(c.GetTotals(ctx, &pollardv1.GetTotalsRequest{Height: height, Generation: generation})),
		"ListEntries":    getError(c.ListEntries(ctx, &pollardv1.ListEntriesRequest{Account: 1, Height: height, Generation: generation})),
		"ListHolds":      getError(c.ListHolds(ctx, &pollardv1.ListHoldsRequest{Account: 1, PageToken: "v1-7-1-5-10"})),
		"ExportAccounts": getError(export.Receive()),
		"fromHeight":     receiveFirstEvents(ctx, c, &pollardv1.WatchTransfersRequest{FromHeight: height, Generation: generation}),
		"cursor":         receiveFirstEvents(ctx, c, &pollardv1.WatchTransfersRequest{Cursor: "v1-10-0100000000000000-g7"}),
	} {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%s has the error %v, expected unavailable", name, err)
		}
	}
	f.chain.lacksMajority.Store(false)
	requireNoError(t, getError(c.GetChain(ctx, &pollardv1.GetChainRequest{Height: height, Generation: generation})))
	requireCode(t, getError(c.GetChain(ctx, &pollardv1.GetChainRequest{Height: height, Generation: new(uint32(8))})), connect.CodeFailedPrecondition)

	// What the view says about a known generation needs no majority.
	f.chain.lacksMajority.Store(true)
	requireNoError(t, getError(c.GetChain(ctx, &pollardv1.GetChainRequest{Height: height, Generation: generation})))
	requireCode(t, getError(c.GetChain(ctx, &pollardv1.GetChainRequest{Height: height, Generation: new(uint32(0))})), connect.CodeFailedPrecondition)
}

func TestStaleNodeDoesNotReportARepairedRangeAsLost(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) {
		view.Config.ArchivedHeight, view.Config.History = 8, &wire.HistoryConfig{LostRanges: []*wire.LostRange{{FirstHeight: 2, LastHeight: 5}}}
	})
	f.chain.view.Store(f.chain.committed.Load())
	listBlocks := func() error {
		_, err := f.newClient("read").ListRawBlocks(t.Context(), &pollardv1.ListRawBlocksRequest{FromHeight: 3})
		return err
	}
	requireCode(t, listBlocks(), connect.CodeDataLoss)
	f.chain.commit(func(view *chain.View) { view.Config.History.LostRanges = nil })
	f.chain.lacksMajority.Store(true)
	requireCode(t, listBlocks(), connect.CodeUnavailable)
}

func TestVersionGateRefusesOnlyFromAConfirmedView(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.Max - 1 })
	f.chain.view.Store(f.chain.committed.Load())
	requireVersion := func() error {
		return f.gateway.ledger.NewViewChecker(t.Context()).RequireVersion(version.Max, "the feature")
	}
	requireCode(t, requireVersion(), connect.CodeFailedPrecondition)

	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.Max })
	f.chain.lacksMajority.Store(true)
	requireCode(t, requireVersion(), connect.CodeUnavailable)
	f.chain.lacksMajority.Store(false)
	requireNoError(t, requireVersion())
	f.chain.lacksMajority.Store(true)
	requireNoError(t, requireVersion())
}

func TestNodeThatMissedTheActivationRefusesOnlyTemporarily(t *testing.T) {
	ctx, f := t.Context(), newFixture(t)
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.V4 })
	oldView := f.chain.committed.Load()
	f.chain.commit(func(view *chain.View) { view.Config.ActiveVersion = version.V5 })
	labeled, waivedFee, group := newTransfers(1), newTransfers(1), newTransfers(1, 2)
	labeled[0].ExternalId, group[0].Linked = "order 17", true
	waivedFee[0].To, waivedFee[0].Amount, waivedFee[0].Credits = 0, 0, []*pollardv1.Credit{{To: 2, Amount: 5}, {To: 4}}
	c := f.newClient("admin")
	for _, transfers := range [][]*pollardv1.Transfer{labeled, waivedFee, group} {
		for expected, lacksMajority := range map[string]bool{"REFUSED:unavailable": true, "FINAL": false} {
			f.chain.view.Store(oldView)
			f.chain.healthySince.Store(time.Now().UnixMilli())
			f.chain.lacksMajority.Store(lacksMajority)
			response, err := c.CreateTransfers(ctx, &pollardv1.CreateTransfersRequest{Transfers: transfers})
			requireNoError(t, err)
			requireOutcomes(t, response.GetReceipts()[:1], expected)
		}
	}
	f.chain.view.Store(oldView)
	f.chain.lacksMajority.Store(true)
	_, err := c.GetTotals(ctx, &pollardv1.GetTotalsRequest{Height: new(uint64(testHeight))})
	requireCode(t, err, connect.CodeUnavailable)
	_, err = c.ListEntries(ctx, &pollardv1.ListEntriesRequest{Account: 1, Height: new(uint64(testHeight)), ExternalId: new("order 17")})
	requireCode(t, err, connect.CodeUnavailable)
}
