package gateway

import (
	"context"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
)

func newFinalizingNode() *recordingNode {
	return &recordingNode{intercept: func(*block.Operation, receipt.Options) *receipt.Receipt { return nil }}
}

// recordPlainCreation stores a creation with id, as an earlier release accepted it.
func (n *recordingNode) recordPlainCreation(id block.OperationID) {
	creation := block.Operation{Kind: block.KindCreateAccount, ID: id, Details: &block.Details{Shard: reference.DeriveShard(id, testShardCount)}}
	n.records.Store(backend.ShardKey{Key: creation.Key(), Shard: creation.Details.Shard}, creation.AppendEncoding(nil))
}

func TestPlainCreationCannotTakeADerivedID(t *testing.T) {
	node, earlierID := newFinalizingNode(), reference.DeriveUniqueID("earlier")
	node.recordPlainCreation(earlierID)
	runSubmissionCall(t, node, func(ctx context.Context, t *testing.T, service *submission.Service) {
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{
			{Id: reference.NewReservation("a", 0, 0, testShardCount).ID.String()},
			{Id: reference.DeriveUniqueID("a").String(), Reference: "a"},
			{Id: reference.DeriveCreationID("a").String(), Reference: "b"},
			{Id: reference.NewImportMarker(testShardCount).ID.String()},
			{Id: reference.DeriveCreationID("c").String(), Reference: "c"},
			{Id: earlierID.String()},
		}})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "REFUSED:invalid REFUSED:invalid REFUSED:invalid REFUSED:invalid FINAL FINAL")
	})
}

func TestPlainCreationIsNoMarkerOfAnImport(t *testing.T) {
	node := importedNode{newFinalizingNode()}
	node.recordPlainCreation(reference.NewImportMarker(testShardCount).ID)
	runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, _ *submission.Service) {
		if needsImport, err := references.NewDirectory(ledger).NeedsImport(ctx); err != nil || !needsImport {
			t.Errorf("NeedsImport returns %v with error %v, expected true", needsImport, err)
		}
	})
}
