package gateway

import (
	"context"
	"slices"
	"testing"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/backend"
	"github.com/pollard-pay/pollard/internal/gateway/references"
	"github.com/pollard-pay/pollard/internal/gateway/submission"
	"github.com/pollard-pay/pollard/internal/ledger/block"
	"github.com/pollard-pay/pollard/internal/ledger/receipt"
	"github.com/pollard-pay/pollard/internal/ledger/reference"
	"github.com/pollard-pay/pollard/internal/platform/wire"
	"github.com/pollard-pay/pollard/internal/shard/query"
)

// newReservingNode returns a node that has the reservations of version 3 for shard 0, which name their accounts or 0.
func newReservingNode(accounts map[string]block.AccountID) *recordingNode {
	node := &recordingNode{intercept: func(*block.Operation, receipt.Options) *receipt.Receipt { return nil }}
	for text, account := range accounts {
		node.addReservation(text, account)
	}
	return node
}

func (n *recordingNode) addReservation(text string, account block.AccountID) {
	reservation := reference.NewExactReservation(text, 0, account, testShardCount)
	n.records.Store(backend.ShardKey{Key: reservation.Key(), Shard: reservation.Shard(testShardCount)}, reservation.AppendEncoding(nil))
}

func TestUnicodeFormsOfVersion3KeepTheirAccounts(t *testing.T) {
	node := newReservingNode(map[string]block.AccountID{"\u00e9": 4, "e\u0301": 8, "a\u0301": 12, "\u00f3": 16})
	runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, _ *submission.Service) {
		requireNamedAccounts(ctx, t, ledger, []string{"\u00e9", "e\u0301", "\u00e1", "a\u0301", "\u00f3", "o\u0301"}, 4, 8, 12, 12, 16, 16)
	})
}

func requireNamedAccounts(ctx context.Context, t *testing.T, ledger *backend.Ledger, texts []string, expected ...uint64) {
	t.Helper()
	if ids, _, err := references.NewDirectory(ledger).FindAccounts(ctx, texts); err != nil || !slices.Equal(ids, expected) {
		t.Errorf("%+q name %v, %v, expected %v", texts, ids, err, expected)
	}
}

// The reservation is ordered after the plain creation has begun.
func TestPlainCreationDoesNotTakeARacingReservationOfVersion3(t *testing.T) {
	const plainAccount, uniqueAccount = 12, 16
	node := new(recordingNode)
	node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
		node.addReservation("float", 0)
		operation.Details.Resolved.Account = plainAccount
		if operation.ID == reference.DeriveUniqueID("float") {
			operation.Details.Resolved.Account = uniqueAccount
		}
		return nil
	}
	for isUnique, expected := range []uint64{0, uniqueAccount} {
		node.requireCreations(t, "FINAL", &pollardv1.NewAccount{Reference: "float", Unique: isUnique == 1, Placement: new(pollardv1.NewAccount_Shard)})
		runUpgradedCall(t, node, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, _ *submission.Service) {
			requireNamedAccounts(ctx, t, ledger, []string{"float"}, expected)
		})
	}
}

// upgradedNode answers from earlier below the height testHeight, the first of cluster version 4.
type upgradedNode struct {
	*recordingNode
	earlier *recordingNode
}

func (n upgradedNode) Query(shard block.ShardID, height block.Height, request *wire.ShardQuery, options query.Options, done func(*wire.ShardAnswer, error)) {
	if height < testHeight {
		n.earlier.Query(shard, height, request, options, done)
	} else {
		n.recordingNode.Query(shard, height, request, options, done)
	}
}

func TestReservationThatIsOrderedAfterTheUpgradeChangesNoBinding(t *testing.T) {
	earlier := map[string]block.AccountID{"\u00e9": 4, "a\u0301": 8, "\u00f3": 12, "o\u0301": 16}
	node := upgradedNode{newReservingNode(earlier), newReservingNode(earlier)}
	configure := func(config *wire.Config) { config.FirstVersion4Height = testHeight }
	runConfiguredCall(t, node, configure, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, _ *submission.Service) {
		requireAccounts := func(expected ...uint64) {
			t.Helper()
			requireNamedAccounts(ctx, t, ledger, []string{"\u00e9", "e\u0301", "\u00e1", "a\u0301", "\u00f3", "o\u0301", "\u00fa", "u\u0301"}, expected...)
		}
		requireAccounts(4, 4, 8, 8, 12, 16, 0, 0)
		for _, text := range []string{"e\u0301", "\u00e1", "u\u0301"} {
			node.addReservation(text, 20)
		}
		requireAccounts(4, 4, 8, 8, 12, 16, 0, 0)
		node.addReservation("\u00fa", 24)
		requireAccounts(4, 4, 8, 8, 12, 16, 24, 24)
	})
}

func TestAccountKeepsItsReferenceAfterTheLossOfTheReservation(t *testing.T) {
	const lostShard, accountShard, account = 0, 2, 14
	text, node := findReference("\u00e9", lostShard, 1), newReservingNode(nil)
	creation := block.Operation{Kind: block.KindCreateAccount, ID: reference.DeriveUniqueID(text), Reference: text, Details: &block.Details{Shard: accountShard}}
	creation.Details.Resolved.Account = account
	node.records.Store(backend.ShardKey{Key: creation.Key(), Shard: accountShard}, creation.AppendEncoding(nil))
	node.intercept = func(operation *block.Operation, _ receipt.Options) *receipt.Receipt {
		if operation.Key() != creation.Key() || operation.Details.Shard != accountShard {
			t.Errorf("the node received %+v for shard %d, expected only the earlier creation", operation, operation.Details.Shard)
		}
		return nil
	}
	configure := func(config *wire.Config) { config.BlockLosses = []*wire.BlockLoss{{Shard: lostShard}} }
	runConfiguredCall(t, node, configure, func(ctx context.Context, t *testing.T, ledger *backend.Ledger, service *submission.Service) {
		forms := reference.ListForms(text)
		requireNamedAccounts(ctx, t, ledger, append(forms, findReference("free", lostShard)), account, account, 0)
		requireLoad(ctx, t, service, &pollardv1.AccountReference{Reference: text, Account: 4}, false, account)
		response, err := service.CreateAccounts(ctx, &pollardv1.CreateAccountsRequest{Accounts: []*pollardv1.NewAccount{
			{Reference: forms[1], Unique: true, Placement: &pollardv1.NewAccount_Shard{Shard: 1}},
		}})
		requireNoError(t, err)
		requireOutcomes(t, response.GetReceipts(), "FINAL")
	})
}
