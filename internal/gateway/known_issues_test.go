package gateway

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/lookup"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/shard/query"
	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestPlainCreationDoesNotTakeAReservationOfVersion3(t *testing.T) {
	node := new(recordingNode)
	plain := block.Operation{
		Kind: block.KindCreateAccount, ID: reference.DeriveCreationID("float"), Reference: "float",
		Details: &block.Details{Treasury: true, Resolved: block.Resolved{Account: 12}},
	}
	for _, operation := range []block.Operation{reference.NewReservation("float", 0, 0, testShardCount), plain} {
		node.records.Store(backend.ShardKey{Key: operation.Key(), Shard: operation.Shard(testShardCount)}, operation.AppendEncoding(nil))
	}
	ledger := backend.NewLedger(node, newFixture(t).chain)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, _ *submission.Service) {
		ids, _, err := ledger.FindAccounts(ctx, []string{"float"})
		if err == nil && ids[0] != 0 {
			err = fmt.Errorf("the reference names the plain account %d", ids[0])
		}
		knownbug.ExpectFailure(t, "names the plain account", err)
	})
}

// laggingNode has a final operation of account 1. The leaders of the other shards answer no lookup.
type laggingNode struct{ fakeNode }

func (*laggingNode) Lookup(lookups []receipt.Lookup, _ query.Options, done func([]receipt.Receipt)) {
	answers := make([]receipt.Receipt, len(lookups))
	for index := range lookups {
		if lookups[index].Key.From == 1 {
			answers[index].Status = receipt.StatusFinal
		}
	}
	done(answers)
}

func TestLookupOfAClosureWaitsForEveryLeader(t *testing.T) {
	node := new(laggingNode)
	lookups := lookup.NewService(backend.NewLedger(node, newFixture(t).chain))
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, service *submission.Service) {
		closure, err := service.CloseAccounts(ctx, &pollardv1.CloseAccountsRequest{Changes: []*pollardv1.FreezeChange{{Id: testID, Account: 1}}})
		requireNoError(t, err)
		requireOutcomes(t, closure.GetReceipts(), "UNKNOWN")
		found, err := lookups.GetTransfers(ctx, &pollardv1.GetTransfersRequest{Keys: []*pollardv1.TransferKey{{Id: testID, From: 1}}, StatusOnly: true})
		if err == nil && found.Receipts[0].Status == pollardv1.Status_STATUS_FINAL {
			err = errors.New("the lookup is final before every leader has seen the closure")
		}
		knownbug.ExpectFailure(t, "final before every leader", err)
	})
}
