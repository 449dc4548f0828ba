package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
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
