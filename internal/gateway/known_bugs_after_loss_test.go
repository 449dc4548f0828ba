package gateway

import (
	"context"
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/test/knownbug"
)

// A restore has discarded testHeight of generation 0, and generation 7 has ordered another block at that height.
func TestKnownBugReadAtALostHeightIsRefusedWithoutAGeneration(t *testing.T) {
	f := newFixture(t)
	f.chain.commit(func(view *chain.View) {
		view.Config.Generations = []*wire.Generation{{Number: 7, ParentHeight: testHeight - 1, AccountCounts: []uint64{100, 100, 100, 100}}}
	})
	f.chain.view.Store(f.chain.committed.Load())
	c, height := f.newClient("read"), new(uint64(testHeight))
	_, err := c.GetChain(t.Context(), &pollardv1.GetChainRequest{Height: height, Generation: new(uint32(0))})
	requireCode(t, err, connect.CodeFailedPrecondition)

	response, err := c.GetChain(t.Context(), &pollardv1.GetChainRequest{Height: height})
	if err == nil {
		err = fmt.Errorf("the read at the lost height %d is answered from generation %d, expected a refusal", *height, response.GetGeneration())
	} else if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		err = nil
	}
	knownbug.ExpectFailure(t, "is answered from generation 7", err)
}

// The reference and the account are both on shard 0, so the creation should not need failedShard.
func TestKnownBugUniqueCreationNeedsNoOtherShardAfterLostBlocks(t *testing.T) {
	createAccount := func(losses ...*wire.BlockLoss) (creationErr error) {
		configure := func(config *wire.Config) { config.BlockLosses = losses }
		runConfiguredCall(t, degradedNode{newReservingNode(nil)}, configure, func(ctx context.Context, t *testing.T, _ *backend.Ledger, service *submission.Service) {
			account := &pollardv1.NewAccount{Reference: findReference("free", 0), Unique: true, Placement: new(pollardv1.NewAccount_Shard)}
			response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{account}})
			requireNoError(t, err)
			if answer := response.GetReceipts()[0]; answer.GetStatus() != pollardv1.Status_STATUS_FINAL {
				creationErr = fmt.Errorf("the creation has the receipt %v, expected STATUS_FINAL", answer)
			}
		})
		return creationErr
	}
	requireNoError(t, createAccount())
	knownbug.ExpectFailure(t, "STATUS_REFUSED.*unavailable", createAccount(&wire.BlockLoss{Shard: 0}))
}
